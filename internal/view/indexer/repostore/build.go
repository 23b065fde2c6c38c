package repostore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/postings"
)

const (
	// indexBudgetDivisor makes a step of MaintainIndexes, for which a commit may wait, about 1 ms.
	indexBudgetDivisor = 8
	// keptRowsPerCost rows that a removal only steps over cost as much as one small record.
	keptRowsPerCost = 32
)

// HasIndexWork reports whether Machine.MaintainIndexes would build or remove an index. That waits
// for the end of a bulk load, whose rows are not in their tables yet.
func (m *Metadata) HasIndexWork() bool {
	return m.DeferredBuckets == 0 && slices.ContainsFunc(m.Catalog.Entries, func(entry CatalogEntry) bool {
		return entry.State == IndexBuilding || entry.State == IndexDropped
	})
}

// MaintainIndexes stores the catalog, and does a bounded part of the work of building new indexes or,
// after that, of removing dropped ones. It runs between commands, on one member, and emits no event.
func (m *Machine) MaintainIndexes(tx Transaction) error {
	if err := m.beginTransaction(tx); err != nil || !m.metadata.HasIndexWork() {
		return err
	}
	w := m.addWriter(tx, 0)
	w.account, w.isPublished, w.budget = nil, false, max(1, m.limits.budget/indexBudgetDivisor)
	work := w.removeDroppedRows
	if len(w.catalog.selectEntries(IndexBuilding)) > 0 {
		work = w.buildIndexes
	}
	if err := work(); err != nil {
		return err
	}
	if w.account != nil {
		w.closeAccount(false)
	}
	return cmp.Or(m.writeLists(tx), m.saveMetadata(tx))
}

// switchAccount makes did the open account of a step of MaintainIndexes.
func (w *repoWriter) switchAccount(did ids.DID) error {
	if w.account != nil && w.account.did == did {
		return nil
	}
	if w.account != nil {
		w.closeAccount(false)
	}
	_, err := w.openAccount(did)
	return err
}

// selectEntries returns the indexes in state.
func (c *Catalog) selectEntries(state IndexState) (entries []*CatalogEntry) {
	for id := range c.Entries {
		if c.Entries[id].State == state {
			entries = append(entries, &c.Entries[id])
		}
	}
	return entries
}

// advanceCursor raises the cursor to nextKey. A nil nextKey ends the build or the removal.
func (e *CatalogEntry) advanceCursor(nextKey []byte) {
	switch {
	case nextKey != nil:
		e.Cursor = slices.MaxFunc([][]byte{e.Cursor, nextKey}, bytes.Compare)
	case e.State == IndexBuilding:
		e.State, e.Cursor, e.FeedOffset = IndexReady, nil, pendingFeedOffset
	default:
		*e = CatalogEntry{}
	}
}

// visitRows spends the budget on the rows of the tables firstTable to lastTable, from the lowest
// cursor of entries, and then advances those cursors. visit returns a key to skip to, or nil.
func (w *repoWriter) visitRows(entries []*CatalogEntry, firstTable, lastTable byte, visit func(key, value []byte) (seekKey []byte, err error)) error {
	iterator, err := w.tx.NewIter(&pebble.IterOptions{LowerBound: []byte{firstTable}, UpperBound: []byte{lastTable + 1}})
	if err != nil {
		return err
	}
	isValid := iterator.SeekGE(slices.MinFunc(entries, func(a, b *CatalogEntry) int { return bytes.Compare(a.Cursor, b.Cursor) }).Cursor)
	for isValid && w.budget > 0 && err == nil {
		var seekKey []byte
		if seekKey, err = visit(iterator.Key(), iterator.Value()); seekKey != nil {
			isValid = iterator.SeekGE(seekKey)
		} else {
			isValid = iterator.Next()
		}
	}
	var nextKey []byte
	if isValid {
		nextKey = bytes.Clone(iterator.Key())
	}
	for _, entry := range entries {
		entry.advanceCursor(nextKey)
	}
	return errors.Join(err, iterator.Close())
}

// selectBuiltIndexes returns the indexes of the current pass. Text indexes take several times as long
// and only searches need them, so they wait for the others.
func (w *repoWriter) selectBuiltIndexes() []*indexSchema {
	building := slices.DeleteFunc(slices.Clone(w.schema.indexes), func(index *indexSchema) bool {
		return w.catalog.Entries[w.storedIDs[index.id]].State != IndexBuilding
	})
	if lists := slices.DeleteFunc(slices.Clone(building), func(index *indexSchema) bool { return index.Text }); len(lists) > 0 {
		return lists
	}
	return building
}

