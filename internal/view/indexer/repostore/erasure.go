package repostore

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/postings"
)

// The rows of a deleted account stay in the store's files until their range is compacted. Most are
// in a few ranges of its own. Its entries are spread over tableEntry and tableText, which are therefore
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

// IsDue reports whether Machine.EraseEntries should run, given the size of EntryRanges on disk.
func (e ErasedEntries) IsDue(now time.Time, tableBytes int64) bool {
	return e.Count > 0 && (e.Count*usualChangeBytes >= tableBytes/entryErasureDivisor || now.Sub(time.UnixMicro(e.FirstTime)) >= maxEntryErasureDelay)
}

func getTableRange(table byte) pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{table}, End: []byte{table + 1}}
}

// EntryRanges returns the keys of all lists and Text indexes.
func EntryRanges() []pebble.KeyRange {
	return []pebble.KeyRange{getTableRange(tableEntry), getTableRange(tableDeferred), getTableRange(tableText)}
}

// EraseEntries rewrites the segments that have removed documents, and then marks EntryRanges. It runs
// on one member, and emits no event.
func (m *Machine) EraseEntries(background Background) error {
	return m.runBackground(background, func(background Background, maintainers []postings.Maintainer) error {
		var coveredCount, startTime int64
		err := background.Apply(func(Transaction) error {
			coveredCount, startTime = m.metadata.ErasedEntries.Count, m.feedTime
			return nil
		})
		for index := 0; index < len(maintainers) && err == nil; index++ {
			err = maintainers[index].Erase()
		}
		if err != nil {
			return err
		}
		return background.Apply(func(tx Transaction) error {
			for _, span := range EntryRanges() {
				tx.Reclaim(span.Start, span.End)
			}
			laterCount := m.metadata.ErasedEntries.Count - coveredCount
			if m.metadata.ErasedEntries = (ErasedEntries{}); laterCount > 0 {
				m.metadata.ErasedEntries = ErasedEntries{Count: laterCount, FirstTime: startTime}
			}
			return m.saveMetadata(tx)
		})
	})
}

// countErasedEntry notes a change of an entry of the open account.
func (w *repoWriter) countErasedEntry() {
	if w.account.head.Status == repostate.StatusDeleted {
		w.erasedEntryCount++
	}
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
		tx.Reclaim([]byte{tableEntry}, []byte{tableEntry + 1})
	}
}
