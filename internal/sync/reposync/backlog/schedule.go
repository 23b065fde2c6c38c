package backlog

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/stream"
)

// workQueue is the repositories whose next frame is small, or bulk. The background workers serve both, and wait for
// the bulk work queue's signal.
type workQueue struct {
	waiting scheduler.Queue[*repotable.Entry]
	wake    syncutil.Signal
}

// scheduleRepo puts an entry with deferred frames in the work queue of its next ones.
func (d *Backlog) scheduleRepo(entry *repotable.Entry) {
	state := getDeferred(entry)
	if state == nil || state.isRunning {
		return
	}
	state.next = state.selectQueue(time.Now())
	src, frame := state.next.source, &state.next.frames.All()[0]
	work, fetcher := &d.live, src.livePrefetcher
	if frame.isBulk() {
		work, fetcher = &d.bulk, src.bulkPrefetcher
	}
	if frame.isReference() {
		work = &fetcher.work
	} else if !frame.isReady() {
		work = nil // No worker may wait for a barrier, or the round trip to the directory would limit the throughput.
	}
	class := scheduler.Bulk // It only selects a weight.
	if frame.referencedSeq != 0 && frame.referencedSeq <= src.endangeredSeq && frame.spooled.file == nil {
		class = scheduler.Live
	}
	if state.item != nil {
		if state.work == work && state.item.Key.Class == class {
			return
		}
		state.work.waiting.Remove(state.item)
	}
	if state.item = nil; work == nil {
		return
	}
	key := scheduler.Key{Class: class, Tenant: src.URL, Account: string(entry.DID)}
	if h := d.peers.ByID[entry.Head.Host]; h != nil {
		key.Tenant = h.URL
	}
	if d.env.Role.StoresRecords() && !d.env.HasReaders() && !frame.isBulk() {
		key.Account = "" // No reader sees the order. In a catch-up, a flow for each account is a fifth of the mutex's time.
	}
	state.work, state.item = work, work.waiting.Push(key, entry, d.computeCost(entry, frame.sizeBytes))
	if work == &d.live || work == &d.bulk {
		d.WakeWorkers()
	} else {
		work.wake.Notify()
	}
}

// computeCost returns what the fair queues charge for frames of the entry. A host with more accounts than the
// mean has a share in proportion, or its ordinary traffic would starve before a small host's flood.
func (d *Backlog) computeCost(entry *repotable.Entry, byteCount int) int64 {
	if h := d.peers.ByID[entry.Head.Host]; h != nil && h.AccountCount > d.peers.MeanAccountCount {
		return 1 + int64(byteCount)*d.peers.MeanAccountCount/h.AccountCount
	}
	return int64(byteCount)
}

// startTimeSlice follows the removal of the entry from its work queue. It returns false if its next frame has become useless.
func (d *Backlog) startTimeSlice(entry *repotable.Entry) bool {
	state := getDeferred(entry)
	state.item, state.isRunning = nil, true
	if state.next.canDropFront(&entry.Head) {
		d.resumeRepo(entry, time.Now())
		d.repos.ReleaseIfIdle(entry)
		return false
	}
	return true
}

// selectWork returns a work queue with work of class for which the sink has capacity, or nil.
func (d *Backlog) selectWork(class scheduler.Class) *workQueue {
	hasCommits := d.live.waiting.Len() > 0
	isLive := hasCommits && d.hasLiveCredit()
	if class == scheduler.Live {
		if limit, queuedWeight := d.output.GetBulkCapacity(); isLive && d.output.CountLiveItems() < MaxLiveQueue && queuedWeight < limit {
			return &d.live
		}
		return nil
	}
	switch hasBulk := d.bulk.waiting.Len() > 0; {
	case !d.hasBackgroundCapacity():
		return nil
	case hasCommits && !isLive && !(hasBulk && d.prefersBulk):
		return &d.live
	case hasBulk:
		return &d.bulk
	default:
		return nil
	}
}

// WakeWorkers is called when a work queue has new work, or the sink has taken or stored output.
func (d *Backlog) WakeWorkers() {
	if d.selectWork(scheduler.Live) != nil {
		d.live.wake.Notify()
	}
	if d.selectWork(scheduler.Bulk) != nil {
		d.bulk.wake.Notify()
	}
}

// replaceData frees the memory of a frame that has been written to the spool.
func (d *Backlog) replaceData(pending *deferredQueue, index int, location spooledFrame) {
	frame, src := &pending.frames.All()[index], pending.source
	pending.reservedBytes, src.residentBytes = pending.reservedBytes-frame.token.ByteCount+deferredOverheadBytes, src.residentBytes-len(frame.data)
	frame.token.Reduce(d.env.Memory, deferredOverheadBytes)
	stream.RecycleFrame(frame.data)
	frame.data, frame.spooled = nil, location
	d.resumeSource(src)
}

func (d *Backlog) resumeSource(src *sourceBacklog) {
	if src != d.restored {
		d.pipeline.ResumeIfDrained(src.Source)
	}
}

