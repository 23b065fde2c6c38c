package query_test

import (
	"fmt"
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

// Each reply of the feed is in a chain of its own, and other replies fill the thread's list between the chains.
func TestFeedOfDeepRepliesScansTheirThreadOnce(t *testing.T) {
	t.Parallel()
	const chainCount, chainLength, otherReplyCount = 10, 12, 300
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	var writes []querytest.Write
	addReply := func(parent string) string {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, newReply(parent, root)))
		return alice.FormatURI(writes[len(writes)-1].Path)
	}
	first := addReply(root)
	for range chainCount {
		parent := root
		for range chainLength {
			parent = addReply(parent)
		}
		bob.Create(bsky.PostCollection, newReply(parent, root))
		for range otherReplyCount {
			addReply(first)
		}
	}
	alice.Commit(writes...)
	client.Synchronize()
	var listCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		for _, query := range queries {
			if query.Kind == viewstate.QueryList && query.Index == bsky.IndexNestedReplies {
				listCount.Add(1)
			}
		}
	}})
	expectFields(t, client.Get(getAuthorFeed, "actor", bob.Handle).JSON, map[string]string{"feed.9.reply.root.uri": root})
	if listCount.Load() >= chainCount {
		t.Errorf("listCount = %d, expected less than one for each of %d chains", listCount.Load(), chainCount)
	}
}

func TestDeepRepliesInOneFeedHaveTheGatesOfTheirOwnChains(t *testing.T) {
	t.Parallel()
	const chainLength = 30
	network, client := startNode(t, 1, 0)
	alice, mallory := network.CreateAccount("alice"), network.CreateAccount("mallory")
	gatedRoot, openRoot := createPost(alice, "gated"), createPost(alice, "open")
	putThreadgate(alice, gatedRoot)
	gated, open, expected := gatedRoot, openRoot, make(map[string]string)
	for index := range chainLength {
		gated, open = alice.Create(bsky.PostCollection, newReply(gated, openRoot)), alice.Create(bsky.PostCollection, newReply(open, openRoot))
		mallory.Create(bsky.PostCollection, newReply(open, openRoot))
		refused, position := mallory.Create(bsky.PostCollection, newRefusedReply(gated, openRoot)), 2*(chainLength-1-index)
		expected[fmt.Sprintf("feed.%d.post.uri", position)], expected[fmt.Sprintf("feed.%d.reply", position)] = refused, ""
		expected[fmt.Sprintf("feed.%d.reply.parent.uri", position+1)] = open
	}
	expectFields(t, client.Get(getAuthorFeed, "actor", mallory.Handle, "limit", "100").JSON, expected)
}
