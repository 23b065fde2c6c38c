package backlog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// deferredFrame is an unverified commit that waits for its time slice, in data, in the spool or in its relay's log.
type deferredFrame struct {
	rev                ids.TID
	highestRev         ids.TID // Of its queue, up to this frame.
	commit             cid.CID
	data               []byte
	checked            *verify.Result // Set instead of data if the frame was fetched without its proof. It lacks only the signature check.
	token              resumestate.Token
	sizeBytes, opCount int
	spooled            spooledFrame
	isShared           bool // Its source's reader may be copying data to the spool.
	isRequested        bool // A prefetcher is fetching it.
	isProvisional      bool
	isTrimmed          bool      // It has waited until its relay no longer had it.
	copyStartedAt      time.Time // When its relay's copier first requested it.
	seq                int64
	referencedSeq      int64       // 0 unless it arrived as an announcement.
	prefetcher         *prefetcher // The one whose window includes data, if any.
}

func newDeferredFrame(event *repotable.PeekedEvent, token resumestate.Token) deferredFrame {
	frame := deferredFrame{seq: event.Summary.Seq, rev: event.Summary.Rev, commit: event.Summary.Commit, data: event.Frame, sizeBytes: len(event.Frame), opCount: event.Summary.OpCount, token: token, isProvisional: event.IsProvisional}
	if event.ReferencedBytes > 0 {
		frame.data, frame.sizeBytes, frame.referencedSeq = nil, event.ReferencedBytes, event.Summary.Seq
	}
	return frame
}

func (f *deferredFrame) isBulk() bool { return stream.IsBulk(f.opCount, f.sizeBytes) }

// isReference reports whether the frame has yet to be fetched from its relay.
func (f *deferredFrame) isReference() bool {
	return f.referencedSeq != 0 && !f.hasContent() && f.checked == nil
}

// hasContent reports whether this node has the bytes of the frame.
func (f *deferredFrame) hasContent() bool { return f.data != nil || f.spooled.file != nil }

// isReady reports whether a worker can deliver the frame without waiting.
func (f *deferredFrame) isReady() bool { return !f.isReference() && f.token.Span.HasPassedBarrier }

// deferredQueue holds one source's deferred commits of one repository, in order of arrival.
type deferredQueue struct {
	repo          *deferredRepo
	source        *sourceBacklog
	frames        syncutil.Queue[deferredFrame]
	highestRev    ids.TID
	removedCount  int
	reservedBytes int           // The memory budget of frames.
	isSuspect     bool          // Its last run did not advance the head.
	failedTime    time.Duration // Spent on the failed requests for its next frame.
	isBacklog     bool          // Its source's copier gets each new frame.
}

// deferredRepo is the deferred work of one repository. Its methods accept a nil receiver, which has none.
type deferredRepo struct {
	queues    []*deferredQueue // Only the one whose run is in progress may be empty.
	item      *scheduler.Entry[*repotable.Entry]
	work      *workQueue     // That of item.
	next      *deferredQueue // The one that item is for.
	isRunning bool           // A worker or a prefetcher has its next frames.
	waiters   []frameWaiter
	// trimmers are the sources that have lacked a frame, the latest last. They get their next turn after the others, or one
	// could keep the repository waiting by announcing frames that it then calls trimmed.
	trimmers []*sourceBacklog
	// The first queues share the allocation of their repository, since a catch-up mostly waits for cache misses.
	inlineCount    int
	inlinePointers [2]*deferredQueue
	inlineQueues   [2]deferredQueue
}

// getDeferred returns nil if the entry has no deferred frames.
func getDeferred(entry *repotable.Entry) *deferredRepo {
	state, _ := entry.Deferred.(*deferredRepo)
	return state
}

// addQueue never reuses a queue, because a copier or a waiter may still refer to its positions.
func (d *deferredRepo) addQueue(src *sourceBacklog) (added *deferredQueue) {
	if d.queues == nil {
		d.queues = d.inlinePointers[:0]
	}
	if d.inlineCount < len(d.inlineQueues) {
		added, d.inlineCount = &d.inlineQueues[d.inlineCount], d.inlineCount+1
	} else {
		added = new(deferredQueue)
	}
	added.repo, added.source, d.queues = d, src, append(d.queues, added)
	return added
}

