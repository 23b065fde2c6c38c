package reposync

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
)

// A standard host lists no deleted account, and a reinstalled host none that it has lost. So a complete
// listing is compared with the directory, and the stored accounts that it omits are checked.

// omissionScanPauseFactor keeps the scans of the directory to a twentieth of one processor.
const omissionScanPauseFactor = 19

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
		if id, _ := a.engine.mirror.Lookup(head.DID); id.Host == a.host.url {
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
	audit, state := a.engine.audit, &a.host.audit
	audit.withLock(func() {
		// The count may lack the latest sign-ups, so it spares only a listing that will be repeated.
		if state.hasPartialSweep = isPartial; isPartial || int64(len(listed)) != a.host.accountCount || !a.host.isStandard || a.host.confirmation.isStale {
			audit.listings[a.host], state.hasOmissions = listed, state.hasOmissions || !state.isComplete
			span := state.cursor.openSpan(a.storedCursor)
			span.openedAt, state.heldSpans = state.completedAt, append(state.heldSpans, span)
			audit.listingsWake.Notify()
		} else {
			state.checkedOmissions = nil
		}
	})
}

func (u *headAudit) runOmissionScans(ctx context.Context) error {
	for {
		select {
		case <-u.listingsWake:
		case <-ctx.Done():
			return ctx.Err()
		}
		var hosts []*host
		var spans []*cursorSpan
		listings, startedAt := make(map[string]accountSet), time.Now()
		u.withLock(func() {
			for h, listed := range u.listings {
				hosts, listings[h.url] = append(hosts, h), listed
				maps.DeleteFunc(h.audit.checkedOmissions, func(did ids.DID, _ struct{}) bool { return listed.contains(did) })
				spans, h.audit.heldSpans = append(spans, h.audit.heldSpans...), nil
			}
			clear(u.listings)
		})
		if err := cmp.Or(u.checkOmitted(listings), ctx.Err()); err != nil {
			return err
		}
		u.withLock(func() {
			for _, h := range hosts {
				h.audit.hasOmissions = false
			}
			for _, span := range spans {
				u.output.queueOutput(&outputItem{entry: &repoEntry{}, receipt: receipt{span: span}}, true)
			}
		})
		if err := syncutil.Sleep(ctx, omissionScanPauseFactor*time.Since(startedAt), nil); err != nil {
			return err
		}
	}
}

// checkOmitted asks the hosts about each stored account that is missing from the listing of its host.
func (u *headAudit) checkOmitted(listings map[string]accountSet) error {
	for seq, hasMore := int64(0), len(listings) > 0; hasMore && u.ctx.Err() == nil; {
		identities, nextSeq, err := u.mirror.ChangesSince(seq, identityPageSize)
		if err != nil {
			return fmt.Errorf("read identities after seq=%d: %w", seq, err)
		}
		seq, hasMore = nextSeq, len(identities) == identityPageSize
		if err := u.checkOmittedIdentities(listings, identities); err != nil {
			return err
		}
	}
	for after := ids.DID(""); len(listings) > 0 && u.ctx.Err() == nil; {
		identities, err := u.mirror.ListWebIdentities(after, identityPageSize)
		if err != nil {
			return fmt.Errorf("read did:web identities after %q: %w", after, err)
		}
		if err := u.checkOmittedIdentities(listings, identities); err != nil || len(identities) < identityPageSize {
			return err
		}
		after = identities[len(identities)-1].DID
	}
	return nil
}

func (u *headAudit) checkOmittedIdentities(listings map[string]accountSet, identities []identity.Identity) error {
	var omitted []ids.DID
	for _, id := range identities {
		if listed, hasListing := listings[id.Host]; hasListing && !listed.contains(id.DID) {
			omitted = append(omitted, id.DID)
		}
	}
	return u.updateRepos(omitted, func(_ int, entry *repoEntry, now time.Time) {
		if u.noteOmission(entry) {
			entry.RequestCheck(now, true)
		}
	})
}

// noteOmission reports whether the omission of the entry's account calls for a check.
func (u *headAudit) noteOmission(entry *repoEntry) bool {
	if h := u.hosts.byURL[entry.GetHostURL()]; h != nil && h.audit.hasPartialSweep {
		return u.hosts.admitAccount(h, entry)
	}
	head, h := &entry.Head, u.hosts.byID[entry.Head.Host]
	switch {
	case !head.Exists() || head.Active():
		return head.Exists()
	case h == nil || !h.isStandard || head.State == repostate.AwaitingHost:
		return false
	case head.Status == repostate.StatusDeleted:
		return head.Commit.Defined()
	}
	// Some hosts list no inactive account, so each is checked only once.
	_, isChecked := h.audit.checkedOmissions[entry.DID]
	if h.audit.checkedOmissions == nil {
		h.audit.checkedOmissions = make(map[ids.DID]struct{})
	}
	h.audit.checkedOmissions[entry.DID] = struct{}{}
	return !isChecked
}

// checkLegacyAccounts asks the hosts about the accounts that an earlier release has stored on a relay's word alone.
func (u *headAudit) checkLegacyAccounts(context.Context) error {
	var dids []ids.DID
	err := u.scanCheckpoint(legacyUnlistedPrefix, func(name string, _ []byte) error {
		dids = append(dids, ids.DID(name))
		return nil
	})
	err = cmp.Or(err, u.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) { entry.RequestCheck(now, true) }))
	if err == nil {
		u.withLock(func() {
			for _, did := range dids { // Each key is deleted after its repair marker is stored.
				u.output.queueAfterAll(repostate.CheckpointEntry{Key: legacyUnlistedPrefix + string(did)}, nil)
			}
		})
	}
	return err
}
