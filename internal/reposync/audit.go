package reposync

import (
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/hostapi"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/reposync/auditgateway"
)

const (
	// A standard host is swept completely. After the first sweep, pages are sweepPageInterval apart,
	// and sweeps at least minSweepIntervals audit intervals.
	sweepPageSize     = 1000
	sweepPageInterval = time.Second
	minSweepIntervals = 3
	// A host that has never answered is probably an obsolete directory entry.
	maxUnseenHostRetryDelay = time.Minute
	// maxStreamWait bounds the wait for a stream that lags without catching up, as a liar's can.
	maxStreamWait       = 30 * time.Second
	maxAuditCursorBytes = 1024
	maxWebResolveTime   = 10 * time.Second
)

// auditState is the progress of one host's head audit.
type auditState struct {
	cursor cursorWindow
	wake   signal
	// isComplete is set once a listing has reached its end or failed, and isCaughtUp once the
	// repairs that it found have been tried too.
	isComplete bool
	isCaughtUp bool
	progressAt time.Time // When the host's data last changed the sink, or the audit was last deferred.
	lastError  error
	// streamRev is the revision of the host's commit that a stream last delivered, at streamAt.
	streamRev    ids.TID
	streamAt     time.Time
	eventsLostAt time.Time // When a stream last could not resume at its cursor.
}

// auditor follows one host's heads. It finds the damage that no later commit reveals, backfills an
// empty sink, and keeps the sink converging when no stream works.
type auditor struct {
	engine *Engine
	host   *host
	lister auditgateway.Lister
	cursor string
	// isBackfill is set until the first listing of all repositories ends. The streams started at
	// their live end, so nothing is gained by waiting for them.
	isBackfill bool
	// isAfterReset is set until the listing that follows a restore of the host ends.
	isAfterReset bool
}

// sinkError marks a failure of the sink, which stops the engine, among those of a host.
type sinkError struct{ error }

func (s sinkError) Unwrap() error { return s.error }

func isSinkError(err error) bool {
	_, found := errors.AsType[sinkError](err)
	return found
}

func (e *Engine) runAudit(ctx context.Context, h *host) error {
	cursor, err := e.loadValue(h.audit.cursor.key)
	if err != nil {
		return err
	}
	transport := &meteredTransport{byteCount: e.metrics.fetchedBytes.WithLabelValues("listing")}
	a := &auditor{engine: e, host: h, cursor: cursor, isBackfill: cursor == ""}
	a.lister = auditgateway.Lister{Gateway: e.auditGateway, Host: e.newHostClient(h, transport), Slots: e.config.Slots}
	e.withLock(func() { h.audit.progressAt = time.Now() })
	maxDelay, failureCount := maxHostRetryDelay, 0
	if cursor == "" {
		maxDelay = maxUnseenHostRetryDelay
	}
	for {
		if err := a.waitUntilAllowed(ctx); err != nil {
			return err
		}
		nextAt, err := a.auditHost(ctx)
		switch {
		case isSinkError(err) || ctx.Err() != nil:
			return err
		case err != nil:
			if failureCount == 0 {
				e.logger.Warn("head audit failed; retrying", "host", h.url, "error", err)
			}
			nextAt = time.Now().Add(max(computeRetryDelay(failureCount+2, maxDelay), getRetryAfter(err)))
			failureCount++
		default:
			maxDelay, failureCount, a.isBackfill, a.isAfterReset = maxHostRetryDelay, 0, false, false
		}
		e.withLock(func() { h.audit.isComplete, h.audit.lastError = true, err })
		if err := sleep(ctx, time.Until(nextAt), h.audit.wake); err != nil {
			return err
		}
	}
}

// waitUntilAllowed waits while the host is banned or unused, and restarts the listing if accounts were
// refused for which there now is room.
func (a *auditor) waitUntilAllowed(ctx context.Context) error {
	e, h := a.engine, a.host
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.waitForPolicy(ctx, h.audit.wake, func() bool { return !h.policy.Banned && !h.isUnused }); err != nil {
		return err
	}
	if quota := e.quotas[h.id]; quota != nil && quota.isThrottled && e.hasAccountCapacity(h) && h.audit.cursor.spans.len() == 0 {
		a.cursor, a.isBackfill = "", true
		e.finish(receipt{span: h.audit.cursor.openSpan("")})
		e.setThrottled(quota, false)
	}
	return nil
}

