package replication

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
)

// Inserting a random key into the memtable is a chain of cache misses, and Pebble inserts one batch on one goroutine.
// The branches of a large transaction are therefore committed concurrently. Two mechanisms keep it atomic:
//
//   - A flush can fall between branches. So a first batch stores each branch as a redo record, which that branch
//     deletes, and Open commits the branches whose records remain.
//   - Until the last branch is committed, readers share a snapshot from before the first batch.
//
// See journal/parallel-commit.md.

// minParallelWrites is the size of the smallest transaction that is worth the redo records and the wakeups.
const minParallelWrites = 512

// maxCommitWorkers is low because all of them allocate adjacent nodes of one memtable, so each waits for the others'
// cache lines and page faults.
const maxCommitWorkers = 6

var redoPrefix = []byte{ReservedPrefix, 'r'}

// committer writes transactions to the store. Only the applier calls commitBuffers.
type committer struct {
	db            *pebble.DB
	workers       parallel.Workers
	overlay       *store.Overlay // Nil without Config.IsPublisher.
	snapshotMutex sync.RWMutex
	// previous is set while the store may have only a part of a transaction.
	previous *sharedSnapshot
}

// sharedSnapshot is closed by the last of its holders.
type sharedSnapshot struct {
	*pebble.Snapshot
	holderCount atomic.Int64
}

func newSharedSnapshot(db *pebble.DB) *sharedSnapshot {
	shared := &sharedSnapshot{Snapshot: db.NewSnapshot()}
	shared.holderCount.Store(1)
	return shared
}

// Close releases the caller's reference.
func (s *sharedSnapshot) Close() error {
	if s.holderCount.Add(-1) > 0 {
		return nil
	}
	return s.Snapshot.Close()
}

// newSnapshot returns the state after the last transaction that is committed in full. It does not wait for one.
func (c *committer) newSnapshot() *sharedSnapshot {
	c.snapshotMutex.RLock()
	defer c.snapshotMutex.RUnlock()
	if c.previous == nil {
		return newSharedSnapshot(c.db)
	}
	c.previous.holderCount.Add(1)
	return c.previous
}

func (c *committer) setPrevious(previous *sharedSnapshot) {
	c.snapshotMutex.Lock()
	defer c.snapshotMutex.Unlock()
	c.previous = previous
}

// commitBuffers atomically commits the writes of buffers[0], followed by those of the others in any order.
func (c *committer) commitBuffers(buffers []*writeBuffer) (err error) {
	batches, writeCount := make([]*pebble.Batch, len(buffers)), 0
	for index, buffer := range buffers {
		if batches[index], err = buffer.joinWrites(); err != nil {
			return err
		}
		writeCount += int(batches[index].Count())
	}
	head, branches := batches[0], slices.DeleteFunc(batches[1:], (*pebble.Batch).Empty)
	if len(branches) > 1 && writeCount >= minParallelWrites && runtime.GOMAXPROCS(0) > 1 {
		return c.commitConcurrently(head, branches)
	}
	for _, branch := range branches {
		if err := head.Apply(branch, nil); err != nil {
			return err
		}
	}
	if c.overlay == nil {
		return head.Commit(pebble.NoSync)
	}
	if err := c.overlay.Commit(head); err != nil || c.overlay.SizeBytes() < 2*overlayFlushBytes {
		return err
	}
	return c.overlay.Flush()
}

// flushOverlay must precede a snapshot that has to include every committed transaction. The position is in the overlay
// too, so the store without it is an earlier state.
func (c *committer) flushOverlay() error {
	if c.overlay == nil {
		return nil
	}
	return c.overlay.Flush()
}

func (c *committer) commitConcurrently(head *pebble.Batch, branches []*pebble.Batch) error {
	first, err := c.addRedoRecords(head, branches)
	if err != nil {
		return err
	}
	defer first.Close()
	previous := newSharedSnapshot(c.db)
	defer previous.Close()
	c.setPrevious(previous)
	defer c.setPrevious(nil)
	if err := first.Commit(pebble.NoSync); err != nil {
		return err
	}
	return c.workers.RunLimited(len(branches), maxCommitWorkers, func(index int) error { return branches[index].Commit(pebble.NoSync) })
}

// addRedoRecords makes each branch delete its redo record, and returns a new batch with head and those records.
func (c *committer) addRedoRecords(head *pebble.Batch, branches []*pebble.Batch) (*pebble.Batch, error) {
	const recordOverheadBytes = 32
	sizeBytes := head.Len()
	for _, branch := range branches {
		sizeBytes += branch.Len() + recordOverheadBytes
	}
	first := c.db.NewBatchWithSize(sizeBytes)
	for index, branch := range branches {
		key := append(slices.Clip(redoPrefix), byte(index))
		if err := branch.Delete(key, nil); err != nil {
			return nil, err
		}
		if err := first.Set(key, branch.Repr(), nil); err != nil {
			return nil, err
		}
	}
	return first, first.Apply(head, nil)
}

// redoBranches completes the transaction that the last flush before a crash divided, if there is one.
func redoBranches(db *pebble.DB) error {
	return store.Scan(db, store.PrefixBounds(redoPrefix), func(key, encoded []byte) error {
		branch := db.NewBatch()
		defer branch.Close()
		if err := branch.SetRepr(bytes.Clone(encoded)); err != nil {
			return fmt.Errorf("decode redo record %x: %w", key, err)
		}
		return branch.Commit(pebble.NoSync)
	})
}
