package repostore

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/indexer/compact"
	"mumble.social/mumble/internal/viewstate"
)

const (
	// Below these sizes, waking another goroutine costs more than it saves.
	readsPerWorker  = 12
	writesPerWorker = 64
	// minPrefetchedRows is where one iterator becomes cheaper than separate reads.
	minPrefetchedRows = 4
)

// prefetchingTransaction answers point reads from rows that were read concurrently at the start
// of a command. Point reads are otherwise half of the state machine's serial time, and each one
// that misses the block cache would stall it for a disk read.
type prefetchingTransaction struct {
	Transaction
	// Writes update rows too, because a read that reaches Transaction makes it index every write so
	// far. No prefetched key is in a table that is merged or deleted by range during such a command.
	rows map[string]*prefetchedRow
}

type prefetchedRow struct {
	key   []byte
	value []byte // Nil for an absent key.
	// For a key of tableRecord, DID and Path are set beforehand, and the rest if the row exists.
	storedRecord
}

// storedRecord is a record that a write replaces.
type storedRecord struct {
	viewstate.Record
	entries []extractedEntry
}

// prefetchBatch prepares the writes of batch, and reads the rows that applying it will need.
func (s *Schema) prefetchBatch(tx Transaction, cached accountCache, batch *Batch) (Transaction, error) {
	var pending []pendingWrite
	for index := range batch.Updates {
		pending = appendPendingWrites(pending, batch.Updates[index].DID, batch.Updates[index].Writes)
	}
	if err := s.prepareWrites(pending); err != nil {
		return nil, err
	}
	var rows []*prefetchedRow
	for index := range batch.Updates {
		rows = appendPredictedReads(rows, &batch.Updates[index])
	}
	return s.prefetchRows(tx, cached, rows)
}

// prefetchHandles reads the rows that applying results will need.
func (s *Schema) prefetchHandles(tx Transaction, cached accountCache, results []HandleResult) (Transaction, error) {
	var rows []*prefetchedRow
	for _, result := range results {
		rows = append(rows, &prefetchedRow{key: newDIDKey(tableAccount, result.DID)}, &prefetchedRow{key: newHandleKey(result.Handle)})
	}
	return s.prefetchRows(tx, cached, rows)
}

func (s *Schema) prefetchRows(tx Transaction, cached accountCache, rows []*prefetchedRow) (Transaction, error) {
	rows = slices.DeleteFunc(rows, func(row *prefetchedRow) bool {
		_, isCached := cached.findRow(row.key)
		return isCached
	})
	if len(rows) < minPrefetchedRows {
		return tx, nil
	}
	slices.SortFunc(rows, func(a, b *prefetchedRow) int { return bytes.Compare(a.key, b.key) })
	prefetching := &prefetchingTransaction{tx, make(map[string]*prefetchedRow, len(rows))}
	rows = slices.CompactFunc(rows, func(a, b *prefetchedRow) bool { return bytes.Equal(a.key, b.key) })
	for _, row := range rows {
		prefetching.rows[string(row.key)] = row
	}
	return prefetching, s.readRows(tx, rows)
}

type pendingWrite struct {
	did   ids.DID
	write *Write
}

func appendPendingWrites(pending []pendingWrite, did ids.DID, writes []Write) []pendingWrite {
	for index := range writes {
		if write := &writes[index]; !write.isDeleted && !write.isPrepared {
			pending = append(pending, pendingWrite{did, write})
		}
	}
	return pending
}

func (s *Schema) prepareWrites(pending []pendingWrite) error {
	return runInParallel(len(pending), writesPerWorker, func(index int) error {
		return s.prepareWrite(pending[index].did, pending[index].write)
	})
}

var unknownHeadHash = HashHead(account{}.head)

// appendPredictedReads appends the rows that an update probably reads. A wrong guess costs only time.
func appendPredictedReads(rows []*prefetchedRow, update *Update) []*prefetchedRow {
	did := update.DID
	rows = append(rows, &prefetchedRow{key: newDIDKey(tableAccount, did)})
	if update.PreviousHash == unknownHeadHash {
		rows = append(rows, &prefetchedRow{key: newPrefixOwnerKey(compact.GetDIDPrefix(did))})
	}
	if update.WasEmpty {
		return rows
	}
	for index := range update.Writes {
		write := &update.Writes[index]
		if !write.isNew {
			row := &prefetchedRow{key: newPathKey(tableRecord, did, write.path)}
			row.DID, row.Path = did, write.path
			rows = append(rows, row)
		}
		for _, entry := range write.entries {
			if entry.index.Distinct {
				rows = append(rows, &prefetchedRow{key: newGroupKey(tableDistinct, did, entry.getGroup(did))})
			}
		}
	}
	return rows
}

// readRows uses only iterators concurrently, and nothing writes to tx meanwhile.
func (s *Schema) readRows(tx Transaction, rows []*prefetchedRow) (err error) {
	iterators := make([]*pebble.Iterator, countWorkers(len(rows), readsPerWorker))
	for worker := range iterators {
		if iterators[worker], err = tx.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, iterators[worker].Close()) }()
	}
	return runInParallel(len(iterators), 1, func(worker int) error {
		for _, row := range rows[len(rows)*worker/len(iterators) : len(rows)*(worker+1)/len(iterators)] {
			if err := s.readRow(iterators[worker], row); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Schema) readRow(iterator *pebble.Iterator, row *prefetchedRow) (err error) {
	if !iterator.SeekPrefixGE(row.key) {
		return iterator.Error()
	}
	if row.value = append([]byte{}, iterator.Value()...); row.Path != "" {
		if row.Record, err = decodeRecordValue(row.DID, row.Path, row.value); err == nil {
			row.entries = s.extractEntries(row.Record)
		}
	}
	return err
}

// loadStoredRecord returns the record that has key, with its entries.
func (s *Schema) loadStoredRecord(tx Transaction, key []byte, did ids.DID, path string) (stored storedRecord, found bool, err error) {
	if prefetching, ok := tx.(*prefetchingTransaction); ok {
		if row := prefetching.rows[string(key)]; row != nil {
			return row.storedRecord, row.value != nil, nil
		}
	}
	if stored.Record, found, err = loadRecord(tx, did, path); found && err == nil {
		stored.entries = s.extractEntries(stored.Record)
	}
	return stored, found, err
}

type noopCloser struct{}

func (noopCloser) Close() error { return nil }

func (tx *prefetchingTransaction) Get(key []byte) ([]byte, io.Closer, error) {
	row := tx.rows[string(key)]
	switch {
	case row == nil:
		return tx.Transaction.Get(key)
	case row.value == nil:
		return nil, nil, pebble.ErrNotFound
	}
	return row.value, noopCloser{}, nil
}

func (tx *prefetchingTransaction) Set(key, value []byte) error {
	switch row := tx.rows[string(key)]; {
	case row == nil:
	case row.Path != "": // Its storedRecord would have to be decoded again.
		delete(tx.rows, string(key))
	default:
		row.value = append([]byte{}, value...)
	}
	return tx.Transaction.Set(key, value)
}

func (tx *prefetchingTransaction) Delete(key []byte) error {
	if row := tx.rows[string(key)]; row != nil {
		row.value, row.storedRecord = nil, storedRecord{Record: viewstate.Record{DID: row.DID, Path: row.Path}}
	}
	return tx.Transaction.Delete(key)
}
