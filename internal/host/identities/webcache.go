package identities

import (
	"encoding/json"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// webCacheLifetime is how long after an arrival the preceding did:web document may come from a web cache.
const webCacheLifetime = 24 * time.Hour

// formerDocument describes the did:web document that an account's arrival replaced.
type formerDocument struct {
	Host      string    `json:"host"`
	Key       string    `json:"key"`
	ExpiresAt time.Time `json:"expiresAt"`
}

func buildFormerDocumentKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'W') }

// recordFormerDocument is a part of each activation.
func (s *Service) recordFormerDocument(change *commit.Change) error {
	account := change.Current
	if account.DID.IsPLC() || account.OtherKey == "" {
		return nil
	}
	row, err := json.Marshal(formerDocument{account.OtherHost, account.OtherKey, s.Committer.Clock.Now().Add(webCacheLifetime)})
	change.Set(buildFormerDocumentKey(account.DID), row)
	return err
}

// mayBeCached reports whether resolved is no proof that an active account has left. Backend.CheckWebIdentity still refuses
// each write that gets that document.
func (s *Service) mayBeCached(account *state.Repo, resolved identity.Identity) (bool, error) {
	if account.DID.IsPLC() || account.Fenced || account.Deactivated {
		return false, nil
	}
	row, err := s.Store.ReadRow(buildFormerDocumentKey(account.DID))
	if row == nil {
		return false, err
	}
	var former formerDocument
	err = json.Unmarshal(row, &former)
	return resolved.SigningKey.DIDKey() == former.Key && (resolved.Host == former.Host || resolved.Host == s.PublicURL) &&
		s.Committer.Clock.Now().Before(former.ExpiresAt), err
}
