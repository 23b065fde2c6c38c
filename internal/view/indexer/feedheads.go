package indexer

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxFeedHeadStreams bounds the snapshots of feed heads that an indexer sends at once. All query nodes of a view ask together
// after a backfill or a reset. One that is refused retries, but meanwhile serves timelines at a hundred times their cost.
const maxFeedHeadStreams = 32

// ReadFeedHeads implements feedhead.Source.
func (x *Indexer) ReadFeedHeads(ctx context.Context, minPosition viewstate.FeedPosition, visit func(chunk []byte) error) (viewstate.FeedPosition, error) {
	x.waitForOffset(ctx, minPosition.Offset)
	snapshot, err := x.openServedSnapshot(minPosition)
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	defer snapshot.Close()
	var mu sync.Mutex
	sendChunk := func(chunk []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return visit(chunk)
	}
	acquireWorker := func(ctx context.Context) (scheduler.Ticket, error) {
		return x.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: "feed heads"})
	}
	return snapshot.position, x.reader.ScanOwnLists(ctx, snapshot, snapshot.layout, bsky.IndexAuthorFeed, acquireWorker, func() repostore.OwnListVisitor {
		return &feedHeadWriter{head: feedhead.NewEmpty(nil), sendChunk: sendChunk}
	})
}

// feedHeadWriter turns author feeds into chunks.
type feedHeadWriter struct {
	head      feedhead.Head
	chunk     []byte
	sendChunk func([]byte) error
}

func (w *feedHeadWriter) VisitEntry(position viewstate.Position, value []byte) bool {
	w.head = w.head.Apply(position.SortTime, position.Path, value, false)
	return w.head.RestBound() == 0
}

func (w *feedHeadWriter) FinishList(owner ids.DID, isUnknown bool) bool {
	w.head.SetUnknown(isUnknown)
	w.chunk, w.head = feedhead.AppendAccount(w.chunk, owner, w.head), feedhead.NewEmpty(w.head)
	return len(w.chunk) >= feedhead.ChunkBytes
}

func (w *feedHeadWriter) Flush() error {
	chunk := slices.Clone(w.chunk)
	w.chunk = w.chunk[:0]
	return w.sendChunk(chunk)
}

func (s *server) newFeedHeadsHandler() xrpc.HandlerFunc {
	streams := make(chan struct{}, maxFeedHeadStreams)
	return func(w http.ResponseWriter, r *http.Request) error {
		fingerprints, err := s.checkCaller(r)
		if err != nil {
			return err
		}
		release, err := s.admit(streams)
		if err != nil {
			return err
		}
		defer release()
		const index = int(bsky.IndexAuthorFeed)
		if own := s.schema.Fingerprints(); min(len(own), len(fingerprints)) <= index || own[index] != fingerprints[index] {
			return s.newUnavailableError("lacks the caller's index of author feeds")
		}
		return remote.ServeChunks(w, r, s.node.Stopping, s.ReadFeedHeads)
	}
}
