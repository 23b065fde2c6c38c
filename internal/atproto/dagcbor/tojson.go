package dagcbor

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	ipfscid "github.com/ipfs/go-cid"
)

// MaxForeignDepth bounds the nesting that is interpreted in a record that another implementation wrote.
const MaxForeignDepth = 512

// AppendJSON appends the JSON form of block, which must be valid except for finite floats. On error it returns dst
// unchanged.
func AppendJSON(dst, block []byte) ([]byte, error) { return appendJSON(dst, block, MaxDepth) }

func appendJSON(dst, block []byte, maxDepth int) ([]byte, error) {
	reader := Reader{data: block, allowsFloats: true}
	reader.validateValue(MaxDepth - maxDepth)
	if err := reader.Finish(); err != nil {
		return dst, err
	}
	reader = NewReader(block)
	return reader.appendJSONValue(dst), nil
}

// MarshalJSON implements json.Marshaler. A missing value is null. One that has no JSON form within MaxForeignDepth
// levels becomes {"opaque": {"$bytes": ...}}, so that it does not fail the page that lists it.
func (v Value) MarshalJSON() ([]byte, error) {
	if !v.Exists() {
		return []byte("null"), nil
	}
	if document, err := appendJSON(nil, v, MaxForeignDepth); err == nil {
		return document, nil
	}
	return AppendJSON(nil, AppendBytes(AppendText(AppendMapHeader(nil, 1), "opaque"), v))
}

// appendJSONValue converts the next value, which must be valid.
func (r *Reader) appendJSONValue(dst []byte) []byte {
	switch Value(r.data[r.offset:]).Kind() {
	case KindBool:
		return strconv.AppendBool(dst, r.ReadBool())
	case KindInt:
		return strconv.AppendInt(dst, r.ReadInt(), 10)
	case KindText:
		return AppendJSONString(dst, r.readString(majorText))
	case KindBytes:
		dst = base64.RawStdEncoding.AppendEncode(append(dst, `{"$bytes":"`...), r.ReadBytes())
		return append(dst, `"}`...)
	case KindLink:
		link, _ := ipfscid.Cast(r.readAnyLink()) // Validate has checked the CID.
		return append(AppendJSONString(append(dst, `{"$link":`...), link.String()), '}')
	case KindArray:
		dst = append(dst, '[')
		for index := range r.ReadArrayHeader() {
			dst = r.appendJSONValue(appendSeparator(dst, index))
		}
		return append(dst, ']')
	case KindMap:
		dst = append(dst, '{')
		for index := range r.ReadMapHeader() {
			dst = AppendJSONString(appendSeparator(dst, index), r.readString(majorText))
			dst = r.appendJSONValue(append(dst, ':'))
		}
		return append(dst, '}')
	case KindNull:
		r.ReadNull()
		return append(dst, "null"...)
	default:
		return strconv.AppendFloat(dst, r.readFloat(), 'g', -1, 64)
	}
}

func appendSeparator(dst []byte, index int) []byte {
	if index > 0 {
		return append(dst, ',')
	}
	return dst
}

// AppendJSONString appends text as a quoted JSON string. text must be valid UTF-8.
func AppendJSONString[T ~string | ~[]byte](dst []byte, text T) []byte {
	const hexDigits = "0123456789abcdef"
	dst = append(dst, '"')
	start := 0
	for index := range len(text) {
		character := text[index]
		if character >= utf8.RuneSelf || character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		dst = append(dst, text[start:index]...)
		start = index + 1
		switch character {
		case '"', '\\':
			dst = append(dst, '\\', character)
		case '\n':
			dst = append(dst, '\\', 'n')
		default:
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
	}
	return append(append(dst, text[start:]...), '"')
}
