package audit

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	comparisonChunkSize = 256 // Bounds how long live commits wait for the engine's mutex.
	// Two classifications of a page are recheckCostFactor times the duration of the first apart, from one to
	// maxRecheckIntervals of delivery.Timing.RecheckInterval. In a catch-up they would take a sixth of the engine's mutex.
	recheckCostFactor   = 200
	maxRecheckIntervals = 4
)

// comparePage starts a repair for each listed head that the streams do not deliver. The
// cursor is stored once those repairs are in the resume state.
func (a *auditor) comparePage(ctx context.Context, heads []hostapi.Head, hasMore bool) error {
	u, h := a.owner, a.host
	u.env.Metrics.AuditedHeads.Add(float64(len(heads)))
	heads = slices.DeleteFunc(heads, func(head hostapi.Head) bool {
		_, err := ids.ParseDID(string(head.DID))
		return err != nil || !u.env.Slots.Contains(head.DID.Slot())
	})
	var newestRev ids.TID
	for _, head := range heads {
		newestRev = max(newestRev, head.Rev)
	}
	newestRev = min(newestRev, ids.NewTID(u.env.WallClock(), 0))
	heads, err := a.selectDiffering(heads)
	if err != nil {
		return err
	}
	if a.refusal == nil || newestRev > a.newestRev {
		a.changedAt, a.newestRev = time.Now(), max(a.newestRev, newestRev)
	}
	var span *resumestate.Span
	u.env.WithLock(func() {
		span, h.Audit.ProgressAt = h.Audit.Cursor.OpenSpan(a.storedCursor), time.Now()
		span.OpenedAt = h.Audit.CompletedAt
	})
	differing, now := make([]auditedHead, len(heads)), time.Now()
	for i, head := range heads {
		differing[i] = auditedHead{Head: head, missing: u.Detector.newMissingCommit(head.DID, head.Rev, head.Commit, h.Audit.CompletedAt, now)}
		differing[i].missing.PageRev = newestRev
	}
	if a.isBackfill {
		err = a.repairDiffering(ctx, differing, span)
	} else {
		err = a.repairUndelivered(ctx, differing, span, hasMore)
	}
	if err != nil {
		return err // The engine is stopping, so the span need not be finished.
	}
	u.env.WithLock(func() {
		span.Value = a.storedCursor // It is reset if accounts were dropped.
		u.Output.Finish(resumestate.Token{Span: span})
	})
	return nil
}

// differs reports whether a listed head shows that the stored one needs a check.
func (a *auditor) differs(stored *repostate.Head, listed *hostapi.Head) bool {
	return a.needsCheck(stored, listed) || repostate.DiffersFromListing(stored, repostate.ParseAccountStatus(listed.Active, listed.Status), listed.Rev, listed.Commit)
}

// needsCheck reports a difference that only a complete listing of the host, or the first after a restore of the sink, looks for.
func (a *auditor) needsCheck(stored *repostate.Head, listed *hostapi.Head) bool {
	if listed.Active {
		// A listing without a cursor is never reset. The streams can overtake it only with commits that follow its start.
		return listed.Rev < stored.Rev && (a.isAfterReset || a.isCompleteListing && stored.Rev < a.listingStartRev)
	}
	return a.isSinkUnconfirmed && stored.Rev != 0 && listed.Rev > stored.Rev && stored.State != repostate.AwaitingHost
}

// compareInMemory reports whether a listed head may differ from ours, and whether ours is in memory.
// It creates no entry, which makes the common case cheap. The engine's mutex is held.
func (a *auditor) compareInMemory(listed *hostapi.Head) (mayDiffer, isCached bool) {
	if entry := a.owner.Repos.Entries[listed.DID]; entry != nil && (entry.IsRepairActive() || entry.QueuedOutputs > 0) {
		return true, true // What is in memory may yet change or be lost.
	}
	stored := a.owner.Repos.PeekHead(listed.DID)
	return stored == nil || a.differs(stored, listed), stored != nil
}

// selectDiffering returns the heads that may differ from ours.
func (a *auditor) selectDiffering(heads []hostapi.Head) (differing []hostapi.Head, err error) {
	var uncached []hostapi.Head
	for chunk := range slices.Chunk(heads, comparisonChunkSize) {
		a.owner.env.WithLock(func() {
			for i := range chunk {
				if mayDiffer, isCached := a.compareInMemory(&chunk[i]); !isCached {
					uncached = append(uncached, chunk[i])
				} else if mayDiffer {
					differing = append(differing, chunk[i])
				}
			}
		})
	}
	for i := range uncached {
		stored, err := a.owner.env.LoadHead(uncached[i].DID)
		if err != nil {
			return nil, env.SinkError{Err: err}
		}
		if did := uncached[i].DID; a.differs(&stored, &uncached[i]) || !did.IsPLC() && !a.owner.env.HasIdentity(did) {
			differing = append(differing, uncached[i])
		}
	}
	return differing, nil
}

