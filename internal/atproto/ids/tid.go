package ids

import (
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
	var text [TIDLength]byte
	for index := TIDLength - 1; index >= 0; index-- {
		text[index] = base32Alphabet[t&31]
		t >>= 5
	}
	return append(dst, text[:]...)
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
