package relays

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// rollbackProofKey is present once a relay has returned a seal or a commit that only this host can have issued, and that
// the state lacked. The next recovery that follows a complete one deletes it.
var rollbackProofKey = state.MetadataKey("rollback proof")

// recordRollbackProof must precede the application of that seal or commit, after which it proves nothing.
func (c *comparison) recordRollbackProof(ctx context.Context) error {
	if c.hasRollbackProof || c.isRestored {
		return nil
	}
	var command state.Command
	command.Set(rollbackProofKey, []byte{1})
	err := c.Store.Execute(ctx, &command)
	c.hasRollbackProof = err == nil
	return err
}

// noteOwnSignature handles a commit of account at rev that a key in ownKeys has signed.
func (c *comparison) noteOwnSignature(ctx context.Context, account *state.Account, rev ids.TID) error {
	// An earlier recovery may have fenced the account for that commit.
	if storedRev, isMissing := c.storedRevs[account.DID]; !isMissing || rev <= storedRev || account.Fenced {
		return nil
	}
	return c.recordRollbackProof(ctx)
}

// acceptUnsignedRevs adds unsignedRevs to provenRevs if this state is known to be old whatever a relay claims: after a
// restore, or with rollbackProofKey. See journal/restore-forks-below-unsigned-revision.md.
func (c *comparison) acceptUnsignedRevs(ctx context.Context) error {
	generation, err := c.Store.ReadGeneration()
	proof, readErr := c.Store.ReadRow(rollbackProofKey)
	startTime := ids.NewTID(c.startedAt, 0)
	if isOld := c.isRestored || c.isLate && generation >= startTime || proof != nil; err != nil || !isOld {
		return errors.Join(err, readErr)
	}
	for did, rev := range c.unsignedRevs {
		// A head that was signed since the start has already given up any lost commits.
		if account := c.Store.GetRepo(did); rev <= c.provenRevs[did] || account != nil && (rev <= account.Rev || c.isLate && account.Rev > max(generation, startTime)) {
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
