package audit

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// A standard host lists no deleted account, and a reinstalled host none that it has lost. So a complete
// listing is compared with the directory, and the stored accounts that it omits are checked.

// OmissionScanPauseFactor keeps the scans of the directory to a twentieth of one processor.
const OmissionScanPauseFactor = 19

// accountSet holds hashes of DIDs. It is sorted after compact.
type accountSet []uint64

var accountHashSeed = maphash.MakeSeed()

func hashAccount(did ids.DID) uint64 { return maphash.String(accountHashSeed, string(did)) }

func (s accountSet) compact() accountSet {
	slices.Sort(s)
	return slices.Compact(s)
}

func (s accountSet) contains(did ids.DID) bool {
	_, found := slices.BinarySearch(s, hashAccount(did))
	return found
}

// collectListed adds a page of a complete listing to listed, without the accounts that are not the host's.
func (a *auditor) collectListed(listed accountSet, heads []hostapi.Head) accountSet {
	for _, head := range heads {
		if id, _ := a.owner.env.Identities.Lookup(head.DID); id.Host == a.host.URL {
			if len(listed) == cap(listed) { // A listing may repeat accounts without end.
				listed = listed.compact()
				listed = slices.Grow(listed, len(listed))
			}
			listed = append(listed, hashAccount(head.DID))
		}
	}
	return listed
}

// finishListed ends a complete listing or a partial sweep, and requests a scan if it may lack accounts. The cursor is stored after that.
func (a *auditor) finishListed(listed accountSet, isPartial bool) {
	listed = listed.compact()
	audit, state := a.owner, &a.host.Audit
	audit.env.WithLock(func() {
		// The count may lack the latest sign-ups, so it spares only a listing that will be repeated.
		if state.HasPartialSweep = isPartial; isPartial || int64(len(listed)) != a.host.AccountCount || !a.host.IsStandard || a.host.Confirmation.IsStale {
			audit.listings[a.host], state.HasOmissions = listed, state.HasOmissions || !state.IsComplete
			if state.ListingCount++; state.NewAccounts == nil { // Otherwise the scan of an earlier listing may still need them.
				state.NewAccounts = make(map[ids.DID]int)
			}
			span := state.Cursor.OpenSpan(a.storedCursor)
			span.OpenedAt, state.RetainedSpans = state.CompletedAt, append(state.RetainedSpans, span)
			audit.listingsWake.Notify()
		} else {
			state.CheckedOmissions = nil
		}
	})
}

func (u *Audit) runOmissionScans(ctx context.Context) error {
	for {
		select {
		case <-u.listingsWake:
		case <-ctx.Done():
			return ctx.Err()
		}
		var hosts []*peer.Host
		var spans []*resumestate.Span
		listings, startedAt := make(map[string]accountSet), time.Now()
		u.env.WithLock(func() {
			for h, listed := range u.listings {
				hosts, listings[h.URL] = append(hosts, h), listed
				maps.DeleteFunc(h.Audit.CheckedOmissions, func(did ids.DID, _ struct{}) bool { return listed.contains(did) })
				maps.DeleteFunc(h.Audit.NewAccounts, func(_ ids.DID, listingCount int) bool { return listingCount < h.Audit.ListingCount })
				spans, h.Audit.RetainedSpans = append(spans, h.Audit.RetainedSpans...), nil
			}
			clear(u.listings)
		})
		if err := cmp.Or(u.checkOmitted(ctx, listings), ctx.Err()); err != nil {
			return err
		}
		u.env.WithLock(func() {
			for _, h := range hosts {
				h.Audit.HasOmissions = false
				if _, hasLaterListing := u.listings[h]; !hasLaterListing {
					h.Audit.NewAccounts = nil
				}
			}
			for _, span := range spans {
				u.Output.FinishAfterAll(repostate.ResumeStateEntry{}, resumestate.Token{Span: span})
			}
		})
		if err := syncutil.Sleep(ctx, OmissionScanPauseFactor*time.Since(startedAt), nil); err != nil {
			return err
		}
	}
}

// checkOmitted asks the hosts about each stored account that is missing from the listing of its host.
func (u *Audit) checkOmitted(ctx context.Context, listings map[string]accountSet) error {
	if len(listings) == 0 {
		return nil
	}
	return u.env.ScanIdentities(ctx, func(identities []identity.Identity) error { return u.checkOmittedIdentities(listings, identities) })
}

func (u *Audit) checkOmittedIdentities(listings map[string]accountSet, identities []identity.Identity) error {
	var omitted []ids.DID
	for _, id := range identities {
		if listed, hasListing := listings[id.Host]; hasListing && !listed.contains(id.DID) {
			omitted = append(omitted, id.DID)
		}
	}
	return u.Repos.Update(omitted, func(_ int, entry *repotable.Entry, now time.Time) {
		if u.recordOmission(entry) {
			entry.RequestCheck(now, true)
		}
	})
}

// recordOmission reports whether the omission of the entry's account calls for a check.
func (u *Audit) recordOmission(entry *repotable.Entry) bool {
	if h := u.Peers.ByURL[entry.GetHostURL()]; h != nil && h.Audit.HasPartialSweep {
		return u.Limiter.AdmitAccount(h, entry)
	}
	head, h := &entry.Head, u.Peers.ByID[entry.Head.Host]
	switch {
	case h != nil && h.Audit.NewAccounts[entry.DID] > 0:
		return false
	case !head.Exists() || head.Active():
		return head.Exists()
	case h == nil || !h.IsStandard || head.State == repostate.AwaitingHost:
		return false
	case head.Status == repostate.StatusDeleted:
		return head.Commit.Defined()
	}
	// Some hosts list no inactive account, so each is checked only once.
	_, isChecked := h.Audit.CheckedOmissions[entry.DID]
	if h.Audit.CheckedOmissions == nil {
		h.Audit.CheckedOmissions = make(map[ids.DID]struct{})
	}
	h.Audit.CheckedOmissions[entry.DID] = struct{}{}
	return !isChecked
}

// checkLegacyAccounts asks the hosts about the accounts that an earlier release has stored on a relay's word alone.
func (u *Audit) checkLegacyAccounts(context.Context) error {
	var dids []ids.DID
	err := u.env.ScanResumeState(resumestate.LegacyUnlistedPrefix, func(name string, _ []byte) error {
		dids = append(dids, ids.DID(name))
		return nil
	})
	err = cmp.Or(err, u.Repos.Update(dids, func(_ int, entry *repotable.Entry, now time.Time) { entry.RequestCheck(now, true) }))
	if err == nil {
		u.env.WithLock(func() {
			for _, did := range dids { // Each key is deleted after its repair marker is stored.
				u.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.LegacyUnlistedPrefix + string(did)}, nil)
			}
		})
	}
	return err
}
