package backend

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/sync/identity"
)

// CheckStillHosted refuses r, a write of did, if the account has moved and is not fenced yet.
func (b *Backend) CheckStillHosted(r *http.Request, did ids.DID) error {
	defer b.ExtendReservation(r, did)()
	if !did.IsPLC() {
		return b.CheckWebIdentity(r.Context(), did)
	}
	if isUpdated, err := b.hasUncheckedUpdate(r.Context(), did); !isUpdated {
		return err
	}
	if account := b.Store.GetRepo(did); account == nil || account.IsDeleted() || account.IsFenced() {
		return nil
	}
	checkedAt := time.Now()
	resolved, err := b.resolveAfter(r.Context(), did, checkedAt)
	if err != nil { // Writes continue without the directory.
		return r.Context().Err()
	}
	if resolved.Host != b.PublicURL {
		return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", "the DID document of %s names the host %q; write to that host", did, resolved.Host)
	}
	b.ForgetUpdates(did, checkedAt)
	return nil
}

// CheckWebIdentity refuses a write of a did:web account unless a document that was requested after the call names this
// host and its key. No log announces a change of that document, and a write after a move would be lost. It does not fence
// the account, since a web cache can return an earlier document. A fenced account is left to the write's own checks.
func (b *Backend) CheckWebIdentity(ctx context.Context, did ids.DID) error {
	if did.IsPLC() {
		return nil
	}
	account := b.Store.GetRepo(did)
	if account == nil || account.IsDeleted() || account.IsFenced() {
		return nil
	}
	resolved, err := b.resolveAfter(ctx, did, time.Now())
	if err != nil {
		return err
	}
	if resolved.Host != b.PublicURL || resolved.SigningKey != account.SigningKey().Public() {
		return xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
			"the DID document of %s names the host %q, and must name %s with its signing key; write to the host in that document", did, resolved.Host, b.PublicURL)
	}
	return nil
}

// webResolution is the result of one request for a did:web document.
type webResolution struct {
	identity    identity.Identity
	requestedAt time.Time
}

// resolveAfter returns the result of a request that began at or after minTime. Concurrent calls for one DID share a request.
func (b *Backend) resolveAfter(ctx context.Context, did ids.DID, minTime time.Time) (identity.Identity, error) {
	resolve := func() (any, error) {
		resolution := webResolution{requestedAt: time.Now()}
		release, err := b.ReserveConnection()
		if err != nil {
			return resolution, err
		}
		defer release()
		ctx, cancel := activetime.WithTimeout(context.WithoutCancel(ctx), commit.AdmissionTimeout)
		defer cancel()
		resolution.identity, err = b.ResolveIdentity(ctx, did)
		return resolution, err
	}
	for ctx.Err() == nil {
		result, err, _ := b.webResolutions.Do(string(did), resolve)
		if resolution := result.(webResolution); err != nil || !resolution.requestedAt.Before(minTime) {
			return resolution.identity, err
		}
	}
	return identity.Identity{}, ctx.Err()
}
