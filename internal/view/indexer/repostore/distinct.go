package repostore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

// In a Distinct index, the records of one source that have the same key form a group. The record
// with the smallest path is the holder: its entry is listed, and tableDistinct points to it. Each
// other record has a row in tableDuplicate.

func (w *repoWriter) addEntry(record *viewstate.Record, entry *extractedEntry) error {
	index := entry.index
	if index.Text {
		w.setDocument(index.getTextPosition(record), entry, true)
		return nil
	}
	if !index.Distinct {
		w.setListed(record, entry, true)
		return nil
	}
	group := entry.getGroup(record.DID, w.storedIDs[index.id])
	w.keyBuffer = index.appendLocator(w.keyBuffer[:0], record.Path)
	locator := w.keyBuffer
	holder, hasHolder, err := w.holders.insertIfAbsent(group, locator)
	if err != nil {
		return err
	}
	if hasHolder {
		w.account.duplicateCount++
		duplicatePrefix := newGroupKey(tableDuplicate, record.DID, group)
		if bytes.Compare(locator, holder) > 0 {
			w.duplicates.insert(w.tx, append(duplicatePrefix, locator...))
			return nil
		}
		w.duplicates.insert(w.tx, append(duplicatePrefix, holder...))
		w.holders.replace(group, locator)
		if err := w.setMemberListed(index, group, holder, false); err != nil {
			return err
		}
	}
	w.setListed(record, entry, true)
	return nil
}

func (w *repoWriter) removeEntry(record *viewstate.Record, entry *extractedEntry) error {
	index := entry.index
	if index.Text {
		w.setDocument(index.getTextPosition(record), entry, false)
		return nil
	}
	if !index.Distinct {
		w.setListed(record, entry, false)
		return nil
	}
	group := entry.getGroup(record.DID, w.storedIDs[index.id])
	duplicatePrefix := newGroupKey(tableDuplicate, record.DID, group)
	if w.account.duplicateCount == 0 || !w.branch.filter.mayContain(duplicatePrefix) { // The usual case needs no read.
		w.holders.replace(group, nil)
		w.setListed(record, entry, false)
		return nil
	}
	ownKey := index.appendLocator(slices.Clip(duplicatePrefix), record.Path)
	firstKey, err := w.duplicates.removeFirst(w.tx, duplicatePrefix, ownKey)
	if err != nil {
		return err
	}
	if firstKey != nil {
		w.account.duplicateCount--
		if bytes.Equal(firstKey, ownKey) {
			return nil
		}
	}
	w.setListed(record, entry, false)
	if firstKey == nil {
		w.holders.replace(group, nil)
		return nil
	}
	successor := firstKey[len(duplicatePrefix):]
	w.holders.replace(group, successor)
	return w.setMemberListed(index, group, successor, true)
}

// setMemberListed is setListed for the record of group at locator.
func (w *repoWriter) setMemberListed(index *indexSchema, group groupID, locator []byte, isListed bool) error {
	record, entry, err := w.schema.loadMember(w.tx, w.account.did, index, group, locator)
	if err == nil {
		w.setListed(&record, &entry, isListed)
	}
	return err
}

// loadMember returns the record at locator, and its entry in group.
func (s *Schema) loadMember(reader store.Getter, source ids.DID, index *indexSchema, group groupID, locator []byte) (viewstate.Record, extractedEntry, error) {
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
			if entry.getGroup(source, group.index) == group {
				return record, entry, nil
			}
		}
	}
	return record, extractedEntry{}, fmt.Errorf("index %q points to %s/%s, which has no such entry; if its Extract function changed, increment its Version", index.Name, source, path)
}

// findFirstKey returns a copy of the smallest key in [start, end).
func findFirstKey(reader writeback.Iterable, start, end []byte) (first []byte, found bool, err error) {
	err = store.Scan(reader, &pebble.IterOptions{LowerBound: start, UpperBound: end}, func(key, _ []byte) error {
		first, found = bytes.Clone(key), true
		return store.ErrStopScan
	})
	return first, found, err
}
