package identities

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// FenceRelayedDepartures fences the accounts whose move the relays have, unless the directory has just answered. It must run on the leader.
func (s *Service) FenceRelayedDepartures(ctx context.Context) error {
	if s.HasRecentUpdates() {
		return nil
	}
	err := s.ReadRelayCopies(ctx)
	for _, did := range s.ListDepartures() {
		err = errors.Join(err, s.fenceRelayedDeparture(ctx, did))
	}
	return err
}

func (s *Service) fenceRelayedDeparture(ctx context.Context, did ids.DID) error {
	if _, isFound, err := s.FindDeparture(did); !isFound {
		return err
	}
	release, err := s.lockBriefly(ctx, did)
	if err != nil {
		return err
	}
	defer release()
	account := s.Store.GetRepo(did)
	departure, isFound, err := s.FindDeparture(did)
	if !isFound {
		return err
	}
	hostURL, hostErr := netclient.NormalizeURL(departure.Data.Host())
	key, keyErr := signing.ParseDIDKey(departure.Data.SigningKey())
	if err := errors.Join(hostErr, keyErr); err != nil {
		return err
	}
	// The log has advanced, so this is no rollback of the directory.
	_, err = s.recordDeparture(account, identity.Identity{DID: did, Host: hostURL, SigningKey: key}, keyHistory{hasOperation: true})
	return err
}