// auditHost compares the heads that changed since the cursor, and returns when to do so again.
func (a *auditor) auditHost(ctx context.Context) (nextAt time.Time, err error) {
	e := a.engine
	for {
		listedAt := time.Now()
		page, err := a.lister.List(ctx, a.cursor)
		isStandard := hostapi.IsUnsupported(err)
		if err == nil || isStandard {
			e.withLock(func() { a.host.isStandard = isStandard })
		}
		switch {
		case isStandard:
			a.cursor = ""
			err := a.sweepHost(ctx)
			return time.Now().Add(max(minSweepIntervals*e.config.AuditInterval, time.Since(listedAt))), err
		case err != nil:
			return time.Time{}, err
		case len(page.Cursor) > maxAuditCursorBytes || page.More && page.Cursor == a.cursor:
			return time.Time{}, errors.New("listChangedRepos returned a cursor that is too long or does not advance")
		case page.Reset:
			e.logger.Warn("host was restored or reinstalled; comparing all of its repositories", "host", a.host.url)
			e.metrics.hostResets.Inc()
			a.isAfterReset = true
		}
		if len(page.Repos) > 0 || page.Cursor != a.cursor {
			if err := a.comparePage(ctx, page.Repos, page.Cursor, page.More); err != nil {
				return time.Time{}, err
			}
			a.cursor = page.Cursor
		}
		if !page.More {
			return listedAt.Add(e.config.AuditInterval), nil
		}
	}
}

// sweepHost compares all heads of a standard host.
func (a *auditor) sweepHost(ctx context.Context) error {
	for cursor := ""; ; {
		page, err := a.lister.Host.ListRepos(ctx, cursor, sweepPageSize)
		if err != nil {
			return err
		}
		heads := make([]hostapi.Head, len(page.Repos))
		for i, listed := range page.Repos {
			heads[i] = listed.ToHead()
		}
		isLast := page.Cursor == "" || page.Cursor == cursor || len(heads) == 0
		if err := a.comparePage(ctx, heads, "", !isLast); err != nil || isLast {
			return err
		}
		cursor = page.Cursor
		if !a.isBackfill && len(heads) == sweepPageSize {
			if err := sleep(ctx, sweepPageInterval, nil); err != nil {
				return err
			}
		}
	}
}

// comparePage starts a repair for each listed head that still differs after the grace period. The
// cursor is stored once those repairs are in the checkpoint.
func (a *auditor) comparePage(ctx context.Context, heads []hostapi.Head, cursor string, hasMore bool) error {
	e, h := a.engine, a.host
	listedAt := time.Now()
	e.metrics.auditedHeads.Add(float64(len(heads)))
	heads = slices.DeleteFunc(heads, func(head hostapi.Head) bool {
		_, err := ids.ParseDID(string(head.DID))
		return err != nil || !e.config.Slots.Contains(head.DID.Slot())
	})
	heads, err := a.selectDiffering(heads)
	if err != nil {
		return err
	}
	if heads, err = a.waitForStreams(ctx, heads, listedAt, hasMore); err != nil {
		return err
	}
	var span *cursorSpan
	e.withLock(func() { span = h.audit.cursor.openSpan(cursor) })
	for chunk := range slices.Chunk(heads, markerPageSize) {
		if err := a.repairDiffering(ctx, chunk, span); err != nil {
			return err // The engine is stopping, so the span need not be finished.
		}
	}
	e.withLock(func() { e.finish(receipt{span: span}) })
	return nil
}

// differs reports whether a listed head shows that the stored one needs a check.
func (a *auditor) differs(stored *Head, listed *hostapi.Head) bool {
	mayHaveRolledBack := a.isAfterReset && listed.Active && listed.Rev < stored.Rev
	return mayHaveRolledBack || differsFromListing(stored, ParseAccountStatus(listed.Active, listed.Status), listed.Rev, listed.Commit)
}

// compareInMemory returns the heads that may differ from ours, and those for which ours is not in
// memory. It creates no entry, which makes the common case cheap.
func (a *auditor) compareInMemory(heads []hostapi.Head) (differing, uncached []hostapi.Head) {
	e := a.engine
	for chunk := range slices.Chunk(heads, 256) {
		e.withLock(func() {
			for i := range chunk {
				listed := &chunk[i]
				entry := e.entries[listed.DID]
				if entry != nil && (entry.repair.isActive() || entry.queuedOutputs > 0) {
					differing = append(differing, *listed) // What is in memory may yet change or be lost.
				} else if stored := e.peekHead(listed.DID); stored == nil {
					uncached = append(uncached, *listed)
				} else if a.differs(stored, listed) {
					differing = append(differing, *listed)
				}
			}
		})
	}
	return differing, uncached
}

