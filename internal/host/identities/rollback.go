package identities

import (
	"context"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// A restored directory can lack the operation that names an account's key, until a node submits it again.
// See journal/bugs/returned-operation-leaves-fence.md.

// buildRollbackKey returns the key that marks a fence with that cause. Its value is the did:key of that fence's PendingSigningKey.
func buildRollbackKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'R') }

// keyHistory describes the operations, nullified ones included, that name this host with an account's SigningKey.
type keyHistory struct {
	hasOperation bool
	// isInterrupted means that an operation with another host or key follows the first.
	isInterrupted bool
}

// resolveWithKeyHistory derives both results from one response, because the audit log can change between two.
func (s *Service) resolveWithKeyHistory(ctx context.Context, account *state.Repo) (resolved identity.Identity, history keyHistory, err error) {
	var didKey string
	if !account.IsDeleted() {
		didKey = account.SigningKey().Public().DIDKey()
	}
	resolved, err = s.ResolveIdentityWithVisitor(ctx, account.DID, func(data plc.Data) {
		if s.namesThisHost(data) && data.SigningKey() == didKey {
			history.hasOperation = true
		} else if history.hasOperation {
			history.isInterrupted = true
		}
	})
	return resolved, history, err
}

// markRollback completes a change that records a departure.
func (s *Service) markRollback(change *commit.Change, history keyHistory) error {
	if !change.DID.IsPLC() {
		return s.deleteOutdatedWebOrigin(change)
	}
	if pendingKey := change.Account.PendingSigningKey(); !change.Current.IsFenced() && !history.hasOperation && pendingKey.Defined() {
		change.Set(buildRollbackKey(change.DID), []byte(pendingKey.Public().DIDKey()))
	}
	return nil
}

// needsActivation reports whether the account's fence has a reason besides its identity.
func needsActivation(account *state.Repo) bool {
	return account.HasSignedMove() || account.IsDesynchronized() || account.RevisionFloor != 0
}

// hasRollbackEnded requires that resolved names this host, and a key of the fenced account.
func (s *Service) hasRollbackEnded(ctx context.Context, account *state.Repo, resolved identity.Identity, history keyHistory) (bool, error) {
	if s.findNamedKey(account.Account, resolved) != account.SigningKey() {
		return false, nil
	}
	if !account.DID.IsPLC() {
		return s.isWebOriginUnchanged(ctx, account)
	}
	mark, err := s.Store.ReadRow(buildRollbackKey(account.DID))
	return string(mark) == account.PendingSigningKey().Public().DIDKey() && !history.isInterrupted, err
}

// liftRollbackFence undoes the fence of an outdated identity once the current one is back, unless the account has had another reason for one since.
func (s *Service) liftRollbackFence(ctx context.Context, account *state.Repo, resolved identity.Identity, history keyHistory) (*state.Repo, error) {
	if !account.HasDeparted() || needsActivation(account) {
		return account, nil
	}
	if hasEnded, err := s.hasRollbackEnded(ctx, account, resolved, history); err != nil || !hasEnded {
		return account, err
	}
	return s.updateUnchangedKeys(account, func(change *commit.Change) error {
		if needsActivation(change.Current) || change.Current.OtherHost() != account.OtherHost() {
			return state.ErrConflict
		}
		change.Delete(buildRollbackKey(change.DID))
		change.Set(buildSuspendedKeyKey(change.DID), account.PendingSigningKey().Bytes()) // The host may have recommended it.
		change.AnnounceIdentity = true
		return change.Account.Apply(handover.DepartureUndone{})
	})
}
