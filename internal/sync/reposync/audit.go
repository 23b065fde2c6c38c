package reposync

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
)

const (
	// A standard host is swept completely. After the first sweep, pages are sweepPageInterval apart,
	// and sweeps at least minSweepIntervals audit intervals.
	sweepPageSize     = 1000
	sweepPageInterval = time.Second
	minSweepIntervals = 3
	// A host that has never answered is probably an obsolete directory entry.
	maxUnseenHostRetryDelay = time.Minute
	maxAuditCursorBytes     = 1024
	maxWebResolveTime       = 10 * time.Second
)

// headAudit runs an auditor for each host, and judges the streams by what those find.
type headAudit struct {
	*core
	auditGateway    *auditgateway.Client // May be nil.
	listings        map[*host]accountSet // Complete ones that wait for a scan. core.mu guards it.
	listingsWake    signal
	listingRequests *scheduler.Budget
}

// auditState is the progress of one host's head audit.
type auditState struct {
	cursor        cursorWindow
	wake          signal
	hasOmissions  bool // The first listing may have omitted stored accounts, which have not been looked for yet.
	hasAnswered   bool
	isComplete    bool      // A listing has reached its end.
	failedAt      time.Time // The start of a failure that readiness does not wait for, or zero.
	isBackfilling bool      // The engine started without a cursor for the host, and the host has answered.
	progressAt    time.Time // When the host's data last changed the sink, or the audit was last deferred.
	resumedAt     time.Time // When the host last answered after a failure or a long wait.
	lastError     error
	// completedAt is the start of the last request that reached the end of the listing. Heads that are
	// listed later have changed since about then. Only the auditor writes it.
	completedAt   time.Time
	missingSince  time.Time // The creation of the oldest listed commit that is in transit, or zero.
	deferredCount int       // Heads of the first listing whose commits are deferred.
	overdueAt     time.Time // When a head was last fetched because no stream had delivered it in time.
}

// auditor follows one host's heads. It finds the damage that no later commit reveals, backfills an
// empty sink, and keeps the sink converging when no stream works.
type auditor struct {
	engine      *core
	host        *host
	lister      auditgateway.Lister
	cursor      string
	listed      accountSet // By the complete listing in progress.
	sweepCursor string     // Of the next page of listRepos. A failed sweep resumes there.
	// isBackfill is set until the first listing of all repositories ends. The streams started at
	// their live end, so nothing is gained by waiting for them.
	isBackfill      bool
	mayHaveAccounts bool // The sink had accounts from before this engine, although it may lack the cursor.
	// isAfterReset is set until the listing that follows a restore of the host ends.
	isAfterReset bool
	hasMore      bool // The last page was not the end of its listing.
}

// sinkError marks a failure of the sink, which stops the engine, among those of a host.
type sinkError struct{ error }

func (s sinkError) Unwrap() error { return s.error }

func isSinkError(err error) bool {
	_, found := errors.AsType[sinkError](err)
	return found
}

func (u *headAudit) runAudit(ctx context.Context, h *host) error {
	cursor, err := u.loadValue(h.audit.cursor.key)
	if err != nil {
		return err
	}
	transport := &meteredTransport{byteCount: u.metrics.fetchedBytes.WithLabelValues("listing")}
	a := &auditor{engine: u.core, host: h, cursor: cursor, isBackfill: cursor == ""}
	a.lister = auditgateway.Lister{Gateway: u.auditGateway, Host: u.repairs.newHostClient(h, transport), Slots: u.config.Slots}
	u.withLock(func() {
		h.audit.progressAt, a.mayHaveAccounts = time.Now(), h.confirmation.isStale || h.confirmation.isListed
	})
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
				u.logger.Warn("head audit failed; retrying", "host", h.url, "error", err)
			}
			nextAt = time.Now().Add(max(computeRetryDelay(failureCount+2, maxDelay), getRetryAfter(err)))
			failureCount++
		default:
			maxDelay, failureCount, a.isBackfill, a.isAfterReset = maxHostRetryDelay, 0, false, false
		}
		// An overloaded host may fail a request of a long listing. Its accounts would be missing from every count.
		isExcused := !a.isBackfill && !a.hasMore || netclient.IsDialError(err) && !errors.Is(err, context.DeadlineExceeded)
		u.withLock(func() {
			audit := &h.audit
			if audit.lastError = err; err == nil {
				audit.isComplete, audit.failedAt = true, time.Time{}
			} else if isExcused && audit.failedAt.IsZero() {
				audit.failedAt = time.Now()
			}
		})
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
	if err := e.waitForSignal(ctx, h.audit.wake, func() bool { return !h.policy.Banned && !h.isUnused }); err != nil {
		return err
	}
	if quota := e.hosts.quotas[h.id]; quota != nil && quota.isThrottled && e.hosts.hasAccountCapacity(h) && h.audit.cursor.spans.len() == 0 {
		a.cursor, a.isBackfill = "", true
		e.finish(receipt{span: h.audit.cursor.openSpan("")})
		e.hosts.setThrottled(quota, false)
	}
	return nil
}

