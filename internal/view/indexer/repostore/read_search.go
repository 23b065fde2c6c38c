package repostore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxSearchSeeks bounds the work of one QuerySearch, at about 10 ms.
	maxSearchSeeks = 10_000
	// seeksPerCandidate is the cost of reading a candidate's account and record.
	seeksPerCandidate = 5
)

// postingList iterates over the postings of one term. An encoded position is what follows the list's key.
type postingList struct {
	iterator  *pebble.Iterator
	bounds    pebble.IterOptions
	seekKey   []byte
	seekCount uint64
}

// intersection finds the positions that are in one list of each clause.
type intersection struct {
	clauses   [][]*postingList
	seekCount int
}

// seekClause returns the first encoded position of clause at or after target, or nil. target never decreases.
func (x *intersection) seekClause(clause []*postingList, target []byte) (first []byte) {
	for _, list := range clause {
		if list.seekCount == 0 || list.iterator.Valid() && bytes.Compare(list.iterator.Key()[listKeyBytes:], target) < 0 {
			list.seekKey = append(list.seekKey[:listKeyBytes], target...)
			list.iterator.SeekGE(list.seekKey)
			list.seekCount++
			x.seekCount++
		}
		if list.iterator.Valid() && (first == nil || bytes.Compare(list.iterator.Key()[listKeyBytes:], first) < 0) {
			first = list.iterator.Key()[listKeyBytes:]
		}
	}
	return first
}

// findNext returns the first common position at or after target, or nil. Once maxSearchSeeks is
// reached, it returns a position before which there is no common one. It reuses the memory of target.
func (x *intersection) findNext(target []byte) []byte {
	for index, agreeingCount := 0, 0; ; index = (index + 1) % len(x.clauses) {
		first := x.seekClause(x.clauses[index], target)
		if first == nil {
			return nil
		}
		if agreeingCount++; !bytes.Equal(first, target) {
			target, agreeingCount = append(target[:0], first...), 1
		}
		if agreeingCount == len(x.clauses) || x.seekCount >= maxSearchSeeks {
			return target
		}
	}
}

func (f *fill) readSearch(query *viewstate.Query, result *viewstate.Result) error {
	search, err := viewstate.ParseSearch(query.Key)
	if err != nil || query.After.SortTime < 0 || search.MinSortTime > compact.MaxTime {
		return err
	}
	index, start := f.schema.indexes[query.Index], []byte(nil)
	if !query.After.IsZero() && query.After.SortTime <= compact.MaxTime {
		alias, _, err := findAlias(f.snapshot, query.After.Source)
		if err != nil {
			return err
		}
		start = append(index.appendPosition(nil, query.After, alias), 0)
	}
	var lists intersection
	if err = f.openLists(&lists, f.storedIDs[query.Index], search); err == nil {
		err = f.collectCandidates(&lists, start, query, result)
	}
	for _, list := range slices.Concat(lists.clauses...) {
		const maxLevels = 16 // A seek reads one row of each.
		f.reportDeletedRange(list.iterator, &list.bounds, false, maxLevels*list.seekCount)
		err = errors.Join(err, list.iterator.Close())
	}
	return err
}

func (f *fill) openLists(lists *intersection, storedID StoredID, search viewstate.Search) (err error) {
	var collector termCollector
	lists.clauses = make([][]*postingList, len(search.Clauses))
	for clause, terms := range search.Clauses {
		for _, term := range terms {
			collector.addTerm(term)
			listKey := slices.Clip(appendTermKey(nil, storedID, collector.takeTerms()))
			lastPrefix := appendSortTime(listKey, max(search.MinSortTime, 0))
			complementBytes(lastPrefix[listKeyBytes:])
			list := &postingList{seekKey: bytes.Clone(listKey), bounds: pebble.IterOptions{LowerBound: listKey, UpperBound: store.PrefixEnd(lastPrefix)}}
			if list.iterator, err = f.snapshot.NewIter(&list.bounds); err != nil {
				return err
			}
			lists.clauses[clause] = append(lists.clauses[clause], list)
		}
	}
	return nil
}

func (f *fill) collectCandidates(lists *intersection, start []byte, query *viewstate.Query, result *viewstate.Result) error {
	index := f.schema.indexes[query.Index]
	decoder := positionDecoder{reader: f.snapshot, index: index, owners: f.owners}
	for encoded := lists.findNext(start); encoded != nil; encoded = lists.findNext(append(encoded, 0)) {
		if result.More = len(result.Entries) == query.Limit; result.More {
			break
		}
		position, err := decoder.decode(encoded)
		if err != nil {
			return err
		}
		isLive, err := f.isPositionLive(index, position)
		if err != nil {
			return err
		}
		lists.seekCount += seeksPerCandidate
		if result.More = lists.seekCount >= maxSearchSeeks; isLive || result.More {
			result.Entries = append(result.Entries, viewstate.Entry{Index: index.id, Key: query.Key, Position: position})
		}
		if result.More {
			break
		}
	}
	return nil
}

// isPositionLive reports whether the account or the record that position stands for is indexed.
func (f *fill) isPositionLive(index *indexSchema, position viewstate.Position) (bool, error) {
	account, _, err := loadAccount(f.snapshot, position.Source)
	if err != nil || index.ExtractHandle != nil {
		return account.isActive(), err
	}
	_, found, err := loadIndexedRecord(f.snapshot, account, index, position)
	return found, err
}

// loadIndexedRecord returns the record of account whose postings belong at position.
func loadIndexedRecord(reader store.Getter, account *account, index *indexSchema, position viewstate.Position) (record viewstate.Record, found bool, err error) {
	if account.isIndexed(compact.AppendPath(nil, position.Path)) {
		record, found, err = loadRecord(reader, account.did, position.Path)
	}
	return record, found && !record.IsTakenDown && index.getTextPosition(&record) == position, err
}
