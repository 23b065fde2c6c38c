package repostore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

// iteratorReader reads a snapshot through iterators that it keeps open. Pebble's Get opens a table in
// every level for each key, which is most of its cost; an iterator keeps them open for nearby keys.
// It belongs to one goroutine, and a value is valid until the next Get.
type iteratorReader struct {
	writeback.Reader
	points, expectedPoints, ranges *writeback.Iterator // Opened at first use.
	expectsRows                    bool                // Nearly every Get finds its key, so the filters of the last level are of no use.
}

func (r *iteratorReader) Get(key []byte) ([]byte, io.Closer, error) {
	iterator, err := r.getPointIterator()
	if err != nil {
		return nil, nil, err
	}
	return iterator.Get(key)
}

func (r *iteratorReader) getPointIterator() (_ *writeback.Iterator, err error) {
	iterator := &r.points
	if r.expectsRows {
		iterator = &r.expectedPoints
	}
	if *iterator == nil {
		*iterator, err = r.Reader.NewIter(&pebble.IterOptions{UseL6Filters: !r.expectsRows})
	}
	return *iterator, err
}

// getRangeIterator returns an iterator with bounds and no visited rows, which is valid until the next call.
func (r *iteratorReader) getRangeIterator(bounds *pebble.IterOptions) (_ *writeback.Iterator, err error) {
	if r.ranges == nil {
		r.ranges, err = r.Reader.NewIter(bounds)
		return r.ranges, err
	}
	r.ranges.SetBounds(bounds.LowerBound, bounds.UpperBound)
	r.ranges.TakeVisitedCount()
	return r.ranges, nil
}

// Close closes the iterators, but not the snapshot.
func (r *iteratorReader) Close() (err error) {
	for _, iterator := range [...]*writeback.Iterator{r.points, r.expectedPoints, r.ranges} {
		if iterator != nil {
			err = errors.Join(err, iterator.Close())
		}
	}
	return err
}

// getTableKind returns one kind for those that start with the same table.
func getTableKind(kind viewstate.QueryKind) viewstate.QueryKind {
	switch kind {
	case viewstate.QuerySourceCount, viewstate.QuerySourceEntries:
		return viewstate.QueryAccount
	case viewstate.QueryCount, viewstate.QueryCounts:
		return viewstate.QueryList
	}
	return kind
}

// orderQueries returns the indexes of queries in roughly the order of the keys that they read.
func orderQueries(queries []viewstate.Query) []int {
	order, hashPrefixes := make([]int, len(queries)), make([]uint64, len(queries))
	for index := range queries {
		order[index] = index
		if query := &queries[index]; query.ReadsList() {
			hash := hashListKey(query.Key)
			hashPrefixes[index] = binary.BigEndian.Uint64(hash[:])
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		if result := cmp.Or(cmp.Compare(getTableKind(queries[a].Kind), getTableKind(queries[b].Kind)), cmp.Compare(hashPrefixes[a], hashPrefixes[b])); result != 0 {
			return result
		}
		return cmp.Or(strings.Compare(string(queries[a].DID), string(queries[b].DID)), a-b)
	})
	return order
}
