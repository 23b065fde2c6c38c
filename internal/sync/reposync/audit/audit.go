// Package audit finds the damage that no later commit reveals. It lists each host's heads, compares them with the stored
// ones, and starts a repair for each difference that package delivery classifies as lost. The same listings backfill an
// empty sink, and keep it current when no stream works. See journal/decisions/head-audit.md.
package audit

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/selection"
)

const (
	// A standard host is swept completely. After the first sweep, pages are sweepPageInterval apart.
	sweepPageSize       = 1000
	sweepPageInterval   = time.Second
	maxAuditCursorBytes = 1024
	// Only the absence of a cursor ends a sweep, or else this many empty pages in a row.
	maxEmptySweepPages = 1000
	maxRelistingDelay  = 10 * time.Minute
	// sweepStorageInterval keeps the sweeps of idle hosts from writing to the sink all the time.
	sweepStorageInterval = 10 * time.Minute
	// A sweep ends at a page that has failed for failingPageIntervals audit intervals. The accounts that it lacks are then
	// checked one by one, and the next such sweep ends no sooner than after accountCheckInterval for each of them.
	failingPageIntervals = 30
	accountCheckInterval = 100 * time.Millisecond
)

// Repairs says whether the audit may add repairs for a host.
type Repairs interface {
	HasCapacity(h *peer.Host) bool
}

// Dependencies are the other parts that an audit uses.
type Dependencies struct {
	Peers     *peer.Table
	Repos     *repotable.Table
	Output    *output.Writer
	Limiter   *accountlimit.Limiter
	Directory *identitysync.Follower
	Detector  *LossDetector
	Repairs   Repairs
}

// Audit runs an auditor for each host.
type Audit struct {
	Dependencies
	env                 *env.Env
	auditGateway        *auditgateway.Client      // May be nil.
	listings            map[*peer.Host]accountSet // Complete ones that wait for a scan. The engine's mutex guards it.
	listingsWake        syncutil.Signal
	listingRequests     *scheduler.Budget
	sweeps, longRetries pacer
}

// New returns an audit that lists hosts through gateway, if its BaseURL is set.
func New(environment *env.Env, dependencies Dependencies, gateway xrpc.Client) *Audit {
	u := &Audit{
		Dependencies: dependencies, env: environment,
		listings: make(map[*peer.Host]accountSet), listingsWake: syncutil.NewSignal(), listingRequests: scheduler.NewBudget(MaxListingRequests),
	}
	if gateway.BaseURL != "" {
		u.auditGateway = auditgateway.NewClient(gateway, environment.Slots, environment.AuditInterval)
	}
	return u
}

// Start spawns the tasks that serve all hosts. The engine's mutex is held.
func (u *Audit) Start() {
	if u.auditGateway != nil {
		u.env.Spawn(u.auditGateway.Run)
	}
	u.env.Spawn(u.runOmissionScans)
	u.env.Spawn(u.checkLegacyAccounts)
}

// auditor follows one host's heads. It finds the damage that no later commit reveals, backfills an
// empty sink, and keeps the sink converging when no stream works.
type auditor struct {
	owner  *Audit
	host   *peer.Host
	lister auditgateway.Lister
	// selected replaces lister in a view of selected collections.
	selected selection.Lister
	cursor   string
	// storedCursor is where the next engine resumes. It stays before a complete listing, which must be compared as a whole.
	storedCursor       string
	isCompleteListing  bool
	listingStartRev    ids.TID    // The wall time at the start of the complete listing.
	listed, swept      accountSet // By the complete listing and by the sweep in progress.
	sweepCursor        string     // Of the next page of listRepos. A failed sweep resumes there.
	sweptAt            time.Time  // The start of that sweep.
	sweepDeadline      time.Time  // When a sweep ends at a failing page. It is zero until one fails.
	comparisonStoredAt time.Time
	failureCount       int // Of consecutive audits.
	failingSince       time.Time
	// changedAt is when a listing last showed activity, and newestRev the highest revision in any.
	changedAt time.Time
	newestRev ids.TID
	// refusal is the error of listChangedRepos while the host counts as standard, and sweepCount the sweeps since that began.
	refusal    error
	sweepCount uint
	// hasSwept says that a sweep has completed since the last answer to listChangedRepos.
	hasSwept bool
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
	// isSinkUnconfirmed is set until the first listing ends, if the stored records may come from an old disk.
	isSinkUnconfirmed bool
	laggingPages      []laggingPage
	hasMore           bool // The last page was not the end of its listing.
}

