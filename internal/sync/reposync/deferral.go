package reposync

import (
	"context"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
)

// deferral holds the commits that are not live, unverified, and feeds them to the machines as fast as the
// scheduler and the sink allow: fairly by host, then by account. The stored cursors stay behind them, so
// they need no durability of their own. core.mu guards it.
type deferral struct {
	*core
	// A repository with deferred frames is in one of these lanes or a prefetcher's, unless a worker has a run
	// of it or its next frame waits for its barrier.
	live, bulk deferralLane
	// backgroundWeight is that of the commits that background workers have taken and the sink has not stored, and
	// verifyingWeight the part that is not delivered yet.
	backgroundWeight, verifyingWeight int
	// isThrottled says that the scheduler last limited background work to its guaranteed share.
	isThrottled bool
	// isPaused says that background work waits for late reads.
	isPaused bool
	// prefersBulk alternates background turns between the lanes.
	prefersBulk bool
}

// deferralLane is the repositories whose next frame is small, or bulk. The background workers serve both, and wait for
// the bulk lane's signal.
type deferralLane struct {
	turns scheduler.Queue[*repoEntry]
	wake  syncutil.Signal
}

func (d *deferral) add(entry *repoEntry, frame deferredFrame, isCatchUp bool) {
	src := frame.receipt.source
	pending := entry.deferred.findQueue(src)
	if pending == nil {
		if entry.deferred == nil {
			entry.deferred = &deferredRepo{}
		}
		pending = &deferredQueue{source: src}
		entry.deferred.queues = append(entry.deferred.queues, pending)
	}
	if frame.data == nil {
		d.reduceClaim(&frame.receipt, deferredOverheadBytes)
	}
	pending.frames.Push(frame)
	startsBacklog := frame.isAnnounced() && (frame.isBulk() || pending.frames.All()[0].isBulk()) || src.health.hasExtensions && d.spool.hasRestoredFrames(entry)
	if pending.isBacklog = pending.isBacklog || startsBacklog; pending.isBacklog {
		src.backlogCopier.addFrame(backlogFrame{entry, pending, pending.removedCount + pending.frames.Len() - 1, frame.seq})
	}
	pending.claimedBytes += frame.receipt.byteCount
	src.deferredCount, src.residentBytes = src.deferredCount+1, src.residentBytes+len(frame.data)
	if !isCatchUp && !frame.isBulk() {
		src.liveCredit++
	}
	d.metrics.deferredCommits.Inc()
	d.scheduleTurn(entry)
}

// replaceData frees the memory of a frame that has been written to the spool.
func (d *deferral) replaceData(pending *deferredQueue, index int, location spooledFrame) {
	frame, src := &pending.frames.All()[index], pending.source
	pending.claimedBytes, src.residentBytes = pending.claimedBytes-frame.receipt.byteCount+deferredOverheadBytes, src.residentBytes-len(frame.data)
	d.reduceClaim(&frame.receipt, deferredOverheadBytes)
	stream.RecycleFrame(frame.data)
	frame.data, frame.spooled = nil, location
	d.ingestion.resumeIfDrained(src)
}

// isFull reports whether a queue, which may be nil, has one account's share of the backlog.
func (d *deferral) isFull(pending *deferredQueue) bool {
	return pending != nil && int64(pending.claimedBytes) > d.memory.Capacity()/accountBacklogDivisor
}

// scheduleTurn puts an entry with deferred frames in the lane of its next ones.
func (d *deferral) scheduleTurn(entry *repoEntry) {
	state := entry.deferred
	if state == nil || state.isRunning {
		return
	}
	state.next = state.selectQueue(time.Now())
	src, frame := state.next.source, &state.next.frames.All()[0]
	lane, fetcher := &d.live, src.livePrefetcher
	if frame.isBulk() {
		lane, fetcher = &d.bulk, src.bulkPrefetcher
	}
	if frame.isAnnounced() {
		lane = &fetcher.lane
	} else if !frame.isReady() {
		lane = nil // No worker may wait for a barrier, or the round trip to the directory would limit the throughput.
	}
	if state.turn != nil {
		if state.lane == lane {
			return
		}
		state.lane.turns.Remove(state.turn)
	}
	if state.turn = nil; lane == nil {
		return
	}
	key := scheduler.Key{Tenant: src.url, Account: string(entry.DID)}
	if h := d.hosts.byID[entry.Head.Host]; h != nil {
		key.Tenant = h.url
	}
	state.lane, state.turn = lane, lane.turns.Push(key, entry, d.computeCost(entry, frame.sizeBytes))
	if lane == &d.live || lane == &d.bulk {
		d.wakeWorkers()
	} else {
		lane.wake.Notify()
	}
}