// buildIndexes adds the entries of the next records to several indexes in one pass. It reads only the
// collections of those indexes, and before them the handles if one of them needs those.
func (w *repoWriter) buildIndexes() error {
	var pathPrefixes []string
	var entries []*CatalogEntry
	indexes, firstTable := w.selectBuiltIndexes(), byte(tableRecord)
	for _, index := range indexes {
		pathPrefixes, entries = append(pathPrefixes, index.pathPrefixes...), append(entries, &w.catalog.Entries[w.storedIDs[index.id]])
		if index.ExtractHandle != nil {
			firstTable = tableHandle
		}
	}
	slices.Sort(pathPrefixes)
	return w.visitRows(entries, firstTable, tableRecord, func(key, value []byte) ([]byte, error) {
		w.budget -= measureCost(len(value))
		if key[0] == tableHandle {
			return nil, w.buildHandleDocuments(key, value)
		} else if key[0] != tableRecord {
			return []byte{tableRecord}, nil
		}
		did, encodedPath, err := compact.DecodeDID(key[1:])
		if err != nil {
			return nil, err
		}
		switch rank, isIndexed := slices.BinarySearch(pathPrefixes, string(encodedPath[:bytes.IndexByte(encodedPath, '/')+1])); {
		case isIndexed:
			return nil, w.buildEntries(indexes, did, encodedPath, value)
		case rank < len(pathPrefixes):
			return append(newDIDKey(tableRecord, did), pathPrefixes[rank]...), nil
		}
		return store.PrefixEnd(newDIDKey(tableRecord, did)), nil
	})
}

// buildEntries adds a row of tableRecord to the indexes whose build has not passed it.
func (w *repoWriter) buildEntries(indexes []*indexSchema, did ids.DID, encodedPath, value []byte) error {
	record, err := decodeRecord(did, encodedPath, value)
	if err != nil {
		return err
	}
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index *indexSchema) bool {
		return !slices.Contains(index.Collections, record.Collection()) || w.isMaintained(index, &record)
	})
	entries := w.schema.extractFrom(indexes, record)
	for index := range entries {
		if err := w.switchAccount(did); err != nil {
			return err
		}
		if !w.account.isIndexed(encodedPath) && !entries[index].index.IncludesHidden {
			continue
		}
		if entries[index].index.Text {
			w.budget -= postings.Terms(entries[index].value).Len() / termsPerCost
		}
		if err := w.addEntry(&record, &entries[index]); err != nil {
			return err
		}
	}
	return nil
}

// removeDroppedRows deletes the next rows of all dropped indexes in one pass. Their StoredID is not
// a prefix of their keys, so the pass steps over the rows of the other indexes.
func (w *repoWriter) removeDroppedRows() error {
	w.budget *= keptRowsPerCost
	return w.visitRows(w.catalog.selectEntries(IndexDropped), tableAccount, tableDistinct, func(key, _ []byte) ([]byte, error) {
		w.budget--
		switch key[0] {
		case tableEntry:
			w.deleteIfDropped(key, key[listKeyBytes-1])
			return nil, nil
		case tableAccount, tableDuplicate, tableDistinct:
			return nil, w.removeDroppedAccountRow(key)
		}
		return []byte{key[0] + 1}, nil
	})
}

func (w *repoWriter) deleteIfDropped(key []byte, storedID byte) (isDeleted bool) {
	if w.catalog.Entries[storedID].State != IndexDropped {
		return false
	}
	w.budget -= keptRowsPerCost / 4
	w.tx.Delete(key)
	return true
}

// removeDroppedAccountRow handles a key of tableAccount, tableDuplicate or tableDistinct.
func (w *repoWriter) removeDroppedAccountRow(key []byte) error {
	did, group, err := compact.DecodeDID(key[1:])
	if err != nil {
		return err
	}
	if key[0] != tableAccount && (!w.deleteIfDropped(key, group[0]) || key[0] == tableDistinct) {
		return nil
	}
	if err := w.switchAccount(did); err != nil {
		return err
	}
	w.budget -= keptRowsPerCost
	if key[0] == tableDuplicate {
		w.account.duplicateCount--
	}
	for id := range w.account.entryCounts {
		if w.catalog.Entries[id].State == IndexDropped {
			w.account.entryCounts[id] = 0
		}
	}
	return nil
}
