package query_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

const queryLabels = "com.atproto.label.queryLabels"

// labelingNode is a query node with its labels.
type labelingNode struct {
	server *query.Server
	*labels.Set
}

func (n labelingNode) Ready() error { return errors.Join(n.server.Ready(), n.Set.Ready()) }

func (n labelingNode) Run(ctx context.Context) error {
	var tasks errgroup.Group
	tasks.Go(func() error { return n.server.Run(ctx) })
	return errors.Join(n.Set.Run(ctx), tasks.Wait())
}

func startLabelingNode(t testing.TB, network *querytest.Network, config *labels.Config) (*daemontest.Instance[labelingNode], querytest.Client) {
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (opened labelingNode, err error) {
		resolver := identity.NewResolver(node.Network, "")
		if opened.Set, err = labels.Open(node, resolver, *config); err == nil {
			opened.server, err = query.Open(node, query.Config{Routing: network.Routing, Labels: opened.Set, Resolver: resolver})
		}
		return opened, err
	})
	return instance, querytest.Client{T: t, Network: network, URL: instance.URL, DID: instance.Node.DID}
}

func listLabelValues(view querytest.JSON) []string {
	return slices.Sorted(slices.Values(querytest.CollectTexts(view.Items("labels"), "val")))
}

func waitForLabels(client querytest.Client, postURI string, expected ...string) {
	client.T.Helper()
	daemontest.WaitUntil(client.T, "the post has its labels", func() error {
		if actual := listLabelValues(client.Get(getPosts, "uris", postURI).At("posts.0")); !slices.Equal(actual, expected) {
			return fmt.Errorf("labels are %q, expected %q", actual, expected)
		}
		return nil
	})
}

func putSelfRecord(account *querytest.Account, collection string, record object) string {
	write := account.NewWrite(collection, record)
	write.Path = collection + "/self"
	account.Commit(write)
	return account.FormatURI(write.Path)
}

func TestViewsCarryTheLabelsOfAcceptedLabelers(t *testing.T) {
	t.Parallel()
	network, first, second := querytest.NewNetwork(t, 2, bsky.Indexes()), labeltest.Start(t), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	selfLabels := object{"$type": "com.atproto.label.defs#selfLabels", "values": []any{object{"val": "own"}}}
	profile := putSelfRecord(alice, bsky.ProfileCollection, object{"displayName": `,"labels":[`, "labels": selfLabels})
	post := alice.Create(bsky.PostCollection, object{"text": "a", "labels": selfLabels})
	quoteRecord := newQuote(post)
	quoteRecord["labels"] = []any{"not a label"}
	quote := alice.Create(bsky.PostCollection, quoteRecord)
	list := alice.Create(bsky.ListCollection, object{"name": "list", "purpose": "app.bsky.graph.defs#curatelist"})
	first.Publish(first.SignLabel(post, "first"), first.SignLabel(quote, "quote"), first.SignLabel(list, "list"))
	first.Publish(first.SignLabel(string(alice.DID), "account"), first.SignLabel(profile, "profile"))
	second.Publish(second.SignLabel(post, "second"))
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{first.DID}, Labelers: []ids.DID{second.DID}})

	view := client.Get(getPosts, "uris", quote).At("posts.0")
	expectEqual(t, "labels of the post", listLabelValues(view), []string{"quote"})
	expectEqual(t, "the record's own member", view.Text("record.labels"), "[not a label]")
	expectEqual(t, "labels of the quoted post", listLabelValues(view.At("embed.record")), []string{"first", "own"})
	expectEqual(t, "labels of the author", listLabelValues(view.At("author")), []string{"account", "own", "profile"})
	expectEqual(t, "labels of the list", listLabelValues(client.Get("app.bsky.graph.getList", "list", list).At("list")), []string{"list"})

	for _, test := range []struct {
		accept, content ids.DID
		values          []string
	}{
		{"", "", []string{"own"}},
		{"did:web:other.test;redact", "", []string{"own"}},
		{second.DID + ", did:web:other.test", second.DID, []string{"own", "second"}},
		{second.DID + " ," + first.DID + ";future, " + second.DID + "; redact", second.DID + ";redact, " + first.DID, []string{"first", "own", "second"}},
	} {
		response := client.WithHeader(labels.AcceptHeader, string(test.accept)).Get(getPosts, "uris", post)
		expectEqual(t, "labels for "+string(test.accept), listLabelValues(response.At("posts.0")), test.values)
		expectEqual(t, "header for "+string(test.accept), response.Header.Get(labels.ContentHeader), string(test.content))
	}
	client.WithHeader(labels.AcceptHeader, "alice.test").ExpectError(400, "InvalidRequest", getPosts, "uris", post)

	for _, limit := range []int{1, 2, 250} {
		all := client.ListAll(queryLabels, "labels", limit, "uriPatterns", post, "uriPatterns", "at://*", "uriPatterns", string(alice.DID))
		expectEqual(t, "all labels", slices.Sorted(slices.Values(querytest.CollectTexts(all, "val"))), []string{"account", "first", "list", "profile", "quote", "second"})
	}
	expectEqual(t, "one source", listLabelValues(client.Get(queryLabels, "uriPatterns", "*", "sources", string(second.DID)).JSON), []string{"second"})
	expectEqual(t, "a prefix without *", listLabelValues(client.Get(queryLabels, "uriPatterns", post[:len(post)-1]).JSON), nil)
	for _, params := range [][]string{{}, {"uriPatterns", "at://*/a"}, {"uriPatterns", "*", "cursor", "!"}, {"uriPatterns", "*", "sources", "did:web:other.test"}} {
		client.ExpectError(400, "InvalidRequest", queryLabels, params...)
	}
}

