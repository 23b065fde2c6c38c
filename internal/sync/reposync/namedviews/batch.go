package namedviews

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	pollInterval = 20 * time.Millisecond
	// The views have baseRepairTime, plus repairTimePerAccount, to start the repairs of a batch. A later round repeats the others.
	baseRepairTime       = 20 * time.Second
	repairTimePerAccount = 100 * time.Millisecond
	// A view rebuilds a repository's tree before it sends the first byte. The views that offer an account share
	// minHeaderTimeout for that, which doubles after each has failed, up to maxHeaderDoublings times.
	minHeaderTimeout   = time.Minute
	maxHeaderDoublings = 5
)

// importBatch returns once each account is at least at its offer, or has been left to its host and to a later round.
func (r *round) importBatch(ctx context.Context, dids []ids.DID) error {
	offers, err := r.collectOffers(ctx, dids)
	if err != nil {
		return err
	}
	// Each view gets one attempt. The additional one covers a brief failure of a single view.
	for range len(r.Views) + 1 {
		var started []ids.DID
		err := r.Repos.Update(dids, func(index int, entry *repotable.Entry, now time.Time) {
			if h, offered := r.hosts[entry.GetHostURL()], &offers[index]; h != nil && len(offered.views) > 0 {
				if h.hasAccounts = true; r.needsOffer(entry, h, offered) {
					r.startRepair(entry, offered, now)
					started, offered.isImported = append(started, entry.DID), offered.isImported || entry.Head.Rev <= offered.Rev
				}
			}
		})
		if err == nil {
			err = r.waitForRepairs(ctx, started)
		}
		if err != nil {
			return err
		}
		if len(started) == 0 {
			break
		}
	}
	return r.Repos.Update(dids, func(index int, entry *repotable.Entry, now time.Time) {
		imported, h := r.hosts[entry.GetHostURL()], r.Peers.ByURL[entry.GetHostURL()]
		if imported != nil && len(offers[index].views) > 0 && !entry.Head.Exists() {
			imported.isIncomplete = true
		}
		// A view that is behind an old disk is not current either.
		isConfirmed := offers[index].isReachedBy(&entry.Head) && (!offers[index].Active || offers[index].Rev == entry.Head.Rev || offers[index].isImported)
		if imported != nil && imported.isFirstImport && h != nil && h.Confirmation.IsStale && entry.Head.Exists() && !isConfirmed {
			r.Repos.Unconfirmed[entry.DID] = struct{}{}
			entry.RequestCheck(now, true)
		}
		if _, isUnconfirmed := r.Repos.Unconfirmed[entry.DID]; imported != nil && (isUnconfirmed || !entry.Head.Exists()) {
			imported.hasUnknownAccounts = true
			imported.isIncomplete = imported.isIncomplete || isUnconfirmed || offers[index].isWithheld
		}
	})
}

// needsOffer reports whether a view should answer in place of the entry's host. The engine's mutex is held.
func (r *round) needsOffer(entry *repotable.Entry, imported *importedHost, offered *offer) bool {
	h, stored := r.Peers.ByURL[entry.GetHostURL()], &entry.Head // A dormant host is nil.
	_, isUnconfirmed := r.Repos.Unconfirmed[entry.DID]
	switch {
	case entry.NamedView.Host != nil || h != nil && h.Policy.Banned:
		return false
	case imported.isFirstImport:
		return h != nil && h.NeedsImport() && !offered.isReachedBy(stored)
	case h != nil && h.Audit.LastError == nil: // The host has listed the account, so only content is taken from a view.
		_, hasFailed := r.Repairs.ListFailed(h)[entry]
		return hasFailed && offered.Active && (!stored.Exists() || isUnconfirmed && offered.Rev > stored.Rev)
	case !stored.Exists():
		return true
	case isUnconfirmed:
		return !entry.IsErasedAhead() && (!offered.Active || offered.Rev >= stored.Rev)
	default:
		return imported.comparesAll && offered.Active && offered.Rev > stored.Rev
	}
}

// startRepair gives the entry's repair to the next view that has offered it. A view's answer can end a repair that the
// host's cursor has already passed, so the host is asked again afterwards: by a complete listing if it is failing, and
// otherwise by a check. Each sweep of a standard host is complete anyway. The engine's mutex is held.
func (r *round) startRepair(entry *repotable.Entry, offered *offer, now time.Time) {
	h, startCount := r.Peers.ByURL[entry.GetHostURL()], entry.NamedView.StartCount
	hasCursor := h != nil && !h.IsStandard
	if hasCursor && h.Audit.LastError != nil && !h.Audit.NeedsRelisting {
		h.Audit.NeedsRelisting = true
		r.Output.Finish(resumestate.Token{Span: h.Audit.Cursor.OpenSpan("")})
	}
	_, isUnconfirmed := r.Repos.Unconfirmed[entry.DID]
	viewCount := len(offered.views)
	entry.NamedView = repotable.NamedView{
		Host: offered.views[startCount%viewCount], Epoch: entry.Identity.Epoch, StartCount: startCount + 1,
		IsHeadUnconfirmed: isUnconfirmed || h != nil && h.Confirmation.IsStale, NeedsHostCheck: hasCursor && h.Audit.LastError == nil,
		HeaderTimeout: minHeaderTimeout << min(startCount/viewCount, maxHeaderDoublings) / time.Duration(viewCount),
	}
	if offered.Active && !entry.Head.Exists() && entry.GetAttempts() == 0 && !offered.hasLostRevs {
		entry.ObserveStandardListing(repostate.StatusActive, offered.Rev, offered.Commit, now)
	} else {
		entry.RetryNow(now)
	}
}

// waitForRepairs returns once the views have ended the repairs of dids, or at a deadline that they cannot extend. The
// repairs without a request in progress then return to their hosts.
func (r *round) waitForRepairs(ctx context.Context, dids []ids.DID) error {
	for deadline := time.Now().Add(baseRepairTime + time.Duration(len(dids))*repairTimePerAccount); len(dids) > 0 && time.Now().Before(deadline); {
		if err := syncutil.Sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
		r.Env.WithLock(func() {
			previousCount := len(dids)
			dids = slices.DeleteFunc(dids, func(did ids.DID) bool {
				entry := r.Repos.Entries[did]
				return entry == nil || entry.NamedView.Host == nil
			})
			if len(dids) < previousCount {
				r.noteProgress(0, 0)
			}
		})
	}
	return r.Repos.Update(dids, func(_ int, entry *repotable.Entry, _ time.Time) {
		if entry.GetStepInFlight() == repostate.StepNone {
			entry.NamedView.HasFailed = true
		}
	})
}
