package repostore

import (
	"cmp"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
)

// The rows of a deleted account stay in the store's files until their range is compacted. Most are
// in a few ranges of its own. Its entries are spread over all of tableEntry, which is therefore
// compacted for many accounts together.

const (
	// maxEntryErasureDelay is how long the entries of a deleted account wait for those of others.
	maxEntryErasureDelay = 24 * time.Hour
	// entryErasureDivisor ends the wait once such entries are that fraction of the table.
	entryErasureDivisor = 8
)

// ErasedEntries describes the entries of deleted accounts that the store's files may still have.
type ErasedEntries struct {
	Count     int64 `json:"count"`
	FirstTime int64 `json:"firstTime"` // In Unix microseconds.
}

// IsDue reports whether Machine.ReclaimEntries should run, given the size of EntryRange on disk.
func (e ErasedEntries) IsDue(now time.Time, tableBytes int64) bool {
	return e.Count > 0 && (e.Count*usualChangeBytes >= tableBytes/entryErasureDivisor || now.Sub(time.UnixMicro(e.FirstTime)) >= maxEntryErasureDelay)
}

// EntryRange returns the keys of all lists.
func EntryRange() (start, end []byte) { return []byte{tableEntry}, []byte{tableEntry + 1} }

// ReclaimEntries runs between commands, on one member, and emits no event.
func (m *Machine) ReclaimEntries(tx Transaction) error {
	tx.Reclaim(EntryRange())
	tx.Reclaim([]byte{tableDeferred}, []byte{tableDeferred + 1})
	tx.Reclaim([]byte{tableStaleTerms}, []byte{tableStaleTerms + 1})
	m.metadata.ErasedEntries = ErasedEntries{}
	return m.saveMetadata(tx)
}

// reclaimDeletedAccounts marks what w has removed of deleted accounts.
func (m *Machine) reclaimDeletedAccounts(tx Transaction, w *repoWriter) error {
	for _, did := range w.erasedDIDs {
		reclaimAccount(tx, did)
	}
	entryCount := w.erasedEntryCount
	if w.erasedDIDs, w.erasedEntryCount = nil, 0; entryCount == 0 {
		return nil
	}
	erased := &m.metadata.ErasedEntries
	erased.Count, erased.FirstTime = erased.Count+entryCount, cmp.Or(erased.FirstTime, w.time)
	return m.saveMetadata(tx)
}

func reclaimAccount(tx Transaction, did ids.DID) {
	for _, table := range []byte{tableRecord, tableStaged, tableDistinct, tableDuplicate, tableBundle} {
		prefix := newDIDKey(table, did)
		tx.Reclaim(prefix, store.PrefixEnd(prefix))
	}
}

// ReclaimFormat2Deletions marks the rows of all deleted accounts, which format 2 left in the files.
func ReclaimFormat2Deletions(tx Transaction) error {
	var deletedDIDs []ids.DID
	err := scanHeads(tx, store.PrefixBounds([]byte{tableAccount}), func(did ids.DID, head repostate.Head) error {
		if head.Status == repostate.StatusDeleted {
			deletedDIDs = append(deletedDIDs, did)
		}
		return nil
	})
	reclaimAccountsAndEntries(tx, deletedDIDs)
	return err
}

func reclaimAccountsAndEntries(tx Transaction, deletedDIDs []ids.DID) {
	for _, did := range deletedDIDs {
		reclaimAccount(tx, did)
	}
	if len(deletedDIDs) > 0 {
		tx.Reclaim(EntryRange())
	}
}
