package terminal

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
)

func TestEscapeKeepsTextAndNeutralizesControls(t *testing.T) {
	const text = "é 日本 👩\u200d💻\n\x1b]0;title\a\r\u009b2J\u202e\x9b"
	const expected = "é 日本 👩\u200d💻\n" + `\u001b]0;title\u0007\u000d\u009b2J\u202e` + "\ufffd"
	if escaped := Escape(text); escaped != expected {
		t.Errorf("Escape = %q, expected %q", escaped, expected)
	}
}

func TestReadPasswordFromFile(t *testing.T) {
	if password, err := ReadPassword(t.Context(), strings.NewReader("\ufeff two words\r\nrest"), nil, ""); err != nil || password != " two words" {
		t.Errorf("ReadPassword = %q, %v", password, err)
	}
}

func FuzzEscape(f *testing.F) {
	f.Add("a\\\u009b\x7f\n\x1b[2J")
	f.Fuzz(func(t *testing.T, text string) {
		if escaped := EscapeLine(text); strings.ContainsFunc(escaped, unicode.IsControl) {
			t.Fatalf("EscapeLine(%q) = %q", text, escaped)
		}
		encoded, _ := json.Marshal(text)
		var decoded string
		if err := json.Unmarshal([]byte(Escape(string(encoded))), &decoded); err != nil || decoded != string([]rune(text)) {
			t.Fatalf("escaped JSON of %q decodes to %q, error %v", text, decoded, err)
		}
	})
}
