package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	reconnectDelay = 50 * time.Millisecond
	// reconnectTimeout is how long fills wait for a feed that has failed, as one does in a failover.
	reconnectTimeout = time.Second
	// silenceTimeout is the time without a batch or heartbeat after which the node is not ready.
	silenceTimeout = 50 * viewstate.HeartbeatInterval
)

// feed follows the changes of one partition.
type feed struct {
	instance  *instance
	index     int
	partition viewstate.Partition
	barriers  barrierQueue
	// overdueTimer sets isOverdue once reconnectTimeout has passed without a batch.
	overdueTimer *activetime.Timer
	isOverdue    atomic.Bool
	// storeCalls limits the fills of all lanes, except those of a straggler's memory, which must not wait behind them.
	storeCalls, memoryCalls *callLimiter
	// refusesAllCalls is set once the partition has done so for fillTimeout. overloadStarted then gets a value.
	refusesAllCalls atomic.Bool
	overloadStarted chan struct{}
	filter          filterState
	// state is replaced by the goroutine that follows the feed, after the snapshot that has its position.
	state atomic.Pointer[feedState]

	// These are guarded by instance.writeMu.
	applied       feedSnapshot
	startPosition viewstate.FeedPosition
	barrierStart  clockTime
	// indexOffsets has, by IndexID, one more than the earliest offset at which the partition has answered for the index, or zero.
	// The feed may lack its entries before that, because it was being built. The last element is for QueryCounts.
	indexOffsets [viewstate.MaxIndexes + 1]int64
	unknown      feedUnknowns
}

// feedState is an immutable description of a feed after one batch or error.
type feedState struct {
	feedSnapshot
	startPosition viewstate.FeedPosition // At startVersion.
	updatedAt     time.Time
	err           error // Why the feed is disconnected.
	// replaced is closed when a newer state is published.
	replaced chan struct{}
}

func newFeed(instance *instance, index int, partition viewstate.Partition) *feed {
	f := &feed{instance: instance, index: index, partition: partition, barriers: barrierQueue{queued: make(chan struct{}, 1)}}
	partitionCount := len(instance.table.Partitions())
	f.storeCalls, f.memoryCalls, f.overloadStarted = newCallLimiter(partitionCount), newCallLimiter(partitionCount), make(chan struct{}, 1)
	f.filter.reloadDue = make(chan struct{}, 1)
	f.overdueTimer = activetime.NewTimer(func() { f.isOverdue.Store(true) })
	f.state.Store(&feedState{updatedAt: time.Now(), replaced: make(chan struct{})})
	return f
}

