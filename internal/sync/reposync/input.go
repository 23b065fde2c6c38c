package reposync

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// A did:web's barrier can hang. A view keeps maxWebInputs for one that it has never resolved, and otherwise an
	// account has its share of the backlog. The sources share maxWebBarriers.
	maxWebInputs   = 64
	maxWebBarriers = 1024
	// A relay stops reading a host at these, instead of dropping inputs, unless a barrier of that host has recently
	// taken longer than maxPacedWebTime.
	maxPacedWebBarriers = 128
	maxPacedWebBytes    = 4 << 20
	maxPacedWebTime     = delivery.FreshnessTarget / 4
)

type inputState uint8

const (
	// inputStandby is a copy of a commit that is already in the pipeline. It is verified only if the
	// repository still needs it after the first copy has been delivered.
	inputStandby inputState = iota
	inputQueued
	inputVerifying // A verifier owns verification.
	inputVerified
)

// peekedEvent is a frame of which only the envelope has been read.
type peekedEvent struct {
	summary        firehose.Summary // Unverified.
	frame          []byte
	announcedBytes int // Positive if frame is only the announcement of a commit of that size.
}

// input is one stream event on its way to a repository's machine. It is delivered once it is the
// repository's oldest input, is verified, and has passed its barrier.
type input struct {
	peekedEvent
	source       *source
	receivedAt   time.Time
	entry        *repoEntry
	receipt      receipt
	isBulk       bool
	completedRun *deferredRun // The run of which it is the last input.
	hasPosition  bool         // Its source's watermark includes it.

	state            inputState
	hasPassedBarrier bool
	barrierError     error // The barrier does not hold for this DID.
	verification     verify.Result
}

func (p *peekedEvent) isCommit() bool { return p.summary.Type == firehose.TypeCommit }

// IsDuplicate reports whether the envelope shows that the event cannot change head.
func (p *peekedEvent) isDuplicate(head *repostate.Head) bool {
	return p.isCommit() && repostate.IsDuplicate(head, p.summary.Rev, p.summary.Commit)
}

// releaseFrame frees the frame of a delivered input unless the output refers to it. The input then
// claims only the memory that its operations take until the sink has them.
func (g *ingestion) releaseFrame(in *input) {
	switch commit := in.verification.Commit; {
	case !in.verification.IsDecoded:
		g.reduceClaim(&in.receipt, inputOverheadBytes)
	case commit != nil && commit.Frame == nil:
		g.reduceClaim(&in.receipt, inputOverheadBytes+commit.SizeBytes)
	default:
		return
	}
	stream.RecycleFrame(in.frame)
}

// admit adds a live input to its repository, and reports whether it needs the source's barrier.
func (g *ingestion) admit(in *input) bool {
	entry := in.entry
	isWeb := !entry.DID.IsPLC()
	if isWeb && !g.admitWebInput(in) {
		g.reject(entry.DID, in.source.url, verify.ReasonUnconfirmedIdentity, "too many inputs wait for a did:web document")
		g.finish(in.receipt)
		g.releaseIfIdle(entry)
		return false
	}
	entry.inputs.Push(in)
	first := g.firstCopies[in.summary.Commit]
	if first == nil || first.entry != entry {
		if in.isCommit() && first == nil {
			g.firstCopies[in.summary.Commit] = in
		}
		g.queueVerification(in)
	}
	return !isWeb
}

// admitWebInput reports whether an input may wait for its did:web's document. If so, that will be fetched.
func (g *ingestion) admitWebInput(in *input) bool {
	entry, src := in.entry, in.source
	isUnknown := src.host == nil && entry.inputs.Len() >= maxWebInputs && !g.hasIdentity(entry.DID)
	if isUnknown || int64(entry.webBytes) > g.memory.Capacity()/accountBacklogDivisor {
		return false
	}
	if !entry.hasWebBarrier {
		if !g.webBarriers.TryAcquire(src.url, 1) {
			return false
		}
		entry.hasWebBarrier, entry.pinCount, src.webBarrierCount = true, entry.pinCount+1, src.webBarrierCount+1
		g.spawn(func(ctx context.Context) error { return g.passWebBarriers(ctx, entry, src) })
	}
	g.countWebBytes(in, in.receipt.byteCount)
	return true
}

// countWebBytes records that an input begins or, with a negative delta, ends to wait for a did:web.
func (g *ingestion) countWebBytes(in *input, delta int) {
	in.entry.webBytes, in.source.webBytes = in.entry.webBytes+delta, in.source.webBytes+delta
	g.resumeIfDrained(in.source)
}

// countInputs returns the number of the entry's inputs from src, up to maxLiveInputs.
func (entry *repoEntry) countInputs(src *source) (inputCount int) {
	for _, in := range entry.inputs.All() {
		if in.source == src {
			if inputCount++; inputCount == maxLiveInputs {
				break
			}
		}
	}
	return inputCount
}

