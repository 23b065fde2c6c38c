package identities

import (
	"context"
	"crypto/hmac"
	"crypto/sha512"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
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
	if account.Deleted || resolved.Host != s.PublicURL || resolved.Tombstoned || s.findNamedKey(account.Account, resolved).Defined() {
		return signing.PrivateKey{}
	}
	return s.findDerivedKey(account.SigningKey, resolved.SigningKey)
}

// resumeLostRotation makes the result of findLostKey the pending key, and lifts a fence that has no other reason.
// It does not while a relay that has not been compared may have commits, which a new head would supersede.
func (s *Service) resumeLostRotation(ctx context.Context, account *state.Repo, resolved identity.Identity) (*state.Repo, error) {
	mustStayFenced := func(account *state.Repo) bool {
		return account.Fenced && (account.OtherHost != s.PublicURL || needsActivation(account) || s.hasPlaceholderHead(account))
	}
	key := s.findLostKey(account, resolved)
	if !key.Defined() || mustStayFenced(account) {
		return account, nil
	}
	if err := s.failDiskCheck(ctx); err != nil { // The key is evidence of an old disk.
		return nil, err
	}
	if mayLackSeal, err := s.Store.MayLackSeal(account.DID); mayLackSeal || err != nil {
		return account, err
	}
	if account.Fenced {
		mark, readErr := s.Store.ReadRow(state.BuildLostRotationKey(account.DID)) // Without it, the comparisons took the fence for a move.
		if lacksCommits, err := s.Store.LacksCommits(account); mark == nil || lacksCommits || err != nil {
			return account, errors.Join(readErr, err)
		}
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		if mustStayFenced(change.Current) {
			return state.ErrConflict
		}
		// An activation may have submitted the fence's key.
		if offered := account.PendingSigningKey; account.Fenced && offered.Defined() && !s.findDerivedKey(account.SigningKey, offered.Public()).Defined() {
			change.Set(buildSuspendedKeyKey(change.DID), offered.Bytes())
		} else {
			change.Delete(buildSuspendedKeyKey(change.DID))
		}
		change.Account.PendingSigningKey = key
		change.Account.Fenced, change.Account.OtherHost, change.Account.OtherKey = false, "", ""
		return nil
	})
}

// markLostRotation completes a change that records a departure.
func (s *Service) markLostRotation(change *commit.Change, resolved identity.Identity) error {
	mayLackSeal, err := s.Store.MayLackSeal(change.DID)
	if (mayLackSeal || !change.Current.Fenced) && s.findLostKey(change.Current, resolved).Defined() {
		change.Set(state.BuildLostRotationKey(change.DID), []byte{1})
	}
	return err
}

// completeLostRotation reconciles an account of state.Store.ListLostRotations, once every relay has been compared.
func (s *Service) completeLostRotation(ctx context.Context, did ids.DID) error {
	if mayLackSeal, err := s.Store.MayLackSeal(did); mayLackSeal || err != nil {
		return err
	}
	if err := s.lockAndReconcile(ctx, did); err != nil {
		return err
	}
	var command state.Command
	command.Delete(state.BuildLostRotationKey(did))
	return s.Store.Execute(ctx, &command)
}