// auditedHead is a listed head that may differ from ours.
type auditedHead struct {
	hostapi.Head
	missing missingCommit
	state   delivery.State
}

// repairUndelivered waits until each head has arrived or is no longer in transit, and repairs the latter.
func (a *auditor) repairUndelivered(ctx context.Context, pending []auditedHead, span *resumestate.Span, hasMore bool) error {
	// The end of a listing has the newest commits, which even a stream that counts as down may deliver.
	interval := a.owner.env.Timing.RecheckInterval
	for delay := interval; len(pending) > 0; hasMore = false {
		if !hasMore {
			if err := syncutil.Sleep(ctx, delay, nil); err != nil {
				return err
			}
		}
		var due []auditedHead
		start := time.Now()
		if pending, due = a.selectDue(pending); len(pending) > comparisonChunkSize {
			delay = min(max(interval, recheckCostFactor*time.Since(start)), maxRecheckIntervals*interval)
		} else {
			delay = interval
		}
		pending = a.postponeLagging(pending, span)
		if err := a.repairDiffering(ctx, due, span); err != nil {
			return err
		}
	}
	return nil
}

// selectDue drops the heads that have arrived, and divides the others.
func (a *auditor) selectDue(heads []auditedHead) (inTransit, due []auditedHead) {
	u, inTransit := a.owner, heads[:0]
	defer u.env.WithLock(func() {
		if a.host.Audit.MissingSince = (time.Time{}); len(inTransit) > 0 {
			a.host.Audit.MissingSince = inTransit[0].missing.CreatedAt // Hosts list the oldest change first.
		}
	})
	for chunk := range slices.Chunk(heads, comparisonChunkSize) {
		u.env.WithLock(func() {
			now := time.Now()
			for _, head := range chunk {
				if mayDiffer, _ := a.compareInMemory(&head.Head); !mayDiffer {
					continue
				}
				// No stream delivers a host's copy of an account that is elsewhere. repairChunk finds out whether it has arrived since.
				if stored := u.Repos.PeekHead(head.DID); stored != nil && stored.Exists() && stored.Host != a.host.ID {
					due = append(due, head)
					continue
				}
				// An entry that has reached the head, or is being repaired anyway, only has to keep the cursor.
				// No stream can be expected to deliver a head whose revision is unknown.
				if entry := u.Repos.Entries[head.DID]; head.Active && head.Rev == 0 || entry != nil && entry.IsLoaded && (entry.IsRepairRequired() || !a.differs(&entry.Head, &head.Head)) {
					due = append(due, head)
				} else if head.state = u.Detector.classifyDelivery(a.host, &head.missing, now); !head.state.IsInTransit() || head.state == delivery.BehindAccount && !head.Active {
					due = append(due, head)
				} else {
					inTransit, a.host.Audit.ProgressAt = append(inTransit, head), now
				}
			}
		})
	}
	return inTransit, due
}

// recordUndelivered draws the conclusions from a commit that the entry lacks, and that no stream announced.
func (a *auditor) recordUndelivered(entry *repotable.Entry, head *auditedHead, now time.Time) {
	stored := &entry.Head
	isUnreported := stored.Exists() && stored.State == repostate.Synchronized && !entry.IsRepairRequired() && !entry.HasGap() && entry.Inputs.Len() == 0 && !a.owner.Detector.backlog.HasFrames(entry)
	switch {
	case !isUnreported || !head.Active || !stored.Active() || head.Rev <= stored.Rev:
	case head.state == delivery.Skipped:
		a.owner.Peers.RecordSkipped(a.host, head.DID, head.Rev, &head.missing.Commit)
	case head.state == delivery.Overdue:
		a.owner.Detector.recordOverdue(a.host, &head.missing, now)
	}
}

