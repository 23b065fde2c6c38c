// Package compact has the reversible binary forms in which an indexer stores identifiers and
// records. The forms of DIDs and paths sort like their text, so they can be parts of keys.
// All functions are pure.
package compact

import (
	"bytes"
	"encoding/binary"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
)

// ErrMalformed is returned for input that no function of this package produces.
var ErrMalformed = errors.New("malformed compact encoding")

const (
	plcPrefix = "did:plc:"
	// sortedBase32 is the alphabet of did:plc in byte order, so that packing preserves order.
	sortedBase32 = "234567abcdefghijklmnopqrstuvwxyz"
	plcBytes     = 15

	tagBelowPLC = 0
	tagPLC      = 1
	tagAbovePLC = 2
)

var base32Digits = func() (digits [256]byte) {
	for digit, character := range sortedBase32 {
		digits[character] = byte(digit)
	}
	return digits
}()

// The form of a did:plc is PLCTag and 15 bytes that are uniformly distributed.
const (
	PLCTag      = tagPLC
	PLCKeyBytes = 1 + plcBytes
)

// AppendDID appends a self-delimiting form of did: 16 bytes for a did:plc. did must not contain NUL.
func AppendDID(dst []byte, did ids.DID) []byte {
	switch {
	case did.IsPLC():
		return appendPLC(append(dst, tagPLC), did)
	case did <= plcPrefix:
		dst = append(dst, tagBelowPLC)
	default:
		dst = append(dst, tagAbovePLC)
	}
	return append(append(dst, did...), 0)
}

// DecodeDID decodes the DID at the start of data, and returns the bytes after it.
func DecodeDID(data []byte) (did ids.DID, rest []byte, err error) {
	if len(data) == 0 {
		return "", nil, ErrMalformed
	}
	if data[0] != tagPLC {
		text, rest, found := bytes.Cut(data[1:], []byte{0})
		if !found {
			return "", nil, ErrMalformed
		}
		return ids.DID(text), rest, nil
	}
	if len(data) < 1+plcBytes {
		return "", nil, ErrMalformed
	}
	var text [32]byte
	return ids.DID(appendPLCText(text[:0], data[1:])), data[1+plcBytes:], nil
}

// GetDIDPrefix returns 32 bits that never decrease as did increases. For a did:plc they are
// uniformly distributed.
func GetDIDPrefix(did ids.DID) uint32 {
	switch {
	case did.IsPLC():
		var packed [plcBytes]byte
		return binary.BigEndian.Uint32(appendPLC(packed[:0], did))
	case did <= plcPrefix:
		return 0
	default:
		return 1<<32 - 1
	}
}

// appendPLC packs each 8 characters of a valid did:plc into 5 bytes.
func appendPLC(dst []byte, did ids.DID) []byte {
	for start := len(plcPrefix); start < len(did); start += 8 {
		var group uint64
		for _, character := range []byte(did[start : start+8]) {
			group = group<<5 | uint64(base32Digits[character])
		}
		dst = binary.BigEndian.AppendUint32(append(dst, byte(group>>32)), uint32(group))
	}
	return dst
}

// appendPLCText reverses appendPLC for the first plcBytes of packed.
func appendPLCText(dst, packed []byte) []byte {
	dst = append(dst, plcPrefix...)
	for start := 0; start < plcBytes; start += 5 {
		group := uint64(packed[start])<<32 | uint64(binary.BigEndian.Uint32(packed[start+1:]))
		for shift := 35; shift >= 0; shift -= 5 {
			dst = append(dst, sortedBase32[group>>shift&31])
		}
	}
	return dst
}
