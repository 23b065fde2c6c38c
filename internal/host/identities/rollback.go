package identities

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// A restored directory can lack the operation that names an account's key, until a node submits it again.
// See journal/returned-operation-leaves-fence.md.

// buildRollbackKey returns the key that marks a fence with that cause. Its value is the did:key of that fence's PendingSigningKey.
func buildRollbackKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'R') }

// countOperationsWithKey returns how many operations, nullified ones included, name this host with the account's SigningKey,
// and whether no other follows the first.
func (s *Service) countOperationsWithKey(ctx context.Context, account *state.Repo) (count int, isUninterrupted bool, err error) {
	history, err := s.FetchHistory(ctx, account.DID)
	didKey := account.SigningKey.Public().DIDKey()
	isForeign := func(operation plc.AcceptedOperation) bool {
		return !s.namesThisHost(operation.Data) || operation.Data.SigningKey() != didKey
	}
	count = len(slices.DeleteFunc(slices.Clone(history.Operations), isForeign))
	return count, count > 0 && !slices.ContainsFunc(history.Operations[len(history.Operations)-count:], isForeign), err
}

// markRollback follows the first fence of a did:plc. After a failure, only activateAccount lifts that fence.
func (s *Service) markRollback(ctx context.Context, account *state.Repo) {
	if count, _, err := s.countOperationsWithKey(ctx, account); err == nil && count == 0 && account.PendingSigningKey.Defined() {
		_, _ = s.updateUnchangedKeys(account, func(change *commit.Change) error {
			change.Account = nil
			change.Set(buildRollbackKey(change.DID), []byte(account.PendingSigningKey.Public().DIDKey()))
			return nil
		})
	}
}

// liftRollbackFence undoes a marked fence once the operation is back, unless the account has had another reason for one since.
func (s *Service) liftRollbackFence(ctx context.Context, account *state.Repo) (*state.Repo, error) {
	hasOtherReason := func(account *state.Repo) bool {
		return account.HasSignedMove || account.IsDesynchronized || account.RevisionFloor != 0
	}
	if !account.Fenced || !account.PendingSigningKey.Defined() || hasOtherReason(account) {
		return account, nil
	}
	if mark, err := s.Store.ReadRow(buildRollbackKey(account.DID)); string(mark) != account.PendingSigningKey.Public().DIDKey() {
		return account, err
	}
	if _, isUninterrupted, err := s.countOperationsWithKey(ctx, account); err != nil || !isUninterrupted {
		return account, err
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		if hasOtherReason(change.Current) {
			return state.ErrConflict
		}
		change.Delete(buildRollbackKey(change.DID))
		change.Set(buildSuspendedKeyKey(change.DID), account.PendingSigningKey.Bytes()) // The host may have recommended it.
		change.Account.Fenced, change.Account.PendingSigningKey = false, signing.PrivateKey{}
		change.Account.OtherHost, change.Account.OtherKey = "", ""
		change.AnnounceIdentity = true
		return nil
	})
}
