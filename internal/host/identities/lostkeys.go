package identities

import (
	"crypto/hmac"
	"crypto/sha512"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// maxLostRotations is the number of consecutive rotations that resumeLostRotation can repeat.
const maxLostRotations = 32

// deriveNextKey returns the result of a rotation of key. A host that is restored from a backup can therefore repeat a rotation.
func (s *Service) deriveNextKey(key signing.PrivateKey) signing.PrivateKey {
	mac := hmac.New(sha512.New, s.Store.GetSecrets().RotationKey.Bytes())
	mac.Write(append([]byte("mumble next signing key 1 "), key.Bytes()...))
	return signing.DerivePrivateKey(key.Curve(), mac.Sum(nil))
}

// findDerivedKey returns the result of rotations of key that has publicKey, or the undefined key.
func (s *Service) findDerivedKey(key signing.PrivateKey, publicKey signing.PublicKey) signing.PrivateKey {
	for range maxLostRotations {
		if key = s.deriveNextKey(key); key.Public() == publicKey {
			return key
		}
	}
	return signing.PrivateKey{}
}

// findLostKey returns the identity's key if it results from rotations that a restore has lost, and otherwise the undefined key.
func (s *Service) findLostKey(account *state.Repo, resolved identity.Identity) signing.PrivateKey {
	if account.IsDeleted() || resolved.Host != s.PublicURL || resolved.Tombstoned || s.findNamedKey(account.Account, resolved).Defined() {
		return signing.PrivateKey{}
	}
	return s.findDerivedKey(account.SigningKey(), resolved.SigningKey)
}

// resumeLostRotation makes the result of findLostKey the pending key, and lifts a fence that has no other reason.
func (s *Service) resumeLostRotation(account *state.Repo, resolved identity.Identity) (*state.Repo, error) {
	mustStayFenced := func(account *state.Repo) bool {
		return account.IsFenced() && (account.OtherHost() != s.PublicURL || needsActivation(account) || s.hasPlaceholderHead(account))
	}
	key := s.findLostKey(account, resolved)
	if !key.Defined() || mustStayFenced(account) {
		return account, nil
	}
	if account.IsFenced() {
		if lacksCommits, err := s.Store.LacksCommits(account); lacksCommits || err != nil {
			return account, err
		}
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		if mustStayFenced(change.Current) {
			return state.ErrConflict
		}
		// An activation may have submitted the fence's key.
		if offered := account.PendingSigningKey(); account.IsFenced() && offered.Defined() && !s.findDerivedKey(account.SigningKey(), offered.Public()).Defined() {
			change.Set(buildSuspendedKeyKey(change.DID), offered.Bytes())
		} else {
			change.Delete(buildSuspendedKeyKey(change.DID))
		}
		return change.Account.Apply(handover.RotationFound{Key: key})
	})
}
