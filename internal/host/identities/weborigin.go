package identities

import (
	"context"
	"encoding/json"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
)

// A web cache can return the did:web document that preceded an account's arrival, and its owner can publish that document
// again. Only the host that it names can distinguish the two. See journal/bugs/cached-document-fences-account.md.

// webOriginTimeout bounds the request to that host, during which the account's lock is held.
const webOriginTimeout = 2 * time.Second

// webOrigin describes the document that preceded the last arrival of a did:web account.
type webOrigin struct {
	Host string `json:"host"`
	Key  string `json:"key"`
	// ImportedRev is the revision that the account arrived with, or 0.
	ImportedRev ids.TID `json:"importedRev,omitzero"`
}

func buildWebOriginKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'W') }

// recordWebOrigin completes an activation.
func recordWebOrigin(change *commit.Change) error {
	current := change.Current
	if isResumption := current.PendingSigningKey().Defined() && current.RevisionFloor == 0; change.DID.IsPLC() || current.OtherHost() == "" || isResumption {
		return nil
	}
	origin := webOrigin{Host: current.OtherHost(), Key: current.OtherKey()}
	if current.RevisionFloor != 0 {
		origin.ImportedRev = current.Rev
	}
	row, err := json.Marshal(origin)
	change.Set(buildWebOriginKey(change.DID), row)
	return err
}

// findWebOrigin returns nil unless the account's OtherHost and OtherKey are those of its webOrigin.
func (s *Service) findWebOrigin(account *state.Account) (*webOrigin, error) {
	row, err := s.Store.ReadRow(buildWebOriginKey(account.DID))
	if row == nil {
		return nil, err
	}
	var origin webOrigin
	if err := json.Unmarshal(row, &origin); err != nil || origin.Host != account.OtherHost() || origin.Key != account.OtherKey() {
		return nil, err
	}
	return &origin, nil
}

// deleteOutdatedWebOrigin makes a departure to any other document last until an activation.
func (s *Service) deleteOutdatedWebOrigin(change *commit.Change) error {
	origin, err := s.findWebOrigin(change.Account)
	if origin == nil {
		change.Delete(buildWebOriginKey(change.DID))
	}
	return err
}

// isWebOriginUnchanged reports whether only the document of the webOrigin has fenced the account, and its host confirms
// that it has no commit after the imported one. RepoNotFound confirms nothing: it also follows a deletion or a lost disk.
func (s *Service) isWebOriginUnchanged(ctx context.Context, account *state.Repo) (bool, error) {
	origin, err := s.findWebOrigin(account.Account)
	if origin == nil || origin.Host == s.PublicURL {
		return origin != nil, err
	}
	requestContext, cancel := context.WithTimeout(ctx, webOriginTimeout)
	defer cancel()
	rev, err := transfer.FetchRevision(requestContext, s.Backend, account.DID, origin.Host)
	return err == nil && rev <= origin.ImportedRev, ctx.Err()
}
