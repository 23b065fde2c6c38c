package identities

import (
	"context"
	"errors"
	"time"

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
	_, err, _ := s.relayReads.Do("", func() (any, error) {
		err := s.ReadRelayCopies(ctx)
		for _, did := range s.ListDepartures() {
			err = errors.Join(err, s.fenceRelayedDeparture(ctx, did))
		}
		if ctx.Err() == nil {
			s.pollState.update(func() { s.pollState.relaysReadAt = time.Now() })
		}
		return nil, err
	})
	return err
}

// waitForRelayRead is FenceRelayedDepartures for a read, which does not wait while the periodic task runs.
func (s *Service) waitForRelayRead(ctx context.Context) {
	for isRecent := false; ctx.Err() == nil && !s.HasRecentUpdates(); { // The caller of a shared read may have canceled it.
		if s.pollState.update(func() { isRecent = time.Since(s.pollState.relaysReadAt) < catchUpValidity }); isRecent {
			return
		}
		_ = s.FenceRelayedDepartures(ctx) // Reads continue without the relays, and that task reports a failure.
	}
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
