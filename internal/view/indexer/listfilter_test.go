package indexer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

type assembleFunc func(*cache.Reader)

func (f assembleFunc) Assemble(reader *cache.Reader) error { f(reader); return nil }
func (assembleFunc) PrepareToWait(context.Context) error   { return nil }
func (assembleFunc) FinishWait(context.Context) error      { return nil }

// likeChecker compares a query node's counts, which the filters of lists answer in part, with what it has written.
type likeChecker struct {
	*testView
	cells   *cache.Cache
	metrics *daemon.Node
	// likerIndexes has, for each post, the accounts that like it.
	likerIndexes []map[int]bool
}

func (c *likeChecker) formatURI(number int) string {
	return fmt.Sprintf("at://%s/%s/post%d", c.Accounts[number%4].DID, bsky.PostCollection, number)
}

// writeLikes adds ten posts, and toggles likes of them. It returns the first.
func (c *likeChecker) writeLikes() (first int) {
	first = len(c.likerIndexes)
	for range 10 {
		c.likerIndexes = append(c.likerIndexes, make(map[int]bool))
	}
	for range 16 {
		number, likerIndex := first+c.Random.IntN(10), c.Random.IntN(8)
		method, input := "deleteRecord", map[string]any{"collection": bsky.LikeCollection, "rkey": ids.TID(1<<60 + number).String()}
		if c.likerIndexes[number][likerIndex] {
			delete(c.likerIndexes[number], likerIndex)
		} else {
			subject := map[string]any{"uri": c.formatURI(number), "cid": cid.SumCBOR(nil).String()}
			method, input["record"] = "createRecord", map[string]any{"$type": bsky.LikeCollection, "subject": subject, "createdAt": "2024-05-01T00:00:00Z"}
			c.likerIndexes[number][likerIndex] = true
		}
		if _, err := c.Accounts[likerIndex].Write(c.t.Context(), method, input); err != nil {
			c.t.Fatal(err)
		}
		if c.Random.IntN(4) == 0 {
			_, _ = c.readLikeCount(number) // A partition may be down.
		}
	}
	return first
}

// readLikeCount fails the test if the count differs from the likers' own entries in the same snapshot.
func (c *likeChecker) readLikeCount(number int) (entryCount int, err error) {
	uri, likeCount := c.formatURI(number), 0
	err = c.cells.Read(c.t.Context(), new(cache.Reader), assembleFunc(func(reader *cache.Reader) {
		if post := reader.Post(&cache.Ref{Key: cache.HashString(uri)}, uri); post != nil {
			likeCount, entryCount = int(post.Counts[bsky.IndexLikes]), 0
		}
		for _, account := range c.Accounts[:8] {
			if reader.Lookup(bsky.IndexLikes, uri, account.DID) != "" {
				entryCount++
			}
		}
	}))
	if err == nil && likeCount != entryCount {
		c.t.Fatalf("post %d has likeCount=%d and %d likers in one snapshot", number, likeCount, entryCount)
	}
	return entryCount, err
}

// checkPosts waits until filters are in use, and then reads each post from first on, most of them for the first time.
func (c *likeChecker) checkPosts(first int) {
	skippedCount, absentCount := sumCounter(c.t, c.metrics, "query_cache_skipped_partitions_total"), 0
	daemontest.WaitUntil(c.t, "every partition is skipped for an absent list", func() error {
		absentCount++
		askedCount := sumCounter(c.t, c.metrics, "query_cache_asked_partitions_total")
		err := c.cells.Read(c.t.Context(), new(cache.Reader), assembleFunc(func(reader *cache.Reader) {
			reader.Count(bsky.IndexLikes, fmt.Sprint("absent", first, "-", absentCount))
		}))
		if err == nil && (sumCounter(c.t, c.metrics, "query_cache_asked_partitions_total") > askedCount || sumCounter(c.t, c.metrics, "query_cache_skipped_partitions_total") == skippedCount) {
			return errors.New("a partition was asked")
		}
		return err
	})
	for number := first; number < len(c.likerIndexes); number++ {
		daemontest.WaitUntil(c.t, "the post has its likes", func() error {
			if actual, err := c.readLikeCount(number); err != nil || actual != len(c.likerIndexes[number]) {
				return fmt.Errorf("post %d has %d likes, expected %d; error = %v", number, actual, len(c.likerIndexes[number]), err)
			}
			return nil
		})
	}
}

func TestFilteredCountsSurviveFailoverRebuildAndSplit(t *testing.T) {
	view := newTestView(t)
	view.Indexes = bsky.Indexes()
	low, high := view.startGroup(lowSlots, 3, false), view.startGroup(highSlots, 1, false)
	view.CreateAccounts(8)
	checker := &likeChecker{testView: view, metrics: &daemon.Node{Metrics: prometheus.NewRegistry()}}
	checker.cells = cache.New(cache.Config{Routing: view.discover(low, high), Indexes: view.Indexes, CapacityBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler), Metrics: checker.metrics.Metrics})
	runUntilCleanup(t, checker.cells.Run)
	checker.checkPosts(checker.writeLikes())
	checker.checkPosts(checker.writeLikes())

	leader, _ := low.WaitForLeader()
	requireNoError(t, leader.Stop())
	checker.checkPosts(checker.writeLikes())

	// These likes reach the query node in no feed, only in the new filter.
	lost := high.Members[0]
	requireNoError(t, lost.Stop())
	first := checker.writeLikes()
	lost.Config.DataDir = t.TempDir()
	lost.Start()
	lost.WaitUntilReady()
	checker.checkPosts(first)

	first = checker.writeLikes()
	targets := []string{view.startGroup(ids.SlotRange{First: 512, Last: 767}, 1, true).URL, view.startGroup(ids.SlotRange{First: 768, Last: 1023}, 1, true).URL}
	done := make(chan error, 1)
	go func() { done <- lost.Service.newConnector().HandOver(t.Context(), high.URL, targets, func(string) {}) }()
	checker.writeLikes()
	requireNoError(t, <-done)
	checker.checkPosts(first)
	checker.checkPosts(0)
}
