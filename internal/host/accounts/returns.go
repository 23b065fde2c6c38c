package accounts

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// The copy of an account that has moved away has the credentials of that time, which the owner may have replaced since.
// So createAccount accepts it like a first arrival, and keeps only its contents. See journal/decisions/return-replaces-credentials.md.

// isReturnable is false for a did:web, whose former document a cache can serve to the advantage of a former host.
func isReturnable(account *state.Repo) bool {
	return account != nil && account.DID.IsPLC() && account.HasDeparted()
}

// checkHostLacksAuthority keeps the password of a copy that can still sign operations, because the owner may need it
// against the identity's present host.
func (s *Service) checkHostLacksAuthority(ctx context.Context, did ids.DID) error {
	last, err := s.FetchLastOperation(ctx, did)
	if err == nil && slices.Contains(last.Data.RotationKeys, s.Store.GetSecrets().PublicRotationKey.DIDKey()) {
		return newAccountExists(did)
	}
	return err
}

// beginReturn replaces a departed account by incoming, which is a new account for the identity existing.
func (s *Service) beginReturn(change *commit.Change, incoming *state.Account, existing identity.Identity) error {
	current := change.Current
	if existing.SigningKey == current.SigningKey().Public() || existing.SigningKey == current.PendingSigningKey().Public() {
		return newAccountExists(change.DID) // The account is back, and only lacks its activation.
	}
	arrival := handover.ArrivalBegun{Host: incoming.OtherHost(), HostKey: incoming.OtherKey()}
	if existing.Host == s.PublicURL { // The previous host may still have commits.
		arrival.Host, arrival.HostKey = current.OtherHost(), current.OtherKey()
	}
	change.Account, incoming.State = incoming, current.State
	details, err := change.EditDetails()
	if err != nil {
		return err
	}
	details.AppPasswords, details.EmailConfirmed, details.IsStatusFrozen = nil, false, false
	return incoming.Apply(arrival)
}
