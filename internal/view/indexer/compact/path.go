package compact

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
)

const (
	tidClockBits = 10
	// tidLimit is the exclusive bound of the TIDs that are stored as numbers (the year 2112).
	tidLimit = 1 << 62
	// MaxTime is the largest base time of AppendRelativeRecordKey, in Unix microseconds.
	MaxTime = tidLimit>>tidClockBits - 1
)

// findFloorTID returns the largest TID below tidLimit whose text does not exceed recordKey, or
// zero. isExact reports that recordKey is that TID's text and that the TID is not zero. Ordering
// by the floor and then by the text of inexact keys is the order of the texts.
func findFloorTID(recordKey string) (floor ids.TID, isExact bool) {
	if len(recordKey) == ids.TIDLength {
		if tid, err := ids.ParseTID(recordKey); err == nil && tid > 0 && tid < tidLimit {
			return tid, true
		}
	}
	if recordKey >= "6" { // The text of tidLimit starts with this digit.
		return tidLimit - 1, false
	}
	// Take the digits up to the first character that is not one. The floor is just below the TID that
	// has the next higher digit there, and zeros after it.
	var value int64
	for index := range ids.TIDLength {
		digit, isDigit := 0, false
		if index < len(recordKey) {
			digit, isDigit = slices.BinarySearch([]byte(sortedBase32), recordKey[index])
		}
		if value = value<<5 + int64(digit); !isDigit {
			return ids.TID(max(value<<(5*(ids.TIDLength-1-index))-1, 0)), false
		}
	}
	return ids.TID(value), false
}

// GetPathTime returns the Unix microseconds of the TID that ends path, or zero if there is none.
func GetPathTime(path string) int64 {
	start := len(path) - ids.TIDLength
	if start < 1 || path[start-1] != '/' {
		return 0
	}
	tid, err := ids.ParseTID(path[start:])
	if err != nil {
		return 0
	}
	return int64(tid >> tidClockBits)
}

// AppendRecordKey appends 8 bytes for a TID, and 8 bytes and the text for any other record key.
// The form extends to the end of its key or value.
func AppendRecordKey(dst []byte, recordKey string) []byte {
	floor, isExact := findFloorTID(recordKey)
	dst = binary.BigEndian.AppendUint64(dst, uint64(floor))
	if isExact {
		return dst
	}
	return append(dst, recordKey...)
}

// DecodeRecordKey reverses AppendRecordKey, and returns the path of the key in collection.
func DecodeRecordKey(collection string, data []byte) (path string, err error) {
	switch {
	case len(data) < 8:
		return "", ErrMalformed
	case len(data) > 8:
		return collection + "/" + string(data[8:]), nil
	}
	return joinTIDPath(collection, ids.TID(binary.BigEndian.Uint64(data))), nil
}

func joinTIDPath(collection string, tid ids.TID) string {
	var text [ids.TIDLength]byte
	return collection + "/" + string(tid.Append(text[:0]))
}

// AppendPath appends the collection as text, then the record key as AppendRecordKey does. path
// may be any text, such as a cursor that names only a collection.
func AppendPath(dst []byte, path string) []byte {
	separator := strings.IndexByte(path, '/')
	if separator < 0 {
		return append(dst, path...)
	}
	return AppendRecordKey(append(dst, path[:separator+1]...), path[separator+1:])
}

// DecodePath reverses AppendPath for a valid path.
func DecodePath(data []byte) (string, error) {
	collection, recordKey, _ := bytes.Cut(data, []byte{'/'})
	return DecodeRecordKey(string(collection), recordKey)
}

// AppendRelativeRecordKey appends a form of recordKey that is short for a TID near baseTime, which
// must be in [0, MaxTime]. For one baseTime, the forms sort like the keys and none is a prefix of
// another, so complementing their bytes reverses the order. recordKey must not contain NUL.
func AppendRelativeRecordKey(dst []byte, recordKey string, baseTime int64) []byte {
	floor, isExact := findFloorTID(recordKey)
	distance := (int64(floor) - baseTime<<tidClockBits) << 1
	if isExact {
		return appendOrderedInt(dst, distance)
	}
	return append(append(appendOrderedInt(dst, distance|1), recordKey...), 0)
}

// DecodeRelativeRecordKey reverses AppendRelativeRecordKey, and returns the path of the key in collection.
func DecodeRelativeRecordKey(collection string, data []byte, baseTime int64) (path string, err error) {
	distance, rest, err := decodeOrderedInt(data)
	switch {
	case err != nil:
		return "", err
	case distance&1 == 0:
		return joinTIDPath(collection, ids.TID(distance>>1+baseTime<<tidClockBits)), nil
	case len(rest) == 0:
		return "", ErrMalformed
	}
	return collection + "/" + string(rest[:len(rest)-1]), nil
}

// An ordered integer is a header with its sign and length, then its significant bytes.
const orderedIntZero = 0x80

func appendOrderedInt(dst []byte, value int64) []byte {
	length := (bits.Len64(uint64(max(value, ^value))) + 7) / 8
	if value < 0 {
		dst = append(dst, byte(orderedIntZero-1-length))
	} else {
		dst = append(dst, byte(orderedIntZero+length))
	}
	for index := length - 1; index >= 0; index-- {
		dst = append(dst, byte(value>>(8*index)))
	}
	return dst
}

func decodeOrderedInt(data []byte) (value int64, rest []byte, err error) {
	if len(data) == 0 {
		return 0, nil, ErrMalformed
	}
	length := int(data[0]) - orderedIntZero
	if length < 0 {
		length, value = -length-1, -1
	}
	if length > 8 || length >= len(data) {
		return 0, nil, ErrMalformed
	}
	for _, digit := range data[1 : 1+length] {
		value = value<<8 | int64(digit)
	}
	return value, data[1+length:], nil
}
