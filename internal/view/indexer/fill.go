package indexer

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/fillcache"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// localCatchUpTimeout is how long a member that is behind a fill's caller waits for its own log,
// before it asks the leader whether the position exists.
const localCatchUpTimeout = 100 * time.Millisecond

// localFillClass is that of the fills of a query node in this process. They serve all of its clients,
// and in the class of reads they would get the share of one.
const localFillClass = scheduler.Fill

// A local fill within both limits takes no turn of the scheduler.
const maxBriefQueries, maxBriefRows = 48, 512

// countExtraFills returns how many such fills of remote callers also take none. A fill that waits for the disk or for a
// page fault keeps its turn, so turns alone leave processors idle.
func countExtraFills() int64 { return int64(runtime.GOMAXPROCS(0) / 2) }

// fillSnapshot is a state that may be served.
type fillSnapshot struct {
	replication.BranchedSnapshot
	position viewstate.FeedPosition
	layout   *repostore.Layout
	// unconfirmed is set by openFillState only.
	unconfirmed repostate.Unconfirmed
}

// Fill implements viewstate.Partition.
func (x *Indexer) Fill(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	snapshot, release, err := x.openFillState(ctx, minPosition)
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	defer release()
	defer x.metrics.observeFill(len(queries), time.Now())
	return x.schema.FillReadyQueries(queries, snapshot.layout.Unready, func(queries []viewstate.Query) (viewstate.FillResponse, error) {
		results, err := x.readQueries(ctx, snapshot, queries, localFillClass)
		checkHostPolicies := x.newHostPolicyCheck(snapshot.unconfirmed)
		for index := range results {
			query, result := &queries[index], &results[index]
			result.IsUnconfirmed = x.isUnconfirmed(snapshot.unconfirmed, query, result)
			if wire.HasAccountResult(query) && !result.Found && !result.IsUnconfirmed {
				result.MayBecomeUnconfirmed, result.UnconfirmedDigest = checkHostPolicies()
			}
		}
		return viewstate.FillResponse{Position: snapshot.position, Results: results}, err
	})
}

// fillEncoded is Fill for remote callers, which share the results that it caches.
func (x *Indexer) fillEncoded(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) ([]byte, error) {
	snapshot, release, err := x.openFillState(ctx, minPosition)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := x.reader.ValidateQueries(queries, snapshot.layout); err != nil {
		return nil, err
	}
	defer x.metrics.observeFill(len(queries), time.Now())
	request := fillcache.Request{
		Queries: queries, MinPosition: minPosition, Position: snapshot.position, Layout: snapshot.layout, MayBecomeUnconfirmed: x.newHostPolicyCheck(snapshot.unconfirmed),
		Read: func(missed []viewstate.Query) ([]viewstate.Result, error) {
			return x.readQueries(ctx, snapshot, missed, scheduler.Read)
		},
	}
	if !snapshot.unconfirmed.IsEmpty() {
		request.IsUnconfirmed = func(query *viewstate.Query, result *viewstate.Result) bool {
			return x.isUnconfirmed(snapshot.unconfirmed, query, result)
		}
	}
	return x.fillCache.Fill(ctx, request)
}

// openFillState returns the state that answers a fill. The caller calls release instead of closing it.
func (x *Indexer) openFillState(ctx context.Context, minPosition viewstate.FeedPosition) (snapshot fillSnapshot, release func(), err error) {
	isEarliest := viewstate.PrefersEarliestState(ctx)
	if isEarliest {
		if snapshot, release = x.retained.findState(minPosition, time.Now()); release != nil {
			return snapshot, release, nil
		}
	}
	if snapshot, err = x.openFillSnapshot(ctx, minPosition); err != nil {
		return snapshot, nil, err
	}
	if snapshot.unconfirmed, err = repostore.LoadUnconfirmed(snapshot); err != nil {
		return snapshot, nil, errors.Join(err, snapshot.Close())
	}
	if minPosition.FeedID != snapshot.position.FeedID || !isEarliest {
		return snapshot, func() { _ = snapshot.Close() }, nil // Closing a snapshot writes nothing.
	}
	snapshot, release = x.retained.selectState(snapshot, minPosition, time.Now())
	return snapshot, release, nil
}

