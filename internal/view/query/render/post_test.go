package render

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// Any bytes can be indexed, and give valid JSON as a record of each collection.
func FuzzRenderRecord(f *testing.F) {
	const blob = `{"$type":"blob","ref":{"$link":"bafkreibme22gw2h7y2h7tg2fhqotaqjucnbc24deqo72b6mkl2egezxhvy"},"mimeType":"image/png","size":1}`
	for _, document := range []string{
		`{"text":"a","embed":{"$type":"app.bsky.embed.images","images":[{"alt":"\u0000","image":` + blob + `,"aspectRatio":{"width":1,"height":2}}]}}`,
		`{"text":"a","embed":{"$type":"app.bsky.embed.external","external":{"uri":"https://a.test/\"","thumb":` + blob + `}}}`,
		`{"text":"a","embed":{"$type":"app.bsky.embed.gallery","items":[{"$type":"app.bsky.embed.gallery#image","image":` + blob + `}]}}`,
		`{"name":"a","purpose":"b","did":"did:web:a.test","labels":{"$type":"com.atproto.label.defs#selfLabels","values":[{"val":"\""}]}}`,
		`{"displayName":"A","createdAt":"2024-01-01T00:00:00.000Z","avatar":` + blob + `,"pinnedPost":{"uri":"at://did:web:a.test/app.bsky.feed.post/a"}}`,
	} {
		value, err := dagcbor.FromJSON([]byte(document))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(value)
	}
	f.Add([]byte("\xa2\x61a\xfb\x40\x12\x00\x00\x00\x00\x00\x00\x64text\x61a")) // A float.
	f.Add([]byte("\xa2\x61a" + strings.Repeat("\x81", 2000) + "\x00\x64text\x61a"))
	f.Add([]byte("\xa2\x64text\x61\xff\x6bdisplayName\x62a\xff"))
	account := &viewstate.Account{DID: "did:web:a.test%3A80", Host: `https://a.test/"`, Active: true}
	indexes := bsky.Indexes()
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, index := range indexes {
			index.Extract(viewstate.Record{DID: account.DID, Path: index.Collections[0] + "/self", Value: value}, func(string, []byte) {})
		}
		documents := []string{"{" + NewProfile(account, &viewstate.Record{Value: value}, account.Host).Fields + "}", string(AppendRecordValue(nil, value))}
		for _, collection := range []string{bsky.GeneratorCollection, bsky.ListCollection, bsky.StarterPackCollection, bsky.LabelerCollection} {
			if record := (viewstate.Record{DID: account.DID, Path: collection + "/self", Value: value}); bsky.HasRecordView(&record) {
				documents = append(documents, "{"+string(AppendDescription(AppendRecordFields(nil, &record, account.Host), value))+"}")
			}
		}
		record := viewstate.Record{DID: account.DID, Path: bsky.PostCollection + "/a", Value: value}
		if parsed, isValid := bsky.ParsePost(record); isValid {
			post, isRendered := NewPost(bsky.FormatURI(record.DID, record.Path), &record, &parsed)
			if !isRendered {
				t.Fatal("a post that is indexed cannot be rendered")
			}
			documents = append(documents, "{"+post.Fields+"}", "{"+string(post.AppendEmbeddedFields(nil))+"}", "["+string(post.AppendMedia(nil, account.Host))+"]")
		}
		for _, document := range documents {
			if !json.Valid([]byte(document)) || !utf8.ValidString(document) {
				t.Fatalf("invalid JSON: %s", document)
			}
		}
	})
}

func TestLinksThatClientsAcceptAreShown(t *testing.T) {
	for uri, expected := range map[string]bool{
		"https://wiki.example/München": true, "HTTPS://Example.com": true, "mailto:a@example.com": true, "ed2k://a": true,
		"https://example.com/a\u00a0b": false, "file:///a": false, "example.com": false, "https:": false,
	} {
		if actual := isURI(uri); actual != expected {
			t.Errorf("isURI(%q) = %t, expected %t", uri, actual, expected)
		}
	}
}
