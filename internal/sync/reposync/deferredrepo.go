package reposync

import (
	"slices"
	"sort"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/spool"
)

const (
	// A recent commit stays live behind up to maxOldPredecessors deferred commits of any age, or behind up
	// to maxRecentPredecessors that are younger than maxRecentAge, while the sink has capacity for bulk work.
	maxOldPredecessors    = 3
	maxRecentPredecessors = 256
	maxRecentAge          = 2 * freshnessTarget
)

// deferredFrame is an unverified commit that waits for its turn, in data or in extent.
type deferredFrame struct {
	rev     ids.TID
	commit  cid.CID
	data    []byte
	extent  spool.Extent
	receipt receipt
}

func newDeferredFrame(event *peekedEvent, claim receipt) deferredFrame {
	return deferredFrame{rev: event.summary.Rev, commit: event.summary.Commit, data: event.frame, receipt: claim}
}

func (f *deferredFrame) getSize() int { return len(f.data) + f.extent.Len() }

// deferredQueue holds one source's deferred commits of one repository, in order of arrival.
type deferredQueue struct {
	source       *source
	frames       queue[deferredFrame]
	removedCount int
	isSuspect    bool // Its last run did not advance the head.
}

// deferredRepo is the deferred work of one repository. Its methods accept a nil receiver, which has none.
type deferredRepo struct {
	queues    []*deferredQueue // Only the one whose run is in progress may be empty.
	turn      *scheduler.Entry[*repoEntry]
	lane      *deferralLane // That of turn.
	isRunning bool
	waiters   []frameWaiter
}

// frameWaiter calls onDone once the frame at a position of a queue has been delivered or dropped.
type frameWaiter struct {
	queue    *deferredQueue
	position int
	onDone   func(now time.Time)
}

func (d *deferredRepo) listQueues() []*deferredQueue {
	if d == nil {
		return nil
	}
	return d.queues
}

func (d *deferredRepo) findQueue(src *source) *deferredQueue {
	for _, candidate := range d.listQueues() {
		if candidate.source == src {
			return candidate
		}
	}
	return nil
}

// findCommit returns the position of a frame that claims to be the commit, from a source that has not lied recently.
func (d *deferredRepo) findCommit(rev ids.TID, commit cid.CID, now time.Time) (waiter frameWaiter, found bool) {
	for _, candidate := range d.listQueues() {
		if candidate.source.health.hasSentInvalidData(now) {
			continue
		}
		frames := candidate.frames.all()
		index := sort.Search(len(frames), func(index int) bool { return frames[index].rev >= rev })
		if index < len(frames) && frames[index].commit == commit {
			return frameWaiter{queue: candidate, position: candidate.removedCount + index}, true
		}
	}
	return frameWaiter{}, false
}

// hasFrameBefore reports whether a queue continues with a commit below rev that arrived before receivedAt.
func (d *deferredRepo) hasFrameBefore(rev ids.TID, receivedAt time.Time) bool {
	return slices.ContainsFunc(d.listQueues(), func(candidate *deferredQueue) bool {
		frames := candidate.frames.all()
		return len(frames) > 0 && frames[0].rev < rev && frames[0].receipt.span.openedAt.Before(receivedAt)
	})
}

// selectQueue returns the queue that most probably continues the chain.
func (d *deferredRepo) selectQueue() *deferredQueue {
	selected := d.queues[0]
	for _, candidate := range d.queues[1:] {
		isEarlier := candidate.frames.front().rev < selected.frames.front().rev
		if selected.isSuspect && !candidate.isSuspect || selected.isSuspect == candidate.isSuspect && isEarlier {
			selected = candidate
		}
	}
	return selected
}

// isLive reports whether the queue holds a short backlog of small commits, which a brief stall leaves behind.
func (q *deferredQueue) isLive(hasBulkCapacity bool, wallTime time.Time) bool {
	predecessorCount := q.frames.len() - 1
	if q.startsLarge() || wallTime.Sub(q.frames.back().rev.Time()) > maxRecentAge {
		return false
	}
	return predecessorCount <= maxOldPredecessors ||
		hasBulkCapacity && predecessorCount <= maxRecentPredecessors && wallTime.Sub(q.frames.front().rev.Time()) <= maxRecentAge
}

func (q *deferredQueue) startsLarge() bool { return q.frames.all()[0].getSize() > maxLiveFrameBytes }
