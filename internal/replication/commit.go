package replication

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/parallel"
	"mumble.social/mumble/internal/store"
)

// Inserting a random key into the memtable is a chain of cache misses, and Pebble inserts one batch on one goroutine.
// With Config.ParallelCommit, a large transaction is therefore divided by key into shards that are committed
// concurrently. Two mechanisms keep it atomic:
//
//   - A flush can fall between shards. So a first batch stores each shard as a redo record, which that shard deletes,
//     and Open commits the shards whose records remain.
//   - Snapshots wait until the last shard is committed.
//
// See journal/parallel-commit.md.

const (
	maxShardCount = 8
	// minWritesPerShard is the work that justifies waking another goroutine.
	minWritesPerShard = 48
	// shardKeyBytes is the length of the key prefix that selects a shard. Adjacent keys are cheap to insert in sequence,
	// so they stay together.
	shardKeyBytes = 4
)

var redoPrefix = []byte{ReservedPrefix, 'r'}

// committer writes transactions to the store. Only the applier calls commitWrites.
type committer struct {
	db *pebble.DB
	// shardLimit is 1 unless Config.ParallelCommit is set.
	shardLimit int
	// snapshotMutex is held for writing while the store has only a part of a transaction.
	snapshotMutex sync.RWMutex
}

func newCommitter(db *pebble.DB, isParallel bool) *committer {
	if !isParallel {
		return &committer{db: db, shardLimit: 1}
	}
	return &committer{db: db, shardLimit: min(runtime.GOMAXPROCS(0), maxShardCount)}
}

// newSnapshot returns the state between two transactions.
func (c *committer) newSnapshot() *pebble.Snapshot {
	c.snapshotMutex.RLock()
	defer c.snapshotMutex.RUnlock()
	return c.db.NewSnapshot()
}

// commitWrites commits the writes of first, followed by those of second, atomically. It may modify both.
func (c *committer) commitWrites(first, second *pebble.Batch) error {
	if shardCount := min(int(first.Count()+second.Count())/minWritesPerShard, c.shardLimit); shardCount > 1 {
		sharded := newShardedBatch(c.db, shardCount, first.Len()+second.Len())
		defer sharded.close()
		err := errors.Join(sharded.addWrites(first), sharded.addWrites(second))
		if err == nil {
			return c.commitShards(sharded)
		}
		if !errors.Is(err, errOrderDependent) {
			return err
		}
	}
	batch := second
	var err error
	if second.Len() < first.Len()/8 { // Indexing a few writes is cheaper than copying the others.
		batch, err = first, first.Apply(second, nil)
	} else if !first.Empty() {
		batch = c.db.NewBatchWithSize(first.Len() + second.Len())
		defer batch.Close()
		err = errors.Join(batch.Apply(first, nil), batch.Apply(second, nil))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (c *committer) commitShards(sharded *shardedBatch) error {
	if err := sharded.addRedoRecords(); err != nil {
		return err
	}
	c.snapshotMutex.Lock()
	defer c.snapshotMutex.Unlock()
	if err := sharded.head.Commit(pebble.NoSync); err != nil {
		return err
	}
	return parallel.Run(len(sharded.shards), func(index int) error { return sharded.shards[index].Commit(pebble.NoSync) })
}

// errOrderDependent means that a range deletion may cover an earlier write of its transaction.
var errOrderDependent = errors.New("the writes cannot be reordered")

// shardedBatch is one transaction. Committing head, and then the shards in any order, has its effect.
type shardedBatch struct {
	head   *pebble.Batch // Range deletions and redo records.
	shards []*pebble.Batch
	// hasWrites is indexed by the first byte of a key.
	hasWrites [256]bool
}

func newShardedBatch(db *pebble.DB, shardCount, sizeBytes int) *shardedBatch {
	sharded := &shardedBatch{head: db.NewBatchWithSize(sizeBytes + 1024)}
	for range shardCount {
		sharded.shards = append(sharded.shards, db.NewBatchWithSize(sizeBytes/shardCount*5/4))
	}
	return sharded
}

// addWrites distributes the writes of batch. Those of one key go to one shard, in order.
func (s *shardedBatch) addWrites(batch *pebble.Batch) error {
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			err = s.addRangeDeletion(key, value)
		} else {
			err = s.addPointWrite(kind, key, value)
		}
		if err != nil {
			return err
		}
	}
}

func (s *shardedBatch) addRangeDeletion(start, end []byte) error {
	if bytes.Compare(start, end) >= 0 || slices.Contains(s.hasWrites[start[0]:int(end[0])+1], true) {
		return errOrderDependent
	}
	return s.head.DeleteRange(start, end, nil)
}

func (s *shardedBatch) addPointWrite(kind pebble.InternalKeyKind, key, value []byte) error {
	s.hasWrites[key[0]] = true
	shard := s.shards[xxhash.Sum64(key[:min(len(key), shardKeyBytes)])%uint64(len(s.shards))]
	switch kind {
	case pebble.InternalKeyKindSet:
		return shard.Set(key, value, nil)
	case pebble.InternalKeyKindMerge:
		return shard.Merge(key, value, nil)
	case pebble.InternalKeyKindDelete:
		return shard.Delete(key, nil)
	}
	return fmt.Errorf("key %x has a write of the unsupported kind %v", key, kind)
}

// addRedoRecords completes the shards, and copies them to head.
func (s *shardedBatch) addRedoRecords() error {
	for index, shard := range s.shards {
		key := append(slices.Clip(redoPrefix), byte(index))
		if err := shard.Delete(key, nil); err != nil {
			return err
		}
		if err := s.head.Set(key, shard.Repr(), nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *shardedBatch) close() {
	for _, batch := range append(s.shards, s.head) {
		_ = batch.Close() // It fails only for a batch that is already closed.
	}
}

// redoShards completes the transaction that the last flush before a crash divided, if there is one.
func redoShards(db *pebble.DB) error {
	return store.Scan(db, store.PrefixBounds(redoPrefix), func(key, encoded []byte) error {
		shard := db.NewBatch()
		defer shard.Close()
		if err := shard.SetRepr(bytes.Clone(encoded)); err != nil {
			return fmt.Errorf("decode redo record %x: %w", key, err)
		}
		return shard.Commit(pebble.NoSync)
	})
}
