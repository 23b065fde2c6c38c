package reposync

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

const comparisonChunkSize = 256 // Bounds how long live commits wait for core.mu.

// comparePage starts a repair for each listed head that the streams do not deliver. The
// cursor is stored once those repairs are in the checkpoint.
func (a *auditor) comparePage(ctx context.Context, heads []hostapi.Head, hasMore bool) error {
	e, h := a.engine, a.host
	e.metrics.auditedHeads.Add(float64(len(heads)))
	heads = slices.DeleteFunc(heads, func(head hostapi.Head) bool {
		_, err := ids.ParseDID(string(head.DID))
		return err != nil || !e.config.Slots.Contains(head.DID.Slot())
	})
	var newestRev ids.TID
	for _, head := range heads {
		newestRev = max(newestRev, head.Rev)
	}
	newestRev = min(newestRev, ids.NewTID(e.wallClock(), 0))
	heads, err := a.selectDiffering(heads)
	if err != nil {
		return err
	}
	var span *cursorSpan
	e.withLock(func() {
		span, h.audit.progressAt = h.audit.cursor.openSpan(a.storedCursor), time.Now()
		span.openedAt = h.audit.completedAt
	})
	differing, now := make([]auditedHead, len(heads)), time.Now()
	for i, head := range heads {
		differing[i] = auditedHead{Head: head, missing: e.audit.newMissingCommit(head.DID, head.Rev, head.Commit, h.audit.completedAt, now)}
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
	e.withLock(func() {
		span.value = a.storedCursor // It is reset if accounts were dropped.
		e.finish(receipt{span: span})
	})
	return nil
}

// differs reports whether a listed head shows that the stored one needs a check.
func (a *auditor) differs(stored *repostate.Head, listed *hostapi.Head) bool {
	mayHaveRolledBack := a.isAfterReset && listed.Active && listed.Rev < stored.Rev
	return mayHaveRolledBack || repostate.DiffersFromListing(stored, repostate.ParseAccountStatus(listed.Active, listed.Status), listed.Rev, listed.Commit)
}

// compareInMemory reports whether a listed head may differ from ours, and whether ours is in memory.
// It creates no entry, which makes the common case cheap. core.mu is held.
func (a *auditor) compareInMemory(listed *hostapi.Head) (mayDiffer, isCached bool) {
	if entry := a.engine.entries[listed.DID]; entry != nil && (entry.IsRepairActive() || entry.queuedOutputs > 0) {
		return true, true // What is in memory may yet change or be lost.
	}
	stored := a.engine.peekHead(listed.DID)
	return stored == nil || a.differs(stored, listed), stored != nil
}

// selectDiffering returns the heads that may differ from ours.
func (a *auditor) selectDiffering(heads []hostapi.Head) (differing []hostapi.Head, err error) {
	var uncached []hostapi.Head
	for chunk := range slices.Chunk(heads, comparisonChunkSize) {
		a.engine.withLock(func() {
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
		stored, err := a.engine.loadHead(uncached[i].DID)
		if err != nil {
			return nil, sinkError{err}
		}
		if did := uncached[i].DID; a.differs(&stored, &uncached[i]) || !did.IsPLC() && !a.engine.hasIdentity(did) {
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
func (a *auditor) repairUndelivered(ctx context.Context, pending []auditedHead, span *cursorSpan, hasMore bool) error {
	// The end of a listing has the newest commits, which even a stream that counts as down may deliver.
	for ; len(pending) > 0; hasMore = false {
		if !hasMore {
			if err := syncutil.Sleep(ctx, a.engine.timing.RecheckInterval, nil); err != nil {
				return err
			}
		}
		var due []auditedHead
		pending, due = a.selectDue(pending)
		pending = a.postponeLagging(pending, span)
		if err := a.repairDiffering(ctx, due, span); err != nil {
			return err
		}
	}
	return nil
}

// selectDue drops the heads that have arrived, and divides the others.
func (a *auditor) selectDue(heads []auditedHead) (inTransit, due []auditedHead) {
	e, inTransit := a.engine, heads[:0]
	defer e.withLock(func() {
		if a.host.audit.missingSince = (time.Time{}); len(inTransit) > 0 {
			a.host.audit.missingSince = inTransit[0].missing.CreatedAt // Hosts list the oldest change first.
		}
	})
	for chunk := range slices.Chunk(heads, comparisonChunkSize) {
		e.withLock(func() {
			now := time.Now()
			for _, head := range chunk {
				if mayDiffer, _ := a.compareInMemory(&head.Head); !mayDiffer {
					continue
				}
				// No stream delivers a host's copy of an account that is elsewhere. repairChunk finds out whether it has arrived since.
				if stored := e.peekHead(head.DID); stored != nil && stored.Exists() && stored.Host != a.host.id {
					due = append(due, head)
					continue
				}
				// An entry that has reached the head, or is being repaired anyway, only has to keep the cursor.
				// No stream can be expected to deliver a head whose revision is unknown.
				if entry := e.entries[head.DID]; head.Active && head.Rev == 0 || entry != nil && entry.isLoaded && (entry.IsRepairRequired() || !a.differs(&entry.Head, &head.Head)) {
					due = append(due, head)
				} else if head.state = e.audit.classifyDelivery(a.host, &head.missing, now); !head.state.IsInTransit() || head.state == delivery.BehindAccount && !head.Active {
					due = append(due, head)
				} else {
					inTransit, a.host.audit.progressAt = append(inTransit, head), now
				}
			}
		})
	}
	return inTransit, due
}

// noteUndelivered draws the conclusions from a commit that the entry lacks, and that no stream announced.
func (a *auditor) noteUndelivered(entry *repoEntry, head *auditedHead, now time.Time) {
	stored := &entry.Head
	isUnannounced := stored.Exists() && stored.State == repostate.Synchronized && !entry.IsRepairRequired() && !entry.HasGap() && entry.inputs.Len() == 0 && entry.deferred == nil
	switch {
	case !isUnannounced || !head.Active || !stored.Active() || head.Rev <= stored.Rev:
	case head.state == delivery.Skipped:
		a.engine.audit.noteSkipped(a.host, &head.missing)
	case head.state == delivery.Overdue:
		a.engine.audit.noteOverdue(a.host, &head.missing, now)
	}
}

// repairDiffering starts a repair for each of heads that differs from ours.
func (a *auditor) repairDiffering(ctx context.Context, heads []auditedHead, span *cursorSpan) error {
	for chunk := range slices.Chunk(heads, markerPageSize) {
		if err := a.repairChunk(ctx, chunk, span); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) repairChunk(ctx context.Context, heads []auditedHead, span *cursorSpan) error {
	e, h := a.engine, a.host
	dids := make([]ids.DID, len(heads))
	for i, head := range heads {
		dids[i] = head.DID
	}
	// The barrier makes sure that a host is not ignored for an account that has just moved to it.
	if _, err := waitForBarrier(ctx, e.mirror.StartBarrier()); err != nil {
		return err
	}
	// A host that fails keeps its repairs in memory. More are then left to the checkpoint.
	if err := e.lockAndWaitUntil(ctx, func() bool { return e.repairs.hasRepairCapacity(h) || h.untriedCount == 0 }); err != nil {
		return err
	}
	failures, err := e.directory.resolveWebDIDs(ctx, dids)
	if err != nil {
		return err
	}
	isResolved := make([]bool, len(dids))
	err = e.updateRepos(dids, func(i int, entry *repoEntry, now time.Time) {
		if !entry.DID.IsPLC() && failures[entry.DID] == nil && entry.Identity.Host != h.url && !entry.Head.Exists() && heads[i].Active {
			failures[entry.DID] = errOtherHost
		}
		isResolved[i] = failures[entry.DID] == nil || entry.Identity.Host == h.url
		if entry.GetHostURL() != h.url || !e.hosts.admitAccount(h, entry) {
			return
		}
		if claim := span.newReceipt(); !a.awaitDeferred(entry, &heads[i].Head, claim, now) {
			a.noteUndelivered(entry, &heads[i], now)
			if createdAt := heads[i].missing.CreatedAt; entry.schedule.behindSince.IsZero() || createdAt.Before(entry.schedule.behindSince) {
				entry.schedule.behindSince = syncutil.SelectLatest(e.startedAt, createdAt)
			}
			if a.isAfterReset && a.differs(&entry.Head, &heads[i].Head) {
				entry.RequestCheck(now, false) // It records a rollback.
			}
			e.audit.observeListing(entry, &heads[i].Head, claim, now)
		}
	})
	for i := 0; i < len(heads) && err == nil; i++ {
		if !isResolved[i] {
			err = a.keepUnresolved(&heads[i].Head, failures[dids[i]], span)
		}
	}
	if err != nil {
		return sinkError{err}
	}
	return nil
}

// keepUnresolved remembers a listed account whose identity is unavailable.
func (a *auditor) keepUnresolved(listed *hostapi.Head, cause error, span *cursorSpan) error {
	e, h := a.engine, a.host
	stored, err := e.loadHead(listed.DID)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !stored.Exists() && listed.Status == hostapi.StatusDeleted {
		e.unresolved.forgetDeleted(listed.DID, h)
	} else if !e.unresolved.addAccount(listed.DID, h, stored.Exists(), cause, span) && a.relistAt.IsZero() {
		const firstDelayExponent = 8 // About 13 s.
		a.relistAt = time.Now().Add(syncutil.ComputeRetryDelay(firstDelayExponent+a.relistingCount, maxRelistingDelay))
		a.storedCursor, a.relistingCount, h.audit.hasDroppedAccounts = "", a.relistingCount+1, true
	}
	return nil
}

// ObserveListing gives a listed head to its machine, and finishes claim with the result.
func (u *headAudit) observeListing(entry *repoEntry, head *hostapi.Head, claim receipt, now time.Time) {
	entry.ObserveListing(repostate.ParseAccountStatus(head.Active, head.Status), head.Rev, head.Commit, now)
	u.flushEffects(entry, now)
	u.output.finishAfterOutput(entry, claim)
}

// awaitDeferred reports whether a deferred frame claims to be the listed head. The comparison then follows
// that frame, while the audit goes on. A change of status is never kept waiting.
func (a *auditor) awaitDeferred(entry *repoEntry, listed *hostapi.Head, claim receipt, now time.Time) bool {
	waiter, found := entry.deferred.findCommit(listed.Rev, listed.Commit, now)
	if !found || !listed.Active || !entry.Head.Active() || entry.Head.State == repostate.AwaitingHost {
		return false
	}
	e, audit, head, isInitial := a.engine, &a.host.audit, *listed, !a.host.audit.isComplete
	if isInitial {
		audit.deferredCount++
	}
	waiter.onDone = func(now time.Time) {
		if isInitial {
			audit.deferredCount, audit.progressAt = audit.deferredCount-1, now
		}
		e.refreshIdentity(entry, now)
		e.audit.observeListing(entry, &head, claim, now)
	}
	entry.deferred.waiters = append(entry.deferred.waiters, waiter)
	return true
}
