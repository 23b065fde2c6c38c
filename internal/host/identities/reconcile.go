package identities

import (
	"cmp"
	"context"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// findNamedKey returns the account's key that the identity names together with this host, or the undefined key.
func (s *Service) findNamedKey(account *state.Account, resolved identity.Identity) signing.PrivateKey {
	if resolved.Host != s.PublicURL || resolved.Tombstoned {
		return signing.PrivateKey{}
	}
	return findKey(account, resolved.SigningKey.DIDKey())
}

// findKey returns the account's current or pending key with a did:key, or the undefined key.
func findKey(account *state.Account, didKey string) signing.PrivateKey {
	for _, key := range []signing.PrivateKey{account.SigningKey(), account.PendingSigningKey()} {
		if key.Defined() && key.Public().DIDKey() == didKey {
			return key
		}
	}
	return signing.PrivateKey{}
}

// reconcile fences an account whose identity names another host or key, and completes a change of its key or handle
// that has begun. It requires the account's lock, and returns the new state.
func (s *Service) reconcile(ctx context.Context, did ids.DID) (*state.Repo, error) {
	account := s.Store.GetRepo(did) // Before the identity, which then has every key that account has finished with.
	resolved, history, err := s.resolveWithKeyHistory(ctx, account)
	if err == nil && !s.findNamedKey(account.Account, resolved).Defined() {
		var hasChanged bool
		if hasChanged, err = s.resubmitLostOperations(ctx, did); hasChanged && err == nil {
			account = s.Store.GetRepo(did)
			resolved, history, err = s.resolveWithKeyHistory(ctx, account)
		}
	}
	if err == nil {
		account, err = s.resumeLostRotation(account, resolved)
	}
	if err != nil {
		return nil, err
	}
	if !s.findNamedKey(account.Account, resolved).Defined() {
		suspendedKey, err := s.readSuspendedKey(did)
		if err != nil {
			return nil, err
		}
		if resolved.Host != s.PublicURL || !suspendedKey.Defined() || suspendedKey.Public() != resolved.SigningKey {
			return s.recordDeparture(account, resolved, history)
		}
		if account, err = s.updateUnchangedKeys(account, s.preparePendingKey); err != nil {
			return nil, err
		}
	}
	if account, err = s.liftRollbackFence(ctx, account, resolved, history); err != nil {
		return nil, err
	}
	if account.IsRotatingKey() {
		if _, err := s.completeRotation(ctx, account, s.findNamedKey(account.Account, resolved) == account.PendingSigningKey()); err != nil {
			return nil, err
		}
	}
	return s.completeHandleChange(ctx, did, resolved.Handle)
}

// checkKeysUnchanged fails if another leader has changed the keys or the fence since observed was read.
func checkKeysUnchanged(change *commit.Change, observed *state.Repo) error {
	current := change.Current
	if current.SigningKey() != observed.SigningKey() || current.PendingSigningKey() != observed.PendingSigningKey() || current.IsFenced() != observed.IsFenced() {
		return state.ErrConflict
	}
	return nil
}

// updateUnchangedKeys is Mutate for a change that was decided from observed and its identity.
func (s *Service) updateUnchangedKeys(observed *state.Repo, modify func(*commit.Change) error) (*state.Repo, error) {
	return s.Mutate(mutation.ByHost(observed.DID), func(change *commit.Change) error {
		if err := checkKeysUnchanged(change, observed); err != nil {
			return err
		}
		return modify(change)
	})
}

// recordDeparture hides the repository from all but its owner and the new host, which may fetch its last commits. The same command
// records whether the fence can end without an activation.
func (s *Service) recordDeparture(account *state.Repo, resolved identity.Identity, history keyHistory) (*state.Repo, error) {
	otherHost, otherKey := resolved.Host, resolved.SigningKey.DIDKey()
	if (otherHost == s.PublicURL || otherHost == "") && account.OtherHost() != "" { // The previous host may still have commits.
		otherHost, otherKey = account.OtherHost(), account.OtherKey()
	}
	if account.IsFenced() && account.OtherHost() == otherHost && account.OtherKey() == otherKey {
		return account, nil
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		change.AnnounceIdentity, change.Durability = true, state.Recoverable // The fence must not wait for the archive.
		// The old key stays, because a recovery operation may restore it. A return uses a new one.
		if account.OtherKey() == "" {
			if err := s.preparePendingKey(change); err != nil {
				return err
			}
		}
		return cmp.Or(change.Account.Apply(handover.Departed{Host: otherHost, HostKey: otherKey}), s.markRollback(change, history))
	})
}

func (s *Service) namesThisHost(data plc.Data) bool {
	host, err := netclient.NormalizeURL(data.Host())
	return err == nil && host == s.PublicURL
}
