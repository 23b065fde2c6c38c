package query_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestRestartedNodeLoadsItsHotKeys(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		return query.Open(node, query.Config{Routing: network.Routing})
	})
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(alice, bob)
	post := createPost(bob, "post")
	list, _ := createList(bob, "modlist")
	alice.Create(bsky.ListBlockCollection, object{"subject": list})
	client := querytest.Client{T: t, Network: network, URL: instance.URL, DID: instance.Node.DID}.As(alice)
	readLikeCount := func() string {
		client.Get(getProfile, "actor", bob.Handle)
		client.Get("app.bsky.graph.getListBlocks")
		return client.Get(getTimeline).Text("feed.0.post.likeCount")
	}
	readLikeCount()

	expectEqual(t, "error of Stop", instance.Stop(), nil)
	alice.Create(bsky.LikeCollection, newSubject(post))
	instance.Start()
	instance.WaitUntilReady()
	alice.Partition.SetFailure(errors.New("no fill is expected"))
	expectEqual(t, "likeCount from the warmed cache", readLikeCount(), "1")
	alice.Partition.SetFailure(nil)

	expectEqual(t, "error of Stop", instance.Stop(), nil)
	node := instance.Node
	expectEqual(t, "error of WriteFile", durable.WriteFile(node.FS, node.FS.PathJoin(node.DataDir, "hot-keys"), []byte("damaged")), nil)
	instance.Start()
	instance.WaitUntilReady()
	expectEqual(t, "likeCount after a start with a damaged file", readLikeCount(), "1")
}
