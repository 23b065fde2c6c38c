package repostore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/store"
	"mumble.social/mumble/internal/viewstate"
)

// In a Distinct index, the records of one source that have the same key form a group. The record
// with the smallest path is the holder: its entry is listed, and tableDistinct points to it. Each
// other record has a row in tableDuplicate.

func (w *repoWriter) addEntry(record *viewstate.Record, entry *extractedEntry) error {
	index := entry.index
	if !index.Distinct {
		w.setListed(record, entry, true)
		return nil
	}
	holderKey := newDistinctKey(tableDistinct, record.DID, index.id, entry.list)
	holder, hasHolder, err := store.Get(w.tx, holderKey)
	if err != nil {
		return err
	}
	locator := index.appendLocator(nil, record.Path)
	if hasHolder {
		w.account.duplicateCount++
		duplicatePrefix := newDistinctKey(tableDuplicate, record.DID, index.id, entry.list)
		if bytes.Compare(locator, holder) > 0 {
			w.tx.Set(append(duplicatePrefix, locator...), nil)
			return nil
		}
		w.tx.Set(append(duplicatePrefix, holder...), nil)
		if err := w.setMemberListed(entry, holder, false); err != nil {
			return err
		}
	}
	w.tx.Set(holderKey, locator)
	w.setListed(record, entry, true)
	return nil
}

func (w *repoWriter) removeEntry(record *viewstate.Record, entry *extractedEntry) error {
	index := entry.index
	if !index.Distinct {
		w.setListed(record, entry, false)
		return nil
	}
	holderKey := newDistinctKey(tableDistinct, record.DID, index.id, entry.list)
	if w.account.duplicateCount == 0 { // The usual case needs no read.
		w.tx.Delete(holderKey)
		w.setListed(record, entry, false)
		return nil
	}
	duplicatePrefix := newDistinctKey(tableDuplicate, record.DID, index.id, entry.list)
	ownKey := index.appendLocator(slices.Clip(duplicatePrefix), record.Path)
	firstKey, found, err := findFirstKey(w.tx, ownKey, store.PrefixEnd(duplicatePrefix))
	if err != nil {
		return err
	}
	if found {
		w.tx.Delete(firstKey)
		w.account.duplicateCount--
		if bytes.Equal(firstKey, ownKey) {
			return nil
		}
	}
	w.setListed(record, entry, false)
	if !found {
		w.tx.Delete(holderKey)
		return nil
	}
	successor := firstKey[len(duplicatePrefix):]
	w.tx.Set(holderKey, successor)
	return w.setMemberListed(entry, successor, true)
}

// setMemberListed is setListed for the record at locator, which is in the same group as sibling.
func (w *repoWriter) setMemberListed(sibling *extractedEntry, locator []byte, isListed bool) error {
	record, entry, err := w.schema.loadMember(w.tx, w.account.did, sibling.index, sibling.list, locator)
	if err == nil {
		w.setListed(&record, &entry, isListed)
	}
	return err
}

// loadMember returns the record at locator, and its entry in the group of list.
func (s *Schema) loadMember(reader store.Getter, source ids.DID, index *indexSchema, list listHash, locator []byte) (viewstate.Record, extractedEntry, error) {
	path, err := index.decodeLocator(locator)
	if err != nil {
		return viewstate.Record{}, extractedEntry{}, err
	}
	record, found, err := loadRecord(reader, source, path)
	if err != nil {
		return record, extractedEntry{}, err
	}
	if found {
		for _, entry := range s.extractFrom([]*indexSchema{index}, record) {
			if fingerprintList(source, entry.list) == fingerprintList(source, list) {
				return record, entry, nil
			}
		}
	}
	return record, extractedEntry{}, fmt.Errorf("index %q points to %s/%s, which has no such entry; if its Extract function changed, increment its Version", index.Name, source, path)
}

// findFirstKey returns a copy of the smallest key in [start, end).
func findFirstKey(reader store.Iterable, start, end []byte) (first []byte, found bool, err error) {
	err = store.Scan(reader, &pebble.IterOptions{LowerBound: start, UpperBound: end}, func(key, _ []byte) error {
		first, found = bytes.Clone(key), true
		return store.ErrStopScan
	})
	return first, found, err
}
