package independent

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ipfs/go-cid"
	cbornode "github.com/ipfs/go-ipld-cbor"
)

// A view stores a record beyond these limits, but does not interpret it.
const (
	maxInterpretedBytes = 64 << 10
	maxInterpretedDepth = 64
)

// HashRecord returns the CID of a record in its JSON form. It does not use indigo's atdata, which rewrites a legacy
// blob reference and refuses some signed values.
func HashRecord(recordJSON []byte) (string, error) {
	decoder := json.NewDecoder(bytes.NewReader(recordJSON))
	decoder.UseNumber()
	var fields map[string]any
	if err := decoder.Decode(&fields); err != nil {
		return "", err
	}
	value, err := convertJSON(fields)
	if err != nil {
		return "", err
	}
	block, err := cbornode.DumpObject(value)
	return HashBlock(block), err
}

// convertJSON replaces the JSON forms of integers, links and bytes in value.
func convertJSON(value any) (_ any, err error) {
	switch value := value.(type) {
	case json.Number:
		return value.Int64()
	case []any:
		for index := range value {
			if value[index], err = convertJSON(value[index]); err != nil {
				return nil, err
			}
		}
	case map[string]any:
		if text, isText := value["$link"].(string); isText && len(value) == 1 {
			if link, err := cid.Decode(text); err == nil {
				return link, nil
			}
		}
		if text, isText := value["$bytes"].(string); isText && len(value) == 1 {
			if data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil {
				return data, nil
			}
		}
		for name := range value {
			if value[name], err = convertJSON(value[name]); err != nil {
				return nil, err
			}
		}
	}
	return value, nil
}

// DecodeRecord returns the fields of the record at path. It fails for a record that a view does not interpret: one
// that is not canonical, has a float, or exceeds maxInterpretedBytes or maxInterpretedDepth.
func (e *Export) DecodeRecord(ctx context.Context, path string) (fields map[string]any, err error) {
	link, err := cid.Decode(e.Records[path])
	if err != nil {
		return nil, err
	}
	block, err := e.blocks.Get(ctx, link)
	if err != nil {
		return nil, err
	}
	data := block.RawData()
	if len(data) > maxInterpretedBytes {
		return nil, fmt.Errorf("record %s has %d bytes, above the limit of %d", path, len(data), maxInterpretedBytes)
	}
	if err := cbornode.DecodeInto(data, &fields); err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	if encoded, err := cbornode.DumpObject(fields); err != nil || !bytes.Equal(encoded, data) || isOutsideDataModel(fields, 0) {
		return nil, fmt.Errorf("record %s is not a canonical value of the data model with at most %d levels", path, maxInterpretedDepth)
	}
	return fields, nil
}

func isOutsideDataModel(value any, depth int) bool {
	switch value := value.(type) {
	case float64:
		return true
	case string:
		return !utf8.ValidString(value)
	case map[string]any:
		for key := range value {
			if !utf8.ValidString(key) || key == "$link" || key == "$bytes" || key == "__proto__" {
				return true
			}
		}
		return isOutsideDataModel(slices.Collect(maps.Values(value)), depth)
	case []any:
		return depth == maxInterpretedDepth || slices.ContainsFunc(value, func(element any) bool { return isOutsideDataModel(element, depth+1) })
	}
	return false
}
