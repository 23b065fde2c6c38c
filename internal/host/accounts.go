package host

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/host/oauth"
	"mumble.social/mumble/internal/host/preferences"
)

// registerAccountServices adds the routes by which people sign up, sign in and manage their accounts.
func registerAccountServices(b *backend.Backend, config Config) (err error) {
	if config.SMTPURL != "" {
		b.Mailer, err = email.NewSMTPMailer(config.SMTPURL, config.EmailSender)
	} else if config.LocalMailbox {
		b.Mailer = email.NewLocalMailbox(b.Router, b.Store)
	}
	oauth.Register(accounts.Register(b, config.OpenSignup))
	preferences.Register(b)
	moderation.Register(b)
	return err
}

// eraseExpiredData deletes the personal data that the host has no reason to keep any longer.
func (h *Host) eraseExpiredData(ctx context.Context) error {
	now := h.backend.Committer.Clock.Now()
	store := h.backend.Store
	return errors.Join(store.DeleteExpiredRows(ctx, now), store.EraseSignupAddresses(ctx, now), store.TrimExecutedRequests(ctx, now), h.identities.EraseDepartedAccounts(ctx, now))
}