// computeCost returns what the fair queues charge for frames of the entry. A host with more accounts than the
// mean has a share in proportion, or its ordinary traffic would starve before a small host's flood.
func (d *deferral) computeCost(entry *repoEntry, byteCount int) int64 {
	if h := d.hosts.byID[entry.Head.Host]; h != nil && h.accountCount > d.hosts.meanAccountCount {
		return 1 + int64(byteCount)*d.hosts.meanAccountCount/h.accountCount
	}
	return int64(byteCount)
}

// removeFrame takes the oldest frame of a queue. The caller finishes its receipt.
func (d *deferral) removeFrame(pending *deferredQueue) deferredFrame {
	frame, src := pending.frames.Pop(), pending.source
	pending.removedCount, pending.claimedBytes = pending.removedCount+1, pending.claimedBytes-frame.receipt.byteCount
	if src.deferredCount--; frame.prefetcher == nil {
		src.residentBytes -= len(frame.data)
	} else {
		frame.prefetcher.release(frame.sizeBytes)
	}
	src.liveCredit = min(src.liveCredit, src.deferredCount)
	d.ingestion.resumeIfDrained(src)
	return frame
}

// takeTurn starts the next turn of a lane. It returns nil if that repository's next frame has become useless.
func (d *deferral) takeTurn(lane *deferralLane) *scheduler.Entry[*repoEntry] {
	turn := lane.turns.Pop()
	entry := turn.Value
	entry.deferred.turn, entry.deferred.isRunning = nil, true
	if entry.deferred.next.canDropFront(&entry.Head) {
		d.resumeRepo(entry, time.Now())
		d.releaseIfIdle(entry)
		return nil
	}
	return turn
}