// selectDiffering returns the heads that may differ from ours.
func (a *auditor) selectDiffering(heads []hostapi.Head) ([]hostapi.Head, error) {
	differing, uncached := a.compareInMemory(heads)
	for i := range uncached {
		stored, err := a.engine.loadHead(uncached[i].DID)
		if err != nil {
			return nil, sinkError{err}
		}
		if a.differs(&stored, &uncached[i]) {
			differing = append(differing, uncached[i])
		}
	}
	return differing, nil
}

// waitForStreams gives the streams time to deliver the listed heads, so that no undamaged repository
// is fetched: the grace period, and while they are still behind the listing. It returns those still missing.
func (a *auditor) waitForStreams(ctx context.Context, heads []hostapi.Head, listedAt time.Time, hasMore bool) ([]hostapi.Head, error) {
	e := a.engine
	var caughtUpAt time.Time
	for checkCount := 0; len(heads) > 0; checkCount++ {
		now, newestRev, mustWait := time.Now(), findNewestRev(heads), false
		graceStart := listedAt
		e.withLock(func() {
			audit := &a.host.audit
			// Trusting the host's clock saves the grace period where many old heads are expected to differ.
			if hasMore || !audit.isComplete || now.Sub(audit.eventsLostAt) < maxStreamWait {
				graceStart = now.Add(-max(e.wallClock().Sub(newestRev.Time()), now.Sub(listedAt)))
			}
			if e.isCatchingUp(a.host, now) {
				caughtUpAt, audit.progressAt = now, now
			}
			isInGrace := !a.isBackfill && now.Sub(graceStart) < e.config.AuditGrace || now.Sub(caughtUpAt) < lagWindow
			// A relay can lag for one host only. Its revisions all come from that host's clock.
			isApproaching := audit.streamRev < newestRev && now.Sub(audit.streamAt) < e.config.AuditGrace && now.Sub(listedAt) < maxStreamWait
			mustWait = e.hasStream(a.host) && (isInGrace || isApproaching) || e.isConnecting(a.host)
		})
		if !mustWait {
			break
		}
		if err := sleep(ctx, computeRetryDelay(checkCount, 2*tickInterval), nil); err != nil {
			return nil, err
		}
		differing, uncached := a.compareInMemory(heads)
		heads = append(differing, uncached...)
	}
	return heads, nil
}

func findNewestRev(heads []hostapi.Head) (newest ids.TID) {
	for i := range heads {
		newest = max(newest, heads[i].Rev)
	}
	return newest
}

func (a *auditor) repairDiffering(ctx context.Context, heads []hostapi.Head, span *cursorSpan) error {
	e, h := a.engine, a.host
	dids := make([]ids.DID, len(heads))
	for i, head := range heads {
		dids[i] = head.DID
	}
	// The barrier makes sure that a host is not ignored for an account that has just moved to it.
	if _, err := waitForBarrier(ctx, e.mirror.StartBarrier()); err != nil {
		return err
	}
	e.resolveWebDIDs(ctx, dids)
	// A host that fails keeps its repairs in memory. More are then left to the checkpoint.
	if err := e.lockAndWaitUntil(ctx, func() bool { return e.hasRepairCapacity(h) || h.untriedCount == 0 }); err != nil {
		return err
	}
	err := e.updateRepos(dids, func(i int, entry *repoEntry, now time.Time) {
		if getHostURL(&entry.identity) != h.url || !e.admitAccount(h, entry) {
			return
		}
		head := &heads[i]
		entry.observeListing(ParseAccountStatus(head.Active, head.Status), head.Rev, head.Commit, now)
		if a.isAfterReset && a.differs(&entry.head, head) {
			entry.requestCheck(now, false) // It records a rollback.
		}
		e.flushEffects(entry, now)
		e.finishAfterOutput(entry, span.newReceipt())
	})
	if err != nil {
		return sinkError{err}
	}
	return nil
}

// resolveWebDIDs fetches the documents of those dids that the mirror cannot know from the directory.
// A failure leaves the mirror as it is.
func (e *Engine) resolveWebDIDs(ctx context.Context, dids []ids.DID) {
	var webDIDs []ids.DID
	for _, did := range dids {
		if !did.IsPLC() {
			webDIDs = append(webDIDs, did)
		}
	}
	if len(webDIDs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxWebResolveTime)
	defer cancel()
	if err := e.mirror.StartBarrier().Wait(ctx, webDIDs...); err != nil {
		e.logger.Warn("did:web resolution failed", "error", err)
	}
}
