package indexer

import (
	"context"
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/fillcache"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// retainedSnapshot ignores Close, so that it can be opened repeatedly.
type retainedSnapshot struct{ fillcache.Snapshot }

func (retainedSnapshot) Close() error { return nil }

// The store is ahead of the served state throughout the filter's scan, as it is during a concurrent commit.
func TestListFilterHasEveryListOfTheServedState(t *testing.T) {
	view := newTestView(t)
	member := daemontest.New(t, "indexer", func(node *daemon.Node) (*Indexer, error) {
		return Open(node, Config{DirectoryURL: view.Directory.URL, Indexes: bsky.Indexes(), Slots: ids.AllSlots})
	})
	member.Start()
	x := member.Service
	daemontest.WaitUntil(t, "the partition is served", func() error { _, err := x.loadServedPosition(); return err })
	sink, did := newSink(waitForSession(t, member)), formatDID(0)
	applyChange := func(change repostate.Change) {
		wait, err := submitBatch(t.Context(), sink, &repostate.Batch{Changes: []repostate.Change{change}})
		if err != nil || wait(t.Context()) != nil {
			t.Fatalf("applying the change failed; Submit error = %v", err)
		}
	}
	value, _ := dagcbor.Marshal(map[string]any{"$type": bsky.PostCollection, "text": "post", "createdAt": "2026-01-01T00:00:00Z"})
	path := bsky.PostCollection + "/" + newRecordTime(0, 0).String()
	applyChange(repostate.Change{DID: did, Head: newHead(0, 1), Ops: []repo.Op{{Action: repo.ActionCreate, Path: path, CID: cid.SumCBOR(value), Record: value}}})
	served, position, layout, err := x.openServedState()
	if err != nil {
		t.Fatal(err)
	}
	defer served.Close()
	applyChange(repostate.Change{DID: did, Previous: newHead(0, 1), Head: newHead(0, 2), Ops: []repo.Op{{Action: repo.ActionDelete, Path: path}}})

	cache := fillcache.New(x.group.Events(), 1<<20, 0)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() {
		stopped <- cache.Run(ctx, func() (fillcache.Snapshot, viewstate.FeedPosition, *repostore.Layout, error) {
			return retainedSnapshot{served}, position, layout, nil
		})
	}()
	defer func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()
	// isFiltered reports whether the filter answers for the author feed of author.
	isFiltered := func(author ids.DID) bool {
		isRead := false
		_, err := cache.Fill(ctx, fillcache.Request{
			Queries:     []viewstate.Query{{Kind: viewstate.QueryList, Index: bsky.IndexAuthorFeed, Key: string(author), Limit: 1}},
			MinPosition: position, Position: position, Layout: layout,
			Read: func([]viewstate.Query) ([]viewstate.Result, error) {
				isRead = true
				return make([]viewstate.Result, 1), nil
			},
		})
		return err == nil && !isRead
	}
	absentCount := 0
	daemontest.WaitUntil(t, "the filter is complete", func() error {
		if absentCount++; !isFiltered(formatDID(absentCount)) {
			return errors.New("an absent list was read from the store")
		}
		return nil
	})
	if isFiltered(did) {
		t.Errorf("the filter reports the author feed as empty at offset %d, which precedes the deletion of its post", position.Offset)
	}
}
