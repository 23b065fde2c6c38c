package recovery

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// MethodGetRecovery is the administration query that returns a Report.
const MethodGetRecovery = "social.mumble.admin.getRecovery"

// Report describes the last recovery, and lists what recoveries have not brought back.
type Report struct {
	Phase     Phase     `json:"phase"`
	Cause     Cause     `json:"cause,omitempty"`
	StartedAt time.Time `json:"startedAt,omitzero"`
	// PendingPeers are the relays and views that may still have commits.
	PendingPeers []string `json:"pendingPeers,omitempty"`
	// IncompleteAccounts lack commits, and are hidden until their owner imports an export or activates them.
	IncompleteAccounts []ids.DID `json:"incompleteAccounts,omitempty"`
	// RecreatedAccounts were missing from the state, so they have lost everything but their repository.
	RecreatedAccounts []ids.DID `json:"recreatedAccounts,omitempty"`
	// GivenUpAccounts were created, or moved here, after the time of a restore, and are absent.
	GivenUpAccounts []ids.DID     `json:"givenUpAccounts,omitempty"`
	LostCommits     []LostCommits `json:"lostCommits,omitempty"`
}

// LostCommits holds the revisions that an account's history has skipped.
type LostCommits struct {
	DID  ids.DID            `json:"did"`
	Revs []hostapi.RevRange `json:"revs"`
}

// getRecovery answers from this member's state, so that it works during a recovery.
func (s *Service) getRecovery(w http.ResponseWriter, _ *http.Request) error {
	stored, recordErr := s.readRecord()
	report := Report{Phase: stored.Phase, Cause: stored.Cause, StartedAt: stored.StartedAt}
	if s.Store.IsSuperseded() {
		report.Phase = PhaseSuperseded
	}
	peerURLs := joinURLs(s.relayURLs, stored.FormerRelayURLs)
	if s.viewURL != "" {
		peerURLs = append(peerURLs, s.viewURL)
	}
	report.PendingPeers = stored.listUncompared(peerURLs)
	incomplete, incompleteErr := s.Store.ListIncomplete()
	skipping, skippingErr := s.Store.ListAccountsWithLostRevs()
	recreated, err := s.Store.ListDIDs(buildRecreatedKey(""))
	report.RecreatedAccounts, err = recreated, errors.Join(recordErr, incompleteErr, skippingErr, err)
	givenUp, givenUpErr := s.Store.ListDIDs(buildGivenUpKey(""))
	report.GivenUpAccounts, err = slices.DeleteFunc(givenUp, func(did ids.DID) bool {
		account := s.Store.GetRepo(did)
		return account != nil && !isGivenUpAccount(account)
	}), errors.Join(err, givenUpErr)
	for _, did := range incomplete {
		if account := s.Store.GetRepo(did); account.IsDesynchronized() {
			report.IncompleteAccounts = append(report.IncompleteAccounts, did)
		}
	}
	for _, did := range skipping {
		revs, readErr := s.Store.ReadLostRevs(did)
		report.LostCommits, err = append(report.LostCommits, LostCommits{DID: did, Revs: revs}), errors.Join(err, readErr)
	}
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, report)
}
