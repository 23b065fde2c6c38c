package directoryclient

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/sync/identity"
)

// CheckStillHosted refuses a write of did if the identity names another host or signing key, and the account is not fenced yet.
func (c *Client) CheckStillHosted(ctx context.Context, did ids.DID) error {
	if !did.IsPLC() {
		return c.checkWebIdentity(ctx, did)
	}
	if isUpdated, err := c.hasUncheckedUpdate(ctx, did); !isUpdated {
		return cmp.Or(c.checkRelayedDeparture(did), err)
	}
	account := c.store.GetRepo(did)
	if account == nil || account.IsDeleted() || account.IsFenced() {
		return nil
	}
	checkedAt := time.Now()
	resolved, err := c.resolveAfter(ctx, did, checkedAt)
	if err != nil { // Writes continue without the directory, if a relay answers in its place.
		err = c.ReadRelayCopies(ctx)
		return cmp.Or(c.checkRelayedDeparture(did), ctx.Err(), err)
	}
	if resolved.Host != c.node.PublicURL {
		return newMigratedError(did, resolved.Host)
	}
	// A rotation can begin or end during the request.
	if !holdsKey(account, resolved.SigningKey) && !holdsKey(c.store.GetRepo(did), resolved.SigningKey) {
		return newRevokedError(did)
	}
	c.ForgetUpdates(did, checkedAt)
	return nil
}

func holdsKey(account *state.Repo, key signing.PublicKey) bool {
	return account != nil && slices.ContainsFunc([]signing.PrivateKey{account.SigningKey(), account.PendingSigningKey()}, func(held signing.PrivateKey) bool {
		return held.Defined() && held.Public() == key
	})
}

func newRevokedError(did ids.DID) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", "the DID document of %s names a signing key that this host lacks; complete the recovery that has published it", did)
}

func (c *Client) checkRelayedDeparture(did ids.DID) error {
	departure, isFound, err := c.FindDeparture(did)
	if isFound && departure.Data.HasInterimMarker() {
		return newRevokedError(did)
	} else if isFound {
		return newMigratedError(did, departure.Data.Host())
	}
	return err
}

func newMigratedError(did ids.DID, hostURL string) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", "the DID document of %s names the host %q; write to that host", did, hostURL)
}

// checkWebIdentity refuses a write of a did:web account unless a document that was requested after the call names this
// host and its key. No log announces a change of that document, and a write after a move would be lost. It does not fence
// the account, since a web cache can return an earlier document. A fenced account is left to the write's own checks.
func (c *Client) checkWebIdentity(ctx context.Context, did ids.DID) error {
	if did.IsPLC() {
		return nil
	}
	account := c.store.GetRepo(did)
	if account == nil || account.IsDeleted() || account.IsFenced() {
		return nil
	}
	resolved, err := c.resolveAfter(ctx, did, time.Now())
	if err != nil {
		return err
	}
	if resolved.Host != c.node.PublicURL || resolved.SigningKey != account.SigningKey().Public() {
		return xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
			"the DID document of %s names the host %q, and must name %s with its signing key; write to the host in that document", did, resolved.Host, c.node.PublicURL)
	}
	return nil
}

// webResolution is the result of one request for a did:web document.
type webResolution struct {
	identity    identity.Identity
	requestedAt time.Time
}

// resolveAfter returns the result of a request that began at or after minTime. Concurrent calls for one DID share a request.
func (c *Client) resolveAfter(ctx context.Context, did ids.DID, minTime time.Time) (identity.Identity, error) {
	resolve := func() (any, error) {
		resolution := webResolution{requestedAt: time.Now()}
		release, err := c.node.ReserveConnection()
		if err != nil {
			return resolution, err
		}
		defer release()
		ctx, cancel := activetime.WithTimeout(context.WithoutCancel(ctx), commit.AdmissionTimeout)
		defer cancel()
		resolution.identity, err = c.ResolveIdentity(ctx, did)
		return resolution, err
	}
	for ctx.Err() == nil {
		result, err, _ := c.webResolutions.Do(string(did), resolve)
		if resolution := result.(webResolution); err != nil || !resolution.requestedAt.Before(minTime) {
			return resolution.identity, err
		}
	}
	return identity.Identity{}, ctx.Err()
}
