package reposync

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/sync/reposync/delivery"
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
	// Only the absence of a cursor ends a sweep, or else this many empty pages in a row.
	maxEmptySweepPages = 1000
	// After this many failures in a row, any refusal of an extension may come from a proxy that does not know it.
	maxExtensionFailures = 2
	maxRelistingDelay    = 10 * time.Minute
	// sweepStorageInterval keeps the sweeps of idle hosts from writing to the sink all the time.
	sweepStorageInterval = 10 * time.Minute
	// A sweep ends at a page that has failed for failingPageIntervals audit intervals. The accounts that it lacks are then
	// checked one by one, and the next such sweep ends no sooner than after accountCheckInterval for each of them.
	failingPageIntervals = 30
	accountCheckInterval = 100 * time.Millisecond
)

// headAudit runs an auditor for each host, and judges the streams by what those find.
type headAudit struct {
	*core
	auditGateway    *auditgateway.Client // May be nil.
	listings        map[*host]accountSet // Complete ones that wait for a scan. core.mu guards it.
	listingsWake    syncutil.Signal
	listingRequests *scheduler.Budget
}

// auditState is the progress of one host's head audit.
type auditState struct {
	cursor          cursorWindow
	wake            syncutil.Signal
	hasOmissions    bool // The first listing may have omitted stored accounts, which have not been looked for yet.
	hasAnswered     bool
	hasPartialSweep bool // The last sweep ended at a failing page, so it may have omitted any account.
	// heldSpans keep the cursor from passing the complete listings that wait for a scan.
	heldSpans []*cursorSpan
	// checkedOmissions are the inactive accounts that were checked after a sweep omitted them.
	checkedOmissions map[ids.DID]struct{}
	// hasDroppedAccounts says that unresolved accounts were forgotten since then.
	hasDroppedAccounts bool
	requestedAt        time.Time // The start of the request in progress, or zero.
	isComplete         bool      // A listing has reached its end.
	failedAt           time.Time // The start of a failure that readiness does not wait for, or zero.
	isBackfilling      bool      // The engine started without a cursor for the host, and the host has answered.
	progressAt         time.Time // When the host's data last changed the sink, or the audit was last deferred.
	resumedAt          time.Time // When the host last answered after a failure or a long wait.
	lastError          error
	// completedAt is the start of the last request that reached the end of the listing. Heads that are
	// listed later have changed since about then. Only the auditor writes it.
	completedAt   time.Time
	missingSince  time.Time // The creation of the oldest listed commit that is in transit, or zero.
	deferredCount int       // Heads of the first listing whose commits are deferred.
	overdueAt     time.Time // When a head was last fetched because no stream had delivered it in time.
}

func (s *auditState) isFailing(now time.Time) bool {
	return s.lastError != nil || !s.requestedAt.IsZero() && now.Sub(s.requestedAt) > delivery.FreshnessTarget
}

