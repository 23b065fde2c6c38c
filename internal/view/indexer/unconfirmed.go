package indexer

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxUnfetchedClaims take about 10 MB. With more, every unknown handle is unconfirmed.
	maxUnfetchedClaims      = 100_000
	claimsPageSize          = 1000
	unconfirmedPollInterval = 250 * time.Millisecond
)

// isUnconfirmed returns the value of result.IsUnconfirmed, in the state that has the given set.
func (x *Indexer) isUnconfirmed(unconfirmed repostate.Unconfirmed, query *viewstate.Query, result *viewstate.Result) bool {
	switch {
	case unconfirmed.IsEmpty():
		return false
	case result.Account != nil:
		return unconfirmed.Contains(result.Account.DID, repostate.NewHostID(result.Account.Host), true)
	case query.Kind == viewstate.QueryAccount:
		return x.isUnfetched(unconfirmed, query.DID)
	case query.Kind == viewstate.QueryHandle && unconfirmed.HasUnfetched():
		claimants, isComplete := x.unfetchedClaims.listClaimants(query.Key)
		return !isComplete || slices.ContainsFunc(claimants, func(did ids.DID) bool { return x.isUnfetched(unconfirmed, did) })
	}
	return false
}

// isUnfetched reports whether an account that is not stored may exist.
func (x *Indexer) isUnfetched(unconfirmed repostate.Unconfirmed, did ids.DID) bool {
	if identity, found := x.directoryReplica.Lookup(did); found {
		return unconfirmed.Contains(did, repostate.NewHostID(identity.Host), false)
	}
	return x.unfetchedClaims.unknownAccounts.IsUnconfirmed(unconfirmed, x.directoryReplica.Resolver(), did) || unconfirmed.HasUnfetched() && x.directoryReplica.Ready() != nil
}

// newHostPolicyCheck returns a function that reports whether an operator has ever set a host's policy, and if so the
// digest of unconfirmed. It reads the store at most once, and is for one goroutine. A reversed policy counts, because
// a retained state may precede the reversal.
func (x *Indexer) newHostPolicyCheck(unconfirmed repostate.Unconfirmed) func() (bool, uint32) {
	var isRead, hasPolicies bool
	var digest uint32
	return func() (bool, uint32) {
		if !isRead {
			entries, err := repostore.ScanResumeState(x.group.Store(), reposync.HostPolicyPrefix, string(store.PrefixEnd([]byte(reposync.HostPolicyPrefix))), 1)
			if isRead, hasPolicies = true, len(entries) > 0 || err != nil; hasPolicies {
				digest = unconfirmed.ComputeDigest()
			}
		}
		return hasPolicies, digest
	}
}

// withholdUnconfirmed runs before a state is served that may be old, or that is from another partition.
func (s *session) withholdUnconfirmed(ctx context.Context) error {
	unconfirmed, err := repostore.LoadUnconfirmed(s.indexer.group.Store())
	if err != nil || unconfirmed.IsEmpty() {
		return err
	}
	return s.updateWithholding(ctx, unconfirmed, true)
}

// revealConfirmed reverses withholdUnconfirmed for each account that the engine confirms, and repeats it for a host
// that is no longer declared gone.
func (s *session) revealConfirmed(ctx context.Context) error {
	for previous := repostate.Unconfirmed(nil); ; {
		unconfirmed, err := repostore.LoadUnconfirmed(s.indexer.group.Store())
		if err == nil && unconfirmed.AddsStaleHost(previous) {
			err = s.updateWithholding(ctx, unconfirmed, true)
		}
		if err == nil && !bytes.Equal(unconfirmed, previous) {
			previous, err = unconfirmed, s.updateWithholding(ctx, unconfirmed, false)
		}
		if err := cmp.Or(err, syncutil.Sleep(ctx, unconfirmedPollInterval, nil)); err != nil {
			return err
		}
	}
}

