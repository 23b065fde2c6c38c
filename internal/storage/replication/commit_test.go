package replication

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
)

const testBranchCount = 4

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

// writeRandomRows writes keys that start with owner, most of them several times, and counters that all owners share.
// It returns the results of the reads between those writes.
func writeRandomRows(t *testing.T, writer store.ReadWriter, owner int, seed uint64) (reads []string) {
	random := rand.New(rand.NewPCG(seed, uint64(owner)))
	newKey := func(number int) []byte { return fmt.Appendf(nil, "%d/%03d", owner, number) }
	for index := range 20 + 200*int(seed%2) { // Odd seeds exceed minParallelWrites.
		number := random.IntN(100)
		switch choice := random.IntN(400); {
		case choice == 0:
			checkError(t, writer.DeleteRange(newKey(number), newKey(number+20)))
		case choice < 100:
			checkError(t, writer.Merge(fmt.Appendf(nil, "c%02d", number), store.AppendCounter(nil, 1)))
		case choice < 200:
			checkError(t, writer.Delete(newKey(number)))
		default:
			checkError(t, writer.Set(newKey(number), fmt.Append(nil, seed, index)))
		}
		value, found, err := store.Get(writer, newKey(random.IntN(100)))
		checkError(t, err)
		reads = append(reads, fmt.Sprint(value, found))
	}
	return reads
}

// writeBranches returns a transaction with one branch per owner, and the results of their reads.
func writeBranches(t *testing.T, db *pebble.DB, seed uint64) (tx *Transaction, reads []string) {
	tx = &Transaction{writeBuffer: newWriteBuffer(db), replica: &replica{db: db, committer: &committer{db: db}}}
	for owner := range testBranchCount {
		reads = append(reads, writeRandomRows(t, tx.NewBranch(), owner, seed)...)
	}
	return tx, reads
}

// commitSerially has the effect and the reads of writeBranches, without branches.
func commitSerially(t *testing.T, db *pebble.DB, seed uint64) (reads []string) {
	tx := &Transaction{writeBuffer: newWriteBuffer(db), replica: &replica{committer: &committer{db: db}}}
	for owner := range testBranchCount {
		reads = append(reads, writeRandomRows(t, tx, owner, seed)...)
	}
	checkError(t, errors.Join(tx.commit(), tx.close()))
	return reads
}

func requireSameRows(t *testing.T, actual, expected *pebble.DB) {
	t.Helper()
	readRows := func(db *pebble.DB) map[string]string {
		rows := make(map[string]string)
		checkError(t, store.Scan(db, &pebble.IterOptions{}, func(key, value []byte) error {
			rows[string(key)] = string(value)
			return nil
		}))
		delete(rows, string(positionKey))
		return rows
	}
	if actualRows, expectedRows := readRows(actual), readRows(expected); !maps.Equal(actualRows, expectedRows) {
		t.Fatalf("the store has the rows %.200q, expected %.200q", actualRows, expectedRows)
	}
}

func TestBranchesMatchOneTransaction(t *testing.T) {
	t.Parallel()
	actual, expected := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
	for seed := range uint64(40) {
		tx, reads := writeBranches(t, actual, seed)
		checkError(t, errors.Join(tx.commit(), tx.close()))
		if !slices.Equal(reads, commitSerially(t, expected, seed)) {
			t.Fatalf("seed=%d: branches read other values than one transaction", seed)
		}
		requireSameRows(t, actual, expected)
	}
}

func TestPowerLossBetweenBranchesKeepsTheWholeTransaction(t *testing.T) {
	t.Parallel()
	expected := openTestStore(t, vfs.NewMem())
	commitSerially(t, expected, 1)
	commitSerially(t, expected, 3)
	for flushedBranches := range 1 << testBranchCount {
		disk := vfs.NewCrashableMem()
		db := openTestStore(t, disk)
		commitSerially(t, db, 1)
		tx, _ := writeBranches(t, db, 3)
		var batches []*pebble.Batch
		for _, branch := range tx.branches {
			batch, err := branch.joinWrites()
			checkError(t, err)
			batches = append(batches, batch)
		}
		first, err := tx.replica.committer.addRedoRecords(tx.unread, batches)
		checkError(t, errors.Join(err, first.Commit(pebble.NoSync)))
		for index, batch := range batches {
			if flushedBranches&(1<<index) != 0 {
				checkError(t, batch.Commit(pebble.NoSync))
			}
		}
		checkError(t, errors.Join(tx.close(), db.Flush()))
		recovered := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for range 2 { // A second recovery must not add to the counters again.
			checkError(t, redoBranches(recovered))
			requireSameRows(t, recovered, expected)
		}
	}
}

