package seals

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzTrimVersion(f *testing.F) {
	for branchCount := range uint8(4) {
		f.Add(bytes.Repeat([]byte{0xff}, 8*int(branchCount)), branchCount)
	}
	f.Fuzz(func(t *testing.T, encrypted []byte, branchCount uint8) {
		withVersion := append(bytes.Clone(encrypted), make([]byte, (2*int(branchCount)+1)*integerBytes)...)
		withVersion = append(binary.BigEndian.AppendUint64(withVersion, uint64(branchCount)), "branches"...)
		if trimmed := trimVersion(withVersion); !bytes.Equal(trimmed, encrypted) {
			t.Errorf("trimVersion() = %x with %d branches, expected %x", trimmed, branchCount, encrypted)
		}
		if trimmed := trimVersion(append(bytes.Clone(encrypted), "branches"...)); len(trimmed) <= len(encrypted) && !bytes.HasPrefix(encrypted, trimmed) {
			t.Errorf("trimVersion() = %x, expected a prefix of %x", trimmed, encrypted)
		}
	})
}
