// Package cid implements the content identifiers that AT Protocol allows: version 1, SHA-256, with the DAG-CBOR or
// raw codec. A CID is an immutable, comparable, pointer-free value.
package cid

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"
)

// Multicodec values.
const (
	CodecCBOR = 0x71
	CodecRaw  = 0x55

	version    = 0x01
	hashSHA256 = 0x12
)

const (
	// Size is the length of the binary form.
	Size = 4 + sha256.Size
	// TextLength is the length of the text form.
	TextLength = 59
)

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// CID identifies a block by its hash. The zero value is undefined: it identifies nothing.
type CID struct {
	digest [sha256.Size]byte
	codec  byte
}

// SumCBOR returns the CID of a DAG-CBOR block.
func SumCBOR(block []byte) CID { return FromCBORDigest(sha256.Sum256(block)) }

// SumRaw returns the CID of a blob.
func SumRaw(blob []byte) CID { return FromRawDigest(sha256.Sum256(blob)) }

// FromCBORDigest returns the CID of the DAG-CBOR block that has the SHA-256 digest.
func FromCBORDigest(digest [sha256.Size]byte) CID { return CID{digest: digest, codec: CodecCBOR} }

// FromRawDigest returns the CID of the blob that has the SHA-256 digest.
func FromRawDigest(digest [sha256.Size]byte) CID { return CID{digest: digest, codec: CodecRaw} }

// FromBytes parses the binary form, which is exactly Size bytes.
func FromBytes(data []byte) (CID, error) {
	var parsed CID
	if len(data) != Size || !parsed.SetBytes((*[Size]byte)(data)) {
		return CID{}, fmt.Errorf("invalid binary CID %.8x of %d bytes: expected version 1, DAG-CBOR or raw, SHA-256", string(data), len(data))
	}
	return parsed, nil
}

// SetBytes is FromBytes in place. It returns false and leaves c unchanged if data is not a supported CID.
//
// Loops over many CIDs use SetBytes and PutBytes: copying the 33-byte value reads across recent stores, which stalls the CPU.
func (c *CID) SetBytes(data *[Size]byte) bool {
	const fixedBytes = version | hashSHA256<<16 | sha256.Size<<24
	prefix := binary.LittleEndian.Uint32(data[:])
	if prefix != fixedBytes|CodecCBOR<<8 && prefix != fixedBytes|CodecRaw<<8 {
		return false
	}
	c.digest, c.codec = [sha256.Size]byte(data[4:]), data[1]
	return true
}

// PutBytes writes the binary form to data.
func (c *CID) PutBytes(data *[Size]byte) {
	data[0], data[1], data[2], data[3] = version, c.codec, hashSHA256, sha256.Size
	*(*[sha256.Size]byte)(data[4:]) = c.digest
}

// Parse parses the canonical text form: "b" and lowercase base32.
func Parse(text string) (CID, error) {
	if decoded, isCanonical := decodeText(text); isCanonical {
		if parsed, err := FromBytes(decoded[:]); err == nil {
			return parsed, nil
		}
	}
	return CID{}, fmt.Errorf("invalid CID %.80q: expected base32, version 1, DAG-CBOR or raw, SHA-256", text)
}

// base32Digits has 0xff for each byte that is not a digit.
var base32Digits = func() (digits [256]byte) {
	for character := range digits {
		digits[character] = byte(strings.IndexByte("abcdefghijklmnopqrstuvwxyz234567", byte(character)))
	}
	return digits
}()

// decodeText is several times as fast as encoding/base32, whose result would need a second pass to prove it canonical.
func decodeText(text string) (decoded [Size]byte, isCanonical bool) {
	if len(text) != TextLength || text[0] != 'b' {
		return decoded, false
	}
	var bits uint64
	var allDigits byte
	for index := range TextLength - 1 {
		digit := base32Digits[text[1+index]]
		bits, allDigits = bits<<5|uint64(digit), allDigits|digit
		if bitCount := 5 * (index + 1); bitCount >= 8 {
			decoded[bitCount/8-1] = byte(bits >> (bitCount % 8))
		}
	}
	const paddingMask = 1<<(5*(TextLength-1)-8*Size) - 1
	return decoded, allDigits < 32 && bits&paddingMask == 0
}

// Defined reports whether c is not the zero value.
func (c CID) Defined() bool { return c.codec != 0 }

// IsZero reports whether c is undefined. It supports the omitzero option of encoding/json.
func (c CID) IsZero() bool { return c.codec == 0 }

// Codec returns CodecCBOR, CodecRaw, or 0 if c is undefined.
func (c CID) Codec() byte { return c.codec }

// Digest returns the SHA-256 digest.
func (c CID) Digest() [sha256.Size]byte { return c.digest }

// Compare orders CIDs by digest, then by codec.
func (c CID) Compare(other CID) int {
	if order := bytes.Compare(c.digest[:], other.digest[:]); order != 0 {
		return order
	}
	return cmp.Compare(c.codec, other.codec)
}

// Matches reports whether block hashes to c.
func (c CID) Matches(block []byte) bool { return c.Defined() && sha256.Sum256(block) == c.digest }

// Append appends the binary form to dst. It always appends Size bytes; FromBytes rejects those of an undefined CID.
func (c CID) Append(dst []byte) []byte {
	dst = append(dst, make([]byte, Size)...)
	c.PutBytes((*[Size]byte)(dst[len(dst)-Size:]))
	return dst
}

// Bytes returns the binary form.
func (c CID) Bytes() []byte { return c.Append(make([]byte, 0, Size)) }

// AppendString appends the text form to dst, or nothing if c is undefined.
func (c CID) AppendString(dst []byte) []byte {
	if !c.Defined() {
		return dst
	}
	return encoding.AppendEncode(append(dst, 'b'), c.Bytes())
}

// String returns the text form, or "" if c is undefined.
func (c CID) String() string { return string(c.AppendString(make([]byte, 0, TextLength))) }

// MarshalText implements encoding.TextMarshaler.
func (c CID) MarshalText() ([]byte, error) { return c.AppendString(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text gives the undefined CID.
func (c *CID) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*c = CID{}
		return nil
	}
	*c, err = Parse(string(text))
	return err
}