func (x *Indexer) readQueries(ctx context.Context, snapshot fillSnapshot, queries []viewstate.Query, class scheduler.Class) ([]viewstate.Result, error) {
	if slices.ContainsFunc(queries, func(query viewstate.Query) bool { return query.WithValues }) {
		class = scheduler.Bulk // A subscriber or a new partition copies repositories.
	}
	tenant := "fills"
	if len(queries) > 0 && queries[0].Kind == viewstate.QuerySearch {
		tenant = "searches" // Each takes milliseconds, and no other read waits for its result.
	}
	x.metrics.storeQueries.Add(float64(len(queries)))
	isExtra := class == scheduler.Read && isBrief(queries) && x.extraFills.TryAcquire(1)
	if isExtra {
		defer x.extraFills.Release(1)
	}
	return x.reader.Fill(ctx, snapshot, snapshot.layout, queries, func(ctx context.Context) (scheduler.Ticket, error) {
		if isExtra || class == localFillClass && isBrief(queries) {
			return scheduler.Ticket{}, nil
		}
		return x.node.Scheduler.Acquire(ctx, scheduler.Key{Class: class, Tenant: tenant})
	})
}

// isBrief reports whether queries take about as long as a wait for a turn. The cache bounds how many run at once.
func isBrief(queries []viewstate.Query) bool {
	rowCount := 0
	for index := range queries {
		if rowCount += queries[index].RowCount(); queries[index].Kind == viewstate.QuerySearch {
			return false
		}
	}
	return len(queries) <= maxBriefQueries && rowCount <= maxBriefRows
}

// openFillSnapshot returns a state at or after minPosition. The caller closes it.
func (x *Indexer) openFillSnapshot(ctx context.Context, minPosition viewstate.FeedPosition) (fillSnapshot, error) {
	if !minPosition.IsZero() {
		// Usually this member has reached minPosition or is about to, and needs no round trip to its leader.
		x.waitForOffset(ctx, minPosition.Offset)
		if snapshot, err := x.openServedSnapshot(minPosition); !errors.Is(err, viewstate.ErrFeedReset) {
			return snapshot, err
		}
	}
	if err := x.catchUpWithLeader(ctx); err != nil {
		return fillSnapshot{}, err
	}
	return x.openServedSnapshot(minPosition)
}

// openServedState implements fillcache.OpenFunc.
func (x *Indexer) openServedState() (fillcache.Snapshot, viewstate.FeedPosition, *repostore.Layout, error) {
	snapshot, err := x.openServedSnapshot(viewstate.FeedPosition{})
	return snapshot, snapshot.position, snapshot.layout, err
}

// loadOwners calls repostore.Reader.LoadOwners for the first state that is served.
func (x *Indexer) loadOwners(ctx context.Context) error {
	for {
		if snapshot, _, _, err := x.openServedState(); err == nil {
			return errors.Join(x.reader.LoadOwners(snapshot), snapshot.Close())
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
	}
}

// waitForOffset returns when this member has applied offset, or after localCatchUpTimeout.
func (x *Indexer) waitForOffset(ctx context.Context, offset int64) {
	events := x.group.Events()
	if events.LastSeq() >= offset {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, localCatchUpTimeout)
	defer cancel()
	_ = events.WaitForEvent(ctx, offset-1) // The caller checks the position of its snapshot.
}

func (x *Indexer) catchUpWithLeader(ctx context.Context) error {
	err := x.group.ReadBarrier(ctx)
	if err != nil && ctx.Err() == nil {
		return x.newUnavailableError("has no leader: " + err.Error())
	}
	return err
}

// openServedSnapshot returns this member's state, or ErrFeedReset if that does not include
// minPosition, which may be zero. The caller closes it.
func (x *Indexer) openServedSnapshot(minPosition viewstate.FeedPosition) (fillSnapshot, error) {
	snapshot, isCurrent, err := x.openSnapshot()
	if err != nil {
		return fillSnapshot{}, err
	}
	metadata, err := x.loadServedMetadata(snapshot, isCurrent)
	if err == nil && !minPosition.IsZero() && (!metadata.ContainsPosition(minPosition) || snapshot.LastSeq < minPosition.Offset) {
		err = viewstate.ErrFeedReset
	}
	if err != nil {
		return fillSnapshot{}, errors.Join(err, snapshot.Close())
	}
	return fillSnapshot{BranchedSnapshot: snapshot, position: viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: snapshot.LastSeq}, layout: metadata.Layout}, nil
}
