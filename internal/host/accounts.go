package host

import (
	"context"

	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/backend"
)

// registerAccountServices adds the routes by which people sign up, sign in and manage their accounts.
func registerAccountServices(b *backend.Backend, config Config) error {
	accounts.Register(b, config.OpenSignup)
	return nil
}

// eraseExpiredData deletes the personal data that the host has no reason to keep any longer.
func (h *Host) eraseExpiredData(ctx context.Context) error {
	return h.identities.EraseDepartedAccounts(ctx, h.backend.Committer.Clock.Now())
}
