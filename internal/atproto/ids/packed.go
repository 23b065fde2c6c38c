package ids

import "encoding/binary"

// PackedPLC is a did:plc without pointers. Each word has 12 characters in its low 60 bits, so values compare like their texts.
type PackedPLC [2]uint64

const charactersPerWord = 12

// Pack returns false unless d IsPLC.
func (d DID) Pack() (packed PackedPLC, isPLC bool) {
	if len(d) != plcLength || d[:len(plcPrefix)] != plcPrefix {
		return packed, false
	}
	var high, low uint64
	var allDigits byte
	for index := len(plcPrefix); index < len(plcPrefix)+charactersPerWord; index++ {
		highDigit, lowDigit := base32Values[d[index]], base32Values[d[index+charactersPerWord]]
		high, low, allDigits = high<<5|uint64(highDigit), low<<5|uint64(lowDigit), allDigits|highDigit|lowDigit
	}
	return PackedPLC{high, low}, allDigits != invalidDigit
}

// Append appends the text form to dst.
func (p PackedPLC) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, plcPrefix...), encodeBase32Word(p[0]>>20))
	dst = binary.BigEndian.AppendUint64(dst, encodeBase32Word(p[0]<<20|p[1]>>40&(1<<20-1)))
	return binary.BigEndian.AppendUint64(dst, encodeBase32Word(p[1]))
}
