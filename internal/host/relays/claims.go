package relays

import (
	"context"
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// acceptUnsignedRevs adds unsignedRevs to provenRevs if the operator has restored this state, which is then known to be old
// whatever a relay says. See journal/restore-forks-below-unsigned-revision.md.
func (c *comparison) acceptUnsignedRevs(ctx context.Context) error {
	generation, err := c.Store.ReadGeneration()
	if followsRestore := c.isRestored || c.isLate && generation >= ids.NewTID(c.startedAt, 0); err != nil || !followsRestore {
		return err
	}
	for did, rev := range c.unsignedRevs {
		// A head that was signed since the restore has already given up any lost commits.
		if account := c.Store.GetRepo(did); rev <= c.provenRevs[did] || account != nil && (rev <= account.Rev || c.isLate && account.Rev > generation) {
			continue
		}
		isHosted, err := c.isHostedHere(ctx, did)
		if err != nil && (c.requiresEverySeal || c.isLate) {
			return fmt.Errorf("resolving %s, of which a relay reports revision %s: %w", did, rev, err)
		}
		if isHosted || err != nil { // Recovery.Timeout has ended the wait for the directory.
			c.provenRevs[did] = rev
		}
	}
	return ctx.Err()
}

// isHostedHere reports whether a relay's head of did can be this host's, and not that of another host or of an identity that has ended.
func (c *comparison) isHostedHere(ctx context.Context, did ids.DID) (bool, error) {
	resolved, err := c.ResolveIdentity(ctx, did)
	if err != nil && did.IsPLC() && !xrpc.HasErrorName(err, "UnresolvableDid") {
		return false, err
	}
	return err == nil && !resolved.Tombstoned && resolved.Host == c.PublicURL, nil
}
