package synthetic

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/verify"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

type object = map[string]any

// TestModelFindsPlantedErrors changes a correct author feed, after a create and a delete, in one way at a time.
func TestModelFindsPlantedErrors(t *testing.T) {
	const author = 5
	data := dataset.New(dataset.Config{Accounts: dataset.MinAccounts, MeanFollows: 3, Followers: 1, AvatarFraction: 1}, 1, []string{"http://a.test"})
	if err := data.ComputeTableShard(population.WholeShare); err != nil {
		t.Fatal(err)
	}
	data.IndexTable()
	g := &generator{definition: &Workload{}, data: data, hosts: make([]*server.Host, 1)}
	daemontest.Start(t, "host", func(node *daemon.Node) (_ *server.Host, err error) {
		g.hosts[0], err = server.OpenHost(node, data, 0, func(string, dataset.Account) {})
		return g.hosts[0], err
	})
	commit := func(buildWrite server.WriteFunc) population.Key {
		repository, err := g.hosts[0].Commit(author, false, buildWrite)
		if err != nil {
			t.Fatal(err)
		}
		key, _ := population.ParsePath(repository.GetLastChange().Path)
		return key
	}
	created, deleted := commit(g.createPost), commit(g.deleteOldestPost)
	rev := model{g}.GetHead(author)
	future := commit(g.createPost)
	render := func(account dataset.Account, key population.Key, write repo.Write) object {
		record, _ := dagcbor.AppendJSON(nil, write.Record)
		return object{"post": object{
			"uri": data.FormatURI(account, key), "cid": cid.SumCBOR(write.Record).String(), "record": json.RawMessage(record), "repoRev": rev.String(),
			"author": object{
				"did": data.GetDID(account), "handle": "a.test", "repoRev": rev.String(),
				"displayName": dataset.FormatDisplayName(account), "avatar": "http://a.test/" + data.GetAvatar(account).String(),
			},
		}}
	}
	prepend := func(account dataset.Account, key population.Key) func([]object) []object {
		return func(feed []object) []object {
			return slices.Insert(feed, 0, render(account, key, data.BuildPost(account, key)))
		}
	}
	setAuthorField := func(name string, value any) func([]object) []object {
		return func(feed []object) []object {
			feed[0]["post"].(object)["author"].(object)[name] = value
			return feed
		}
	}

	for _, test := range []struct {
		expected string
		change   func([]object) []object
	}{
		{"", setAuthorField("postsCount", len(data.ListPosts(author)))},
		{"postsCount", setAuthorField("postsCount", len(data.ListPosts(author))+1)},
		{"has the avatar", setAuthorField("avatar", nil)},
		{"has the displayName", setAuthorField("displayName", "Account 6")},
		{"does not contain it", prepend(author, deleted)},
		{"does not contain it", prepend(author, future)},
		{"does not contain it", prepend(author, dataset.NewKey(population.Post, deleted.Time().Add(time.Second)))},
		{"does not belong", prepend(author+1, data.ListPosts(author + 1)[1])},
		{"is missing", func(feed []object) []object { return feed[1:] }},
		{"is missing", func(feed []object) []object { return feed[:1] }},
		{"has the CID", func(feed []object) []object {
			altered := data.BuildPost(author, created)
			altered.Record[len(altered.Record)-1] = 'z'
			return append([]object{render(author, created, altered)}, feed[1:]...)
		}},
	} {
		var feed []object
		for _, key := range append(data.ListPosts(author)[1:], created) {
			feed = prepend(author, key)(feed)
		}
		body, err := json.Marshal(object{"feed": test.change(feed)})
		if err != nil {
			t.Fatal(err)
		}
		err = verify.NewChecker(model{g}).CheckResponse(&verify.Request{NSID: "app.bsky.feed.getAuthorFeed", Subject: author, Limit: 10, Public: true}, rev, body)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
}