// selectLane returns a lane with work of class for which the sink has capacity, or nil.
func (d *deferral) selectLane(class scheduler.Class) *deferralLane {
	hasCommits := d.live.turns.Len() > 0
	isLive := hasCommits && d.hasLiveCredit()
	if class == scheduler.Live {
		if isLive && d.output.live.Len() < maxLiveQueue && d.output.queuedStreamWeight < d.output.bulkLimit {
			return &d.live
		}
		return nil
	}
	switch hasBulk := d.bulk.turns.Len() > 0; {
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

// wakeWorkers is called when a lane has new work, or the sink has taken or stored output.
func (d *deferral) wakeWorkers() {
	if d.selectLane(scheduler.Live) != nil {
		d.live.wake.Notify()
	}
	if d.selectLane(scheduler.Bulk) != nil {
		d.bulk.wake.Notify()
	}
}

// canDropFront reports whether the next frame is a duplicate that need not be read.
func (q *deferredQueue) canDropFront(head *repostate.Head) bool {
	frame := &q.frames.All()[0]
	return repostate.IsDuplicate(head, frame.rev, frame.commit)
}

// deferredRun is consecutive frames of one queue, which one worker verifies together.
type deferredRun struct {
	queue    *deferredQueue
	firstRev ids.TID
}

// spooledInput is an input whose frame is in the spool. A worker releases that once it has delivered the input.
type spooledInput struct {
	input      *input
	location   spooledFrame
	sizeBytes  int
	isInMemory bool
}

// deferralWorker verifies and delivers one batch of runs at a time.
type deferralWorker struct {
	*deferral
	class         scheduler.Class
	verifier      *verifier
	spooledInputs []spooledInput
	weight        int       // Its part of verifyingWeight.
	takenAt       time.Time // When it took its runs.
}

func (d *deferral) runWorker(ctx context.Context, class scheduler.Class) error {
	w, wake := &deferralWorker{deferral: d, class: class, verifier: &verifier{engine: d.core}}, d.bulk.wake
	if class == scheduler.Live {
		wake = d.live.wake
	}
	for hasWork := false; ; {
		if d.withLock(func() { hasWork = d.selectLane(class) != nil }); !hasWork {
			select {
			case <-wake:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := w.verifyBatch(ctx); err != nil {
			return err
		}
		if err := w.deliverBatch(ctx); err != nil {
			return err
		}
	}
}

// verifyBatch selects its runs only once it has a processor, so that they are the most deserving then.
func (w *deferralWorker) verifyBatch(ctx context.Context) error {
	ticket, err := w.acquireProcessor(ctx, w.class, "deferred")
	if err != nil {
		return err
	}
	defer ticket.Release()
	w.withLock(func() {
		if w.class.IsBackground() {
			w.isThrottled = w.hasReaders() && ticket.IsThrottled()
		}
		w.takenAt = time.Now()
		w.takeRuns()
	})
	if err := w.readSpooledFrames(); err != nil {
		return err
	}
	return w.verifier.verifyTasks(&ticket)
}

func (w *deferralWorker) readSpooledFrames() error {
	for _, spooled := range w.spooledInputs {
		if spooled.isInMemory {
			continue
		}
		frame, err := spooled.readFrame()
		if err != nil {
			return err
		}
		w.withLock(func() { spooled.input.frame = frame })
	}
	return nil
}

func (w *deferralWorker) takeRuns() {
	v := w.verifier
	for lane := w.selectLane(w.class); lane != nil && !v.isFull(); lane = w.selectLane(w.class) {
		turn := w.takeTurn(lane)
		if turn == nil {
			continue
		}
		entry, startBytes := turn.Value, v.byteCount
		pending := entry.deferred.next
		run := &deferredRun{pending, pending.frames.Front().rev}
		isBulk := w.class.IsBackground() || entry.unackedOutputs >= maxLiveInputs
		for hasCapacity := true; hasCapacity && pending.frames.Len() > 0 && !v.isFull(); {
			frame := &pending.frames.All()[0]
			if !frame.isReady() || frame.isBulk() && lane == &w.live {
				break
			}
			hasCapacity = w.chargeFrame(frame)
			w.addInput(entry, w.removeFrame(pending), isBulk)
		}
		entry.inputs.Back().completedRun = run
		lane.turns.Charge(turn.Key, w.computeCost(entry, v.byteCount-startBytes)-turn.Cost)
	}
	if w.weight > 0 {
		w.prefersBulk = !w.prefersBulk
	}
	w.wakeWorkers()
}

// chargeFrame accounts for a frame that the worker takes, and reports whether its run may go on.
func (w *deferralWorker) chargeFrame(frame *deferredFrame) bool {
	if w.class == scheduler.Live {
		w.spendLiveCredit()
		return w.hasLiveCredit()
	}
	weight := frame.estimateWeight()
	w.weight, w.verifyingWeight, w.backgroundWeight = w.weight+weight, w.verifyingWeight+weight, w.backgroundWeight+weight
	return w.hasBackgroundCapacity()
}

func (w *deferralWorker) addInput(entry *repoEntry, frame deferredFrame, isBulk bool) {
	span := frame.receipt.span
	in := &input{
		peekedEvent: peekedEvent{summary: firehose.Summary{Type: firehose.TypeCommit, DID: entry.DID, Rev: frame.rev, Commit: frame.commit}, frame: frame.data},
		source:      frame.receipt.source, receivedAt: span.openedAt, entry: entry, receipt: frame.receipt,
		isBulk: isBulk, hasPosition: true,
	}
	if frame.spooled.file != nil {
		w.spooledInputs = append(w.spooledInputs, spooledInput{in, frame.spooled, frame.sizeBytes, frame.data != nil})
	}
	entry.inputs.Push(in)
	w.verifier.addTask(in, frame.sizeBytes)
}

func (w *deferralWorker) deliverBatch(ctx context.Context) error {
	tasks := w.verifier.tasks
	unconfirmed, err := w.confirmIdentities(ctx)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, task := range tasks {
		task.input.hasPassedBarrier, task.input.barrierError = true, unconfirmed[task.input.summary.DID]
	}
	w.verifier.deliverTasks(now)
	for _, spooled := range w.spooledInputs {
		w.spool.release(spooled.location)
	}
	w.spooledInputs = nil
	if weight, takenAt := w.weight, w.takenAt; weight > 0 {
		w.verifyingWeight, w.weight = w.verifyingWeight-weight, 0
		w.output.queueAfterAll(repostate.CheckpointEntry{}, func() { w.finishBackgroundBatch(weight, takenAt) })
		w.wakeWorkers()
	}
	return nil
}

// confirmIdentities confirms the DIDs that the barriers of their frames do not cover by themselves.
func (w *deferralWorker) confirmIdentities(ctx context.Context) (map[ids.DID]error, error) {
	didsBySpan, unconfirmed := make(map[*cursorSpan][]ids.DID), make(map[ids.DID]error)
	for _, task := range w.verifier.tasks {
		span := task.input.receipt.span
		didsBySpan[span] = append(didsBySpan[span], task.input.summary.DID)
	}
	for span, dids := range didsBySpan {
		causes, err := waitForBarrier(ctx, span.ticket, dids...)
		if err != nil {
			return nil, err
		}
		maps.Copy(unconfirmed, causes)
	}
	return unconfirmed, nil
}

func (d *deferral) dropFrame(pending *deferredQueue) {
	frame := d.removeFrame(pending)
	if !frame.isShared {
		stream.RecycleFrame(frame.data)
	}
	d.spool.release(frame.spooled)
	d.finish(frame.receipt)
}

func (d *deferral) finishRun(entry *repoEntry, run *deferredRun, now time.Time) {
	// A restored queue has the frames of all relays, so the valid copy may follow an invalid one.
	run.queue.isSuspect = entry.Head.Rev < run.firstRev && len(entry.ListBuffered()) == 0 && run.queue.source != d.spool.restored
	d.resumeRepo(entry, now)
}

// resumeRepo ends a repository's turn. It drops the frames that have become useless, without reading them.
func (d *deferral) resumeRepo(entry *repoEntry, now time.Time) {
	state := entry.deferred
	state.isRunning = false
	state.queues = slices.DeleteFunc(state.queues, func(pending *deferredQueue) bool {
		for pending.frames.Len() > 0 && pending.canDropFront(&entry.Head) {
			d.dropFrame(pending)
			d.metrics.duplicates.Inc()
		}
		for pending.frames.Len() > 0 && d.isObstructive(pending, now) {
			d.dropFrame(pending)
		}
		return pending.frames.Len() == 0
	})
	state.reassignWaiters(now)
	state.waiters = slices.DeleteFunc(state.waiters, func(waiter frameWaiter) bool {
		isDone := waiter.queue.removedCount > waiter.position
		if isDone {
			waiter.onDone(now)
		}
		return isDone
	})
	if len(state.queues) > 0 {
		d.scheduleTurn(entry)
	} else {
		entry.deferred = nil
	}
}

// isObstructive reports whether the next frame of a queue is given up, because its relay could use it to postpone a repair.
// Frames that wait only for this node never are.
func (d *deferral) isObstructive(pending *deferredQueue, now time.Time) bool {
	src, frame := pending.source, &pending.frames.All()[0]
	if frame.announcedSeq == 0 {
		return false
	}
	span, isLying := frame.receipt.span, src.health.hasSentInvalidData(now)
	isOld := now.Sub(span.openedAt) > d.timing.FrameFetchTimeout
	return pending.isSuspect && (isLying || isOld) || isLying && isOld || src.prefetch.delay-span.prefetchDelay > d.timing.FrameFetchTimeout
}

// dropObstructiveFrames applies isObstructive to the repositories that are waiting for a turn.
func (d *deferral) dropObstructiveFrames(src *source, now time.Time) {
	if src.deferredCount == 0 || src.host != nil {
		return
	}
	oldest := src.cursor.spans.Front()
	if now.Sub(oldest.openedAt) <= d.timing.FrameFetchTimeout || !src.health.hasSentInvalidData(now) && src.prefetch.delay == oldest.prefetchDelay {
		return
	}
	for _, entry := range d.entries {
		if pending := entry.deferred.findQueue(src); pending != nil && !entry.deferred.isRunning && d.isObstructive(pending, now) {
			if state := entry.deferred; state.turn != nil {
				state.lane.turns.Remove(state.turn)
				state.turn = nil
			}
			d.resumeRepo(entry, now)
			d.releaseIfIdle(entry)
		}
	}
}
