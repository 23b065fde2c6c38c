package identities

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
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
	for _, key := range []signing.PrivateKey{account.SigningKey, account.PendingSigningKey} {
		if key.Defined() && key.Public().DIDKey() == didKey {
			return key
		}
	}
	return signing.PrivateKey{}
}

// reconcile fences an account whose identity names another host or key, and completes a key rotation
// that has begun. It requires the account's lock, and returns the new state.
func (s *Service) reconcile(ctx context.Context, did ids.DID) (*state.Repo, error) {
	resolved, err := s.ResolveIdentity(ctx, did)
	if err != nil {
		return nil, err
	}
	account := s.Store.GetRepo(did)
	namedKey := s.findNamedKey(account.Account, resolved)
	if !namedKey.Defined() {
		return s.recordDeparture(account, resolved)
	}
	if !account.IsRotatingKey() {
		return account, nil
	}
	if namedKey != account.PendingSigningKey {
		err := s.updateDocument(ctx, did, func(data plc.Data) plc.Data { return data.WithSigningKey(account.PendingSigningKey.Public()) })
		if xrpc.HasErrorName(err, errorNotRotationKey) {
			return nil, errors.Join(err, s.cancelRotation(did))
		}
		if err != nil {
			return nil, err
		}
	}
	return s.UpdateAccount(did, func(change *commit.Change) error {
		change.Account.SigningKey, change.Account.PendingSigningKey = account.PendingSigningKey, signing.PrivateKey{}
		change.AnnounceIdentity, change.SignHead = true, true
		return nil
	})
}

// recordDeparture leaves the repository readable, so that the new host can fetch its last commits.
func (s *Service) recordDeparture(account *state.Repo, resolved identity.Identity) (*state.Repo, error) {
	otherKey := resolved.SigningKey.DIDKey()
	if account.Fenced && account.OtherHost == resolved.Host && account.OtherKey == otherKey {
		return account, nil
	}
	return s.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.AnnounceIdentity = true
		change.Account.OtherHost, change.Account.OtherKey = resolved.Host, otherKey
		// The old key stays, because a recovery operation may restore it. A return uses a new one.
		if account.OtherKey == "" && !account.PendingSigningKey.Defined() {
			change.Account.PendingSigningKey = generateKeyLike(account.SigningKey)
		}
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) {
			return h.Observe(handover.Observation{IsNamed: false}), nil
		})
	})
}

func generateKeyLike(key signing.PrivateKey) signing.PrivateKey {
	if key.Curve() == signing.P256 {
		return signing.GenerateP256()
	}
	return signing.GenerateK256()
}

// cancelRotation is safe only once no operation with the pending key can still be accepted.
func (s *Service) cancelRotation(did ids.DID) error {
	_, err := s.UpdateAccount(did, func(change *commit.Change) error {
		change.Account.PendingSigningKey = signing.PrivateKey{}
		return nil
	})
	return err
}

const errorNotRotationKey = "NotRotationKey"

// signUpdate returns the operation that follows last, signed with the host's rotation key.
func (s *Service) signUpdate(did ids.DID, last *plc.Operation, data plc.Data) (*plc.Operation, error) {
	secrets := s.Store.GetSecrets()
	if !slices.Contains(last.Data.RotationKeys, secrets.PublicRotationKey.DIDKey()) {
		return nil, xrpc.NewError(http.StatusBadRequest, errorNotRotationKey,
			"this host's key is not a rotation key of %s; sign the operation with your own rotation key", did)
	}
	operation, err := plc.NewUpdate(last.CID, data, secrets.RotationKey)
	if err == nil {
		err = operation.CheckLimits()
	}
	if err != nil {
		return nil, xrpc.InvalidRequest("%v", err)
	}
	return operation, nil
}

// updateDocument publishes a change of an identity that names this host.
func (s *Service) updateDocument(ctx context.Context, did ids.DID, modify func(plc.Data) plc.Data) error {
	last, err := s.FetchLastOperation(ctx, did)
	if err != nil {
		return err
	}
	if !s.namesThisHost(last.Data) {
		return xrpc.InvalidRequest("the DID document of %s names the host %.200q", did, last.Data.Host())
	}
	operation, err := s.signUpdate(did, last, modify(last.Data))
	if err != nil {
		return err
	}
	return s.SubmitOperation(ctx, did, operation)
}

func (s *Service) namesThisHost(data plc.Data) bool {
	host, err := netclient.NormalizeURL(data.Host())
	return err == nil && host == s.PublicURL
}

// rotateSigningKey stores the new key, publishes it, and then signs the head with it. After a failure
// between these steps, CompleteRotations finishes it.
func (s *Service) rotateSigningKey(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	last, err := s.FetchLastOperation(r.Context(), account.DID)
	if err != nil {
		return err
	}
	if !s.namesThisHost(last.Data) || account.Fenced {
		return xrpc.InvalidRequest("%s has moved or is moving; call activateAccount first", account.DID)
	}
	if _, err := s.signUpdate(account.DID, last, last.Data); err != nil {
		return err
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		if !change.Account.PendingSigningKey.Defined() {
			change.Account.PendingSigningKey = generateKeyLike(account.SigningKey)
		}
		return nil
	})
	if err != nil {
		return err
	}
	rotated, err := s.reconcile(context.WithoutCancel(r.Context()), account.DID)
	if err != nil {
		return err
	}
	if rotated.Fenced {
		return rotated.CheckWritable()
	}
	return xrpc.WriteJSON(w, hostapi.RotatedKey{
		SigningKey: rotated.SigningKey.Public().DIDKey(), Commit: hostapi.LatestCommit{CID: rotated.Commit, Rev: rotated.Rev},
	})
}
