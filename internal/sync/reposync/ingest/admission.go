package ingest

import (
	"context"
	"strconv"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// inputOverheadBytes are charged to the memory budget beside each frame.
const inputOverheadBytes = 1 << 10

// receiveFrames puts a batch of frames into the pipeline. It blocks, and with it the connection, while
// the source has its share of the memory budget or is being slowed down.
func (g *Pipeline) receiveFrames(ctx context.Context, src *subscription, frames [][]byte) error {
	penalty, err := g.receiveBatch(ctx, src, frames)
	if err == nil && penalty > 0 { // It is the source's own delay, so it is outside the batch that src.Load measures.
		return syncutil.Sleep(ctx, penalty, nil)
	}
	return err
}

func (g *Pipeline) receiveBatch(ctx context.Context, src *subscription, frames [][]byte) (penalty time.Duration, err error) {
	batch := g.peekFrames(frames)
	src.Load.BeginBatch(time.Now())
	defer func() { src.Load.EndBatch(batch.newCommitCount, len(frames), time.Now()) }()
	if err := g.env.Memory.Acquire(ctx, src.URL, int64(batch.byteCount)); err != nil {
		return 0, err
	}
	admitted := g.admitFrames(src, &batch)
	if admitted.writeOverflow != nil {
		admitted.writeOverflow()
		g.env.WithLock(func() { g.barriers.push(admitted.pendingBarrier) })
	}
	if batch.streamError != nil {
		return 0, batch.streamError
	}
	if admitted.isPaused {
		select {
		case <-src.resumed: // A notification from an earlier connection only admits one more batch.
		case <-ctx.Done():
		}
	}
	return admitted.penalty, context.Cause(ctx)
}

// admission is what a source's reader has to do about a batch once it has released the engine's mutex.
type admission struct {
	pendingBarrier
	writeOverflow func() // May be nil.
	isPaused      bool
	penalty       time.Duration
}

// admitFrames drops the duplicates of a batch, and divides the rest into live and deferred inputs.
func (g *Pipeline) admitFrames(src *subscription, batch *receivedFrames) (admitted admission) {
	now, wallTime := time.Now(), g.env.WallClock()
	g.env.Lock()
	defer g.env.Unlock()
	if src.Host == nil && src.Health.HasExtensions && src.Seq != nil {
		batch.markProvisional(*src.Seq)
	}
	g.recordBatch(src, batch, now, wallTime)
	cursor := ""
	if src.Seq != nil {
		cursor = strconv.FormatInt(*src.Seq, 10)
	}
	// What no input takes over from this token is released at the end.
	remainder := resumestate.Token{Span: src.Cursor.OpenSpan(cursor), Tenant: &src.Memory, ByteCount: batch.byteCount}
	remainder.Span.OpenedAt, src.Memory.ByteCount = now, src.Memory.ByteCount+batch.byteCount
	remainder.Span.InputBytes = batch.byteCount
	admitted.source, admitted.span = src, remainder.Span
	duplicateCount, hasReaders := 0, g.env.HasReaders()
	for i := range batch.events {
		event := &batch.events[i]
		src.Omissions.RecordEvent(&event.Summary, wallTime)
		// An account with an entry may be about to be tracked.
		if !g.env.Selection.AcceptsEvent(event.Summary.DID, event.Frame) && g.repos.Entries[event.Summary.DID] == nil {
			stream.RecycleFrame(event.Frame)
			continue
		}
		head := g.repos.PeekHead(event.Summary.DID)
		hasPosition, position := head != nil && head.Exists() && event.IsCommit(), &src.Progress
		if hasPosition {
			position = src.FindWatermark(head.Host)
			g.peers.RecordPosition(src.Source, head.Host, event.Summary.Rev, now, wallTime)
			if event.IsDuplicate(head) {
				duplicateCount++
				stream.RecycleFrame(event.Frame)
				continue
			}
		}
		entry, token := g.repos.Acquire(event.Summary.DID), remainder.Split(len(event.Frame)+inputOverheadBytes)
		if event.IsCommit() {
			batch.newCommitCount++
		}
		if event.IsCommit() && src.Host == nil {
			g.peers.RecordLaggingAccount(src.Source, position, &event.Summary, max(len(event.Frame), event.ReferencedBytes), now)
		}
		isCatchUp := hasReaders && (len(g.firstCopies) >= backlog.MaxLiveCommits || position.IsCatchUp(wallTime.Sub(event.Summary.Rev.Time())))
		switch {
		case event.IsCommit() && src.Host == nil && g.refusesUnread(src, entry):
			g.output.Finish(token)
			g.repos.ReleaseIfIdle(entry)
		case !event.IsCommit() || !entry.DID.IsPLC() || !isCatchUp && !g.shouldDefer(src, entry, event):
			if in := (&repotable.Input{PeekedEvent: *event, Source: src.Source, ReceivedAt: now, Entry: entry, Token: token, HasPosition: hasPosition}); g.admit(in) {
				admitted.inputs = append(admitted.inputs, in)
			}
		default:
			g.deferCommit(src, entry, event, token, isCatchUp)
			admitted.deferred = append(admitted.deferred, entry)
		}
	}
	g.output.Finish(remainder)
	if len(admitted.deferred) > 0 {
		admitted.writeOverflow = g.backlog.TakeOverflow(src.Source)
	}
	if len(admitted.inputs)+len(admitted.deferred) > 0 {
		admitted.barrier = g.env.Identities.StartBarrier()
		if admitted.span.Barrier = admitted.barrier; admitted.writeOverflow == nil {
			g.barriers.push(admitted.pendingBarrier)
		}
	}
	g.env.Metrics.Duplicates.Add(float64(duplicateCount))
	src.isPaused = g.isAhead(src, g.GetPacingLimit())
	admitted.isPaused, admitted.penalty, src.Health.Penalty = src.isPaused, src.Health.Penalty, 0
	return admitted
}

// refusesUnread reports whether a relay's commit is left to the head audit, because its host is banned or
// its account has its share of the backlog.
func (g *Pipeline) refusesUnread(src *subscription, entry *repotable.Entry) bool {
	reason := verify.ReasonAccountBacklog
	if h := g.peers.ByID[entry.Head.Host]; h != nil && h.Policy.Banned {
		reason = hostpolicy.RestrictionBanned
	} else if !g.backlog.IsFull(src.Source, entry) {
		return false
	} else {
		src.MarkBacklogIncomplete()
	}
	src.DiscardedAt = time.Now()
	g.peers.Reject(entry.DID, "", reason, "the commit was not read, and is fetched from the host once that is allowed")
	return true
}

// shouldDefer reports whether a commit must give way to others.
func (g *Pipeline) shouldDefer(src *subscription, entry *repotable.Entry, event *repotable.PeekedEvent) bool {
	if event.HasBulkEnvelope() || g.backlog.MustQueue(src.Source, entry) {
		return true
	}
	if first := g.firstCopies[event.Summary.Commit]; event.ReferencedBytes > 0 && (first == nil || first.Entry != entry) {
		return true // Otherwise the announcement waits behind that copy.
	}
	if limit := backlog.MaxLiveInputs - entry.UnackedOutputs; entry.Inputs.Len() >= limit && countInputs(entry, src.Source) >= limit {
		return true
	}
	// Under congestion every commit takes the fair queue, or busy accounts would pass those that wait there.
	isCongested := g.verifyQueue.count >= backlog.MaxLiveQueue || g.output.CountLiveItems() >= backlog.MaxLiveQueue || g.backlog.IsCongested()
	return g.env.Role.ReadsAhead() && isCongested
}

// deferCommit gives a commit to the backlog, and counts a miss if no relay has sent the blocks of an ordinary one.
func (g *Pipeline) deferCommit(src *subscription, entry *repotable.Entry, event *repotable.PeekedEvent, token resumestate.Token, isCatchUp bool) {
	if event.ReferencedBytes > 0 && src.Blocks.OnlyAnnounces && !event.HasBulkEnvelope() && !g.backlog.HasCommit(entry, event.Summary.Rev, event.Summary.Commit, time.Now()) {
		src.Blocks.MissCount++
		g.env.Metrics.MissedCommits.Inc()
	}
	g.backlog.Add(src.Source, entry, event, token, isCatchUp)
}

// GetPacingLimit returns the number of inputs that a host's stream may have waiting for a verifier:
// one batch for each, twice over, because its reader resumes at half of it. A frame that waited longer would
// have left the processor's caches. See journal/decisions/relay-cost-per-commit.md.
func (g *Pipeline) GetPacingLimit() int { return 2 * g.env.ProcessorCount * maxVerifyBatchSize }

// isAhead reports whether further frames of src must wait in its own log.
func (g *Pipeline) isAhead(src *subscription, maxUnverified int) bool {
	awaitsDocuments := (src.webBarrierCount >= maxPacedWebBarriers || src.webBytes >= MaxPacedWebBytes) && time.Since(src.webDelayedAt) > peer.UnhealthyPeriod
	return !g.env.Role.ReadsAhead() && (src.unverified.Len() > maxUnverified || g.backlog.GetResidentBytes(src.Source) >= backlog.MaxResidentBytes || awaitsDocuments)
}

// resumeIfDrained wakes the reader of a paused source that is no longer ahead.
func (g *Pipeline) resumeIfDrained(src *subscription) {
	if src.isPaused && !g.isAhead(src, g.GetPacingLimit()/2) {
		src.isPaused = false
		src.resumed.Notify()
	}
}

// admit adds a live input to its repository, and reports whether it needs the source's barrier.
func (g *Pipeline) admit(in *repotable.Input) bool {
	entry := in.Entry
	isWeb := !entry.DID.IsPLC()
	if isWeb && !g.admitWebInput(in) {
		g.peers.Reject(entry.DID, in.Source.URL, verify.ReasonUnconfirmedIdentity, "too many inputs wait for a did:web document")
		g.output.Finish(in.Token)
		g.repos.ReleaseIfIdle(entry)
		return false
	}
	entry.Inputs.Push(in)
	first := g.firstCopies[in.Summary.Commit]
	if first == nil || first.Entry != entry {
		if in.IsCommit() && first == nil {
			g.firstCopies[in.Summary.Commit] = in
		}
		g.queueVerification(in)
	}
	return !isWeb
}

// countInputs returns the number of the entry's inputs from src, up to MaxLiveInputs.
func countInputs(entry *repotable.Entry, src *peer.Source) (inputCount int) {
	for _, in := range entry.Inputs.All() {
		if in.Source == src {
			if inputCount++; inputCount == backlog.MaxLiveInputs {
				break
			}
		}
	}
	return inputCount
}