func TestRedactionHidesWhatALabelerHasTakenDown(t *testing.T) {
	t.Parallel()
	t.Run("default labeler", func(t *testing.T) { checkRedaction(t, true) })
	t.Run("chosen labeler", func(t *testing.T) { checkRedaction(t, false) })
}

// checkRedaction runs a query node alone, whose partitions lack the takedowns. No header lifts those of a default labeler.
func checkRedaction(t *testing.T, isDefault bool) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 2, bsky.Indexes()), labeltest.Start(t)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	putSelfRecord(bob, bsky.ProfileCollection, object{"displayName": "Bob"})
	profile := putSelfRecord(carol, bsky.ProfileCollection, object{"displayName": "Carol"})
	root := createPost(alice, "root")
	reply := carol.Create(bsky.PostCollection, newReply(root, root))
	quote := alice.Create(bsky.PostCollection, newQuote(reply))
	bob.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.LikeCollection, newSubject(root))
	bob.Create(bsky.RepostCollection, newSubject(root))
	createFollow(bob, alice)
	createFollow(alice, bob)
	createFollow(alice, carol)
	labeler.Publish(labeler.SignLabel(string(bob.DID), "!suspend"), labeler.SignLabel(reply, "!takedown"), labeler.SignLabel(profile, "!takedown"))
	config := &labels.Config{Labelers: []ids.DID{labeler.DID}}
	if isDefault {
		config = &labels.Config{DefaultLabelers: config.Labelers}
	}
	_, client := startLabelingNode(t, network, config)
	if client = client.As(alice); !isDefault {
		client = client.WithHeader(labels.AcceptHeader, string(labeler.DID)+";redact")
	}
	unredacted := client.WithHeader(labels.AcceptHeader, string(labeler.DID))

	for _, read := range []struct {
		nsid, path                string
		params                    []string
		redactedCount, totalCount int
	}{
		{getTimeline, "feed", nil, 2, 5},
		{getAuthorFeed, "feed", []string{"actor", "carol.test"}, 0, 1},
		{getPostThread, "thread.replies", []string{"uri", root}, 0, 2},
		{getPosts, "posts", []string{"uris", reply}, 0, 1},
		{getProfiles, "profiles", []string{"actors", "bob.test"}, 0, 1},
		{getLikes, "likes", []string{"uri", root}, 0, 1},
		{getFollowers, "followers", []string{"actor", "alice.test"}, 0, 1},
		{"app.bsky.actor.searchActors", "actors", []string{"q", "bob"}, 0, 1},
		{"app.bsky.notification.listNotifications", "notifications", nil, 0, 5},
	} {
		counts := []int{len(client.Get(read.nsid, read.params...).Items(read.path)), len(unredacted.Get(read.nsid, read.params...).Items(read.path))}
		if isDefault {
			read.totalCount = read.redactedCount
		}
		expectEqual(t, read.nsid+" with and without redaction", counts, []int{read.redactedCount, read.totalCount})
	}
	client.ExpectError(400, "AccountTakedown", getProfile, "actor", "bob.test")
	client.ExpectError(400, "NotFound", getPostThread, "uri", reply)
	client.ExpectError(400, "RecordNotFound", "com.atproto.repo.getRecord", "repo", "carol.test", "collection", bsky.ProfileCollection, "rkey", "self")
	expectFields(t, client.Get(getPosts, "uris", quote).JSON, map[string]string{"posts.0.embed.record.notFound": "true"})
	expectFields(t, client.Get(getFollows, "actor", "alice.test").JSON, map[string]string{
		"follows.0.handle": "carol.test", "follows.0.displayName": "",
		"follows.1.handle": "handle.invalid", "follows.1.displayName": "", "follows.1.labels.0.val": "!suspend",
	})
	expectFields(t, client.Get(getRepoStatus, "did", string(bob.DID)).JSON, map[string]string{"active": "true", "rev": bob.Rev.String()})
	if !isDefault {
		waitForLabels(unredacted, reply, "!takedown")
	}

	labeler.Publish(labeler.SignLabel(reply, "!takedown", object{"neg": true}), labeler.SignLabel(reply, "restored"))
	waitForLabels(client, reply, "restored")
}

