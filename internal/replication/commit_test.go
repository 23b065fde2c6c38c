package replication

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/store"
)

const testShardCount = 4

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t *testing.T, fs vfs.FS) *pebble.DB {
	db, err := store.Open(store.Options{FS: fs, Dir: "/store", DisableWAL: true})
	checkError(t, err)
	t.Cleanup(func() { checkError(t, db.Close()) })
	return db
}

// newRandomBatch writes few enough keys that most are written several times. Table 'c' has the counters.
func newRandomBatch(t *testing.T, db *pebble.DB, seed uint64) *pebble.Batch {
	random, batch := rand.New(rand.NewPCG(seed, 0)), db.NewBatch()
	checkError(t, batch.DeleteRange([]byte("r10"), []byte("r30"), nil))
	for index := range 600 {
		number := random.IntN(100)
		switch random.IntN(4) {
		case 0:
			checkError(t, batch.Merge(fmt.Appendf(nil, "c%02d", number), store.AppendCounter(nil, 1), nil))
		case 1:
			checkError(t, batch.Delete(fmt.Appendf(nil, "r%02d", number), nil))
		default:
			checkError(t, batch.Set(fmt.Appendf(nil, "r%02d", number), fmt.Append(nil, seed, index), nil))
		}
	}
	return batch
}

func requireSameRows(t *testing.T, actual, expected *pebble.DB) {
	t.Helper()
	readRows := func(db *pebble.DB) map[string]string {
		rows := make(map[string]string)
		checkError(t, store.Scan(db, &pebble.IterOptions{}, func(key, value []byte) error {
			rows[string(key)] = string(value)
			return nil
		}))
		return rows
	}
	if actualRows, expectedRows := readRows(actual), readRows(expected); !maps.Equal(actualRows, expectedRows) {
		t.Fatalf("the store has the rows %.200q, expected %.200q", actualRows, expectedRows)
	}
}

func TestParallelCommitMatchesSerialCommit(t *testing.T) {
	t.Parallel()
	parallel := &committer{db: openTestStore(t, vfs.NewMem()), shardLimit: testShardCount}
	serial := newCommitter(openTestStore(t, vfs.NewMem()), false)
	for seed := range uint64(40) {
		for _, c := range []*committer{parallel, serial} {
			first := c.db.NewBatch()
			if seed%2 == 1 { // The range deletion of the second batch then covers earlier writes.
				first = newRandomBatch(t, c.db, seed+1000)
			}
			checkError(t, c.commitWrites(first, newRandomBatch(t, c.db, seed)))
		}
		requireSameRows(t, parallel.db, serial.db)
	}
}

func TestPowerLossBetweenShardsKeepsTheWholeTransaction(t *testing.T) {
	t.Parallel()
	expected := openTestStore(t, vfs.NewMem())
	checkError(t, newRandomBatch(t, expected, 1).Commit(pebble.NoSync))
	checkError(t, newRandomBatch(t, expected, 2).Commit(pebble.NoSync))
	for flushedShards := range 1 << testShardCount {
		disk := vfs.NewCrashableMem()
		db := openTestStore(t, disk)
		checkError(t, (&committer{db: db, shardLimit: testShardCount}).commitWrites(db.NewBatch(), newRandomBatch(t, db, 1)))
		sharded := newShardedBatch(db, testShardCount, 0)
		checkError(t, sharded.addWrites(newRandomBatch(t, db, 2)))
		checkError(t, sharded.addRedoRecords())
		checkError(t, sharded.head.Commit(pebble.NoSync))
		for index, shard := range sharded.shards {
			if flushedShards&(1<<index) != 0 {
				checkError(t, shard.Commit(pebble.NoSync))
			}
		}
		checkError(t, db.Flush())
		recovered := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for range 2 { // A second recovery must not add to the counters again.
			checkError(t, redoShards(recovered))
			requireSameRows(t, recovered, expected)
		}
	}
}

func TestSnapshotsHaveWholeTransactions(t *testing.T) {
	t.Parallel()
	const transactionCount, keyCount = 200, 400
	c := &committer{db: openTestStore(t, vfs.NewMem()), shardLimit: testShardCount}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for number := range transactionCount {
			batch := c.db.NewBatch()
			for key := range keyCount {
				_ = batch.Set(fmt.Appendf(nil, "%03d", key), []byte{byte(number)}, nil) // It cannot fail without an index.
			}
			if err := c.commitWrites(c.db.NewBatch(), batch); err != nil {
				t.Error(err)
			}
		}
	})
	for counts := map[byte]int{}; counts[transactionCount-1] == 0 && !t.Failed(); {
		clear(counts)
		snapshot := c.newSnapshot()
		checkError(t, store.Scan(snapshot, &pebble.IterOptions{}, func(_, value []byte) error {
			counts[value[0]]++
			return nil
		}))
		checkError(t, snapshot.Close())
		for number, count := range counts {
			if count != keyCount {
				t.Fatalf("a snapshot has %d keys of transaction %d, expected %d", count, number, keyCount)
			}
		}
	}
}
