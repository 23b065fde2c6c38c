package relays

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// extractSupersededDeletions moves those seals to supersededDeletions, so that their accounts' commits are recovered like
// those of an account without a new seal. See journal/superseded-deletion-skips-commits.md.
func (c *comparison) extractSupersededDeletions(ctx context.Context) error {
	c.supersededDeletions = make(map[ids.DID]*state.Seal)
	for did, seal := range c.seals {
		isSuperseded, err := c.isSupersededDeletion(ctx, c.Store.GetRepo(did), seal)
		if err != nil {
			return err
		}
		if isSuperseded {
			c.supersededDeletions[did] = seal
			delete(c.seals, did)
		}
	}
	return nil
}

// isSupersededDeletion reports whether stored, which may be nil, was written after the deletion in seal and before this
// recovery began, as after the rollback of an upgrade.
func (c *comparison) isSupersededDeletion(ctx context.Context, stored *state.Repo, seal *state.Seal) (bool, error) {
	if stored == nil || !seal.Account.Deleted {
		return false, nil
	}
	// A revision of an earlier release can look interim by chance, and an erasure is final.
	upgraded, err := c.Store.ReadRow(upgradedKey)
	if err != nil {
		return false, err
	}
	rev, err := c.Store.FindRevBefore(stored.Head, ids.NewTID(c.unconfirmedSince, 0), upgraded != nil)
	if err != nil || !seal.Precedes(rev) {
		return false, err
	}
	combined, err := c.combineWithStored(stored.Account, seal, c.newReturnCheck(ctx))
	return combined != nil && combined.Account.Deleted && combined.Precedes(rev), err
}
