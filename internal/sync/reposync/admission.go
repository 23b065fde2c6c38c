package reposync

import (
	"context"
	"strconv"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// A commit is deferred if it would make others miss delivery.FreshnessTarget. See journal/deferral.md.
const (
	// A commit that is not deferred has fewer than maxLiveInputs of its repository ahead of it.
	maxLiveInputs = 32
	// maxLiveQueue commits may wait for a verifier, and as many for the sink. That is a tenth of
	// delivery.FreshnessTarget on one processor.
	maxLiveQueue = 1024
	// maxResidentBytes of a host's frames may be deferred in a relay's memory.
	maxResidentBytes = 32 << 20
	// These are charged to the memory budget beside each frame.
	inputOverheadBytes    = 1 << 10
	deferredOverheadBytes = 256
)

// receiveFrames puts a batch of frames into the pipeline. It blocks, and with it the connection, while
// the source has its share of the memory budget or is being slowed down.
func (g *ingestion) receiveFrames(ctx context.Context, src *source, frames [][]byte) error {
	batch := g.peekFrames(frames)
	src.load.beginBatch(time.Now())
	defer func() { src.load.endBatch(batch.newCommitCount, len(frames), time.Now()) }()
	if err := g.memory.Acquire(ctx, src.url, int64(batch.byteCount)); err != nil {
		return err
	}
	ticket := g.mirror.StartBarrier()
	admitted := g.admitFrames(src, &batch, ticket)
	g.spool.writeFrames(src, admitted.overflow)
	if len(admitted.inputs)+len(admitted.deferred) > 0 {
		select {
		case src.barriers <- &admitted.pendingBarrier:
		case <-g.ctx.Done(): // Not ctx: inputs without a barrier would block their repositories.
		}
	}
	if batch.streamError != nil {
		return batch.streamError
	}
	if admitted.isPaused {
		select {
		case <-src.resumed: // A notification from an earlier connection only admits one more batch.
		case <-ctx.Done():
		}
	}
	if admitted.penalty > 0 {
		return syncutil.Sleep(ctx, admitted.penalty, nil)
	}
	return context.Cause(ctx)
}

// admission is what a source's reader has to do about a batch once it has released core.mu.
type admission struct {
	pendingBarrier
	overflow []overflowFrame
	isPaused bool
	penalty  time.Duration
}

// admitFrames drops the duplicates of a batch, and divides the rest into live and deferred inputs.
func (g *ingestion) admitFrames(src *source, batch *receivedFrames, ticket barrierTicket) (admitted admission) {
	now, wallTime := time.Now(), g.wallClock()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteBatch(src, batch, now, wallTime)
	cursor := ""
	if src.seq != nil {
		cursor = strconv.FormatInt(*src.seq, 10)
	}
	// What no input takes over from this receipt is released at the end.
	unclaimed := receipt{span: src.cursor.openSpan(cursor), source: src, byteCount: batch.byteCount}
	unclaimed.span.openedAt, unclaimed.span.ticket, src.inputBytes = now, ticket, src.inputBytes+batch.byteCount
	unclaimed.span.prefetchDelay, unclaimed.span.inputBytes = src.prefetch.delay, batch.byteCount
	admitted.ticket, admitted.span = ticket, unclaimed.span
	duplicateCount, hasReaders := 0, g.hasReaders()
	for i := range batch.events {
		event := &batch.events[i]
		src.withholding.noteEvent(&event.summary, wallTime)
		head := g.peekHead(event.summary.DID)
		hasPosition, position := head != nil && head.Exists() && event.isCommit(), &src.progress
		if hasPosition {
			position = src.findWatermark(head.Host)
			g.notePosition(src, head.Host, event.summary.Rev, now, wallTime)
			if event.isDuplicate(head) {
				duplicateCount++
				stream.RecycleFrame(event.frame)
				continue
			}
		}
		entry, claim := g.acquireEntry(event.summary.DID), unclaimed.split(len(event.frame)+inputOverheadBytes)
		if event.isCommit() && src.host == nil {
			g.audit.noteLaggingAccount(src, position, event, now)
		}
		isCatchUp := hasReaders && position.IsCatchUp(wallTime.Sub(event.summary.Rev.Time()))
		switch {
		case event.isCommit() && src.host == nil && g.refusesUnread(src, entry):
			g.finish(claim)
			g.releaseIfIdle(entry)
		case !event.isCommit() || !entry.DID.IsPLC() || !isCatchUp && !g.shouldDefer(src, entry, event):
			if in := (&input{peekedEvent: *event, source: src, receivedAt: now, entry: entry, receipt: claim, hasPosition: hasPosition}); g.admit(in) {
				admitted.inputs = append(admitted.inputs, in)
			}
		default:
			g.deferral.add(entry, newDeferredFrame(event, claim), isCatchUp)
			admitted.deferred = append(admitted.deferred, entry)
			if overflow, found := g.spool.selectOverflow(entry.deferred.findQueue(src)); found {
				admitted.overflow = append(admitted.overflow, overflow)
			}
		}
	}
	g.finish(unclaimed)
	g.metrics.duplicates.Add(float64(duplicateCount))
	batch.newCommitCount = batch.commitCount - duplicateCount
	src.isPaused = g.isAhead(src, g.getPacingLimit())
	admitted.isPaused, admitted.penalty, src.health.penalty = src.isPaused, src.health.penalty, 0
	return admitted
}

// refusesUnread reports whether a relay's commit is left to the head audit, because its host is banned or
// its account has its share of the backlog.
func (g *ingestion) refusesUnread(src *source, entry *repoEntry) bool {
	reason := verify.ReasonAccountBacklog
	if h := g.hosts.byID[entry.Head.Host]; h != nil && h.policy.Banned {
		reason = hostpolicy.RestrictionBanned
	} else if !g.deferral.isFull(entry.deferred.findQueue(src)) {
		return false
	} else {
		src.resumedSeq = nil // Its backlog is incomplete.
	}
	g.reject(entry.DID, "", reason, "the commit was not read, and is fetched from the host once that is allowed")
	return true
}

// shouldDefer reports whether a commit must give way to others. Only its own source's and restored frames count, so
// forged frames from another source cannot delay it.
func (g *ingestion) shouldDefer(src *source, entry *repoEntry, event *peekedEvent) bool {
	if stream.IsBulk(event.summary.OpCount, len(event.frame)) || event.announcedBytes > 0 || entry.deferred.findQueue(src) != nil || g.spool.hasRestoredFrames(entry) {
		return true
	}
	if limit := maxLiveInputs - entry.unackedOutputs; entry.inputs.Len() >= limit && entry.countInputs(src) >= limit {
		return true
	}
	// Under congestion every commit takes the fair queue, or busy accounts would overtake those that wait there.
	isCongested := g.verifyQueue.count >= maxLiveQueue || g.output.live.Len() >= maxLiveQueue || g.deferral.live.turns.Len() >= maxLiveQueue
	return g.role.ReadsAhead() && isCongested
}

// getPacingLimit returns the number of inputs that a host's stream may have waiting for a verifier:
// one batch for each, twice over, because its reader resumes at half of it. A frame that waited longer would
// have left the processor's caches. See journal/relay-cost-per-commit.md.
func (g *ingestion) getPacingLimit() int { return 2 * g.processorCount * maxVerifyBatchSize }

// isAhead reports whether further frames of src must wait in its own log.
func (g *ingestion) isAhead(src *source, maxUnverified int) bool {
	awaitsDocuments := (src.webBarrierCount >= maxPacedWebBarriers || src.webBytes >= maxPacedWebBytes) && time.Since(src.webDelayedAt) > demotionPeriod
	return !g.role.ReadsAhead() && (src.unverified.Len() > maxUnverified || src.residentBytes >= maxResidentBytes || awaitsDocuments)
}

// resumeIfDrained wakes the reader of a paused source that is no longer ahead.
func (g *ingestion) resumeIfDrained(src *source) {
	if src.isPaused && !g.isAhead(src, g.getPacingLimit()/2) {
		src.isPaused = false
		src.resumed.Notify()
	}
}
