package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

const (
	testTID       = "3jzfcijpj2z2a"
	testCID       = "bafyreidfayvfuwqa7qlnopdjiqrxzs6blmoeu4rujcjtnci5beludirz2a"
	testBlobCID   = "bafkreiccldh766hwcnuxnf2wh6jgzepf2nlu2lvcllt63eww5p6chi4ity"
	testStrongRef = `{"uri":"at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/app.bsky.feed.post/` + testTID + `","cid":"` + testCID + `"}`
)

func formatImages(mimeType string, size int) string {
	blob := formatBlob(mimeType, size)
	return `"text":"","embed":{"$type":"app.bsky.embed.images","images":[{"alt":"","image":` + blob + `}]}`
}

func formatLink(uri string) string {
	return `"text":"","embed":{"$type":"app.bsky.embed.external","external":{"title":"","description":"","uri":"` + uri + `"}}`
}

func encodeRecord(t testing.TB, fields string) dagcbor.Value {
	record, err := dagcbor.FromJSON([]byte(`{"createdAt":"2024-01-02T03:04:05.678Z",` + fields + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func TestValidate(t *testing.T) {
	const post, like, follow = "app.bsky.feed.post", "app.bsky.feed.like", "app.bsky.graph.follow"
	for _, test := range []struct{ collection, fields, expectedError string }{
		{post, `"text":"` + strings.Repeat("é\u0301", 300) + `","unknown":1`, ""},
		{post, `"text":"` + strings.Repeat("e", 301) + `"`, "text: has 301 graphemes"},
		{post, `"text":"e` + strings.Repeat("\u0301", 1500) + `"`, "text: has 3001 bytes"},
		{post, `"langs":[]`, `"text" is missing`},
		{post, `"text":"","langs":["en","de","fr"]`, ""},
		{post, `"text":"","langs":["x-private","zh-Hant-TW"]`, ""},
		{post, `"text":"","langs":["English"]`, "langs: item 0"},
		{post, formatLink("https://wiki.example/München"), ""},
		{post, formatLink("HTTPS://例え.example/"), ""},
		{post, formatLink("git+ssh2://example.test"), ""},
		{post, formatLink("https://example.test/a b"), "expected a URI"},
		{post, formatLink("example.test"), "expected a URI"},
		{post, `"text":"","embed":{"$type":"app.bsky.embed.images","images":[{"alt":"","image":{"cid":"` + testBlobCID + `","mimeType":"image/png"}}]}`, ""},
		{post, `"text":"","langs":["en","de","fr","es"]`, "langs: has 4 items"},
		{post, `"text":"","reply":{"root":` + testStrongRef + `}`, `reply: required field "parent"`},
		{post, `"text":"","embed":{"$type":"com.example.unknown"}`, ""},
		{post, `"text":"","embed":{}`, "embed: expected an object with $type"},
		{post, `"text":"","embed":{"$type":"app.bsky.embed.record","record":` + testStrongRef + `}`, ""},
		{post, `"text":"","facets":[{"index":{"byteStart":-1,"byteEnd":1},"features":[]}]`, "facets: item 0: index: byteStart"},
		{post, formatImages("image/png", maxImageBytes), ""},
		{post, formatImages("image/png", maxImageBytes+1), "the limit is 2000000"},
		{post, formatImages("text/html", 1), `has type "text/html"`},
		{like, `"subject":` + testStrongRef, ""},
		{like, `"subject":{"uri":"https://example.test","cid":"` + testCID + `"}`, "subject: uri"},
		{follow, `"subject":"did:web:example.test"`, ""},
		{follow, `"subject":"alice.test"`, "subject"},
		{"app.bsky.actor.profile", `"displayName":""`, `expected "self"`},
		{"com.example.unknown", `"text":""`, "no schema"},
	} {
		err := Validate(test.collection, testTID, encodeRecord(t, test.fields))
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s {%.80s}: error = %v, expected %q", test.collection, test.fields, err, test.expectedError)
		}
	}
}

func FuzzValidate(f *testing.F) {
	f.Add([]byte(encodeRecord(f, formatImages("image/png", 1))))
	f.Fuzz(func(t *testing.T, record []byte) {
		if dagcbor.Validate(record) == nil && Validate("app.bsky.feed.post", testTID, record) == nil && dagcbor.Value(record).Get("text").Kind() != dagcbor.KindText {
			t.Error("a post without text is valid")
		}
		if len(FindAllBlobs(record)) != len(findBlobs(record)) {
			t.Error("the search for the mimeType key skipped a blob")
		}
	})
}

func FuzzFormatsAgreeWithIndigo(f *testing.F) {
	for _, text := range []string{"2024-01-02T03:04:05.678Z", "2024-01-02T3:04:05.6789Z", "2024-02-30T03:04:05.678Z", "at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/a.b.c/d"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, actual := parseDatetime(text)
		if _, expected := syntax.ParseDatetime(text); (actual == nil) != (expected == nil) {
			t.Errorf("datetime %q: error = %v, expected %v", text, actual, expected)
		}
		_, actual = parseATURI(text)
		if _, expected := syntax.ParseATURI(text); (actual == nil) != (expected == nil) {
			t.Errorf("AT URI %q: error = %v, expected %v", text, actual, expected)
		}
	})
}