// passBarriers waits for the barriers of one source in order, while its inputs are being verified.
func (g *ingestion) passBarriers(ctx context.Context, src *source) error {
	var dids []ids.DID
	for {
		select {
		case pending := <-src.barriers:
			dids = dids[:0]
			for _, in := range pending.inputs {
				dids = append(dids, in.summary.DID)
			}
			if err := g.passBarrier(ctx, *pending, dids); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// passWebBarriers fetches the document of one did:web, once at a time, while it has inputs. src is charged for that.
func (g *ingestion) passWebBarriers(ctx context.Context, entry *repoEntry, src *source) error {
	for {
		var waiting []*input
		g.withLock(func() {
			for _, in := range entry.inputs.All() {
				if !in.hasPassedBarrier {
					waiting = append(waiting, in)
				}
			}
			if len(waiting) == 0 {
				entry.hasWebBarrier = false
				entry.pinCount--
				src.webBarrierCount--
				g.webBarriers.Release(src.url, 1)
				g.resumeIfDrained(src)
				g.releaseIfIdle(entry)
			}
		})
		if len(waiting) == 0 {
			return nil
		}
		timer := time.AfterFunc(maxPacedWebTime, func() {
			g.withLock(func() {
				src.webDelayedAt = time.Now()
				g.resumeIfDrained(src)
			})
		})
		err := g.passBarrier(ctx, pendingBarrier{ticket: g.mirror.StartBarrier(), inputs: waiting}, []ids.DID{entry.DID})
		if timer.Stop(); err != nil {
			return err
		}
	}
}

func (g *ingestion) passBarrier(ctx context.Context, pending pendingBarrier, dids []ids.DID) error {
	unconfirmed, err := waitForBarrier(ctx, pending.ticket, dids...)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	for _, in := range pending.inputs {
		in.hasPassedBarrier, in.barrierError = true, unconfirmed[in.summary.DID]
		if in.state == inputQueued {
			g.verifyQueue.overdueCount++
		}
		if in.entry != nil {
			g.deliverInputs(in.entry, now)
		}
	}
	for _, entry := range pending.deferred {
		pending.span.hasPassedBarrier = true
		g.deferral.scheduleTurn(entry)
	}
	if g.verifyQueue.overdueCount > 0 {
		g.verifierWake.Notify()
	}
	return nil
}

// deliverInputs gives the entry's inputs to its machine in order, as far as they are ready.
func (g *ingestion) deliverInputs(entry *repoEntry, now time.Time) {
	for entry.inputs.Len() > 0 {
		in := entry.inputs.Front()
		switch {
		case in.state == inputQueued || in.state == inputVerifying:
			return
		case entry.isLoaded && in.isDuplicate(&entry.Head):
			g.metrics.duplicates.Inc()
		case in.state == inputStandby:
			g.queueVerification(in)
			return
		case !in.hasPassedBarrier:
			return
		case !g.deliver(in, now):
			g.flushEffects(entry, now) // A new epoch has replaced the step, and perhaps the host, that the entry is queued for.
			g.queueVerification(in)
			return
		}
		if entry.inputs.Pop(); !entry.DID.IsPLC() {
			g.countWebBytes(in, -in.receipt.byteCount)
		}
		if in.isCommit() && !in.hasPosition && entry.Head.Exists() {
			g.notePosition(in.source, entry.Head.Host, in.summary.Rev, now, g.wallClock())
		}
		if g.firstCopies[in.summary.Commit] == in {
			delete(g.firstCopies, in.summary.Commit)
		}
		g.flushEffects(entry, now)
		if len(entry.ListBuffered()) > 0 && !entry.isMarked {
			entry.holdSpan(&in.receipt)
		}
		g.releaseFrame(in)
		g.output.finishAfterOutput(entry, in.receipt)
		in.entry, in.frame, in.verification = nil, nil, verify.Result{}
		if in.completedRun != nil {
			g.deferral.finishRun(entry, in.completedRun, now)
		}
	}
	g.releaseIfIdle(entry)
}

// holdSpan takes over the receipt's claim on its cursor. The oldest claim on each cursor is enough.
func (entry *repoEntry) holdSpan(r *receipt) {
	for _, span := range entry.heldSpans {
		if span.window == r.span.window {
			return
		}
	}
	r.span.inputBytes -= r.byteCount
	entry.heldSpans, r.span = append(entry.heldSpans, r.span), nil
}

// deliver gives one input to the machine, or rejects it. It returns false if the input was not
// verified against the identity that holds after its barrier, and so must be verified again.
func (g *ingestion) deliver(in *input, now time.Time) bool {
	entry, src, result := in.entry, in.source, &in.verification
	entry.lacksDocument = in.barrierError != nil
	isKnown := in.barrierError == nil && g.refreshIdentity(entry, now)
	switch {
	case in.barrierError != nil:
		g.reject(entry.DID, src.url, verify.ReasonUnconfirmedIdentity, in.barrierError.Error())
		return true
	case !isKnown:
		g.reject(entry.DID, src.url, verify.ReasonUnknownDID, "the directory does not have this DID")
		return true
	case src.host != nil && entry.GetHostURL() != src.url:
		g.reject(entry.DID, src.url, verify.ReasonWrongHost, fmt.Sprintf("the account's current host is %q", entry.Identity.Host))
		return true
	case src.host != nil && !g.hosts.admitAccount(src.host, entry):
		return true
	case !result.IsDecoded:
		return false
	case result.Rejection != nil:
		g.rejectInput(in, result.Rejection, now)
		return true
	}
	if !entry.DID.IsPLC() {
		g.hosts.findHost(entry.GetHostURL()) // The directory does not name this account's host.
	}
	switch event := result.Hint.(type) {
	case nil:
		return g.deliverCommit(in, now)
	case *firehose.Account:
		entry.ObserveStatusHint(repostate.ParseAccountStatus(event.Active, event.Status), now)
	case *firehose.Identity:
		entry.ObserveIdentityHint(now)
	}
	entry.Settle(now)
	return true
}

func (g *ingestion) deliverCommit(in *input, now time.Time) bool {
	entry, result := in.entry, &in.verification
	h := g.hosts.findHost(entry.GetHostURL())
	restriction := h.getRestriction(&entry.usage, now)
	switch {
	case entry.GetHostURL() == "":
		g.reject(entry.DID, in.source.url, verify.ReasonOldEpoch, "the account is tombstoned, or has no host or key")
	case result.Key != entry.Identity.SigningKey:
		return false
	case result.SignatureError != nil:
		g.rejectInput(in, result.SignatureError, now)
	case restriction == hostpolicy.RestrictionBanned && in.source.host == nil: // The audit's cursor stays before it.
		g.reject(entry.DID, entry.Identity.Host, restriction, "the operator has banned the host")
	case restriction != "" && in.source.host == nil:
		g.reject(entry.DID, entry.Identity.Host, restriction, "the commit is fetched once the quota allows it")
		entry.ObserveUnproven(&result.Commit.SignedCommit, now)
	case !in.isCommit(): // A #sync proves only that the host has signed this head.
		result.Commit.IsFromHost = in.source.host != nil
		entry.ObserveSync(result.Commit, g.mayHold(result.Commit), now)
	case result.ProofError != nil:
		g.reject(entry.DID, in.source.url, result.ProofError.Reason, result.ProofError.Detail)
		entry.ObserveUnproven(&result.Commit.SignedCommit, now)
	default:
		commit := result.Commit
		commit.Source, commit.IsBulk, commit.IsFromHost = in.source, in.isBulk, in.source.host != nil
		commit.MayBeOutdated = !entry.Head.Commit.Defined() && g.mayBeOutdated(h, entry, commit.Rev)
		entry.ObserveCommit(commit, g.mayHold(commit), now)
		if h != nil && entry.AwaitsAccountConfirmation() && (h.audit.isFailing(now) || h.retryAt.After(now)) {
			entry.RequireRepair() // A marker frees the stream's cursor, which must not wait for this host.
		}
	}
	return true
}

// MayBeOutdated reports whether an account that is not stored, on h, is older than a listing that should have supplied it.
// Its host may then have later commits that no stream will deliver, or may have lost it.
func (g *ingestion) mayBeOutdated(h *host, entry *repoEntry, rev ids.TID) bool {
	isBeforeStart := g.wallClock().Sub(rev.Time()) > time.Since(g.startedAt)
	if h == nil {
		return isBeforeStart
	}
	return isBeforeStart && (!h.confirmation.isListed || entry.isMarked || !h.hasTriedRepairs() && h.failureCount > 0) || rev.Time().Before(h.confirmation.comparedAt)
}

func (g *ingestion) rejectInput(in *input, cause *verify.Rejection, now time.Time) {
	g.reject(in.entry.DID, in.source.url, cause.Reason, cause.Detail)
	mayHaveNewerKey := cause.Reason == verify.ReasonBadSignature && g.mirror.MayLag()
	// A restored host publishes its events again, whose keys may be older than maxPreviousKeys.
	isRepublished := cause.Reason == verify.ReasonBadSignature && in.source.host != nil && in.summary.Rev < in.entry.Head.Rev
	if cause.Reason != verify.ReasonOldEpoch && cause.Reason != verify.ReasonFutureRev && !mayHaveNewerKey && !isRepublished {
		g.blameSource(in.source, cause.Reason, now)
	}
	if in.source.host != nil && in.summary.Rev != 0 {
		// No other source has this commit. The host's repository may be valid though its event is not.
		in.entry.ObserveRevHint(in.summary.Rev, now)
	}
}

// mayHold reports whether the reorder buffers have room for commit: half of what the budget has free.
func (g *ingestion) mayHold(commit *repostate.ProvenCommit) bool {
	return g.heldBytes == 0 || int64(g.heldBytes+commit.SizeBytes) <= (g.memory.Capacity()-g.memory.Used())/2
}
