package dagcbor

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"mumble.social/mumble/internal/atproto/cid"
)

// maxSafeInteger bounds the integers that a float64 represents exactly.
const maxSafeInteger = 1<<53 - 1

// Marshal encodes nil, bool, int, int64, json.Number, string, []byte, cid.CID, Value, []string, []any and
// map[string]any. Maps follow the rules of FromJSON.
func Marshal(value any) ([]byte, error) { return appendAny(nil, value, 0) }

func appendAny(dst []byte, value any, depth int) ([]byte, error) {
	switch value := value.(type) {
	case nil:
		return AppendNull(dst), nil
	case bool:
		return AppendBool(dst, value), nil
	case int:
		return AppendInt(dst, int64(value)), nil
	case int64:
		return AppendInt(dst, value), nil
	case json.Number:
		return appendNumber(dst, value)
	case string:
		if !utf8.ValidString(value) {
			return nil, fmt.Errorf("text %.40q is not valid UTF-8", value)
		}
		return AppendText(dst, value), nil
	case []byte:
		return AppendBytes(dst, value), nil
	case cid.CID:
		return AppendLink(dst, value), nil
	case Value:
		return append(dst, value...), Validate(value)
	case []string:
		return appendArray(dst, value, depth)
	case []any:
		return appendArray(dst, value, depth)
	case map[string]any:
		return appendObject(dst, value, depth)
	default:
		return nil, fmt.Errorf("type %T is not in the data model", value)
	}
}

func appendNumber(dst []byte, number json.Number) ([]byte, error) {
	if integer, err := number.Int64(); err == nil {
		return AppendInt(dst, integer), nil
	}
	value, err := number.Float64()
	if err != nil || value != math.Trunc(value) || math.Abs(value) > maxSafeInteger ||
		getSignificantDigits(string(number)) != getSignificantDigits(strconv.FormatInt(int64(value), 10)) {
		return nil, fmt.Errorf("number %.40s is not a 64-bit integer", number)
	}
	return AppendInt(dst, int64(value)), nil
}

// getSignificantDigits reveals whether the conversion of a JSON number to float64 has rounded it.
func getSignificantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}

func appendArray[T any](dst []byte, items []T, depth int) (_ []byte, err error) {
	if depth == MaxDepth {
		return nil, errTooDeep
	}
	dst = AppendArrayHeader(dst, len(items))
	for _, item := range items {
		if dst, err = appendAny(dst, item, depth+1); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func appendObject(dst []byte, object map[string]any, depth int) (_ []byte, err error) {
	keys := make([]string, 0, 8)
	for key := range object {
		if key == "$link" || key == "$bytes" {
			return appendWrappedString(dst, object, key)
		}
		keys = append(keys, key)
	}
	if depth == MaxDepth {
		return nil, errTooDeep
	}
	slices.SortFunc(keys, CompareKeys)
	start := len(dst)
	dst = AppendMapHeader(dst, len(keys))
	for _, key := range keys {
		if dst, err = appendAny(AppendText(dst, key), object[key], depth+1); err != nil {
			return nil, fmt.Errorf("%.40q: %w", key, err)
		}
	}
	return dst, checkTypedObject(dst[start:])
}

// appendWrappedString converts {"$link": text} or {"$bytes": text}.
func appendWrappedString(dst []byte, object map[string]any, key string) ([]byte, error) {
	text, isText := object[key].(string)
	if !isText || len(object) != 1 {
		return nil, newWrapperError(key)
	}
	return appendWrappedText(dst, key, text)
}

func newWrapperError(key string) error {
	return fmt.Errorf("%s must be a string and the only field of its object", key)
}

func appendWrappedText(dst []byte, key, text string) ([]byte, error) {
	if key == "$link" {
		link, err := cid.Parse(text)
		return AppendLink(dst, link), err
	}
	data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	if err != nil {
		return nil, fmt.Errorf("$bytes: %w", err)
	}
	return AppendBytes(dst, data), nil
}

func checkTypedObject(object Value) error {
	typeValue := object.Get("$type")
	if !typeValue.Exists() {
		return nil
	}
	typeName := typeValue.TextBytes()
	if len(typeName) == 0 {
		return errors.New("$type must be a non-empty string")
	}
	if string(typeName) != "blob" {
		return nil
	}
	size := object.Get("size")
	if !object.Get("ref").Link().Defined() || len(object.Get("mimeType").TextBytes()) == 0 || size.Kind() != KindInt || size.Int() < 0 {
		return errors.New("a blob requires a ref link, a non-empty mimeType and a non-negative integer size")
	}
	return nil
}