// auditHost compares the heads that changed since the cursor, and returns when to do so again.
func (a *auditor) auditHost(ctx context.Context) (nextAt time.Time, err error) {
	e := a.engine
	for {
		listedAt := time.Now()
		page, err := requestPage(ctx, a, func() (hostapi.ChangedRepos, error) { return a.lister.List(ctx, a.cursor) })
		isStandard := hostapi.IsUnsupported(err)
		if err == nil || isStandard {
			e.withLock(func() { a.noteAnswer(isStandard, listedAt) })
		}
		switch {
		case isStandard:
			a.cursor = ""
			err := a.sweepHost(ctx)
			if err == nil {
				e.withLock(func() { a.host.audit.completedAt = listedAt })
			}
			return time.Now().Add(max(minSweepIntervals*e.config.AuditInterval, time.Since(listedAt))), err
		case err != nil:
			return time.Time{}, err
		case len(page.Cursor) > maxAuditCursorBytes || page.More && page.Cursor == a.cursor:
			return time.Time{}, errors.New("listChangedRepos returned a cursor that is too long or does not advance")
		case page.Reset:
			e.logger.Warn("host was restored or reinstalled; comparing all of its repositories", "host", a.host.url)
			e.metrics.hostResets.Inc()
			a.isAfterReset, a.listed = true, nil
		}
		isCompleteListing := a.isAfterReset || a.isBackfill && a.mayHaveAccounts
		if isCompleteListing {
			a.collectListed(page.Repos)
		}
		if len(page.Repos) > 0 || page.Cursor != a.cursor {
			if err := a.comparePage(ctx, page.Repos, page.Cursor, page.More); err != nil {
				return time.Time{}, err
			}
			a.cursor = page.Cursor
		}
		if a.hasMore = page.More; !page.More {
			if isCompleteListing {
				a.finishListed()
			}
			e.withLock(func() { a.host.audit.completedAt = listedAt })
			return listedAt.Add(e.config.AuditInterval), nil
		}
	}
}

// requestPage calls list once the host's class has a request to spare.
func requestPage[Page any](ctx context.Context, a *auditor, list func() (Page, error)) (page Page, err error) {
	var class string
	a.engine.withLock(func() { class = a.host.getListingClass() })
	if err := a.engine.audit.listingRequests.Acquire(ctx, class, 1); err != nil {
		return page, err
	}
	defer a.engine.audit.listingRequests.Release(class, 1)
	return list()
}

// noteAnswer records that the host has answered a request from requestedAt. core.mu is held.
func (a *auditor) noteAnswer(isStandard bool, requestedAt time.Time) {
	audit, now := &a.host.audit, time.Now()
	a.host.isStandard, audit.hasAnswered, audit.isBackfilling = isStandard, true, audit.isBackfilling || a.isBackfill
	if audit.lastError != nil || now.Sub(requestedAt) > a.engine.config.MaxStreamLag/3 {
		audit.resumedAt, audit.lastError = now, nil
	}
}

// sweepHost compares all heads of a standard host.
func (a *auditor) sweepHost(ctx context.Context) error {
	for {
		page, err := requestPage(ctx, a, func() (hostapi.RepoList, error) { return a.lister.Host.ListRepos(ctx, a.sweepCursor, sweepPageSize) })
		if hostapi.IsUnsupported(err) {
			a.sweepCursor = "" // The host no longer accepts it.
		}
		if err != nil {
			return err
		}
		heads := make([]hostapi.Head, len(page.Repos))
		for i, listed := range page.Repos {
			heads[i] = listed.ToHead()
		}
		a.collectListed(heads)
		isLast := page.Cursor == "" || page.Cursor == a.sweepCursor || len(heads) == 0
		if err := a.comparePage(ctx, heads, "", !isLast); err != nil {
			return err
		}
		if a.sweepCursor, a.hasMore = page.Cursor, !isLast; isLast {
			a.sweepCursor = ""
			a.finishListed()
			return nil
		}
		if !a.isBackfill && len(heads) == sweepPageSize {
			if err := sleep(ctx, sweepPageInterval, nil); err != nil {
				return err
			}
		}
	}
}

// resolveWebDIDs fetches the documents of those dids that the mirror cannot know from the directory.
// A failure leaves the mirror as it is.
func (u *headAudit) resolveWebDIDs(ctx context.Context, dids []ids.DID) {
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
	if err := u.mirror.StartBarrier().Wait(ctx, webDIDs...); err != nil {
		u.logger.Warn("did:web resolution failed", "error", err)
	}
}
