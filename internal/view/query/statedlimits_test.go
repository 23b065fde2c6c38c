package query_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestReplyWithABackdatedKeyAndTimePassesAThreadgate(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	backdated := bob.NewWrite(bsky.PostCollection, newReply(root, root))
	putThreadgate(alice, root)
	bob.Commit(backdated)
	client.Synchronize()
	if replies := client.Get(getPostThread, "uri", root).Items("thread.replies"); len(replies) != 1 {
		t.Errorf("the thread has %d replies, expected the backdated one", len(replies))
	}
}

func TestStalledLabelerThatRefusesNoCursorCountsAsComplete(t *testing.T) {
	t.Parallel()
	network, labeler, config := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t), new(labels.Config)
	post := createPost(network.CreateAccount("alice"), "taken down")
	labeler.Publish(labeler.SignLabel(post, "!takedown"))
	labeler.SetStalled(true)
	labeler.AcceptFutureCursors()
	instance, client := startLabelingNode(t, network, config)
	config.DefaultLabelers = []ids.DID{labeler.DID}
	if err := errors.Join(instance.Stop(), instance.TryStart()); err != nil {
		t.Fatal(err)
	}
	instance.WaitUntilReady()
	if posts := client.Get(getPosts, "uris", post).Items("posts"); len(posts) != 1 {
		t.Errorf("got %d posts, expected the one whose label has not arrived", len(posts))
	}
}
