package reposync

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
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

// collectListed adds a page of a complete listing, without the accounts that are not the host's.
func (a *auditor) collectListed(heads []hostapi.Head) {
	for _, head := range heads {
		if id, _ := a.engine.mirror.Lookup(head.DID); id.Host == a.host.url {
			if len(a.listed) == cap(a.listed) { // A listing may repeat accounts without end.
				a.listed = a.listed.compact()
				a.listed = slices.Grow(a.listed, len(a.listed))
			}
			a.listed = append(a.listed, hashAccount(head.DID))
		}
	}
}

// finishListed ends a complete listing, and requests a scan if it lacks accounts.
func (a *auditor) finishListed() {
	listed, audit := a.listed.compact(), a.engine.audit
	a.listed = nil
	audit.withLock(func() {
		// The count may lack the latest sign-ups, so it spares only a listing that will be repeated.
		if int64(len(listed)) != a.host.accountCount || !a.host.isStandard || a.host.confirmation.isStale {
			audit.listings[a.host], a.host.audit.hasOmissions = listed, a.host.audit.hasOmissions || !a.host.audit.isComplete
			audit.listingsWake.notify()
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
		listings, startedAt := make(map[string]accountSet), time.Now()
		u.withLock(func() {
			for h, listed := range u.listings {
				hosts, listings[h.url] = append(hosts, h), listed
			}
			clear(u.listings)
		})
		if err := u.checkOmitted(listings); err != nil {
			return err
		}
		u.withLock(func() {
			for _, h := range hosts {
				h.audit.hasOmissions = false
			}
		})
		if err := sleep(ctx, omissionScanPauseFactor*time.Since(startedAt), nil); err != nil {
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
		if listed, hasListing := listings[id.Host]; hasListing {
			if _, isListed := slices.BinarySearch(listed, hashAccount(id.DID)); !isListed {
				omitted = append(omitted, id.DID)
			}
		}
	}
	return u.updateRepos(omitted, func(_ int, entry *repoEntry, now time.Time) {
		if entry.head.Exists() && entry.head.Active() {
			entry.requestCheck(now, true)
		}
	})
}
