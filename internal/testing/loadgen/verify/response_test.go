package verify

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/population/populationtest"
)

const (
	author           = populationtest.Person
	shownRev ids.TID = 20
)

type object = map[string]any

func renderPost(model *population.Population, id population.ID, key population.Key) object {
	return object{
		"uri": model.URI(id, key), "cid": model.RefPost(id, key).CID.String(), "repoRev": shownRev.String(),
		"author": object{"did": model.DID(id), "handle": "a.test", "repoRev": shownRev.String()},
		"record": json.RawMessage(model.AppendRecord(nil, id, key, population.Subject{})),
	}
}

// TestCheckResponseFindsPlantedErrors changes a correct author feed in one way at a time.
func TestCheckResponseFindsPlantedErrors(t *testing.T) {
	model := populationtest.New(t, population.WholeShare)
	account := model.Account(author)
	write := func(operation population.Operation, rev ids.TID) population.Key {
		account.Finish([]population.Operation{operation}, history.Acknowledged, rev, false)
		return operation.Key
	}
	deleted := write(account.BeginDelete(write(account.BeginCreate(population.Post, population.Subject{}), 5)), shownRev)
	future := write(account.BeginCreate(population.Post, population.Subject{}), shownRev+1)
	stranger := renderPost(model, populationtest.Celebrity, model.BulkKey(populationtest.Celebrity, population.Post, 0))
	setField := func(name string, value any) func([]object) []object {
		return func(posts []object) []object { posts[1][name] = value; return posts }
	}
	prepend := func(post object) func([]object) []object {
		return func(posts []object) []object { return slices.Insert(posts, 0, post) }
	}

	for _, test := range []struct {
		expected string
		change   func([]object) []object
	}{
		{"", func(posts []object) []object { return posts }},
		{"does not contain it", prepend(renderPost(model, author, deleted))},
		{"does not contain it", prepend(renderPost(model, author, future))},
		{"does not belong", prepend(stranger)},
		{"both revisions", setField("repoRev", (shownRev + 1).String())},
		{"has the text", setField("record", object{"text": "altered"})},
		{"does not hash", setField("cid", stranger["cid"])},
		{"never written", setField("author", stranger["author"])},
		{"is missing", func(posts []object) []object { return slices.Delete(posts, 2, 3) }},
		{"listed twice", func(posts []object) []object { return append(posts, posts[4]) }},
		{"is newer than", func(posts []object) []object { slices.Reverse(posts); return posts }},
		{"postsCount", func(posts []object) []object { posts[0]["author"].(object)["postsCount"] = 7; return posts }},
	} {
		var posts, feed []object
		for index := range account.BulkCount(population.Post) {
			posts = append(posts, renderPost(model, author, model.BulkKey(author, population.Post, index)))
		}
		for _, post := range test.change(posts) {
			feed = append(feed, object{"post": post})
		}
		body, err := json.Marshal(object{"feed": feed})
		if err != nil {
			t.Fatal(err)
		}
		err = NewChecker(model).CheckResponse(&Request{NSID: "app.bsky.feed.getAuthorFeed", Subject: author, Limit: 10, Public: true}, shownRev, body)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
		err = NewChecker(model).CheckResponse(&Request{NSID: "app.bsky.feed.getAuthorFeed", Subject: author, Limit: 10, Public: true, MayOmit: true}, shownRev, body)
		if isAllowed := test.expected == "" || test.expected == "is missing"; (err == nil) != isAllowed {
			t.Errorf("error = %v for a response that is marked as incomplete and has the defect %q", err, test.expected)
		}
	}
}

func TestCompareListingFindsLostAndInventedRecords(t *testing.T) {
	model := populationtest.New(t, population.WholeShare)
	var records []history.ListedRecord
	for key := range model.BulkRecords(author) {
		records = append(records, history.ListedRecord{Path: key.String()})
	}
	if err := CompareListing(model, author, shownRev, records); err != nil {
		t.Errorf("the correct listing was rejected: %v", err)
	}
	if CompareListing(model, author, shownRev, records[:len(records)-1]) == nil {
		t.Error("a listing without its last record was accepted")
	}
	invented := history.ListedRecord{Path: model.BulkKey(populationtest.Celebrity, population.Post, 0).String()}
	if CompareListing(model, author, shownRev, append(records, invented)) == nil {
		t.Error("a listing with another account's record was accepted")
	}
}