func TestSnapshotsHaveWholeTransactions(t *testing.T) {
	t.Parallel()
	const transactionCount, keyCount = 200, 2 * minParallelWrites
	c := &committer{db: openTestStore(t, vfs.NewMem())}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for number := range transactionCount {
			var buffers []*writeBuffer
			for range testBranchCount {
				buffers = append(buffers, new(newWriteBuffer(c.db)))
			}
			for key := range keyCount {
				_ = buffers[key%testBranchCount].Set(fmt.Appendf(nil, "%04d", key), []byte{byte(number)}) // The commit reports a failure.
			}
			if err := c.commitBuffers(buffers); err != nil {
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

func TestRepeatedIngestionHasTheSameResult(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	for range 2 { // The second member applies the command again, after a power loss before its commit.
		r, err := openReplica(disk, "/replica", Config{}.applyDefaults(""), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		checkError(t, err)
		tx := newTransaction(r, r.initial.Position)
		increment := func(table store.Writer) error { return table.Merge([]byte("count"), store.AppendCounter(nil, 1)) }
		checkError(t, tx.IngestTable(&pebble.KeyRange{Start: []byte("c"), End: []byte("d")}, increment))
		checkError(t, tx.IngestTable(nil, increment))
		if value, _, err := store.Get(r.db, []byte("count")); err != nil || !bytes.Equal(value, store.AppendCounter(nil, 2)) {
			t.Errorf("count = %x, error = %v; expected the encoding of 2", value, err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		checkError(t, errors.Join(tx.close(), r.closeFiles()))
	}
}

func TestIngestedDeletionHidesTheKeyOfAnEarlierTable(t *testing.T) {
	t.Parallel()
	r, err := openReplica(vfs.NewMem(), "/replica", Config{}.applyDefaults(""), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	checkError(t, err)
	tx, key := newTransaction(r, r.initial.Position), []byte("key")
	checkError(t, tx.IngestTable(nil, func(table store.Writer) error { return table.Set(key, []byte("value")) }))
	checkError(t, tx.IngestTable(nil, func(table store.Writer) error {
		return errors.Join(table.Set([]byte("first"), nil), table.Delete(key)) // Pebble never marks a table's first key as obsolete.
	}))
	checkError(t, store.Scan(r.db, store.PrefixBounds(key), func(_, value []byte) error {
		return fmt.Errorf("the deleted key has the value %q", value)
	}))
	checkError(t, errors.Join(tx.close(), r.closeFiles()))
}

func TestConcurrentIngestionsSetAndDeleteKeys(t *testing.T) {
	t.Parallel()
	const rangeCount, tablesPerRange, keysPerTable = 8, 8, 12
	config := Config{TuneStore: func(options *pebble.Options) { options.Experimental.IngestSplit = func() bool { return true } }}
	r, err := openReplica(vfs.NewMem(), "/replica", config.applyDefaults(""), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	checkError(t, err)
	tx, expected := newTransaction(r, r.initial.Position), openTestStore(t, vfs.NewMem())
	checkError(t, parallel.Run(rangeCount, func(index int) (err error) {
		random, replaced := rand.New(rand.NewPCG(1, uint64(index))), &pebble.KeyRange{Start: []byte{'e', byte(index)}, End: []byte{'e', byte(index + 1)}}
		for range tablesPerRange {
			firstKey := random.IntN(2 * keysPerTable)
			err = errors.Join(err, tx.IngestTable(replaced, func(table store.Writer) (err error) {
				for number := range keysPerTable {
					if key := []byte{'e', byte(index), byte(firstKey + number)}; random.IntN(2) == 0 {
						err = errors.Join(err, table.Set(key, nil), expected.Set(key, nil, pebble.NoSync))
					} else {
						err = errors.Join(err, table.Delete(key), expected.Delete(key, pebble.NoSync))
					}
				}
				return err
			}))
			replaced = nil
		}
		return err
	}))
	requireSameRows(t, r.db, expected)
	checkError(t, errors.Join(tx.close(), r.closeFiles()))
}
