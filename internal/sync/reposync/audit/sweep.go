package audit

import (
	"context"
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

func (a *auditor) mayBeStandard(err error) bool {
	failureCount := a.failureCount
	a.owner.env.WithLock(func() {
		if a.host.IsStandard {
			failureCount = hostclient.MaxExtensionFailures
		}
	})
	return hostclient.MayBeUnsupported(err, failureCount)
}

// auditStandardHost sweeps a host whose listChangedRepos, requested at listedAt, has failed with refusal.
// The cursor is kept unless the host has rejected it, because a proxy may have answered in the host's place.
func (a *auditor) auditStandardHost(ctx context.Context, refusal error, listedAt time.Time) (nextAt time.Time, err error) {
	u := a.owner
	a.refusal = refusal
	if err := a.sweepHost(ctx, refusal); err != nil {
		return time.Time{}, err
	}
	if response, ok := errors.AsType[*xrpc.Error](refusal); ok && response.Status == http.StatusBadRequest {
		a.cursor, a.storedCursor = "", ""
	}
	u.env.WithLock(func() { a.host.Audit.CompletedAt = listedAt })
	if hostapi.IsUnsupported(refusal) { // After any other error the next audit tries the extension again.
		a.sweepCount++
	}
	// An outage can end between the refusal and the sweep. The pause after a sweep would then include the time for which that
	// outage made requests hang. A proxy that always fails the extension causes only one further sweep.
	isFirstSweep := !a.hasSwept
	if a.hasSwept = true; isFirstSweep && hostclient.MayBeOutage(refusal) {
		return time.Now().Add(u.env.AuditInterval), nil
	}
	return a.scheduleSweep(listedAt), nil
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
		a.owner.env.WithLock(func() { a.recordAnswer(true, requestedAt) })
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
		selected, err := a.selected.FilterHeads(ctx, heads, a.isBackfill && !a.isResumed)
		if err == nil {
			err = a.comparePage(ctx, selected, !isLast)
		}
		if err != nil {
			return err
		}
		if a.sweepCursor, a.hasMore = page.Cursor, !isLast; isLast {
			a.recordComparison(a.sweptAt, sweepStorageInterval) // Until now, the streams could deliver its new accounts.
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
	if !isAnswering || !hostclient.MayBeUnsupported(err, hostclient.MaxExtensionFailures) {
		return false
	}
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return !isResponse || response.Status != refused.Status || hostapi.IsUnsupported(err) && a.sweepCursor != ""
}

// endSweepIfOverdue gives up on a page that keeps failing. The cursor is opaque, so only the directory can name the later accounts.
func (a *auditor) endSweepIfOverdue(now time.Time) {
	delay := failingPageIntervals * a.owner.env.AuditInterval
	if !a.sweepDeadline.IsZero() {
		if now.Before(a.sweepDeadline) {
			return
		}
		a.owner.env.WithLock(func() {
			delay = max(delay, time.Duration(a.host.AccountCount-int64(len(a.swept)))*accountCheckInterval)
		})
		a.finishListed(a.swept, true)
		a.sweepCursor, a.swept = "", nil
	}
	a.sweepDeadline = now.Add(delay)
}
