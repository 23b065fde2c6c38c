package backlog

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// MustQueue reports whether the next commit of the entry from src has to follow deferred ones. Only that source's and
// restored frames count, so forged frames from another source cannot delay it.
func (d *Backlog) MustQueue(src *peer.Source, entry *repotable.Entry) bool {
	state := getDeferred(entry)
	return state.findQueue(src) != nil || state.findQueue(d.restored.Source) != nil
}

// IsFull reports whether the entry's frames from src have one account's share of the memory budget.
func (d *Backlog) IsFull(src *peer.Source, entry *repotable.Entry) bool {
	pending := getDeferred(entry).findQueue(src)
	return pending != nil && int64(pending.reservedBytes) > d.env.Memory.Capacity()/AccountBacklogDivisor
}

// IsCongested reports whether so many small commits wait that a further one would miss the freshness target.
func (d *Backlog) IsCongested() bool { return d.live.waiting.Len() >= MaxLiveQueue }

// HasReadyFrames reports whether a frame waits only for a worker or for the sink.
func (d *Backlog) HasReadyFrames() bool {
	return d.live.waiting.Len()+d.bulk.waiting.Len() > 0 || d.backgroundWeight > 0 || d.output.CountLiveItems() >= MaxLiveQueue
}

// GetResidentBytes returns the size of the deferred frames of src that are in memory.
func (d *Backlog) GetResidentBytes(src *peer.Source) int { return d.sources[src].residentBytes }

// CountFrames returns the number of deferred frames of src.
func (d *Backlog) CountFrames(src *peer.Source) int { return d.sources[src].deferredCount }

// MeasureRestored returns the number of frames that remain of an earlier engine, and their part of the memory budget.
func (d *Backlog) MeasureRestored() (frameCount, byteCount int) {
	return d.restored.deferredCount, d.restored.Memory.ByteCount
}

// HasFrames reports whether the entry has deferred work.
func (d *Backlog) HasFrames(entry *repotable.Entry) bool { return getDeferred(entry) != nil }

// CountCommits returns the length of the entry's longest queue.
func (d *Backlog) CountCommits(entry *repotable.Entry) (commitCount int) {
	for _, pending := range getDeferred(entry).listQueues() {
		commitCount = max(commitCount, pending.frames.Len())
	}
	return commitCount
}

// HasCommit reports whether a deferred frame from a reliable source claims to be the commit.
func (d *Backlog) HasCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time) bool {
	_, found := getDeferred(entry).findCommit(rev, commit, now)
	return found
}

// AwaitCommit is HasCommit, and if so calls onDone once that frame has been delivered or dropped.
func (d *Backlog) AwaitCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time, onDone func(now time.Time)) bool {
	state := getDeferred(entry)
	waiter, found := state.findCommit(rev, commit, now)
	if found {
		waiter.onDone = onDone
		state.waiters = append(state.waiters, waiter)
	}
	return found
}

// HasFrameBefore reports whether a queue of the entry continues with a commit below rev that arrived before receivedAt.
func (d *Backlog) HasFrameBefore(entry *repotable.Entry, rev ids.TID, receivedAt time.Time) bool {
	return slices.ContainsFunc(getDeferred(entry).listQueues(), func(candidate *deferredQueue) bool {
		frames := candidate.frames.All()
		return len(frames) > 0 && frames[0].rev < rev && frames[0].token.Span.OpenedAt.Before(receivedAt)
	})
}

// MayCloseGap reports whether a reliable source has a deferred commit between the entry's head and rev.
func (d *Backlog) MayCloseGap(entry *repotable.Entry, rev ids.TID, now time.Time) bool {
	return slices.ContainsFunc(getDeferred(entry).listQueues(), func(candidate *deferredQueue) bool {
		return candidate.isReliable(now) && slices.ContainsFunc(candidate.frames.All(), func(frame deferredFrame) bool { return entry.Head.Rev < frame.rev && frame.rev < rev })
	})
}

// FindLastReference returns the highest seq of the entry's frames that are only in a relay's log, or 0.
func (d *Backlog) FindLastReference(entry *repotable.Entry) (lastSeq int64) {
	for _, pending := range getDeferred(entry).listQueues() {
		for _, frame := range pending.frames.All() {
			if frame.isReference() {
				lastSeq = max(lastSeq, frame.referencedSeq)
			}
		}
	}
	return lastSeq
}

// GetSpoolBytes returns the disk space that the spool has reserved. It needs no lock.
func (d *Backlog) GetSpoolBytes() int64 { return d.spool.space.Used() }

// IsThrottled reports whether background work is limited to its guaranteed amount in progress.
func (d *Backlog) IsThrottled() bool { return d.isThrottled }