// frameWaiter calls onDone once the frame at a position of a queue has been delivered or dropped.
type frameWaiter struct {
	queue        *deferredQueue
	position     int
	rev          ids.TID
	commit       cid.CID
	isReassigned bool
	onDone       func(now time.Time)
}

// reassignWaiters lets those whose frames were discarded, or came from a Byzantine source, wait for another's copy. That
// happens only once, so that relays cannot postpone a repair in turns.
func (d *deferredRepo) reassignWaiters(head *repostate.Head, now time.Time) {
	for index, waiter := range d.waiters {
		isDiscarded := waiter.queue.removedCount > waiter.position && head.Rev < waiter.rev
		if waiter.isReassigned || !isDiscarded && !waiter.queue.source.Health.HasSentInvalidData(now) {
			continue
		}
		if other, found := d.findCommit(waiter.rev, waiter.commit, now); found {
			other.isReassigned, other.onDone = true, waiter.onDone
			d.waiters[index] = other
		}
	}
}

func (d *deferredRepo) listQueues() []*deferredQueue {
	if d == nil {
		return nil
	}
	return d.queues
}

func (d *deferredRepo) findQueue(src *peer.Source) *deferredQueue {
	for _, candidate := range d.listQueues() {
		if candidate.source.Source == src {
			return candidate
		}
	}
	return nil
}

// findCommit returns the position of a frame that claims to be the commit, from a source that has sent no invalid data recently.
func (d *deferredRepo) findCommit(rev ids.TID, commit cid.CID, now time.Time) (waiter frameWaiter, found bool) {
	for _, candidate := range d.listQueues() {
		if index, found := candidate.findReliableCommit(rev, commit, now); found {
			return frameWaiter{queue: candidate, position: candidate.removedCount + index, rev: rev, commit: commit}, true
		}
	}
	return frameWaiter{}, false
}

func (q *deferredQueue) findReliableCommit(rev ids.TID, commit cid.CID, now time.Time) (index int, found bool) {
	if !q.isReliable(now) {
		return 0, false
	}
	frames := q.frames.All()
	index = sort.Search(len(frames), func(index int) bool { return frames[index].highestRev >= rev })
	for end := min(len(frames), index+maxOvertakenFrames); index < end; index++ {
		if frames[index].commit == commit {
			return index, true
		}
	}
	return 0, false
}

// maxOvertakenFrames bounds the search behind a provisional commit, which a relay can send before older ones of its account.
const maxOvertakenFrames = 64

// isReliable reports whether the claims of its frames are waited for.
func (q *deferredQueue) isReliable(now time.Time) bool {
	return !q.source.Health.HasSentInvalidData(now) && !q.isUnreliable(now)
}

// selectQueue returns the queue that most probably continues the chain.
func (d *deferredRepo) selectQueue(now time.Time) *deferredQueue {
	return slices.MinFunc(d.queues, func(a, b *deferredQueue) int {
		first, second := &a.frames.All()[0], &b.frames.All()[0]
		return cmp.Or(compareBools(a.isUnreliable(now), b.isUnreliable(now)),
			cmp.Compare(slices.Index(d.trimmers, a.source), slices.Index(d.trimmers, b.source)), cmp.Compare(first.rev, second.rev),
			compareBools(first.isReference() && a.source.prefetch.isFailing(now), second.isReference() && b.source.prefetch.isFailing(now)),
			compareBools(first.isReference(), second.isReference()))
	})
}

func (d *deferredRepo) recordTrimmed(src *sourceBacklog) {
	d.trimmers = append(slices.DeleteFunc(d.trimmers, func(other *sourceBacklog) bool { return other == src }), src)
}

func (q *deferredQueue) isUnreliable(now time.Time) bool {
	return q.isSuspect || now.Sub(q.source.PrefetchFailedAt) < peer.UnhealthyPeriod
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// canDropFront reports whether the next frame is a duplicate that need not be read.
func (q *deferredQueue) canDropFront(head *repostate.Head) bool {
	frame := &q.frames.All()[0]
	return repostate.IsDuplicate(head, frame.rev, frame.commit)
}