// follow applies the feed, resuming after errors, until ctx is canceled.
func (f *feed) follow(ctx context.Context) error {
	followPartition := f.partition.Follow
	if follower, isBrief := f.partition.(viewstate.BriefFollower); isBrief {
		followPartition = follower.FollowBriefly
	}
	f.restartOverdueTimer()
	defer f.overdueTimer.Stop()
	for {
		previous := f.state.Load()
		err := followPartition(ctx, previous.position, func(batch viewstate.ChangeBatch) error {
			if applied := f.state.Load().position; !applied.IsZero() && applied.FeedID != batch.Position.FeedID {
				return viewstate.ErrFeedReset
			}
			if slices.ContainsFunc(batch.Changes, func(change viewstate.Change) bool { return change.LacksEntries }) {
				return viewstate.ErrFeedReset
			}
			f.restartOverdueTimer()
			f.instance.applyBatch(f, batch)
			return nil
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		state := *f.state.Load()
		if errors.Is(err, viewstate.ErrFeedReset) && !state.position.IsZero() {
			f.reset()
			f.restartOverdueTimer()
			continue
		}
		if state.err == nil && !state.position.IsZero() {
			f.instance.cache.config.Logger.Warn("change feed is disconnected", "slots", f.partition.Slots(), "error", err)
		}
		state.err = err
		if f.publishState(state); f.checkHealth(&state) != nil {
			f.suspendCallLimits(true)
		}
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *feed) restartOverdueTimer() {
	if f.overdueTimer.Reset(reconnectTimeout); f.isOverdue.Swap(false) {
		f.suspendCallLimits(false)
	}
}

// suspendCallLimits is for a feed that is down. New calls then fail before they are sent, and need not wait for those that are stuck.
func (f *feed) suspendCallLimits(isSuspended bool) {
	f.storeCalls.setSuspended(isSuspended)
	f.memoryCalls.setSuspended(isSuspended)
}

// reset publishes a snapshot that treats every cell to which the partition has contributed as absent.
func (f *feed) reset() {
	x := f.instance
	x.cache.config.Logger.Info("discarding the cached cells of a partition whose feed was reset", "slots", f.partition.Slots())
	x.cache.metrics.resets.Inc()
	x.writeMu.Lock()
	clear(f.indexOffsets[:])
	f.applied = feedSnapshot{startVersion: x.latest.Load().version + 1}
	x.feedIndex.Reset(f.index)
	f.discardFilter()
	x.publishSnapshot(nil)
	f.publishState(feedState{feedSnapshot: f.applied, updatedAt: time.Now()})
	x.writeMu.Unlock()
	x.cache.watchers.wakeAll()
}

func (f *feed) publishState(state feedState) {
	state.replaced = make(chan struct{})
	close(f.state.Swap(&state).replaced)
}

// PartitionError is the failure of one partition. It wraps viewstate.ErrUnavailable.
type PartitionError struct {
	Slots ids.SlotRange
	Cause error
}

func (e *PartitionError) Error() string {
	return fmt.Sprintf("partition of slots %s: %v", e.Slots, e.Cause)
}

func (e *PartitionError) Unwrap() []error { return []error{viewstate.ErrUnavailable, e.Cause} }

func (f *feed) wrapError(err error) error {
	return &PartitionError{Slots: f.partition.Slots(), Cause: err}
}

// checkHealth returns an error if waiting for the feed to advance is likely to be futile. A feed that is
// only silent may be slow, so it is awaited until the caller's timeout.
func (f *feed) checkHealth(state *feedState) error {
	if state.err != nil && f.isOverdue.Load() {
		return f.wrapError(state.err)
	}
	return nil
}

// waitForPosition returns the first state that is connected and at or after position. If before is
// not nil, it returns errSuperseded once the feed has been reset since that state.
func (f *feed) waitForPosition(ctx context.Context, position viewstate.FeedPosition, before *feedState) (*feedState, error) {
	for {
		if err := context.Cause(f.instance.ended); err != nil {
			return nil, err
		}
		state := f.state.Load()
		if before != nil && before.startVersion != state.startVersion {
			return nil, errSuperseded
		}
		if err := f.checkHealth(state); err != nil {
			return nil, err
		}
		applied := state.position
		if !applied.IsZero() && (position.IsZero() || (applied.FeedID == position.FeedID && applied.Offset >= position.Offset)) {
			return state, nil
		}
		select {
		case <-state.replaced:
		case <-f.instance.ended.Done():
		case <-ctx.Done():
			return nil, f.wrapError(context.Cause(ctx))
		}
	}
}

// callPartition calls the partition with the feed's state, and waits until the feed reaches
// the position that the call returns. It returns that former state.
func (f *feed) callPartition(ctx context.Context, call func(before *feedState) (viewstate.FeedPosition, error)) (*feedState, error) {
	before, err := f.waitForPosition(ctx, viewstate.FeedPosition{}, nil)
	if err != nil {
		return nil, err
	}
	position, err := call(before)
	if errors.Is(err, viewstate.ErrFeedReset) {
		// The feed will report the reset too, and never reaches this position.
		position = viewstate.FeedPosition{FeedID: ^before.position.FeedID}
	} else if err != nil {
		return nil, f.wrapError(err)
	}
	_, err = f.waitForPosition(ctx, position, before)
	return before, err
}
