package bsky_test

import (
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// BenchmarkExtract runs every index of a record's collection on it, and reports the entries apart from search terms.
func BenchmarkExtract(b *testing.B) {
	type object = map[string]any
	const author, other = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
	const text = "The view verifies every commit, indexes it, and serves it to the readers of each timeline within a second."
	newReference := func(did string) object { return object{"uri": "at://" + did + "/app.bsky.feed.post/3kaaaaaaaaaa2"} }
	for _, test := range []struct {
		name, collection string
		value            object
	}{
		{"Like", bsky.LikeCollection, object{"subject": newReference(other)}},
		{"Post", bsky.PostCollection, object{"text": text}},
		{"PostWithPlainLink", bsky.PostCollection, object{"text": text + " @alice.example.test https://example.test/articles/1"}},
		{"Continuation", bsky.PostCollection, object{"text": text, "reply": object{"parent": newReference(author), "root": newReference(other)}}},
	} {
		value, err := dagcbor.Marshal(test.value)
		if err != nil {
			b.Fatal(err)
		}
		indexes := slices.DeleteFunc(bsky.Indexes(), func(index viewstate.Index) bool { return !slices.Contains(index.Collections, test.collection) })
		b.Run(test.name, func(b *testing.B) {
			entryCount := 0
			for b.Loop() {
				record := viewstate.Record{DID: author, Path: test.collection + "/3kbbbbbbbbbb2", Value: value, Memo: new(viewstate.Memo)}
				for _, index := range indexes {
					index.Extract(record, func(string, []byte) {
						if !index.Text {
							entryCount++
						}
					})
				}
			}
			b.ReportMetric(float64(entryCount)/float64(b.N), "entries")
		})
	}
}
