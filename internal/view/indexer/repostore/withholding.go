package repostore

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
)

// Withholding hides stored accounts that are unconfirmed, or reveals them again. The engine's set of
// those changes without an event, and subscribers need one for each account.
type Withholding struct {
	DIDs       []ids.DID
	IsWithheld bool
}

// FindWithholding returns the command for the next accounts above a DID that must be withheld, or
// revealed if isWithheld is false. It has no DIDs if there are none.
func FindWithholding(reader writeback.Iterable, unconfirmed repostate.Unconfirmed, isWithheld bool, after ids.DID) (*Withholding, error) {
	table, withholding := byte(tableWithheld), &Withholding{IsWithheld: isWithheld}
	if isWithheld {
		table = tableAccount
	}
	bounds := store.PrefixBounds([]byte{table})
	bounds.LowerBound = newSuccessorKey(newDIDKey(table, after))
	return withholding, scanHeads(reader, bounds, func(did ids.DID, head repostate.Head) error {
		if unconfirmed.Contains(did, head.Host, true) != isWithheld {
			return nil
		}
		if withholding.DIDs = append(withholding.DIDs, did); len(withholding.DIDs) == commandBudget {
			return store.ErrStopScan
		}
		return nil
	})
}

// ScanHeads visits the head of every account.
func ScanHeads(reader writeback.Iterable, visit func(ids.DID, repostate.Head) error) error {
	return scanHeads(reader, store.PrefixBounds([]byte{tableAccount}), visit)
}

func (w *repoWriter) applyWithholding(withholding *Withholding) error {
	for _, did := range withholding.DIDs {
		if _, err := w.openAccount(did); err != nil {
			return err
		}
		if w.account.isUnconfirmed = withholding.IsWithheld; !withholding.IsWithheld {
			w.tx.Delete(newDIDKey(tableWithheld, did))
		}
		w.closeAccount(true)
	}
	return nil
}