// removeFrame takes the oldest frame of a queue. The caller finishes its token.
func (d *Backlog) removeFrame(pending *deferredQueue) deferredFrame {
	frame, src := pending.frames.Pop(), pending.source
	pending.removedCount, pending.reservedBytes = pending.removedCount+1, pending.reservedBytes-frame.token.ByteCount
	pending.failedTime = 0
	if src.deferredCount--; frame.prefetcher == nil {
		src.residentBytes -= len(frame.data)
	} else {
		frame.prefetcher.release(frame.sizeBytes)
	}
	src.liveCredit = min(src.liveCredit, src.deferredCount)
	d.resumeSource(src)
	return frame
}

func (d *Backlog) dropFrame(pending *deferredQueue) {
	frame := d.removeFrame(pending)
	if !frame.isShared {
		stream.RecycleFrame(frame.data)
	}
	d.spool.release(frame.spooled)
	d.output.Finish(frame.token)
}

// discardFrame drops a frame that is no duplicate. Its relay has delivered it, so the commit's absence is no evidence against that.
func (d *Backlog) discardFrame(pending *deferredQueue, now time.Time) {
	pending.source.DiscardedAt = now
	pending.source.MarkBacklogIncomplete()
	d.dropFrame(pending)
}

// dropUselessFrames drops the duplicates and the frames that cannot be had from the front of a queue.
func (d *Backlog) dropUselessFrames(pending *deferredQueue, head *repostate.Head, now time.Time) {
	for pending.frames.Len() > 0 {
		switch frame := &pending.frames.All()[0]; {
		case pending.canDropFront(head):
			d.dropFrame(pending)
			d.env.Metrics.Duplicates.Inc()
		case frame.isTrimmed && frame.isReference():
			d.discardFrame(pending, now)
			pending.repo.recordTrimmed(pending.source)
			d.env.Metrics.TrimmedFrames.Inc()
		case d.isObstructive(pending, now):
			d.dropFrame(pending)
		default:
			return
		}
	}
}

// finishRun follows the delivery of consecutive frames of pending, from firstRev on.
func (d *Backlog) finishRun(entry *repotable.Entry, pending *deferredQueue, firstRev ids.TID, now time.Time) {
	// A restored queue has the frames of all relays, so the valid copy may follow an invalid one.
	pending.isSuspect = entry.Head.Rev < firstRev && len(entry.ListBuffered()) == 0 && pending.source != d.restored
	d.resumeRepo(entry, now)
}

// resumeRepo ends a repository's time slice. It drops the frames that have become useless, without reading them.
func (d *Backlog) resumeRepo(entry *repotable.Entry, now time.Time) {
	state := getDeferred(entry)
	state.isRunning = false
	state.queues = slices.DeleteFunc(state.queues, func(pending *deferredQueue) bool {
		d.dropUselessFrames(pending, &entry.Head, now)
		return pending.frames.Len() == 0
	})
	state.reassignWaiters(&entry.Head, now)
	state.waiters = slices.DeleteFunc(state.waiters, func(waiter frameWaiter) bool {
		isDone := waiter.queue.removedCount > waiter.position
		if isDone {
			waiter.onDone(now)
		}
		return isDone
	})
	if len(state.queues) > 0 {
		d.scheduleRepo(entry)
	} else {
		delete(d.entries, entry)
		entry.Deferred, entry.PinCount = nil, entry.PinCount-1
	}
}

// isObstructive reports whether the next frame of a queue is given up, because its relay could use it to postpone a repair.
// Frames that wait only for this node never are.
func (d *Backlog) isObstructive(pending *deferredQueue, now time.Time) bool {
	src, frame := pending.source, &pending.frames.All()[0]
	if frame.referencedSeq == 0 {
		return false
	}
	span, hasSentInvalidData := frame.token.Span, src.Health.HasSentInvalidData(now)
	isOld := now.Sub(span.OpenedAt) > d.env.Timing.FrameFetchTimeout
	return pending.isSuspect && (hasSentInvalidData || isOld) || hasSentInvalidData && isOld || src.prefetch.delay-span.PrefetchDelay > d.env.Timing.FrameFetchTimeout
}

// DropObstructiveFrames applies isObstructive to the repositories that are waiting in a queue.
func (d *Backlog) DropObstructiveFrames(now time.Time) {
	for _, src := range d.sources {
		d.dropObstructiveFrames(src, now)
	}
}

func (d *Backlog) dropObstructiveFrames(src *sourceBacklog, now time.Time) {
	if src.deferredCount == 0 || src.Host != nil {
		return
	}
	oldest := src.Cursor.Spans.Front()
	if now.Sub(oldest.OpenedAt) <= d.env.Timing.FrameFetchTimeout || !src.Health.HasSentInvalidData(now) && src.prefetch.delay == oldest.PrefetchDelay {
		return
	}
	for entry := range d.entries {
		state := getDeferred(entry)
		if pending := state.findQueue(src.Source); pending != nil && !state.isRunning && d.isObstructive(pending, now) {
			if state.item != nil {
				state.work.waiting.Remove(state.item)
				state.item = nil
			}
			d.resumeRepo(entry, now)
			d.repos.ReleaseIfIdle(entry)
		}
	}
}
