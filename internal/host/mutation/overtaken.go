package mutation

import (
	"errors"
	"net/http"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/storage/replication"
)

// checkNotOvertaken has r sent again, once its client is known to wait, if the account has changed since the last such
// check: the client may have abandoned r and made that change. r must have been read, and have had no effect yet.
// A change that r could undo must set commit.Change.IsAssignment if it changes nothing. See journal/bugs/abandoned-request-undoes-account-change.md.
func (m *Mutator) checkNotOvertaken(r *http.Request, current *state.Repo) error {
	// A wait behind an earlier change of the account can take as long as the archive, and overtakes nothing.
	if m.committer.CheckAccountOvertaken(current, replication.GetConfirmedSeq(r), ReadTicket(r)) == nil && !daemon.HasClientDisconnected(r.Context()) {
		return nil
	}
	return m.RefuseOvertaken(r)
}

// RefuseOvertaken returns the error that has r sent again after another check of its client.
func (m *Mutator) RefuseOvertaken(r *http.Request) error {
	m.authenticator.Proofs.ReleaseProof(r)
	return &replication.OvertakenError{Ticket: m.committer.IssueTicket(ReadTicket(r)).String()}
}

// ReleaseProofForRetry returns err. If that has r sent again, the next attempt can use the same DPoP proof.
func (m *Mutator) ReleaseProofForRetry(r *http.Request, err error) error {
	if errors.Is(err, replication.ErrNotLeader) {
		m.authenticator.Proofs.ReleaseProof(r)
	}
	return err
}

// CountRequest takes count units of the limit of did, unless this attempt of r repeats an overtaken one. It must precede
// every check that can refuse r as overtaken.
func CountRequest(r *http.Request, limiter *ratelimit.Limiter, did ids.DID, count int) error {
	if replication.GetTicket(r) != "" {
		return nil
	}
	return limiter.Take(string(did), count)
}

// ReadTicket returns the ticket of the last RefuseOvertaken of r.
func ReadTicket(r *http.Request) commit.Ticket {
	return commit.ParseTicket(replication.GetTicket(r))
}

// ExtendReservation is Committer.ExtendReservation for a slow step of r that precedes checkNotOvertaken.
func (m *Mutator) ExtendReservation(r *http.Request, did ids.DID) (resume func()) {
	return m.committer.ExtendReservation(did, ReadTicket(r))
}
