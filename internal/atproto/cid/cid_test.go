package cid

import (
	"encoding/json"
	"strings"
	"testing"

	ipfscid "github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/atproto/vectortest"
)

func TestRoundTrip(t *testing.T) {
	for _, id := range []CID{SumCBOR([]byte("block")), SumRaw([]byte("block"))} {
		expected, err := ipfscid.V1Builder{Codec: uint64(id.Codec()), MhType: hashSHA256}.Sum([]byte("block"))
		if err != nil || id.String() != expected.String() || string(id.Bytes()) != expected.KeyString() {
			t.Errorf("CID = %s, expected %s (error %v)", id, expected, err)
		}
		encoded, _ := json.Marshal(id)
		var decoded CID
		if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != id {
			t.Errorf("JSON %s decodes to %s, %v", encoded, decoded, err)
		}
		if !id.Matches([]byte("block")) || id.Matches([]byte("other")) {
			t.Errorf("%s does not match exactly its block", id)
		}
	}
}

func TestParseRejectsOtherForms(t *testing.T) {
	valid := SumCBOR(nil).String()
	nonZeroPadding := valid[:TextLength-1] + string(valid[TextLength-1]+1)
	dagPB := "bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi"
	others := []string{"", strings.ToUpper(valid), "c" + valid[1:], valid + "a", valid[:20] + "\n" + valid[21:], nonZeroPadding, dagPB}
	for _, text := range append(others, vectortest.ReadLines(t, "syntax/cid_syntax_invalid.txt")...) {
		if _, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) succeeded", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(SumCBOR(nil).String())
	f.Add(string(SumRaw(nil).Bytes()))
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := Parse(text); err == nil && id.String() != text {
			t.Errorf("Parse(%q) = %s", text, id)
		}
		if id, err := FromBytes([]byte(text)); err == nil && string(id.Bytes()) != text {
			t.Errorf("FromBytes(%x) = %x", text, id.Bytes())
		}
	})
}

func TestParseAgreesWithTheStandardDecoderOnEveryChangedCharacter(t *testing.T) {
	for offset := range TextLength {
		for character := range 256 {
			text := []byte(SumCBOR([]byte{byte(offset)}).String())
			text[offset] = byte(character)
			decoded, _ := encoding.DecodeString(string(text[1:]))
			expected, err := FromBytes(decoded)
			isValid := err == nil && expected.String() == string(text)
			if actual, err := Parse(string(text)); (err == nil) != isValid || isValid && actual != expected {
				t.Fatalf("Parse(%q) = %v, %v; expected %v, isValid=%t", text, actual, err, expected, isValid)
			}
		}
	}
}
