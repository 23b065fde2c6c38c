package identities

import (
	"crypto/hmac"
	"crypto/sha512"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// maxLostRotations is the number of consecutive rotations that resumeLostRotation can repeat.
const maxLostRotations = 32

// deriveNextKey returns the result of a rotation of key. It needs the secret that also opens seals, which hold that result too.
func (s *Service) deriveNextKey(key signing.PrivateKey) signing.PrivateKey {
	mac := hmac.New(sha512.New, s.Store.GetSecrets().RotationKey.Bytes())
	mac.Write(append([]byte("mumble next signing key 1 "), key.Bytes()...))
	return signing.DerivePrivateKey(key.Curve(), mac.Sum(nil))
}

// resumeLostRotation makes the identity's key the pending one, if it results from rotations that a restore has lost.
// It does not while a relay that has not been compared may have commits, which a new head would supersede.
func (s *Service) resumeLostRotation(account *state.Repo, resolved identity.Identity) (*state.Repo, error) {
	if account.Fenced || resolved.Host != s.PublicURL || s.findNamedKey(account.Account, resolved).Defined() {
		return account, nil
	}
	if mayLackSeal, err := s.Store.MayLackSeal(account.DID); mayLackSeal || err != nil {
		return account, err
	}
	key := account.SigningKey
	for range maxLostRotations {
		if key = s.deriveNextKey(key); s.findNamedKey(&state.Account{SigningKey: key}, resolved).Defined() {
			return s.updateUnchangedKeys(account, func(change *commit.Change) error {
				change.Account.PendingSigningKey = key
				change.Delete(buildSuspendedKeyKey(change.DID))
				return nil
			})
		}
	}
	return account, nil
}
