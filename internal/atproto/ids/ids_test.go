package ids

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/vectortest"
)

func discardResult[T any](parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		_, err := parse(text)
		return err
	}
}

func TestSyntaxVectors(t *testing.T) {
	parsers := map[string]func(string) error{
		"did":          discardResult(ParseDID),
		"tid":          discardResult(ParseTID[string]),
		"nsid":         func(text string) error { return ValidatePath(text + "/self") },
		"recordkey":    func(text string) error { return ValidatePath("com.example.record/" + text) },
		"handle":       discardResult(syntax.ParseHandle),
		"atidentifier": discardResult(syntax.ParseAtIdentifier),
		"aturi":        discardResult(syntax.ParseATURI),
		"cid":          discardResult(syntax.ParseCID),
		"datetime":     discardResult(syntax.ParseDatetime),
		"language":     discardResult(syntax.ParseLanguage),
		"uri":          discardResult(syntax.ParseURI),
	}
	// indigo rejects an uppercase private-use prefix, so records with such a language tag fail lexicon validation.
	const knownIndigoRejection = "X-fr-CH"
	for name, parse := range parsers {
		for suffix, expectValid := range map[string]bool{"_syntax_valid.txt": true, "_syntax_invalid.txt": false} {
			for _, text := range vectortest.ReadLines(t, "syntax/"+name+suffix) {
				if err := parse(text); (err == nil) != (expectValid && text != knownIndigoRejection) {
					t.Errorf("%s %.100q: error = %v, expected valid = %t", name, text, err, expectValid)
				}
			}
		}
	}
}

func FuzzParsersAgreeWithIndigo(f *testing.F) {
	for _, seed := range []string{"did:plc:ewvi7nxzyoun6zhxrhs64oiz", "did:web:localhost%3A80", "3jzfcijpj2z2a", "a-0.b-1.c2/~:._-", "a.b.c/..",
		"a.b.c/" + strings.Repeat("k", 512), "a.b.c/" + strings.Repeat("k", 513), "a.b." + strings.Repeat("c", 64) + "/k"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, err := ParseDID(text)
		if _, expected := syntax.ParseDID(text); (err == nil) != (expected == nil) {
			t.Errorf("ParseDID error = %v, indigo's = %v", err, expected)
		}
		if _, _, expected := syntax.ParseRepoPath(text); (ValidatePath(text) == nil) != (expected == nil) {
			t.Errorf("ValidatePath error = %v, indigo's = %v", ValidatePath(text), expected)
		}
		tid, err := ParseTID(text)
		if _, expected := syntax.ParseTID(text); (err == nil) != (expected == nil) || err == nil && tid.String() != text {
			t.Errorf("ParseTID = %s, %v; indigo's error = %v", tid, err, expected)
		}
	})
}

func TestTIDEncodesTimeAndClockID(t *testing.T) {
	timestamp := time.Date(2025, 3, 4, 5, 6, 7, 123456000, time.UTC)
	tid := NewTID(timestamp, 1023)
	if expected := syntax.NewTIDFromTime(timestamp, 1023).String(); tid.String() != expected || !tid.Time().Equal(timestamp) {
		t.Errorf("TID = %s at %s, expected %s at %s", tid, tid.Time(), expected, timestamp)
	}
	encoded, _ := json.Marshal(tid)
	var decoded TID
	if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != tid {
		t.Errorf("JSON %s decodes to %s, %v", encoded, decoded, err)
	}
}

func TestSlotsAreStableAndUniform(t *testing.T) {
	const emptyStringXXH64 = 0xef46db3751d8e999
	if slot := DID("").Slot(); slot != emptyStringXXH64%SlotCount {
		t.Errorf("slot of the empty string = %d, expected %d", slot, emptyStringXXH64%SlotCount)
	}
	var counts [SlotCount]int
	for index := range 200 * SlotCount {
		counts[DID(fmt.Sprintf("did:web:user%d.test", index)).Slot()]++
	}
	for slot, count := range counts {
		if count < 130 || count > 270 {
			t.Errorf("slot %d has %d DIDs, expected about 200", slot, count)
		}
	}
}

func TestParseSlotRange(t *testing.T) {
	for text, expected := range map[string]SlotRange{"0-1023": AllSlots, "7": {7, 7}, " 5 - 9 ": {5, 9}} {
		if actual, err := ParseSlotRange(text); err != nil || actual != expected {
			t.Errorf("ParseSlotRange(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "0-1024", "9-5", "1-", "a-b", "1-2-3"} {
		if _, err := ParseSlotRange(text); err == nil {
			t.Errorf("ParseSlotRange(%q) succeeded", text)
		}
	}
}