// auditor follows one host's heads. It finds the damage that no later commit reveals, backfills an
// empty sink, and keeps the sink converging when no stream works.
type auditor struct {
	engine *core
	host   *host
	lister auditgateway.Lister
	cursor string
	// storedCursor is where the next engine resumes. It stays before a complete listing, which must be compared as a whole.
	storedCursor       string
	isCompleteListing  bool
	listed, swept      accountSet // By the complete listing and by the sweep in progress.
	sweepCursor        string     // Of the next page of listRepos. A failed sweep resumes there.
	sweptAt            time.Time  // The start of that sweep.
	sweepDeadline      time.Time  // When a sweep ends at a failing page. It is zero until one fails.
	comparisonStoredAt time.Time
	failureCount       int // Of consecutive audits.
	// relistAt is when a complete listing looks for dropped accounts again, or zero.
	relistAt       time.Time
	relistingCount int
	// isBackfill is set until the first listing of all repositories ends. The streams started at
	// their live end, so nothing is gained by waiting for them.
	isBackfill bool
	// isResumed says that an earlier engine has listed the host, so the streams have what has changed since.
	isResumed bool
	// isAfterReset is set until the listing that follows a restore of the host ends.
	isAfterReset bool
	laggingPages []laggingPage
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
	a := &auditor{engine: u.core, host: h, cursor: cursor, storedCursor: cursor, isBackfill: cursor == ""}
	a.lister = auditgateway.Lister{Gateway: u.auditGateway, Host: u.repairs.newHostClient(h.url, transport), Slots: u.config.Slots}
	u.withLock(func() { h.audit.progressAt, a.isResumed = time.Now(), h.confirmation.isListed })
	maxDelay := maxHostRetryDelay
	if cursor == "" {
		maxDelay = maxUnseenHostRetryDelay
	}
	for {
		if err := a.waitUntilAllowed(ctx); err != nil {
			return err
		}
		if err := a.checkLagging(ctx); err != nil {
			return err
		}
		nextAt, err := a.auditHost(ctx)
		switch {
		case isSinkError(err) || ctx.Err() != nil:
			return err
		case err != nil:
			if a.failureCount == 0 {
				u.logger.Warn("head audit failed; retrying", "host", h.url, "error", err)
			}
			nextAt = time.Now().Add(max(syncutil.ComputeRetryDelay(a.failureCount+2, maxDelay), getRetryAfter(err)))
			a.failureCount++
		default:
			maxDelay, a.failureCount, a.isBackfill, a.isAfterReset = maxHostRetryDelay, 0, false, false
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
		if err := syncutil.Sleep(ctx, time.Until(nextAt), h.audit.wake); err != nil {
			return err
		}
	}
}

// waitUntilAllowed waits while the host is banned or unused, and restarts the listing if accounts were
// refused or dropped for which there may now be room.
func (a *auditor) waitUntilAllowed(ctx context.Context) error {
	e, h := a.engine, a.host
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.waitForSignal(ctx, h.audit.wake, func() bool { return !h.policy.Banned && !h.isUnused }); err != nil {
		return err
	}
	if quota := e.hosts.quotas[h.id]; quota != nil && quota.isThrottled && e.hosts.hasAccountCapacity(h) && h.audit.cursor.spans.Len() == 0 {
		a.cursor, a.storedCursor, a.isBackfill, a.isResumed = "", "", true, false
		e.finish(receipt{span: h.audit.cursor.openSpan("")})
		e.hosts.setThrottled(quota, false)
	}
	if !a.relistAt.IsZero() && time.Now().After(a.relistAt) && !a.hasMore {
		a.cursor, a.relistAt, h.audit.hasDroppedAccounts = "", time.Time{}, false
	}
	return nil
}

// auditHost compares the heads that changed since the cursor, and returns when to do so again.
func (a *auditor) auditHost(ctx context.Context) (nextAt time.Time, err error) {
	e := a.engine
	for {
		listedAt := time.Now()
		page, err := requestPage(ctx, a, func() (hostapi.ChangedRepos, error) { return a.lister.List(ctx, a.cursor) })
		switch {
		case a.mayBeStandard(err):
			return a.auditStandardHost(ctx, err, listedAt)
		case err != nil:
			return time.Time{}, err
		}
		a.isBackfill = a.isBackfill && !a.isResumed
		e.withLock(func() { a.noteAnswer(false, listedAt) })
		a.sweepCursor, a.swept, a.sweepDeadline = "", nil, time.Time{}
		switch {
		case len(page.Cursor) > maxAuditCursorBytes || page.More && page.Cursor == a.cursor:
			return time.Time{}, errors.New("listChangedRepos returned a cursor that is too long or does not advance")
		case page.Reset:
			e.logger.Warn("host was restored or reinstalled; comparing all of its repositories", "host", a.host.url)
			e.metrics.hostResets.Inc()
			a.isAfterReset = true
		}
		if page.Reset || a.cursor == "" {
			a.isCompleteListing, a.listed = true, nil
			a.noteComparison(listedAt, 0)
		}
		if a.isCompleteListing {
			a.listed = a.collectListed(a.listed, page.Repos)
		} else if a.relistAt.IsZero() {
			a.storedCursor = page.Cursor
		}
		if len(page.Repos) > 0 || page.Cursor != a.cursor {
			if err := a.comparePage(ctx, page.Repos, page.More); err != nil {
				return time.Time{}, err
			}
			a.cursor = page.Cursor
		}
		if a.hasMore = page.More; !page.More {
			if a.isCompleteListing {
				if a.relistAt.IsZero() {
					a.storedCursor = a.cursor
				}
				a.finishListed(a.listed, false)
				a.isCompleteListing, a.listed = false, nil
			}
			e.withLock(func() { a.host.audit.completedAt = listedAt })
			return listedAt.Add(e.config.AuditInterval), nil
		}
	}
}

// noteComparison records the start of a complete listing, and stores it unless another was stored within storageInterval.
func (a *auditor) noteComparison(startedAt time.Time, storageInterval time.Duration) {
	e := a.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	comparedAt := e.wallClock().Add(-time.Since(startedAt))
	if a.host.confirmation.comparedAt = comparedAt; time.Since(a.comparisonStoredAt) >= storageInterval {
		a.comparisonStoredAt = time.Now()
		e.readiness.comparisonTimes[a.host.url] = comparedAt
		e.output.queueAfterAll(repostate.CheckpointEntry{Key: comparedPrefix + a.host.url, Value: strconv.AppendInt(nil, comparedAt.UnixMicro(), 10)}, nil)
	}
}

// mayLackExtension reports whether err, from an extension that has failed failureCount times before, calls for the
// standard methods. A host that is unreachable or overloaded would gain nothing from them.
func mayLackExtension(err error, failureCount int) bool {
	if err == nil || hostapi.IsUnsupported(err) {
		return err != nil
	}
	response, isResponse := errors.AsType[*xrpc.Error](err)
	isOverloaded := isResponse && (response.Status == http.StatusServiceUnavailable || response.Status == http.StatusTooManyRequests)
	return failureCount >= maxExtensionFailures && !isOverloaded && !netclient.IsDialError(err)
}

func (a *auditor) mayBeStandard(err error) bool {
	failureCount := a.failureCount
	a.engine.withLock(func() {
		if a.host.isStandard {
			failureCount = maxExtensionFailures
		}
	})
	return mayLackExtension(err, failureCount)
}

// auditStandardHost sweeps a host whose listChangedRepos, requested at listedAt, has failed with refusal.
// The cursor is kept unless the host has rejected it, because a proxy may have answered in the host's place.
func (a *auditor) auditStandardHost(ctx context.Context, refusal error, listedAt time.Time) (nextAt time.Time, err error) {
	e := a.engine
	if err := a.sweepHost(ctx, refusal); err != nil {
		return time.Time{}, err
	}
	if response, ok := errors.AsType[*xrpc.Error](refusal); ok && response.Status == http.StatusBadRequest {
		a.cursor, a.storedCursor = "", ""
	}
	e.withLock(func() { a.host.audit.completedAt = listedAt })
	return time.Now().Add(max(minSweepIntervals*e.config.AuditInterval, time.Since(listedAt))), nil
}

// requestPage calls list once the host's class has a request to spare.
func requestPage[Page any](ctx context.Context, a *auditor, list func() (Page, error)) (page Page, err error) {
	var class string
	a.engine.withLock(func() { class, a.host.audit.requestedAt = a.host.getListingClass(), time.Now() })
	defer a.engine.withLock(func() { a.host.audit.requestedAt = time.Time{} })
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
	if audit.lastError != nil || now.Sub(requestedAt) > a.engine.timing.SlowAnswerThreshold {
		audit.resumedAt, audit.lastError = now, nil
	}
}

// sweepHost compares all heads of a standard host, whose listChangedRepos has just failed with refusal.
func (a *auditor) sweepHost(ctx context.Context, refusal error) error {
	for emptyPageCount := 0; ; {
		requestedAt := time.Now()
		page, err := requestPage(ctx, a, func() (hostapi.RepoList, error) { return a.lister.Host.ListRepos(ctx, a.sweepCursor, sweepPageSize) })
		if err != nil && a.isPageFailure(err, refusal) {
			a.endSweepIfOverdue(requestedAt)
		}
		if hostapi.IsUnsupported(err) {
			a.sweepCursor, a.swept = "", nil // The host no longer accepts it.
		}
		if err != nil {
			return err
		}
		a.engine.withLock(func() { a.noteAnswer(true, requestedAt) })
		heads := make([]hostapi.Head, len(page.Repos))
		for i, listed := range page.Repos {
			heads[i] = listed.ToHead()
		}
		if emptyPageCount++; len(heads) > 0 {
			emptyPageCount = 0
		}
		if a.sweepCursor == "" {
			a.sweptAt = requestedAt
		}
		a.swept = a.collectListed(a.swept, heads)
		isLast := page.Cursor == "" || page.Cursor == a.sweepCursor || emptyPageCount == maxEmptySweepPages
		if err := a.comparePage(ctx, heads, !isLast); err != nil {
			return err
		}
		if a.sweepCursor, a.hasMore = page.Cursor, !isLast; isLast {
			a.noteComparison(a.sweptAt, sweepStorageInterval) // Until now, the streams could deliver its new accounts.
			a.finishListed(a.swept, false)
			a.sweepCursor, a.swept, a.sweepDeadline = "", nil, time.Time{}
			return nil
		}
		if !a.isBackfill && len(heads) == sweepPageSize {
			if err := syncutil.Sleep(ctx, sweepPageInterval, nil); err != nil {
				return err
			}
		}
	}
}

// isPageFailure reports whether err concerns the requested page of listRepos, as opposed to the whole host or its proxy.
func (a *auditor) isPageFailure(err, refusal error) bool {
	refused, isAnswering := errors.AsType[*xrpc.Error](refusal)
	if !isAnswering || !mayLackExtension(err, maxExtensionFailures) {
		return false
	}
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return !isResponse || response.Status != refused.Status || hostapi.IsUnsupported(err) && a.sweepCursor != ""
}

// endSweepIfOverdue gives up on a page that keeps failing. The cursor is opaque, so only the directory can name the later accounts.
func (a *auditor) endSweepIfOverdue(now time.Time) {
	delay := failingPageIntervals * a.engine.config.AuditInterval
	if !a.sweepDeadline.IsZero() {
		if now.Before(a.sweepDeadline) {
			return
		}
		a.engine.withLock(func() {
			delay = max(delay, time.Duration(a.host.accountCount-int64(len(a.swept)))*accountCheckInterval)
		})
		a.finishListed(a.swept, true)
		a.sweepCursor, a.swept = "", nil
	}
	a.sweepDeadline = now.Add(delay)
}
