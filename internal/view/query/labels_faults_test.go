package query_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestStalledBackfillIsNotComplete(t *testing.T) {
	t.Parallel()
	network, labeler, config := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t), new(labels.Config)
	post := createPost(network.CreateAccount("alice"), "a")
	labeler.Publish(labeler.SignLabel(post, "a"))
	labeler.SetStalled(true)
	instance, client := startLabelingNode(t, network, config)
	config.DefaultLabelers = []ids.DID{labeler.DID}
	if err := errors.Join(instance.Stop(), instance.TryStart()); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		expectEqual(t, "readiness during the stall", instance.Service.Set.Ready() == nil, false)
	}
	labeler.SetStalled(false)
	labeler.SetDown(false)
	instance.WaitUntilReady()
	waitForLabels(client, post, "a")
}

func TestStreamWithAGapIsReadAgain(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	labeler.Publish(labeler.SignLabel(post, "a"))
	instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	labeler.SetStalled(true)
	labeler.SetDown(true)
	labeler.Publish(labeler.SignLabel(post, "missed"))
	labeler.SetDown(false)
	daemontest.WaitUntil(t, "the gap makes the node unready", func() error {
		if labeler.ReportOutdatedCursor(); instance.Service.Set.Ready() == nil {
			return errors.New("it is ready")
		}
		return nil
	})
	labeler.SetStalled(false)
	labeler.SetDown(false)
	instance.WaitUntilReady()
	expectEqual(t, "labels", listLabelValues(client.Get(queryLabels, "uriPatterns", post).JSON), []string{"a", "missed"})
}

func TestLabelOfASupersededKeyIsDropped(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	superseded := labeler.SignLabel(post, "superseded")
	labeler.RotateKey()
	time.Sleep(1100 * time.Millisecond)
	labeler.Publish(superseded, labeler.SignLabel(post, "current"))
	waitForLabels(client, post, "current")
}

func TestLabelThatPrecedesItsKeyIsReadAgain(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	node, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	earlier, publishKey := labeler.SignLabel(post, "earlier"), labeler.RotateKeyWithoutPublishing()
	labeler.Publish(earlier, labeler.SignLabel(post, "later"))
	waitForLabels(client, post, "earlier")
	node.Restart()
	publishKey()
	waitForLabels(client, post, "earlier", "later")
}

func TestKeyRotationDoesNotRepeatAnUnsupportedLabel(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "a")
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	labeler.Publish(labeler.SignLabel(post, "a"))
	waitForLabels(client, post, "a")
	labeler.Publish(labeler.SignLabel("https://example.test/page", "spam"), labeler.SignLabel(post, "b"))
	waitForLabels(client, post, "a", "b")
	subscriptionCount := len(labeler.ListCursors())
	earlier, publishKey := labeler.SignLabel(post, "c"), labeler.RotateKeyWithoutPublishing()
	labeler.Publish(earlier, labeler.SignLabel(post, "d"))
	waitForLabels(client, post, "a", "b", "c")
	publishKey()
	waitForLabels(client, post, "a", "b", "c", "d")
	expectEqual(t, "lowest cursor after the rotation", slices.Min(labeler.ListCursors()[subscriptionCount:]), 2)
}
