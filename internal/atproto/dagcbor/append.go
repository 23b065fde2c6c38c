// Package dagcbor reads and writes the canonical CBOR subset of the AT Protocol data model (DAG-CBOR without floats),
// and converts it to and from the JSON form. Decoding is strict and does not copy. The package has no shared state.
package dagcbor

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
)

// Major types, in the position that they have in an item's first byte.
const (
	majorUnsigned = 0 << 5
	majorNegative = 1 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorMap      = 5 << 5
	majorTag      = 6 << 5
	majorMask     = 7 << 5
)

const (
	encodedFalse = 0xf4
	encodedTrue  = 0xf5
	encodedNull  = 0xf6
	linkTag      = 42
	// encodedFloat starts a 64-bit float, which the data model excludes but other hosts write.
	encodedFloat = 0xfb
	floatSize    = 9
	// linkPrefix is tag 42, the header of a 37-byte string, and the identity multibase prefix.
	linkPrefix = "\xd8\x2a\x58\x25\x00"

	// LinkSize is the encoded length of a link.
	LinkSize = len(linkPrefix) + cid.Size
)

func appendHeader(dst []byte, major byte, argument uint64) []byte {
	switch {
	case argument < 24:
		return append(dst, major|byte(argument))
	case argument <= math.MaxUint8:
		return append(dst, major|24, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, major|25), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, major|26), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(dst, major|27), argument)
	}
}

// AppendMapHeader starts a map. The caller appends entryCount keys and values, in the order of CompareKeys.
func AppendMapHeader(dst []byte, entryCount int) []byte {
	return appendHeader(dst, majorMap, uint64(entryCount))
}

// AppendArrayHeader starts an array. The caller appends itemCount items.
func AppendArrayHeader(dst []byte, itemCount int) []byte {
	return appendHeader(dst, majorArray, uint64(itemCount))
}

// AppendBytesHeader starts a byte string. The caller appends length bytes.
func AppendBytesHeader(dst []byte, length int) []byte {
	return appendHeader(dst, majorBytes, uint64(length))
}

// AppendInt appends an integer.
func AppendInt(dst []byte, value int64) []byte {
	if value < 0 {
		return appendHeader(dst, majorNegative, uint64(^value))
	}
	return appendHeader(dst, majorUnsigned, uint64(value))
}

// AppendText appends a text string or a map key. text must be valid UTF-8.
func AppendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(appendHeader(dst, majorText, uint64(len(text))), text...)
}

// AppendBytes appends a byte string.
func AppendBytes[T ~string | ~[]byte](dst []byte, data T) []byte {
	return append(AppendBytesHeader(dst, len(data)), data...)
}

// AppendBool appends a boolean.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, encodedTrue)
	}
	return append(dst, encodedFalse)
}

// AppendNull appends null.
func AppendNull(dst []byte) []byte { return append(dst, encodedNull) }

// AppendLink appends a link, or null if link is undefined.
func AppendLink(dst []byte, link cid.CID) []byte { return AppendLinkFrom(dst, &link) }

// AppendLinkFrom is AppendLink without a copy of the argument.
func AppendLinkFrom(dst []byte, link *cid.CID) []byte {
	if !link.Defined() {
		return AppendNull(dst)
	}
	dst = slices.Grow(dst, LinkSize)[:len(dst)+LinkSize]
	encoded := (*[LinkSize]byte)(dst[len(dst)-LinkSize:])
	copy(encoded[:], linkPrefix)
	link.PutBytes((*[cid.Size]byte)(encoded[len(linkPrefix):]))
	return dst
}

// CompareKeys orders map keys canonically: shorter keys first, then bytewise.
func CompareKeys(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}
