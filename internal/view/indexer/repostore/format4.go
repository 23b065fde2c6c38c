package repostore

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
)

// migratedAccountsPerStep take about 20 ms.
const migratedAccountsPerStep = 50_000

// MigrateToFormat4 is one step of a replication.Migration. It starts the jobs that remove the entries of
// the accounts that are already superseded, and marks the rows of deleted accounts, which format 3 left in the files
// if the account had no record left.
func (m *Machine) MigrateToFormat4(tx Transaction) (isDone bool, err error) {
	cursor, _, err := store.Get(tx, migrationCursorKey)
	if err != nil {
		return false, err
	}
	var superseded, deletedDIDs []ids.DID
	accountCount, bounds := 0, store.PrefixBounds([]byte{tableAccount})
	bounds.LowerBound = newSuccessorKey(newDIDKey(tableAccount, ids.DID(cursor)))
	err = scanHeads(tx, bounds, func(did ids.DID, head repostate.Head) error {
		if isHeadSuperseded(head) {
			superseded = append(superseded, did)
		}
		if head.Status == repostate.StatusDeleted {
			deletedDIDs = append(deletedDIDs, did)
		}
		if accountCount++; accountCount < migratedAccountsPerStep {
			return nil
		}
		cursor = []byte(did)
		return store.ErrStopScan
	})
	reclaimAccountsAndEntries(tx, deletedDIDs)
	if isDone = accountCount < migratedAccountsPerStep; isDone {
		tx.Delete(migrationCursorKey)
	} else {
		tx.Set(migrationCursorKey, cursor)
	}
	if err != nil || len(superseded) == 0 || m.metadata.Phase == PhaseRetired {
		return isDone, err
	}
	if err := m.beginTransaction(tx); err != nil {
		return false, err
	}
	w := m.addWriter(tx, 0)
	for _, did := range superseded {
		if _, err := w.openAccount(did); err != nil {
			return false, err
		}
		w.account.isSuperseded = true
		w.closeAccount(false)
	}
	return isDone, nil
}

// IdentityCorrection replaces the host and key of an account that is still in Epoch. Format 3 kept those of
// the previous epoch of a did:web whose handle stayed the same.
type IdentityCorrection struct {
	DID        ids.DID
	Epoch      cid.CID
	Host       string
	SigningKey signing.PublicKey
}

func (w *repoWriter) applyCorrection(correction *IdentityCorrection) error {
	if found, err := w.openAccount(correction.DID); err != nil || !found || w.account.head.Epoch != correction.Epoch {
		return err
	}
	w.applyIdentity(&Identity{Host: correction.Host, SigningKey: correction.SigningKey, ClaimedHandle: w.account.claimedHandle})
	w.closeAccount(true)
	return nil
}