// repairDiffering starts a repair for each of heads that differs from ours.
func (a *auditor) repairDiffering(ctx context.Context, heads []auditedHead, span *resumestate.Span) error {
	for chunk := range slices.Chunk(heads, env.MarkerPageSize) {
		if err := a.repairChunk(ctx, chunk, span); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) repairChunk(ctx context.Context, heads []auditedHead, span *resumestate.Span) error {
	u, h := a.owner, a.host
	dids := make([]ids.DID, len(heads))
	for i, head := range heads {
		dids[i] = head.DID
	}
	// The barrier makes sure that a host is not ignored for an account that has just migrated to it.
	if _, err := env.WaitForBarrier(ctx, u.env.Identities.StartBarrier()); err != nil {
		return err
	}
	// A host that fails keeps its repairs in memory. More are then left to the resume state.
	if err := u.env.LockAndWaitUntil(ctx, func() bool { return u.Repairs.HasCapacity(h) || h.Repairs.UntriedCount == 0 }); err != nil {
		return err
	}
	defer u.Directory.RetainWebDIDs(dids)()
	failures, err := u.Directory.ResolveWebDIDs(ctx, dids)
	if err != nil {
		return err
	}
	isResolved := make([]bool, len(dids))
	err = u.Repos.Update(dids, func(i int, entry *repotable.Entry, now time.Time) {
		if !entry.DID.IsPLC() && failures[entry.DID] == nil && entry.Identity.Host != h.URL && !entry.Head.Exists() && heads[i].Active {
			failures[entry.DID] = identitysync.ErrOtherHost
		}
		isResolved[i] = failures[entry.DID] == nil || entry.Identity.Host == h.URL
		if entry.GetHostURL() != h.URL || !u.Limiter.AdmitAccount(h, entry) {
			return
		}
		if token := span.NewToken(); !a.awaitDeferred(entry, &heads[i].Head, token, now) {
			a.recordUndelivered(entry, &heads[i], now)
			if createdAt := heads[i].missing.CreatedAt; entry.BehindSince.IsZero() || createdAt.Before(entry.BehindSince) {
				entry.BehindSince = syncutil.SelectLatest(u.env.StartedAt, createdAt)
			}
			if a.needsCheck(&entry.Head, &heads[i].Head) {
				entry.RequestCheck(now, true) // It records a rollback, and reports it to the host.
			} else if a.isAfterReset && a.differs(&entry.Head, &heads[i].Head) {
				entry.RequestCheck(now, false)
			}
			u.observeListing(a.host, entry, &heads[i].Head, token, now)
		}
	})
	for i := 0; i < len(heads) && err == nil; i++ {
		if !isResolved[i] {
			err = a.keepUnresolved(&heads[i].Head, failures[dids[i]], span)
		}
	}
	if err != nil {
		return env.SinkError{Err: err}
	}
	return nil
}

// keepUnresolved remembers a listed account whose identity is unavailable.
func (a *auditor) keepUnresolved(listed *hostapi.Head, cause error, span *resumestate.Span) error {
	u, h := a.owner, a.host
	stored, err := u.env.LoadHead(listed.DID)
	if err != nil {
		return err
	}
	u.env.Lock()
	defer u.env.Unlock()
	if !stored.Exists() && listed.Status == hostapi.StatusDeleted {
		u.Directory.Unresolved.ForgetDeleted(listed.DID, h)
	} else if !u.Directory.Unresolved.AddAccount(listed.DID, h, stored.Exists(), cause, span) && a.relistAt.IsZero() {
		const firstDelayExponent = 8 // About 13 s.
		a.relistAt = time.Now().Add(syncutil.ComputeRetryDelay(firstDelayExponent+a.relistingCount, maxRelistingDelay))
		a.storedCursor, a.relistingCount, h.Audit.HasDroppedAccounts = "", a.relistingCount+1, true
	}
	return nil
}

// ObserveListing gives a listed head to its machine, and finishes claim with the result.
func (u *Audit) observeListing(listing *peer.Host, entry *repotable.Entry, head *hostapi.Head, token resumestate.Token, now time.Time) {
	if !listing.IsStandard || !head.Active { // The cursor passes this head, so the host must answer the check that it causes.
		entry.NamedView.Host = nil
	}
	if head.Active && head.Rev > entry.Head.Rev && entry.StoresRecords() && (!entry.IsRepairRequired() || entry.ListedRev != 0) {
		entry.ListedRev = max(entry.ListedRev, head.Rev)
	}
	observe := entry.ObserveListing
	if h := u.Peers.ByURL[entry.GetHostURL()]; h == listing && h.IsStandard && !h.MayHaveExtensions { // An export lacks the lost revisions.
		observe = entry.ObserveStandardListing
	}
	observe(repostate.ParseAccountStatus(head.Active, head.Status), head.Rev, head.Commit, now)
	u.Repos.FlushEffects(entry, now)
	u.Output.FinishAfterOutput(entry, token)
}

// awaitDeferred reports whether a deferred frame claims to be the listed head. The comparison then follows
// that frame, while the audit goes on. A change of status is never kept waiting.
func (a *auditor) awaitDeferred(entry *repotable.Entry, listed *hostapi.Head, token resumestate.Token, now time.Time) bool {
	if !listed.Active || !entry.Head.Active() || entry.Head.State == repostate.AwaitingHost {
		return false
	}
	u, state, head, isInitial := a.owner, &a.host.Audit, *listed, !a.host.Audit.IsComplete
	isDeferred := u.Detector.backlog.AwaitCommit(entry, head.Rev, head.Commit, now, func(now time.Time) {
		if isInitial {
			state.DeferredCount, state.ProgressAt = state.DeferredCount-1, now
		}
		u.Repos.RefreshIdentity(entry, now)
		u.observeListing(a.host, entry, &head, token, now)
	})
	if isDeferred && isInitial {
		state.DeferredCount++
	}
	return isDeferred
}
