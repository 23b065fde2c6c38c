package repostore

import (
	"errors"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/postings"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxSearchReads bounds the work of one QuerySearch, at about 10 ms. A candidate counts as one read.
const maxSearchReads = 2000

// maxRemovedCandidates is how many removed documents one search may check before it reports them.
const maxRemovedCandidates = 100

// SlowSearchSignal receives a value when Machine.ApplyTextRemovals would make a recent search faster.
func (r *Reader) SlowSearchSignal() <-chan struct{} { return r.slowSearchSignal }

func (f *fill) readSearch(query *viewstate.Query, result *viewstate.Result) error {
	parsed, err := viewstate.ParseSearch(query.Key)
	if err != nil || query.After.SortTime < 0 || parsed.MinSortTime > compact.MaxTime {
		return err
	}
	index, start := f.schema.indexes[query.Index], []byte(nil)
	if !query.After.IsZero() && query.After.SortTime <= compact.MaxTime {
		alias, _, err := findAlias(f.snapshot, query.After.Source)
		if err != nil {
			return err
		}
		start = store.PrefixEnd(index.appendPosition(nil, query.After, alias))
	}
	search, err := postings.NewSearch(f.snapshot, newTextPrefix(f.storedIDs[query.Index]), newPostingsQuery(index, parsed))
	if err != nil {
		return err
	}
	err = f.collectCandidates(search, start, query, result)
	return errors.Join(err, search.Close())
}

func newPostingsQuery(index *indexSchema, search viewstate.Search) postings.Query {
	query := postings.Query{JoinsDocuments: index.ExtractHandle != nil, MaxReads: maxSearchReads, Clauses: make([][]uint32, len(search.Clauses))}
	if search.MinSortTime > 0 {
		query.End = appendSortTime(nil, search.MinSortTime-1)
		complementBytes(query.End)
	}
	for clause, terms := range search.Clauses {
		for _, term := range terms {
			query.Clauses[clause] = append(query.Clauses[clause], postings.HashTerm(term))
		}
	}
	return query
}

func (f *fill) collectCandidates(search *postings.Search, start []byte, query *viewstate.Query, result *viewstate.Result) error {
	index := f.schema.indexes[query.Index]
	decoder := positionDecoder{reader: f.snapshot, index: index, owners: f.owners}
	removedCount := 0
	for encoded := search.FindNext(start); encoded != nil; encoded = search.FindNext(store.PrefixEnd(encoded)) {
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
		if !isLive {
			if removedCount++; removedCount == maxRemovedCandidates {
				signal(f.slowSearchSignal)
			}
		}
		if result.More = search.CountRead(); isLive || result.More {
			result.Entries = append(result.Entries, viewstate.Entry{Index: index.id, Key: query.Key, Position: position})
		}
		if result.More {
			break
		}
	}
	return nil
}

// isPositionLive reports whether the account or the record that position stands for is indexed.
func (f *fill) isPositionLive(index *indexSchema, position viewstate.Position) (isLive bool, err error) {
	account, _, err := loadAccount(f.snapshot, position.Source)
	if err != nil || index.ExtractHandle != nil {
		return account.isActive(), err
	}
	if account.isIndexed(compact.AppendPath(nil, position.Path)) {
		_, err = store.View(f.snapshot, newPathKey(tableRecord, account.did, position.Path), func(value []byte) error {
			row, err := decodeRecordRow(position.Path, value)
			isLive = !row.isTakenDown && row.sortTime == position.SortTime
			return err
		})
	}
	return isLive, err
}