// RunHost audits h until ctx ends or the sink fails.
func (u *Audit) RunHost(ctx context.Context, h *peer.Host) error {
	cursor, err := u.env.LoadValue(h.Audit.Cursor.Key)
	if err != nil {
		return err
	}
	transport := &hostclient.Transport{ByteCount: u.env.Metrics.FetchedBytes.WithLabelValues("listing")}
	a := &auditor{owner: u, host: h, cursor: cursor, storedCursor: cursor, isBackfill: cursor == "", changedAt: time.Now()}
	a.lister = auditgateway.Lister{Gateway: u.auditGateway, Host: hostapi.NewClient(hostclient.New(u.env.Network, transport), h.URL), Slots: u.env.Slots}
	a.selected = selection.Lister{Selection: u.env.Selection, Host: a.lister.Host, Network: u.env.Network, Slots: u.env.Slots}
	u.env.WithLock(func() {
		h.Audit.ProgressAt, a.isResumed = time.Now(), h.Confirmation.IsListed
		a.isSinkUnconfirmed = h.Confirmation.IsStale && u.env.Role.StoresRecords()
	})
	for hasAnswered := cursor != ""; ; {
		if err := a.waitUntilAllowed(ctx); err != nil {
			return err
		}
		if err := a.checkLagging(ctx); err != nil {
			return err
		}
		nextAt, err := a.auditHost(ctx)
		switch {
		case env.IsSinkError(err) || ctx.Err() != nil:
			return err
		case err != nil:
			if a.failureCount == 0 {
				u.env.Logger.Warn("head audit failed; retrying", "host", h.URL, "error", err)
			}
			nextAt = a.scheduleRetry(err, hasAnswered)
			a.failureCount++
		default:
			hasAnswered, a.failureCount, a.isBackfill, a.isAfterReset, a.isSinkUnconfirmed = true, 0, false, false, false
		}
		// An overloaded host may fail a request of a long listing. Its accounts would be missing from every count.
		isExcused := !a.isBackfill && !a.hasMore || netclient.IsDialError(err) && !errors.Is(err, context.DeadlineExceeded)
		u.env.WithLock(func() {
			audit := &h.Audit
			if audit.LastError = err; err == nil {
				audit.IsComplete, audit.FailedAt = true, time.Time{}
			} else if isExcused && audit.FailedAt.IsZero() {
				audit.FailedAt = time.Now()
			}
		})
		if err := syncutil.Sleep(ctx, time.Until(nextAt), h.Audit.Wake); err != nil {
			return err
		}
		if !time.Now().Before(nextAt) {
			if err := a.skipIdleListings(ctx); err != nil {
				return err
			}
		}
	}
}

// waitUntilAllowed waits while the host is banned or unused, and restarts the listing if accounts were
// refused or dropped for which there may now be room.
func (a *auditor) waitUntilAllowed(ctx context.Context) error {
	u, h := a.owner, a.host
	u.env.Lock()
	defer u.env.Unlock()
	if err := u.env.WaitForSignal(ctx, h.Audit.Wake, func() bool { return !h.Policy.Banned && !h.IsUnused }); err != nil {
		return err
	}
	if h.Audit.Cursor.Spans.Len() == 0 && u.Limiter.ResetThrottle(h) {
		a.cursor, a.storedCursor, a.isBackfill, a.isResumed = "", "", true, false
		u.Output.Finish(resumestate.Token{Span: h.Audit.Cursor.OpenSpan("")})
	}
	if h.Audit.NeedsRelisting {
		a.cursor, a.storedCursor, h.Audit.NeedsRelisting = "", "", false
	}
	if !a.relistAt.IsZero() && time.Now().After(a.relistAt) && !a.hasMore {
		a.cursor, a.relistAt, h.Audit.HasDroppedAccounts = "", time.Time{}, false
	}
	return nil
}

