package indexer

import (
	"context"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxListFilterStreams bounds the copies of the filter of lists that an indexer sends at once. A query node that is refused retries.
const maxListFilterStreams = 64

// readListFilter is listfilter.Source for a caller whose indexes have fingerprints.
func (x *Indexer) readListFilter(ctx context.Context, minPosition viewstate.FeedPosition, fingerprints []string, maxBytes int64, visit func(chunk []byte) error) (viewstate.FeedPosition, error) {
	x.waitForOffset(ctx, minPosition.Offset)
	snapshot, err := x.openServedSnapshot(minPosition)
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	position, layout := snapshot.position, snapshot.layout
	_ = snapshot.Close() // Closing a snapshot writes nothing.
	filter, firstOffset, isComplete, err := x.fillCache.GetListFilter(ctx, position, layout)
	if err != nil {
		return position, err
	} else if !isComplete {
		return position, x.newUnavailableError("is building its filter of lists")
	}
	storedIDs := slices.Repeat([]uint8{listfilter.NoStoredID}, len(fingerprints))
	for callerIndex, fingerprint := range fingerprints {
		if index := slices.Index(x.schema.Fingerprints(), fingerprint); index >= 0 && !slices.Contains(layout.Unready, viewstate.IndexID(index)) {
			storedIDs[callerIndex] = uint8(layout.StoredIDs[index])
		}
	}
	var ticket scheduler.Ticket
	defer func() { ticket.Release() }()
	position.Offset = max(firstOffset, minPosition.Offset)
	return position, filter.Encode(storedIDs, maxBytes, func(chunk []byte) (err error) {
		ticket.Release() // visit may wait for the network.
		if ticket, err = (scheduler.Ticket{}), visit(chunk); err == nil {
			ticket, err = x.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: "list filters"})
		}
		return err
	})
}

func (s *server) newListFilterHandler() xrpc.HandlerFunc {
	streams := make(chan struct{}, maxListFilterStreams)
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
		maxBytes, err := remote.ParseListFilterBytes(r.URL.Query())
		if err != nil {
			return err
		}
		return remote.ServeChunks(w, r, s.node.Stopping, func(ctx context.Context, minPosition viewstate.FeedPosition, visit func([]byte) error) (viewstate.FeedPosition, error) {
			return s.readListFilter(ctx, minPosition, fingerprints, maxBytes, visit)
		})
	}
}
