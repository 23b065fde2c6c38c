package relays

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// A seal that applies while the host serves can be older than the identity, which the host has already followed.

// identityCheck is the result of comparing a late seal with its account's identity.
type identityCheck struct {
	// stored is the account before its identity was resolved.
	stored *state.Account
	// needsFence means that the identity names another host, or a key that the seal lacks.
	needsFence bool
	// keepsHandle means that the identity names the stored handle.
	keepsHandle bool
}

// checkIdentities fills identityChecks for each seal that could lift a fence, or replace a key or a handle.
func (c *comparison) checkIdentities(ctx context.Context) error {
	for did, seal := range c.seals {
		stored := &state.Account{DID: did}
		if account := c.Store.GetRepo(did); account != nil {
			stored = account.Account
		}
		seal, err := c.combineWithStored(stored, seal, c.getCheckedReturn)
		if err != nil {
			return err
		}
		if seal == nil || seal.Account.Deleted || hasSameIdentity(stored, seal.Account) {
			continue
		}
		check := identityCheck{stored: stored, needsFence: hasLeft(stored)}
		resolved, err := c.ResolveIdentity(ctx, did)
		switch {
		case err == nil:
			isHosted := resolved.Host == c.PublicURL && !resolved.Tombstoned
			check.needsFence = !isHosted || !hasKey(seal.Account, resolved.SigningKey)
			check.keepsHandle = isHosted && stored.Handle != "" && resolved.Handle == stored.Handle
		case did.IsPLC() && xrpc.ToError(err).Status >= http.StatusInternalServerError: // One did:web must not delay all seals.
			return fmt.Errorf("comparing the seal of %s with its identity: %w", did, err)
		}
		c.identityChecks[did] = check
	}
	return nil
}

// hasKey reports whether key is the account's current or pending one.
func hasKey(account *state.Account, key signing.PublicKey) bool {
	return slices.ContainsFunc([]signing.PrivateKey{account.SigningKey, account.PendingSigningKey}, func(own signing.PrivateKey) bool {
		return own.Defined() && own.Public().DIDKey() == key.DIDKey()
	})
}

// hasSameIdentity compares the fields that the host derives from the directory.
func hasSameIdentity(a, b *state.Account) bool {
	return a.Fenced == b.Fenced && a.Handle == b.Handle && a.OtherHost == b.OtherHost && a.OtherKey == b.OtherKey &&
		a.SigningKey == b.SigningKey && a.PendingSigningKey == b.PendingSigningKey
}

// mergeIdentity returns a copy of the seal's account with the result of checkIdentities, if that has one. It fails if the
// host has recorded a departure since.
func (c *comparison) mergeIdentity(change *commit.Change, seal *state.Seal) (*state.Account, error) {
	account := seal.Account.Clone()
	check, isChecked := c.identityChecks[change.DID]
	if current := change.Current; c.isLate && !account.Deleted {
		expected := account
		if isChecked {
			expected = check.stored
		}
		if current.Fenced != expected.Fenced || current.OtherHost != expected.OtherHost || current.OtherKey != expected.OtherKey {
			return nil, state.ErrConflict
		}
	}
	if isChecked {
		if account.Fenced = account.Fenced || check.needsFence; check.keepsHandle {
			account.Handle = check.stored.Handle
		}
		change.DeferSeal()
	}
	return account, nil
}

// issueDeferredSeals requires that every relay has been compared.
func (s *Service) issueDeferredSeals(ctx context.Context) error {
	row, err := s.Store.ReadRow(state.SealDeferralKey)
	if row != nil {
		var command state.Command
		command.Delete(state.SealDeferralKey)
		err = s.Store.Execute(ctx, &command)
	}
	if err != nil {
		return err
	}
	dids, err := s.Store.ListDeferredSeals()
	for index := 0; index < len(dids) && err == nil; index++ {
		_, err = s.Committer.Update(dids[index], func(change *commit.Change) error {
			change.Delete(state.BuildDeferredSealKey(change.DID))
			change.RenewSeal = true
			return ctx.Err()
		})
	}
	return err
}
