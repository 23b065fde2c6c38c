package render

import (
	"encoding/json"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// Any valid DAG-CBOR value can be indexed, and gives valid JSON as a post and as a profile.
func FuzzRenderRecord(f *testing.F) {
	const blob = `{"$type":"blob","ref":{"$link":"bafkreibme22gw2h7y2h7tg2fhqotaqjucnbc24deqo72b6mkl2egezxhvy"},"mimeType":"image/png","size":1}`
	for _, document := range []string{
		`{"text":"a","embed":{"$type":"app.bsky.embed.images","images":[{"alt":"\u0000","image":` + blob + `,"aspectRatio":{"width":1,"height":2}}]}}`,
		`{"text":"a","embed":{"$type":"app.bsky.embed.external","external":{"uri":"https://a.test/\"","thumb":` + blob + `}}}`,
		`{"displayName":"A","createdAt":"2024-01-01T00:00:00.000Z","avatar":` + blob + `,"pinnedPost":{"uri":"at://did:web:a.test/app.bsky.feed.post/a"}}`,
	} {
		value, err := dagcbor.FromJSON([]byte(document))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(value)
	}
	account := &viewstate.Account{DID: "did:web:a.test%3A80", Host: `https://a.test/"`, Active: true}
	indexes := bsky.Indexes()
	f.Fuzz(func(t *testing.T, value []byte) {
		if dagcbor.Validate(value) != nil {
			return
		}
		for _, index := range indexes {
			index.Extract(viewstate.Record{DID: account.DID, Path: index.Collections[0] + "/self", Value: value}, func(string, []byte) {})
		}
		documents := []string{"{" + NewProfile(account, value, 0).Fields + "}"}
		record := viewstate.Record{DID: account.DID, Path: bsky.PostCollection + "/a", Value: value}
		if parsed, isValid := bsky.ParsePost(record); isValid {
			post, isRendered := NewPost(bsky.FormatURI(record.DID, record.Path), &record, &parsed)
			if !isRendered {
				t.Fatal("a post that is indexed cannot be rendered")
			}
			documents = append(documents, "{"+post.Fields+"}", "{"+string(post.AppendEmbeddedFields(nil))+"}", "["+string(post.AppendMedia(nil, account.Host))+"]")
		}
		for _, document := range documents {
			if !json.Valid([]byte(document)) {
				t.Fatalf("invalid JSON: %s", document)
			}
		}
	})
}
