package query_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestLabelerThatLimitsSubscriptionsIsResumed(t *testing.T) {
	for name, limit := range map[string]struct {
		minInterval  time.Duration
		maxOpenCount int
	}{"one a second": {time.Second, 0}, "one at a time": {0, 1}, "both": {time.Second, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
			post := createPost(network.CreateAccount("alice"), "a")
			labeler.Publish(labeler.SignLabel(post, "a"))
			labeler.LimitSubscriptions(limit.minInterval, limit.maxOpenCount)
			instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
			labeler.SetDown(true)
			labeler.Publish(labeler.SignLabel(post, "b"))
			labeler.SetDown(false)
			waitForLabels(client, post, "a", "b")

			if err := instance.Stop(); err != nil {
				t.Fatal(err)
			}
			labeler.Publish(labeler.SignLabel(post, "!takedown"))
			instance.Start()
			instance.WaitUntilReady()
			expectEqual(t, "number of posts", len(client.Get(getPosts, "uris", post).Items("posts")), 0)
		})
	}
}

func TestRestartedNodeNeverShowsWhatWasTakenDownMeanwhile(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	if err := instance.Stop(); err != nil {
		t.Fatal(err)
	}
	labeler.Publish(labeler.SignLabel(post, "!takedown"))
	labeler.SetDown(true)
	if err := instance.TryStart(); err != nil {
		t.Fatal(err)
	}
	recovery := time.AfterFunc(2*time.Second, func() { labeler.SetDown(false) })
	defer recovery.Stop()
	daemontest.WaitUntil(t, "the node answers", func() error {
		readiness, response := instance.Service.Ready(), client.Send(getPosts, "uris", post)
		expectEqual(t, "number of posts", len(response.Items("posts")), 0)
		if response.Status != http.StatusOK {
			return errors.Join(readiness, fmt.Errorf("status is %d", response.Status))
		}
		return readiness
	})
}

func TestLabelWithACIDAppliesToThatVersionOnly(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	first, second := alice.NewWrite(bsky.PostCollection, object{"text": "first"}), alice.NewWrite(bsky.PostCollection, object{"text": "second"})
	second.Path = first.Path
	post, profile := alice.FormatURI(first.Path), putSelfRecord(alice, bsky.ProfileCollection, object{"displayName": "Alice"})
	_, client := startLabelingNode(t, network, &labels.Config{Labelers: []ids.DID{labeler.DID}})
	client = client.WithHeader(labels.AcceptHeader, string(labeler.DID)+";redact")
	selectVersion := func(write querytest.Write) object { return object{"cid": cid.SumCBOR(write.Value).String()} }
	putVersion := func(write querytest.Write) {
		alice.Commit(write)
		client.Synchronize()
	}
	putVersion(first)
	labeler.Publish(labeler.SignLabel(post, "!takedown", selectVersion(second)), labeler.SignLabel(profile, "!takedown", selectVersion(first)))
	labeler.Publish(labeler.SignLabel(post, "any"), labeler.SignLabel(post, "first", selectVersion(first)))
	waitForLabels(client, post, "any", "first")
	expectEqual(t, "displayName", client.Get(getProfile, "actor", alice.Handle).Text("displayName"), "Alice")
	putVersion(second)
	expectEqual(t, "number of posts", len(client.Get(getPosts, "uris", post).Items("posts")), 0)

	// A later label for another version does not replace the takedown, and a negation ends both.
	unredacted := client.WithHeader(labels.AcceptHeader, string(labeler.DID))
	labeler.Publish(labeler.SignLabel(post, "!takedown", selectVersion(first)), labeler.SignLabel(post, "later"))
	waitForLabels(unredacted, post, "!takedown", "any", "later")
	labeler.Publish(labeler.SignLabel(post, "!takedown", object{"neg": true}))
	waitForLabels(client, post, "any", "later")
	putVersion(first)
	waitForLabels(client, post, "any", "first", "later")
}

// The partitions of this test lack the takedown, so only the node's own table applies it.
func TestDefaultLabelersTakedownWithACIDAppliesToThatVersionOnly(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	first, second := alice.NewWrite(bsky.PostCollection, object{"text": "first"}), alice.NewWrite(bsky.PostCollection, object{"text": "second"})
	second.Path = first.Path
	post := alice.FormatURI(first.Path)
	alice.Commit(first)
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	labeler.Publish(labeler.SignLabel(post, "!takedown", object{"cid": cid.SumCBOR(second.Value).String()}), labeler.SignLabel(post, "any"))
	waitForLabels(client, post, "any")
	for index, version := range []querytest.Write{second, first} {
		alice.Commit(version)
		client.Synchronize()
		for _, reader := range []querytest.Client{client, client.WithHeader(labels.AcceptHeader, "")} {
			expectEqual(t, "number of posts", len(reader.Get(getPosts, "uris", post).Items("posts")), index)
		}
	}
}