func (s *session) updateWithholding(ctx context.Context, unconfirmed repostate.Unconfirmed, isWithheld bool) error {
	for after := ids.DID(""); ; {
		withholding, err := repostore.FindWithholding(s.indexer.group.Store(), unconfirmed, isWithheld, after)
		if err != nil || len(withholding.DIDs) == 0 {
			return err
		}
		if err := s.executeControl(ctx, repostore.Control{Withholding: withholding}); err != nil {
			return err
		}
		after = withholding.DIDs[len(withholding.DIDs)-1]
	}
}

// unlistOverdueAccounts removes the entries of each account whose new host does not answer in time.
func (s *session) unlistOverdueAccounts(ctx context.Context) error {
	for syncutil.Sleep(ctx, unconfirmedPollInterval, nil) == nil {
		if dids := s.indexer.machine.ListOverdueAccounts(time.Now()); len(dids) > 0 && s.indexer.hasFormat7() {
			if err := s.executeControl(ctx, repostore.Control{Superseded: dids}); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// maintainWithheldKeys runs on every member.
func (x *Indexer) maintainWithheldKeys(ctx context.Context) error {
	for syncutil.Sleep(ctx, unconfirmedPollInterval, nil) == nil {
		metadata, err := x.loadMetadata(x.group.Store())
		if err == nil && metadata.IsPublished {
			err = x.machine.UpdateWithheldKeys(x.group.Store(), time.Now())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unfetchedClaims has the handles that the directory names for accounts that are not stored.
type unfetchedClaims struct {
	unknownAccounts reposync.UnknownAccounts // Those that the directory does not name.

	mutex      sync.Mutex
	claimants  map[string][]ids.DID // Only trackUnfetchedClaims changes it, so that reads it without the mutex.
	isComplete bool
}

func (c *unfetchedClaims) listClaimants(handle string) (dids []ids.DID, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.claimants[handle], c.isComplete
}

func (c *unfetchedClaims) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// trackUnfetchedClaims follows the directory while the partition serves and some host has unfetched
// accounts, so that one unreachable host does not make every unknown handle unavailable.
func (x *Indexer) trackUnfetchedClaims(ctx context.Context) error {
	claims := &x.unfetchedClaims
	claims.update(func() { claims.claimants = make(map[string][]ids.DID) })
	for seq, delay := int64(0), time.Duration(0); syncutil.Sleep(ctx, delay, nil) == nil; {
		delay = unconfirmedPollInterval
		unconfirmed, err := repostore.LoadUnconfirmed(x.group.Store())
		if err != nil {
			return err
		}
		if !x.isCurrent.Load() || !unconfirmed.HasUnfetched() || x.directoryReplica.Ready() != nil || !x.pruneUnfetchedClaims() {
			claims.update(func() { claims.isComplete = false })
			continue
		}
		identities, nextSeq, err := x.directoryReplica.ChangesSince(seq, claimsPageSize)
		if err != nil {
			return err
		}
		for _, identity := range identities {
			if dids := claims.claimants[identity.Handle]; identity.Handle != "" && x.isUnstored(identity.DID) && !slices.Contains(dids, identity.DID) {
				claims.update(func() { claims.claimants[identity.Handle] = append(dids, identity.DID) })
			}
		}
		if seq = nextSeq; len(identities) == claimsPageSize {
			delay = 0
		}
		claims.update(func() { claims.isComplete = delay > 0 })
	}
	return nil
}

// pruneUnfetchedClaims checks a random page of claims, and reports whether another page fits.
func (x *Indexer) pruneUnfetchedClaims() (hasCapacity bool) {
	claims, remainingCount := &x.unfetchedClaims, claimsPageSize
	for handle, dids := range claims.claimants {
		if !slices.ContainsFunc(dids, x.isUnstored) {
			claims.update(func() { delete(claims.claimants, handle) })
		} else if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return len(claims.claimants) < maxUnfetchedClaims
}

// isUnstored is also true if the store fails, which stops the member.
func (x *Indexer) isUnstored(did ids.DID) bool {
	head, _ := x.machine.LoadHead(x.group.Store(), did)
	return !head.Exists()
}