func TestLabelsFollowTheStreamThroughFaults(t *testing.T) {
	t.Parallel()
	network, labeler, other := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID, other.DID}})
	formatExpiry := func(offset time.Duration) object { return object{"exp": time.Now().Add(offset).Format(time.RFC3339)} }

	altered, extended, retracted := labeler.SignLabel(post, "signed"), labeler.SignLabel(post, "a"), labeler.SignLabel(post, "retracted")
	altered["val"], extended["$type"] = "altered", "com.atproto.label.defs#label"
	labeler.Publish(altered, "text", object{}, other.SignLabel(post, "relayed"), other.SignLabel(post, "forged", object{"src": string(labeler.DID)}))
	for _, fields := range []object{{"src": string(other.DID)}, {"ver": 2}, {"cts": "today"}, {"cid": "a"}, {"neg": 0}, {"val": "__proto__"}, formatExpiry(-time.Hour)} {
		labeler.Publish(labeler.SignLabel(post, "invalid", fields))
	}
	labeler.Publish(extended, retracted, labeler.SignLabel(post, "expiring", formatExpiry(time.Hour)))
	waitForLabels(client, post, "a", "expiring", "retracted")

	labeler.Publish(labeler.SignLabel(post, "retracted", object{"neg": true}))
	waitForLabels(client, post, "a", "expiring")
	labeler.RotateKey()
	labeler.Publish(labeler.SignLabel(post, "retracted", object{"cts": retracted["cts"]}), labeler.SignLabel(post, "b"))
	waitForLabels(client, post, "a", "b", "expiring")

	labeler.SetDown(true)
	instance.Restart()
	expectEqual(t, "labels while the labeler is down", listLabelValues(client.Get(getPosts, "uris", post).At("posts.0")), []string{"a", "b", "expiring"})
	labeler.Publish(labeler.SignLabel(post, "c"))
	labeler.SetDown(false)
	waitForLabels(client, post, "a", "b", "c", "expiring")

	labeler.SetDown(false) // It closes the subscription.
	daemontest.WaitUntil(t, "the node has connected again", func() error {
		if cursors := slices.Compact(labeler.ListCursors()); len(cursors) < 3 {
			return fmt.Errorf("cursors are %v", cursors)
		}
		return nil
	})
	labeler.SetDown(true)
	labeler.ResetStream()
	labeler.Publish(labeler.SignLabel(post, "d"))
	labeler.SetDown(false)
	waitForLabels(client, post, "a", "b", "c", "d", "expiring")
	expectEqual(t, "cursors", slices.Compact(labeler.ListCursors()), []int{0, 10, 11, 0}) // Each resumption repeats the event at the stored cursor.

	labeler.Publish(labeler.SignLabel(post, "expiring", formatExpiry(2*time.Second)))
	waitForLabels(client, post, "a", "b", "c", "d")
}

