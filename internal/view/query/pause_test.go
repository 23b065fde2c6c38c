package query_test

import (
	"sync"
	"testing"

	"mumble.social/mumble/internal/platform/activetime/pausetest"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestPauseOfTheMachineFailsNoRead(t *testing.T) {
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	post := createPost(alice, "post")
	pause := sync.OnceFunc(func() { pausetest.PauseProcess(t, cache.ReadTimeout) })
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { pause() }})
	expectEqual(t, "post", client.Get(getAuthorFeed, "actor", alice.Handle).Text("feed.0.post.uri"), post)
}
