package backend

import (
	"net/http"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// CheckNotOvertaken has r sent again, once its client is known to wait, if the account has changed since the last such
// check: the client may have abandoned r and made that change. r must have been read, and have had no effect yet.
// A change that r could undo must emit an event even if it changes nothing. See journal/abandoned-request-undoes-account-change.md.
func (b *Backend) CheckNotOvertaken(r *http.Request, current *state.Repo) error {
	if r.Method == http.MethodGet || !b.Committer.HasAccountChangedAfter(current, replication.GetConfirmedSeq(r)) {
		return nil
	}
	b.Auth.Proofs.ReleaseProof(r)
	return replication.ErrNotLeader
}
