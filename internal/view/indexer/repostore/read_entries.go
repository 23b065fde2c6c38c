package repostore

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxSkippedRecords bounds the records without an entry that one QuerySourceEntries reads.
const maxSkippedRecords = 10_000

func (f *fill) readList(query *viewstate.Query, result *viewstate.Result) error {
	index, after := f.schema.indexes[query.Index], query.After
	listKey := slices.Clip(appendListKey(make([]byte, 0, listKeyBytes), f.storedIDs[query.Index], hashListKey(query.Key)))
	bounds := &pebble.IterOptions{LowerBound: append(listKey, 0), UpperBound: store.PrefixEnd(listKey)}
	if after.SortTime < 0 {
		return nil
	}
	if !after.IsZero() && after.SortTime <= compact.MaxTime {
		alias, _, err := findAlias(f.snapshot, after.Source)
		if err != nil {
			return err
		}
		bounds.LowerBound = append(index.appendPosition(listKey, after, alias), 0)
	}
	decoder := positionDecoder{reader: f.snapshot, index: index, owners: f.owners}
	return f.scanPage(bounds, false, func(key, value []byte) (bool, error) {
		if result.More = len(result.Entries) == query.Limit; result.More {
			return false, nil
		}
		position, err := decoder.decode(key[len(listKey):])
		result.Entries = append(result.Entries, viewstate.Entry{Index: index.id, Key: query.Key, Position: position, Value: append([]byte(nil), value...)})
		return true, err
	})
}

func (f *fill) readCount(query *viewstate.Query, result *viewstate.Result) error {
	_, err := store.View(f.snapshot, appendListKey(make([]byte, 0, listKeyBytes), f.storedIDs[query.Index], hashListKey(query.Key)), func(value []byte) (err error) {
		result.Count, err = store.ParseCounter(value)
		return err
	})
	return err
}

// readCounts takes one seek for each index that has a list of the key, and one if none has.
func (f *fill) readCounts(query *viewstate.Query, result *viewstate.Result) error {
	hash, storedIDs := hashListKey(query.Key), f.storedIDs[:query.Index+1]
	seekKey := appendListKey(make([]byte, 0, listKeyBytes), 0, hash)
	iterator, err := f.snapshot.getRangeIterator(&pebble.IterOptions{LowerBound: seekKey, UpperBound: appendListKey(nil, slices.Max(storedIDs)+1, hash)})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.SeekGE(seekKey) {
		storedID := iterator.Key()[listKeyBytes-1]
		seekKey[listKeyBytes-1] = storedID + 1
		index := slices.Index(storedIDs, StoredID(storedID))
		if index < 0 {
			continue
		}
		// A list with entries has a count, which precedes them.
		count, err := store.ParseCounter(iterator.Value())
		if err != nil {
			return err
		}
		if count != 0 {
			result.Counts = append(result.Counts, make([]int64, max(0, index+1-len(result.Counts)))...)
			result.Counts[index] = count
		}
	}
	return iterator.Error()
}

func (f *fill) readLookup(query *viewstate.Query, result *viewstate.Result) error {
	group := groupID{f.storedIDs[query.Index], fingerprintList(query.DID, hashListKey(query.Key))}
	holder, found, err := store.Get(f.snapshot, newGroupKey(tableDistinct, query.DID, group))
	if !found || err != nil {
		return err
	}
	record, entry, err := f.schema.loadMember(f.snapshot, query.DID, f.schema.indexes[query.Index], group, holder)
	if err == nil && entry.key == query.Key {
		result.Found, result.Entries = true, []viewstate.Entry{entry.toEntry(&record)}
	}
	return err
}

func (f *fill) readSourceCount(query *viewstate.Query, result *viewstate.Result) error {
	account, _, err := f.loadAccount(query.DID)
	result.Count = account.getEntryCount(f.storedIDs[query.Index])
	return err
}

// readSourceEntries extracts entries from the source's records again, which needs no stored rows.
func (f *fill) readSourceEntries(query *viewstate.Query, result *viewstate.Result) error {
	account, _, err := f.loadAccount(query.DID)
	if err != nil || account.getEntryCount(f.storedIDs[query.Index]) == 0 {
		return err
	}
	scan := sourceScan{fill: f, account: account, index: f.schema.indexes[query.Index], limit: query.Limit, result: result}
	if err := scan.prepareEdges(query); err != nil {
		return err
	}
	defer scan.omitOldEdges(query)
	for _, pathPrefix := range slices.Backward(scan.index.pathPrefixes) {
		start, end := []byte(pathPrefix), store.PrefixEnd([]byte(pathPrefix))
		if bytes.Compare(account.indexedFrom, start) > 0 {
			start = account.indexedFrom
		}
		if cursor := compact.AppendPath(nil, query.Path); len(cursor) > 0 && bytes.Compare(cursor, end) < 0 {
			end = cursor
		}
		if bytes.Compare(start, end) >= 0 {
			continue
		}
		if err := scan.scanRange(start, end); err != nil || result.More {
			return err
		}
	}
	return nil
}

// sourceScan builds one page of QuerySourceEntries.
type sourceScan struct {
	*fill
	account      *account
	index        *indexSchema
	limit        int
	result       *viewstate.Result
	skippedCount int
	pageBytes    int
	// lastPath is the encoded path of the last record that was visited.
	lastPath []byte
	// edgeCollection is set if the page may have edges. duplicateKeys then has the record keys of the suppressed entries, sorted.
	edgeCollection string
	duplicateKeys  []ids.TID
}

// scanRange visits the records whose encoded path is in [start, end), in descending order.
func (s *sourceScan) scanRange(start, end []byte) error {
	prefix := newDIDKey(tableRecord, s.account.did)
	bounds := &pebble.IterOptions{LowerBound: slices.Concat(prefix, start), UpperBound: slices.Concat(prefix, end)}
	return s.scanPage(bounds, true, func(key, value []byte) (bool, error) {
		if len(s.result.Entries)+len(s.result.Edges) >= s.limit || s.skippedCount >= maxSkippedRecords || s.pageBytes >= maxPageBytes {
			var err error
			s.result.More = true
			s.result.Cursor, err = compact.DecodePath(s.lastPath)
			return false, err
		}
		if s.lastPath = append(s.lastPath[:0], key[len(prefix):]...); s.addEdge(s.lastPath, value) {
			return true, nil
		}
		record, err := decodeRecord(s.account.did, s.lastPath, value)
		if err != nil {
			return false, err
		}
		return true, s.addEntries(&record)
	})
}

func (s *sourceScan) addEntries(record *viewstate.Record) error {
	previousCount := len(s.result.Entries)
	for _, entry := range s.schema.extractFrom([]*indexSchema{s.index}, *record) {
		if s.index.Distinct && s.account.duplicateCount > 0 {
			key := s.index.appendLocator(newGroupKey(tableDuplicate, record.DID, entry.getGroup(record.DID, s.storedIDs[s.index.id])), record.Path)
			if _, isDuplicate, err := store.Get(s.snapshot, key); err != nil {
				return err
			} else if isDuplicate {
				continue
			}
		}
		s.result.Entries = append(s.result.Entries, entry.toEntry(record))
	}
	if len(s.result.Entries) == previousCount {
		s.skippedCount++
	}
	s.pageBytes += len(record.Value)
	return nil
}
