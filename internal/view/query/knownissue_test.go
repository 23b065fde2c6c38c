package query_test

import (
	"errors"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestKnownIssueReplyWithABackdatedKeyAndTimePassesAThreadgate(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	backdated := bob.NewWrite(bsky.PostCollection, newReply(root, root))
	putThreadgate(alice, root)
	bob.Commit(backdated)
	client.Synchronize()
	var violation error
	if len(client.Get(getPostThread, "uri", root).Items("thread.replies")) > 0 {
		violation = errors.New("the thread has a reply that was committed after its gate")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueStalledLabelerThatRefusesNoCursorCountsAsComplete(t *testing.T) {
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
	var violation error
	for deadline := time.Now().Add(daemontest.Timeout); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if instance.Service.Ready() == nil && len(client.Get(getPosts, "uris", post).Items("posts")) > 0 {
			violation = errors.New("a ready node shows a post that its default labeler has taken down")
		}
	}
	knownissue.ExpectFailure(t, violation)
}
