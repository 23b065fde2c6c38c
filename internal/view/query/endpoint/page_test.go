package endpoint

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
)

func FuzzParseCursor(f *testing.F) {
	f.Add("1700000000000000~did:web:example.com~app.bsky.feed.post/a~b")
	f.Fuzz(func(t *testing.T, text string) {
		position, err := parseCursor(text)
		if err != nil || text == "" {
			return
		}
		formatted := string(AppendCursor(nil, position))
		if reparsed, err := parseCursor(formatted); err != nil || reparsed != position || !json.Valid([]byte(`"`+formatted+`"`)) {
			t.Fatalf("cursor %q is formatted as %q, which parses to %v, %v", text, formatted, reparsed, err)
		}
	})
}

func FuzzParams(f *testing.F) {
	f.Add("limit=5&q=a+b%26c&q=second")
	f.Fuzz(func(t *testing.T, query string) {
		actual := Params(query).Get("q")
		// A name is never decoded, because no client escapes a letter.
		if expected, err := url.ParseQuery(query); err == nil && !strings.Contains(query, "%71") && actual != expected.Get("q") {
			t.Fatalf("value in %q = %q, expected %q", query, actual, expected.Get("q"))
		}
	})
}
