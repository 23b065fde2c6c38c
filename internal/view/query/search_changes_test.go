package query_test

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
)

const searchNotesMethod = "test.example.searchNotes"

// newNotesApp searches the texts of posts, and passes each text that it reads to observeText.
func newNotesApp(t *testing.T, observeText func(string)) *apphost.Set {
	apps, err := apphost.NewSet(app.App{
		Name: "notes",
		Indexes: []app.Index{{Name: "text", Version: 1, Collections: []string{bsky.PostCollection}, Text: func(record app.Record) []string {
			text := record.Value.Get("text").Text()
			observeText(text)
			return []string{text}
		}}},
		Queries: []app.Query{{NSID: searchNotesMethod, Handle: func(reader app.Reader) (any, error) {
			entries, _, err := reader.Search("text", `"alpha beta"`)
			return map[string]int{"count": len(entries)}, err
		}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return apps
}

func TestWindowsOfSearchesShareTheTermsOfNewRecords(t *testing.T) {
	t.Parallel()
	const unrelatedCount = 50
	var readCount atomic.Int64
	network := querytest.NewNetwork(t, 1, newNotesApp(t, func(string) {}).Indexes())
	client := startNodeWith(t, network, query.Config{Apps: newNotesApp(t, func(text string) {
		if text == "unrelated" {
			readCount.Add(1)
		} else if text == "panic" {
			panic(text)
		}
	})})
	alice := network.CreateAccount("alice")
	for range 40 {
		createPost(alice, "beta alpha") // Rejecting these takes three windows.
	}
	changeAfterSearches(t, client, func(searchNumber int) {
		if searchNumber != 3 {
			return
		}
		for range unrelatedCount {
			createPost(alice, "unrelated")
		}
		createPost(alice, "panic")
		createPost(alice, "alpha beta")
	})
	var output struct{ Count int } // The method has no lexicon, which client requires.
	if err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL}).Query(t.Context(), searchNotesMethod, url.Values{"limit": {"2"}}, &output); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "matches", output.Count, 1)
	expectEqual(t, "reads of the unrelated texts", readCount.Load(), unrelatedCount)
}
