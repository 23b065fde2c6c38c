package verify

import (
	"encoding/json"
	"strings"
	"testing"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/population/populationtest"
)

func TestCheckResponseFindsPlantedErrorsInSelections(t *testing.T) {
	model := populationtest.New(t, population.WholeShare)
	newest, older := model.BulkKey(author, population.Post, 0), model.BulkKey(author, population.Post, 1)
	post, olderPost := renderPost(model, author, newest), renderPost(model, author, older)
	stranger := renderPost(model, populationtest.Celebrity, model.BulkKey(populationtest.Celebrity, population.Post, 0))
	word := strings.Trim(strings.Fields(model.PostText(author, newest))[0], "#")
	renderActor := func(id population.ID, displayName string) object {
		return object{"did": model.DID(id), "handle": "a.test", "displayName": displayName, "repoRev": shownRev.String()}
	}
	followed := model.ListFollows(author)[0]
	renderFollow := func(reason string) object {
		key := model.BulkKey(author, population.Follow, 0)
		record := model.AppendRecord(nil, author, key, population.Subject{Account: followed})
		return object{"notifications": []object{{
			"uri": model.URI(author, key), "cid": population.ComputeCID(record).String(), "author": post["author"],
			"record": json.RawMessage(record), "reason": reason, "isRead": false,
		}}}
	}
	renderFeed := func(first, second object) object { return object{"feed": []object{{"post": first}, {"post": second}}} }

	for _, test := range []struct {
		nsid, term string
		subject    population.ID
		body       object
		expected   string
	}{
		{"feed.searchPosts", word, author, object{"posts": []object{post}}, ""},
		{"feed.searchPosts", "zzz", author, object{"posts": []object{post}}, "does not contain the word"},
		{"feed.searchPosts", word, author, object{"posts": []object{}}, "is missing"},
		{"feed.searchPosts", word, author, object{"posts": []object{post, post}}, "listed twice"},
		{"actor.searchActors", "7", author, object{"actors": []object{renderActor(author, "Account 7")}}, ""},
		{"actor.searchActors", "7", author, object{"actors": []object{renderActor(author, "Account 8")}}, "do not contain"},
		{"actor.searchActorsTypeahead", "7", author, object{"actors": []object{renderActor(followed, "Account 70")}}, "is missing"},
		{"notification.listNotifications", "", followed, renderFollow("follow"), ""},
		{"notification.listNotifications", "", followed, renderFollow("like"), "has the reason"},
		{"notification.listNotifications", "", author, renderFollow("follow"), "does not concern"},
		{"notification.getUnreadCount", "", author, object{"count": 1001}, "unread count"},
		{"feed.getFeed", "trending", author, renderFeed(olderPost, stranger), ""},
		{"feed.getFeed", "topics", author, renderFeed(post, olderPost), ""},
		{"feed.getFeed", "topics", author, renderFeed(olderPost, post), "is newer than"},
		{"feed.getFeed", "media", author, renderFeed(post, olderPost), "has no embed"},
		{"feed.getFeed", "following", author, renderFeed(post, olderPost), "is missing"},
	} {
		body, err := json.Marshal(test.body)
		if err != nil {
			t.Fatal(err)
		}
		request := &Request{NSID: "app.bsky." + test.nsid, Subject: test.subject, Post: newest, Term: test.term, Limit: 10, Public: true}
		err = NewChecker(model).CheckResponse(request, shownRev, body)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s for %q: error = %v, expected %q", test.nsid, test.term, err, test.expected)
		}
	}
}
