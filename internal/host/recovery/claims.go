package recovery

import (
	"context"
	"maps"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// A consumer that the host does not know can have the only copy of a commit. It names its revision in getHeads, and the
// host signs above that. Anyone can send such a claim, so it causes at most one empty commit for each account and recovery.
// Until then the response marks the head as provisional, because a new key would otherwise take the consumer back to it.

// maxClaimCount bounds record.ClaimedRevs. With more claims, every head is signed again.
const maxClaimCount = 1000

// SelectNewClaims returns those of knownRevs that can be from a lost history, and that the record lacks.
func (s *Service) SelectNewClaims(knownRevs []hostapi.KnownRev) (claims []hostapi.KnownRev, err error) {
	stored, err := s.readRecord()
	if err != nil || stored.Cause == "" || stored.Unreturned.IsSeen {
		return nil, err
	}
	for _, known := range knownRevs {
		if known.Rev > stored.ClaimedRevs[known.DID] && s.mayHaveLost(stored, known.DID, known.Rev) {
			claims = append(claims, known)
		}
	}
	return claims, nil
}

// MayLackRev reports whether rev is above the head of account, and precedes a start at which the state may have been old.
func (s *Service) MayLackRev(account *state.Repo, rev ids.TID) (bool, error) {
	if rev <= getStoredRev(account) {
		return false, nil
	}
	if check := s.diskCheck.Load(); check != nil && rev.Time().Before(check.startedAt) {
		return true, nil
	}
	stored, err := s.readRecord() // After diskCheck, which repeatDiskCheck clears once the record has its start.
	return err == nil && stored.Cause != "" && rev <= stored.getLastLostRev(), err
}

// mayHaveLost reports whether rev is above the head of an active account, and both precede the recovery.
func (s *Service) mayHaveLost(stored record, did ids.DID, rev ids.TID) bool {
	account := s.Store.GetRepo(did)
	return account != nil && account.Status() == "" && account.Phase() == handover.Active && getStoredRev(account) < rev && rev <= stored.getLastLostRev()
}

// RecordClaims runs on the leader, and stores a result of SelectNewClaims for CompleteRecovery.
func (s *Service) RecordClaims(ctx context.Context, claims []hostapi.KnownRev) error {
	_, err := s.updateRecord(ctx, nil, func(r record) record { return r.noteClaims(claims) })
	return err
}

func (r record) noteClaims(claims []hostapi.KnownRev) record {
	claimedRevs := make(map[ids.DID]ids.TID)
	maps.Copy(claimedRevs, r.ClaimedRevs)
	for _, claim := range claims {
		claimedRevs[claim.DID] = max(claimedRevs[claim.DID], claim.Rev)
	}
	if r.ClaimedRevs = claimedRevs; len(claimedRevs) > maxClaimCount {
		r.ClaimedRevs, r.Unreturned.IsSeen = nil, true
	}
	return r
}

// supersedeClaims signs above each of stored.ClaimedRevs that no peer has returned. It keeps the claims that arrive meanwhile.
func (s *Service) supersedeClaims(ctx context.Context, stored record) error {
	if len(stored.ClaimedRevs) == 0 {
		return nil
	}
	for did, rev := range stored.ClaimedRevs {
		account, lostRev := s.Store.GetRepo(did), rev
		if account == nil || account.IsFenced() {
			continue
		}
		if getStoredRev(account) < rev {
			lostRev = stored.getLastLostRev() // Another consumer may have a later one.
		} else if !s.newComparison(stored).hasSkipped(account, rev) {
			continue
		}
		if err := s.signAbove(did, lostRev); err != nil {
			return err
		}
		s.Logger.Error("a consumer reports a revision of the account that no peer has returned, so acknowledged writes may be lost", "did", did, "claimedRev", rev)
	}
	_, err := s.updateRecord(ctx, nil, func(r record) record {
		r.ClaimedRevs = maps.Clone(r.ClaimedRevs)
		maps.DeleteFunc(r.ClaimedRevs, func(did ids.DID, rev ids.TID) bool { return rev <= stored.ClaimedRevs[did] })
		return r
	})
	return err
}
