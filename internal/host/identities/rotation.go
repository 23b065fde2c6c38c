package identities

import (
	"cmp"
	"context"
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// rotateSigningKey stores the new key, publishes it, and then signs the head with it. After a failure
// between these steps, CompleteRotations finishes it.
func (s *Service) rotateSigningKey(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	last, err := s.FetchLastOperation(r.Context(), account.DID)
	if err != nil {
		return err
	}
	if !s.namesThisHost(last.Data) || account.IsFenced() {
		return xrpc.InvalidRequest("%s has moved or is moving; call activateAccount first", account.DID)
	}
	if _, err := s.signUpdate(account.DID, last, last.Data); err != nil {
		return err
	}
	if _, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error { return s.setPendingKey(change, s.deriveNextKey) }); err != nil {
		return err
	}
	rotated, err := s.reconcile(context.WithoutCancel(r.Context()), account.DID)
	if err != nil {
		return convertErrorAfterEffect(err)
	}
	if rotated.IsFenced() {
		return rotated.CheckWritable()
	}
	return xrpc.WriteJSON(w, hostapi.RotatedKey{
		SigningKey: rotated.SigningKey().Public().DIDKey(), Commit: hostapi.LatestCommit{CID: rotated.Commit, Rev: rotated.Rev},
	})
}

// buildSuspendedKeyKey returns the key of the new signing key of a rotation that the directory has not accepted, but still may.
func buildSuspendedKeyKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'K') }

func (s *Service) readSuspendedKey(did ids.DID) (signing.PrivateKey, error) {
	row, err := s.Store.ReadRow(buildSuspendedKeyKey(did))
	if row == nil {
		return signing.PrivateKey{}, err
	}
	return signing.ParsePrivateKey(row)
}

// preparePendingKey is setPendingKey with a random key.
func (s *Service) preparePendingKey(change *commit.Change) error {
	return s.setPendingKey(change, func(current signing.PrivateKey) signing.PrivateKey {
		if current.Curve() == signing.P256 {
			return signing.GenerateP256()
		}
		return signing.GenerateK256()
	})
}

// setPendingKey gives the account a PendingSigningKey if it has none. It prefers the suspended one, so that there
// is never a second key that the directory may accept.
func (s *Service) setPendingKey(change *commit.Change, createKey func(current signing.PrivateKey) signing.PrivateKey) error {
	if change.Account.PendingSigningKey().Defined() {
		return nil
	}
	key, err := s.readSuspendedKey(change.DID)
	if key.Defined() {
		change.Delete(buildSuspendedKeyKey(change.DID))
	} else {
		key = createKey(change.Account.SigningKey())
	}
	return cmp.Or(err, change.Account.Apply(handover.NextKeyChosen{Key: key}))
}

// completeRotation signs the head with the pending key, which it first publishes unless isPublished.
func (s *Service) completeRotation(ctx context.Context, account *state.Repo, isPublished bool) (*state.Repo, error) {
	var history plc.History
	if isPublished && account.DID.IsPLC() { // The host may have missed the acknowledgement.
		var err error
		if history, err = s.FetchHistory(ctx, account.DID); err != nil {
			return nil, err
		}
	}
	if !isPublished {
		err := s.updateDocument(ctx, account.DID, mutation.ByHost(account.DID), func(change *commit.Change, data plc.Data) (plc.Data, error) {
			return data.WithSigningKey(account.PendingSigningKey().Public()), checkKeysUnchanged(change, account)
		})
		if err != nil {
			s.suspendRotation(ctx, account)
			return nil, err
		}
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		change.AnnounceIdentity, change.SignHead, change.IsProvisional = true, true, isPublished && s.MayLackCommits()
		return cmp.Or(change.Account.Apply(handover.RotationCompleted{}), s.RetainRecentOperations(change.Command, account.Account, history))
	})
}

// suspendRotation lets the account write again if the directory responds, and still names its old key. Should the new
// key appear after all, reconcile completes the rotation. After a failure here, CompleteRotations tries again.
func (s *Service) suspendRotation(ctx context.Context, account *state.Repo) {
	if resolved, err := s.ResolveIdentity(ctx, account.DID); err != nil || s.findNamedKey(account.Account, resolved) != account.SigningKey() {
		return
	}
	_, _ = s.updateUnchangedKeys(account, func(change *commit.Change) error {
		change.Set(buildSuspendedKeyKey(change.DID), account.PendingSigningKey().Bytes())
		return change.Account.Apply(handover.RotationSuspended{})
	})
}

// replaceLostKey publishes a key of the account if its identity names this host with one that the host lacks, as after a
// restore that has lost a rotation. It does nothing if the host cannot change the identity.
func (s *Service) replaceLostKey(ctx context.Context, did ids.DID) error {
	err := s.updateDocument(ctx, did, mutation.ByHost(did), func(change *commit.Change, data plc.Data) (plc.Data, error) {
		if err := s.preparePendingKey(change); err != nil {
			return data, err
		}
		account := change.Account
		return data.WithSigningKey(account.PendingSigningKey().Public()), account.Apply(handover.Departed{Host: account.OtherHost(), HostKey: account.OtherKey()})
	})
	if xrpc.HasErrorName(err, errorNotRotationKey) {
		return nil
	}
	return err
}
