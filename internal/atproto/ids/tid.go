package ids

import (
	"encoding/binary"
	"fmt"
	"time"
)

// TID is a timestamp identifier: microseconds since the Unix epoch, then a 10-bit clock identifier.
// Numeric order equals text order. As a revision, 0 means none.
type TID uint64

// TIDLength is the length of a TID as text.
const TIDLength = 13

const (
	base32Alphabet = "234567abcdefghijklmnopqrstuvwxyz"
	invalidDigit   = 0xff
	clockIDBits    = 10
)

var base32Values = buildDigitTable(base32Alphabet)

// buildDigitTable maps each character to its index in alphabet, or to invalidDigit.
func buildDigitTable(alphabet string) (table [256]byte) {
	for character := range table {
		table[character] = invalidDigit
	}
	for index, character := range []byte(alphabet) {
		table[character] = byte(index)
	}
	return table
}

// NewTID returns the TID for timestamp and the low 10 bits of clockID.
func NewTID(timestamp time.Time, clockID uint) TID {
	return TID(max(timestamp.UnixMicro(), 0))<<clockIDBits | TID(clockID%(1<<clockIDBits))
}

// ParseTID parses the 13-character text form.
func ParseTID[T ~string | ~[]byte](text T) (TID, error) {
	var value TID
	valid := len(text) == TIDLength && base32Values[text[0]] < 16
	for index := 0; valid && index < TIDLength; index++ {
		digit := base32Values[text[index]]
		valid = digit != invalidDigit
		value = value<<5 | TID(digit)
	}
	if !valid {
		return 0, fmt.Errorf("invalid TID %.40q: expected %d characters of sortable base32", string(text), TIDLength)
	}
	return value, nil
}

// Time returns the timestamp part, in UTC.
func (t TID) Time() time.Time { return time.UnixMicro(int64(t >> clockIDBits)).UTC() }

// Append appends the text form to dst.
func (t TID) Append(dst []byte) []byte {
	// The first word has three characters of padding, which the second overwrites.
	dst = binary.BigEndian.AppendUint64(dst, encodeBase32Word(uint64(t)>>40)<<24)
	return binary.BigEndian.AppendUint64(dst[:len(dst)-3], encodeBase32Word(uint64(t)))
}

// encodeBase32Word returns the eight characters of the low 40 bits of value.
func encodeBase32Word(value uint64) uint64 {
	const ones = 0x0101010101010101
	value = value>>20&0xfffff<<32 | value&0xfffff
	value = value<<6&0x03ff000003ff0000 | value&0x000003ff000003ff
	value = value<<3&0x1f001f001f001f00 | value&0x001f001f001f001f
	isLetter := (value + (0x80-6)*ones) >> 7 & ones
	return value + '2'*ones + isLetter*('a'-'8')
}

// String returns the text form.
func (t TID) String() string { return string(t.Append(make([]byte, 0, TIDLength))) }

// AppendText implements encoding.TextAppender. It never fails.
func (t TID) AppendText(dst []byte) ([]byte, error) { return t.Append(dst), nil }

// MarshalText implements encoding.TextMarshaler.
func (t TID) MarshalText() ([]byte, error) { return t.Append(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *TID) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTID(text)
	return err
}
