package query_test

import (
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestRootOfADeepReplyIsFoundInFewFills(t *testing.T) {
	t.Parallel()
	const chainLength, maxFillCount = 200, 50
	network, client := startNode(t, 1, 0)
	alice, bob, mallory := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("mallory")
	root, falseRoot := createPost(alice, "root"), createPost(alice, "other")
	putThreadgate(alice, root)
	anchor := root
	for range chainLength {
		bob.Create(bsky.PostCollection, newReply(anchor, falseRoot)) // The list of the named root also has replies that are not ancestors.
		anchor = alice.Create(bsky.PostCollection, newReply(anchor, falseRoot))
	}
	mallory.Create(bsky.PostCollection, newRefusedReply(anchor, falseRoot))
	client.Synchronize()
	var fillCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { fillCount.Add(1) }})
	thread := client.Get(getPostThread, "uri", anchor, "parentHeight", "1")
	expectFields(t, thread.JSON, map[string]string{"thread.post.uri": anchor, "thread.post.replyCount": "0"})
	expectAbsent(t, "refused", thread)
	if fillCount.Load() > maxFillCount {
		t.Errorf("fillCount = %d for %d ancestors, expected at most %d", fillCount.Load(), chainLength, maxFillCount)
	}
}

func TestSlowClockOfAParticipantAddsFewFills(t *testing.T) {
	t.Parallel()
	const chainLength, maxFillCount = 200, 50
	network, client := startNode(t, 1, 0)
	accounts := []*querytest.Account{network.CreateAccount("alice"), network.CreateAccount("bob")}
	root := createPost(accounts[0], "root")
	anchor, startTime := root, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for index := range chainLength {
		author := accounts[index%2]
		write := author.NewWrite(bsky.PostCollection, newReply(anchor, root))
		write.SortTime = startTime.Add(time.Duration(index-index%2*5) * time.Minute).UnixMicro()
		author.Commit(write)
		anchor = author.FormatURI(write.Path)
	}
	client.Synchronize()
	var fillCount atomic.Int64
	accounts[0].Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { fillCount.Add(1) }})
	expectFields(t, client.Get(getPostThread, "uri", anchor, "parentHeight", "1").JSON, map[string]string{"thread.post.uri": anchor})
	if fillCount.Load() > maxFillCount {
		t.Errorf("fillCount = %d for %d ancestors, expected at most %d", fillCount.Load(), chainLength, maxFillCount)
	}
}
