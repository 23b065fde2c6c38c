package ingest

import (
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// releaseFrame frees the frame of a delivered input unless the output refers to it. The input then
// claims only the memory that its operations take until the sink has them.
func (g *Pipeline) releaseFrame(in *repotable.Input) {
	switch commit := in.Verification.Commit; {
	case !in.Verification.IsDecoded:
		in.Token.Reduce(g.env.Memory, inputOverheadBytes)
	case commit != nil && commit.Frame == nil:
		in.Token.Reduce(g.env.Memory, inputOverheadBytes+commit.SizeBytes)
	default:
		return
	}
	stream.RecycleFrame(in.Frame)
}

// DeliverInputs gives the entry's inputs to its machine in order, as far as they are ready.
func (g *Pipeline) DeliverInputs(entry *repotable.Entry, now time.Time) {
	g.forwardInputs(entry)
	for entry.Inputs.Len() > 0 {
		in := entry.Inputs.Front()
		switch {
		case in.State == repotable.InputQueued || in.State == repotable.InputVerifying:
			return
		case entry.IsLoaded && in.IsDuplicate(&entry.Head):
			g.env.Metrics.Duplicates.Inc()
		case in.ReferencedBytes > 0 && in.HasPassedBarrier: // The copy that it waited for was not applied.
			g.deferCommit(g.findSubscription(in.Source), entry, &entry.Inputs.Pop().PeekedEvent, in.Token, false)
			g.backlog.Schedule(in.Token.Span, []*repotable.Entry{entry})
			in.Entry = nil
			continue
		case in.State == repotable.InputStandby && in.ReferencedBytes == 0:
			g.queueVerification(in)
			return
		case !in.HasPassedBarrier:
			return
		case !g.deliver(in, now):
			g.repos.FlushEffects(entry, now) // A new epoch has replaced the step, and perhaps the host, that the entry is queued for.
			g.queueVerification(in)
			return
		}
		if entry.Inputs.Pop(); !entry.DID.IsPLC() {
			g.countWebBytes(in, -in.Token.ByteCount)
		}
		if in.IsCommit() && !in.HasPosition && entry.Head.Exists() {
			g.peers.RecordPosition(in.Source, entry.Head.Host, in.Summary.Rev, now, g.env.WallClock())
		}
		if g.firstCopies[in.Summary.Commit] == in {
			delete(g.firstCopies, in.Summary.Commit)
		}
		g.repos.FlushEffects(entry, now)
		if len(entry.ListBuffered()) > 0 && !entry.IsMarked {
			entry.RetainSpan(&in.Token)
		}
		g.releaseFrame(in)
		g.output.FinishAfterOutput(entry, in.Token)
		in.Entry, in.Frame, in.Verification = nil, nil, verify.Result{}
		if in.OnDelivered != nil {
			in.OnDelivered(now)
		}
	}
	g.repos.ReleaseIfIdle(entry)
}

// deliver gives one input to the machine, or rejects it. It returns false if the input was not
// verified against the identity that holds after its barrier, and so must be verified again.
func (g *Pipeline) deliver(in *repotable.Input, now time.Time) bool {
	entry, src, result := in.Entry, in.Source, &in.Verification
	entry.IsDocumentMissing = in.BarrierError != nil
	isKnown := in.BarrierError == nil && g.repos.RefreshIdentity(entry, now)
	switch {
	case in.BarrierError != nil:
		g.peers.Reject(entry.DID, src.URL, verify.ReasonUnconfirmedIdentity, in.BarrierError.Error())
		if g.isHeadStale(entry) && g.repos.RefreshIdentity(entry, now) {
			entry.RequestCheck(now, true)
		}
		return true
	case !isKnown:
		g.peers.Reject(entry.DID, src.URL, verify.ReasonUnknownDID, "the directory does not have this DID")
		return true
	case src.Host != nil && entry.GetHostURL() != src.URL:
		g.peers.Reject(entry.DID, src.URL, verify.ReasonWrongHost, fmt.Sprintf("the account's current host is %q", entry.Identity.Host))
		return true
	case src.Host != nil && !g.limiter.AdmitAccount(src.Host, entry):
		return true
	case !result.IsDecoded:
		return false
	case result.Rejection != nil:
		g.rejectInput(in, result.Rejection, now)
		return true
	}
	if !entry.DID.IsPLC() {
		g.peers.FindHost(entry.GetHostURL()) // The directory does not name this account's host.
	}
	switch event := result.Hint.(type) {
	case nil:
		return g.deliverCommit(in, now)
	case *firehose.Account:
		entry.ObserveStatusHint(repostate.ParseAccountStatus(event.Active, event.Status), now)
		if entry.IsCheckRequested() && g.isHeadStale(entry) {
			entry.RequireRepair()
		}
	case *firehose.Identity:
		g.deliverIdentityEvent(in, now)
	}
	entry.Settle(now)
	return true
}

// isHeadStale reports whether a view's head of the account may come from an old disk. The view may then have applied a
// replayed event before, so one that it cannot verify now needs the host's answer, however long that takes.
func (g *Pipeline) isHeadStale(entry *repotable.Entry) bool {
	h := g.peers.ByID[entry.Head.Host]
	return entry.StoresRecords() && entry.Head.Exists() && h != nil && h.Confirmation.IsStale
}

func (g *Pipeline) deliverCommit(in *repotable.Input, now time.Time) bool {
	entry, result := in.Entry, &in.Verification
	h := g.peers.FindHost(entry.GetHostURL())
	restriction := h.GetRestriction(&entry.Usage, now)
	switch {
	case entry.GetHostURL() == "":
		g.peers.Reject(entry.DID, in.Source.URL, verify.ReasonOldEpoch, "the account is tombstoned, or has no host or key")
	case result.Key != entry.Identity.SigningKey:
		return false
	case result.SignatureError != nil:
		g.rejectInput(in, result.SignatureError, now)
	case restriction == hostpolicy.RestrictionBanned && in.Source.Host == nil: // The audit's cursor stays before it.
		g.peers.Reject(entry.DID, entry.Identity.Host, restriction, "the operator has banned the host")
	case restriction != "" && restriction != hostpolicy.RestrictionBanned:
		g.peers.Reject(entry.DID, entry.Identity.Host, restriction, "the commit is fetched once the quota allows it")
		entry.ObserveUnproven(&result.Commit.SignedCommit, now)
	case !in.IsCommit(): // A #sync proves only that the host has signed this head.
		result.Commit.IsFromHost, entry.ListedRev = g.isFromCurrentHost(in), 0
		entry.ObserveSync(result.Commit, g.mayBuffer(result.Commit), now)
	case result.ProofError != nil:
		g.peers.Reject(entry.DID, in.Source.URL, result.ProofError.Reason, result.ProofError.Detail)
		entry.ObserveUnproven(&result.Commit.SignedCommit, now)
	default:
		commit := result.Commit
		commit.Source, commit.IsBulk, commit.IsFromHost = in.Source, in.IsBulk, g.isFromCurrentHost(in)
		commit.MayBeOutdated = !entry.Head.Commit.Defined() && g.mayBeOutdated(h, entry, commit.Rev)
		// A buffered commit is charged only when its gap closes, so a run of them would pass the host's quota at once.
		isThrottled := h != nil && h.Policy.IsHostThrottled(&h.Usage, now)
		entry.ObserveCommit(commit, !isThrottled && g.mayBuffer(commit), now)
		entry.HasProvisionalGap = entry.HasGap() && (entry.HasProvisionalGap || in.IsProvisional)
		if h != nil && entry.AwaitsAccountConfirmation() && (h.Audit.IsFailing(now) || h.Repairs.RetryAt.After(now)) {
			entry.RequireRepair() // A marker frees the stream's cursor, which must not wait for this host.
		}
	}
	return true
}

// isFromCurrentHost reports whether the delivery of a commit proves that the account's host has it. If the account has
// returned to that host with the same key, the stream can still hold commits that were signed while it was away.
// The date is the current host's own statement, so it can be trusted as far as that host.
func (g *Pipeline) isFromCurrentHost(in *repotable.Input) bool {
	if in.Source.Host == nil || !in.Entry.Identity.KeyReused || !in.Entry.DID.IsPLC() {
		return in.Source.Host != nil
	}
	moves := g.env.Identities.ListMoves(in.Entry.DID)
	return len(moves) < 2 || in.Verification.Commit.Rev >= moves[len(moves)-1].Time
}

// MayBeOutdated reports whether an account that is not stored, on h, is older than a listing that should have supplied it.
// Its host may then have later commits that no stream will deliver, or may have lost it.
func (g *Pipeline) mayBeOutdated(h *peer.Host, entry *repotable.Entry, rev ids.TID) bool {
	isBeforeStart := g.env.WallClock().Sub(rev.Time()) > time.Since(g.env.StartedAt)
	if h == nil {
		return isBeforeStart
	}
	return isBeforeStart && (!h.Confirmation.IsListed || entry.IsMarked || !h.HasTriedRepairs() && h.Repairs.FailureCount > 0) || rev.Time().Before(h.Confirmation.ComparedAt)
}

func (g *Pipeline) rejectInput(in *repotable.Input, cause *verify.Rejection, now time.Time) {
	g.peers.Reject(in.Entry.DID, in.Source.URL, cause.Reason, cause.Detail)
	mayHaveNewerKey := cause.Reason == verify.ReasonBadSignature && g.env.Identities.MayLag()
	// A restored host publishes its events again, whose keys may be older than maxPreviousKeys.
	isRepublished := cause.Reason == verify.ReasonBadSignature && in.Source.Host != nil && in.Summary.Rev < in.Entry.Head.Rev
	if cause.Reason != verify.ReasonOldEpoch && cause.Reason != verify.ReasonFutureRev && !mayHaveNewerKey && !isRepublished {
		g.peers.PenalizeSource(in.Source, cause.Reason, now)
	}
	if in.Source.Host != nil && in.Summary.Rev != 0 {
		// No other source has this commit. The host's repository may be valid though its event is not.
		in.Entry.ObserveRevHint(in.Summary.Rev, now)
	}
}

// mayBuffer reports whether the reorder buffers have room for commit: half of what the budget has free.
func (g *Pipeline) mayBuffer(commit *repostate.ProvenCommit) bool {
	return g.repos.BufferedBytes == 0 || int64(g.repos.BufferedBytes+commit.SizeBytes) <= (g.env.Memory.Capacity()-g.env.Memory.Used())/2
}