func TestIncompleteLabelersAreNotReportedAsApplied(t *testing.T) {
	t.Parallel()
	network, healthy, down, flooding := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t), labeltest.Start(t), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	down.SetDown(true)
	config := &labels.Config{DefaultLabelers: []ids.DID{healthy.DID, flooding.DID}, Labelers: []ids.DID{down.DID}, MaxBytes: 10_000}
	instance, client := startLabelingNode(t, network, config)
	for index := range 100 {
		flooding.Publish(flooding.SignLabel(post+strconv.Itoa(index), "spam"))
	}
	flooding.Publish(flooding.SignLabel(post, "last"))
	daemontest.WaitUntil(t, "only the healthy labeler is reported", func() error {
		if header := client.Get(getPosts, "uris", post).Header.Get(labels.ContentHeader); header != string(healthy.DID)+";redact" {
			return fmt.Errorf("%s is %q", labels.ContentHeader, header)
		}
		return nil
	})
	healthy.Publish(healthy.SignLabel(post, "a"))
	waitForLabels(client, post, "a")
	client.ExpectError(503, "ServiceUnavailable", queryLabels, "uriPatterns", post, "sources", string(down.DID))

	config.MaxBytes = 0
	instance.Restart()
	waitForLabels(client, post, "a", "last")
	expectEqual(t, "labels below a higher limit", len(client.ListAll(queryLabels, "labels", 30, "uriPatterns", "*", "sources", string(flooding.DID))), 101)

	healthy.Publish(healthy.SignLabel(post, "b"))
	waitForLabels(client, post, "a", "b", "last")
	healthy.ReportOutdatedCursor()
	daemontest.WaitUntil(t, "the gap is reported", func() error {
		if status := client.Send(queryLabels, "uriPatterns", post, "sources", string(healthy.DID)).Status; status != 503 {
			return fmt.Errorf("status is %d", status)
		}
		return nil
	})

	config.DefaultLabelers, config.Labelers = config.Labelers, nil
	if err := errors.Join(instance.Stop(), instance.TryStart()); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		expectEqual(t, "readiness without any label of a default labeler", instance.Service.Set.Ready() == nil, false)
	}
	down.SetDown(false)
	instance.WaitUntilReady()
}

func TestLabelLimits(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	for index := range 600 {
		labeler.Publish(labeler.SignLabel(post, "value-"+strconv.Itoa(index)))
	}
	labeler.Publish(labeler.SignLabel(post, "!takedown"))
	_, client := startLabelingNode(t, network, &labels.Config{Labelers: []ids.DID{labeler.DID}})
	expectEqual(t, "redacted posts", len(client.WithHeader(labels.AcceptHeader, string(labeler.DID)+";redact").Get(getPosts, "uris", post).Items("posts")), 0)
	expectEqual(t, "labels in a view", len(client.WithHeader(labels.AcceptHeader, string(labeler.DID)).Get(getPosts, "uris", post).Items("posts.0.labels")), 50)
	patterns := slices.Repeat([]string{"uriPatterns", post}, 250)
	expectEqual(t, "stored labels", len(client.ListAll(queryLabels, "labels", 250, patterns...)), 601)
	client.ExpectError(400, "InvalidRequest", queryLabels, append(patterns, "uriPatterns", post)...)
	client.ExpectError(400, "InvalidRequest", queryLabels, "uriPatterns", post, "limit", "251")
}

func TestLabelerServicesOmitInvalidPolicies(t *testing.T) {
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	newDefinition := func(language string) object {
		return object{"identifier": "spam", "severity": "alert", "blurs": "none", "locales": []any{object{"lang": language, "name": "Spam", "description": ""}}}
	}
	uri := putSelfRecord(alice, bsky.LabelerCollection, object{
		"policies":    object{"labelValues": []any{"spam", 1}, "labelValueDefinitions": []any{newDefinition("?"), object{}, newDefinition("en")}},
		"reasonTypes": []any{}, "subjectCollections": []any{"a", bsky.PostCollection},
	})
	bob.Create(bsky.LikeCollection, newSubject(uri))
	params := []string{"dids", string(alice.DID), "dids", string(bob.DID), "dids", string(alice.DID)}
	expectFields(t, client.Get("app.bsky.labeler.getServices", params...).JSON, map[string]string{"views.0.uri": uri, "views.0.likeCount": "1", "views.0.policies": "", "views.1": ""})
	expectFields(t, client.Get("app.bsky.labeler.getServices", append(params, "detailed", "true")...).At("views.0"), map[string]string{
		"policies.labelValues": "[spam]", "policies.labelValueDefinitions.0.locales.0.lang": "en", "policies.labelValueDefinitions.1": "",
		"reasonTypes": "[]", "subjectTypes": "", "subjectCollections": "[" + bsky.PostCollection + "]",
	})
}