// auditHost compares the heads that changed since the cursor, and returns when to do so again.
func (a *auditor) auditHost(ctx context.Context) (nextAt time.Time, err error) {
	u := a.owner
	if !a.isExtensionProbeDue() {
		return a.auditStandardHost(ctx, a.refusal, time.Now())
	}
	for {
		listedAt := time.Now()
		page, err := requestPage(ctx, a, func() (hostapi.ChangedRepos, error) {
			if u.env.Selection != nil {
				return a.selected.ListChanges(ctx, a.cursor)
			}
			return a.lister.List(ctx, a.cursor)
		})
		switch {
		case a.mayBeStandard(err):
			return a.auditStandardHost(ctx, err, listedAt)
		case err != nil:
			return time.Time{}, err
		}
		a.isBackfill, a.refusal, a.sweepCount, a.hasSwept = a.isBackfill && !a.isResumed, nil, 0, false
		u.env.WithLock(func() { a.recordAnswer(false, listedAt) })
		a.sweepCursor, a.swept, a.sweepDeadline = "", nil, time.Time{}
		switch {
		case len(page.Cursor) > maxAuditCursorBytes || page.More && page.Cursor == a.cursor:
			return time.Time{}, errors.New("listChangedRepos returned a cursor that is too long or does not advance")
		case page.Reset:
			u.env.Logger.Warn("host was restored or reinstalled; comparing all of its repositories", "host", a.host.URL)
			u.env.Metrics.HostResets.Inc()
			a.isAfterReset = true
		}
		if page.Reset || a.cursor == "" {
			a.isCompleteListing, a.listed = true, nil
			a.listingStartRev = ids.NewTID(u.env.WallClock().Add(-time.Since(listedAt)), 0)
			a.recordComparison(listedAt, 0)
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
			u.env.WithLock(func() { a.host.Audit.CompletedAt = listedAt })
			return listedAt.Add(u.env.AuditInterval), nil
		}
	}
}

// recordComparison records the start of a complete listing, and stores it unless another was stored within storageInterval.
func (a *auditor) recordComparison(startedAt time.Time, storageInterval time.Duration) {
	u := a.owner
	u.env.Lock()
	defer u.env.Unlock()
	comparedAt := u.env.WallClock().Add(-time.Since(startedAt))
	if a.host.Confirmation.ComparedAt = comparedAt; time.Since(a.comparisonStoredAt) >= storageInterval {
		a.comparisonStoredAt = time.Now()
		u.Peers.ComparisonTimes[a.host.URL] = comparedAt
		u.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.ComparedPrefix + a.host.URL, Value: strconv.AppendInt(nil, comparedAt.UnixMicro(), 10)}, nil)
	}
}

// requestPage calls list once the host's class has a request to spare.
func requestPage[Page any](ctx context.Context, a *auditor, list func() (Page, error)) (page Page, err error) {
	var class string
	a.owner.env.WithLock(func() { class, a.host.Audit.RequestedAt = getListingClass(a.host), time.Now() })
	defer a.owner.env.WithLock(func() { a.host.Audit.RequestedAt = time.Time{} })
	if err := a.owner.listingRequests.Acquire(ctx, class, 1); err != nil {
		return page, err
	}
	defer a.owner.listingRequests.Release(class, 1)
	return list()
}

// recordAnswer records that the host has answered a request from requestedAt. The engine's mutex is held.
func (a *auditor) recordAnswer(isStandard bool, requestedAt time.Time) {
	audit, now := &a.host.Audit, time.Now()
	a.host.IsStandard, audit.HasAnswered, audit.IsBackfilling = isStandard, true, audit.IsBackfilling || a.isBackfill
	a.host.MayHaveExtensions = isStandard && hostclient.MayBeOutage(a.refusal)
	if audit.LastError != nil || now.Sub(requestedAt) > a.owner.env.Timing.SlowAnswerThreshold {
		audit.ResumedAt, audit.LastError = now, nil
	}
}

// MaxListingRequests bounds the audit requests in progress to all hosts.
const MaxListingRequests = 1024

// getListingClass returns the tenant that h's audit requests are charged to. Hosts that hang thus use up
// only the share of hosts with the same record and about as many accounts.
func getListingClass(h *peer.Host) string {
	isFailing := h.Audit.LastError != nil
	if !isFailing && (h.Audit.HasAnswered || h.Confirmation.IsListed) {
		return "answering"
	}
	return fmt.Sprint(isFailing, len(strconv.FormatInt(h.AccountCount, 10)))
}
