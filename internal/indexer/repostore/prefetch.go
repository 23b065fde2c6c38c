package repostore

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/indexer/compact"
)

const (
	// Below these sizes, waking another goroutine costs more than it saves.
	readsPerWorker  = 24
	writesPerWorker = 64
)

// prefetchingTransaction answers point reads from rows that were read concurrently at the start
// of a batch. Point reads are otherwise half of the state machine's serial time, and each one
// that misses the block cache would stall it for a disk read.
type prefetchingTransaction struct {
	Transaction
	// rows has a nil value for an absent key. Writing a key removes it. No prefetched key is in a
	// table that is merged or deleted by range during a batch.
	rows map[string][]byte
}

// prefetchBatch prepares the writes of batch, and reads the rows that applying it will need.
func (s *Schema) prefetchBatch(tx Transaction, batch *Batch) (Transaction, error) {
	var pending []pendingWrite
	for index := range batch.Updates {
		pending = appendPendingWrites(pending, batch.Updates[index].DID, batch.Updates[index].Writes)
	}
	if err := s.prepareWrites(pending); err != nil {
		return nil, err
	}
	var keys [][]byte
	for index := range batch.Updates {
		keys = appendReadKeys(keys, &batch.Updates[index])
	}
	if countWorkers(len(keys), readsPerWorker) == 1 {
		return tx, nil
	}
	slices.SortFunc(keys, bytes.Compare)
	values, err := readKeys(tx, keys)
	rows := make(map[string][]byte, len(keys))
	for index, key := range keys {
		rows[string(key)] = values[index]
	}
	return &prefetchingTransaction{tx, rows}, err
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

// appendReadKeys predicts the reads of an update. A wrong prediction costs only time.
func appendReadKeys(keys [][]byte, update *Update) [][]byte {
	keys = append(keys, newDIDKey(tableAccount, update.DID))
	if update.PreviousHash == unknownHeadHash {
		return append(keys, newPrefixOwnerKey(compact.GetDIDPrefix(update.DID)))
	}
	if len(update.Writes) > maxCommitWrites {
		return keys // Probably the first snapshot of its account, which reads nothing more.
	}
	for index := range update.Writes {
		write := &update.Writes[index]
		if !write.isNew {
			keys = append(keys, newPathKey(tableRecord, update.DID, write.path))
		}
		for _, entry := range write.entries {
			if entry.index.Distinct {
				keys = append(keys, newGroupKey(tableDistinct, update.DID, entry.getGroup(update.DID)))
			}
		}
	}
	return keys
}

const maxCommitWrites = 200

// readKeys returns a copy of each key's value, or nil. Only iterators are used concurrently, and
// nothing writes to tx meanwhile.
func readKeys(tx Transaction, keys [][]byte) (values [][]byte, err error) {
	values = make([][]byte, len(keys))
	iterators := make([]*pebble.Iterator, countWorkers(len(keys), readsPerWorker))
	for worker := range iterators {
		if iterators[worker], err = tx.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return values, err
		}
		defer func() { err = errors.Join(err, iterators[worker].Close()) }()
	}
	return values, runInParallel(len(iterators), 1, func(worker int) error {
		iterator := iterators[worker]
		for index := len(keys) * worker / len(iterators); index < len(keys)*(worker+1)/len(iterators); index++ {
			if iterator.SeekPrefixGE(keys[index]) {
				values[index] = append([]byte{}, iterator.Value()...)
			}
			if err := iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
}

type noopCloser struct{}

func (noopCloser) Close() error { return nil }

func (tx *prefetchingTransaction) Get(key []byte) ([]byte, io.Closer, error) {
	value, isPrefetched := tx.rows[string(key)]
	switch {
	case !isPrefetched:
		return tx.Transaction.Get(key)
	case value == nil:
		return nil, nil, pebble.ErrNotFound
	}
	return value, noopCloser{}, nil
}

func (tx *prefetchingTransaction) Set(key, value []byte) error {
	delete(tx.rows, string(key))
	return tx.Transaction.Set(key, value)
}

func (tx *prefetchingTransaction) Delete(key []byte) error {
	delete(tx.rows, string(key))
	return tx.Transaction.Delete(key)
}
