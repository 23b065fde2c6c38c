package relays

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// The backup's password suffices to begin a move into an account that a lost history has deleted. Only the identity shows
// that its owner has made that move. See journal/activation-undoes-late-deletion.md.

// returnKey identifies the arguments of a state.ReturnCheck.
type returnKey struct {
	did                       ids.DID
	deletionTime, arrivalTime ids.TID
}

func buildReturnKey(deletion, arrival *state.Seal) returnKey {
	return returnKey{deletion.Account.DID, deletion.GetDeletionTime(), arrival.GetArrivalTime()}
}

// getCheckedReturn is the state.ReturnCheck for a commit.Change, which must not wait for the network.
func (c *comparison) getCheckedReturn(deletion, arrival *state.Seal) (bool, error) {
	hasReturned, isChecked := c.returns[buildReturnKey(deletion, arrival)]
	if !isChecked {
		return false, state.ErrConflict
	}
	return hasReturned, nil
}

// newReturnCheck returns a state.ReturnCheck that reads the identity, and keeps its results for getCheckedReturn.
func (c *comparison) newReturnCheck(ctx context.Context) state.ReturnCheck {
	return func(deletion, arrival *state.Seal) (bool, error) {
		hasReturned, err := c.fetchReturn(ctx, deletion, arrival)
		if err != nil {
			return false, fmt.Errorf("comparing the deletion of %s with its identity: %w", deletion.Account.DID, err)
		}
		c.returns[buildReturnKey(deletion, arrival)] = hasReturned
		return hasReturned, nil
	}
}

// checkReturns prepares getCheckedReturn for the merges with the stored accounts.
func (c *comparison) checkReturns(ctx context.Context) error {
	for did, seal := range c.seals {
		if stored := c.Store.GetRepo(did); stored != nil && stored.Deleted != seal.Account.Deleted {
			if _, err := c.combineWithStored(stored.Account, seal, c.newReturnCheck(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) fetchReturn(ctx context.Context, deletion, arrival *state.Seal) (hasReturned bool, err error) {
	did := deletion.Account.DID
	if !did.IsPLC() { // Its document has no history.
		details, err := state.DecodeDetails(deletion.Details)
		if err != nil || details.WasHosted || !arrival.Account.Fenced {
			return !details.WasHosted, err
		}
		resolved, err := c.ResolveIdentity(ctx, did)
		return err != nil || resolved.Host == c.PublicURL, nil // One did:web must not delay all seals, and an erasure is final.
	}
	wasHosted := false
	_, err = c.Directory.VisitOperations(ctx, did, func(operation plc.AcceptedOperation) {
		hostURL, _ := netclient.NormalizeURL(operation.Data.Host()) // An invalid URL is not this host's.
		isHosted := hostURL == c.PublicURL
		hasReturned = hasReturned || isHosted && !wasHosted && operation.CreatedAt.After(deletion.GetDeletionTime().Time())
		wasHosted = isHosted
	})
	if errors.Is(err, plc.ErrNotFound) {
		return false, nil
	}
	return hasReturned, err
}
