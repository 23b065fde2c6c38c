package replication

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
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

func openBranchedReplica(t *testing.T, disk vfs.FS, config Config) *replica {
	config.UsesBranches = true
	r, err := openReplica(disk, "/replica", config.applyDefaults(""), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	checkError(t, err)
	return r
}

// writeRandomRows writes rows and counters whose keys start with owner, most of them several times.
// It returns the results of the reads between those writes.
func writeRandomRows(t *testing.T, writer interface {
	store.Getter
	store.Writer
	DeleteRange(start, end []byte) error
}, owner int, seed uint64) (reads []string) {
	random := rand.New(rand.NewPCG(seed, uint64(owner)))
	newKey := func(number int) []byte { return fmt.Appendf(nil, "%d/%03d", owner, number) }
	for index := range 20 + 200*int(seed%2) { // Odd seeds are committed concurrently.
		number := random.IntN(100)
		switch choice := random.IntN(400); {
		case choice == 0:
			checkError(t, writer.DeleteRange(newKey(number), newKey(number+20)))
		case choice < 100:
			checkError(t, writer.Merge(fmt.Appendf(nil, "c%02d/%d", number, owner), store.AppendCounter(nil, 1)))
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

// commitBranches commits a transaction with one branch per owner, and returns the results of their reads.
func commitBranches(t *testing.T, r *replica, seed uint64) (reads []string) {
	tx := newTransaction(r, position{Index: seed})
	for owner := range testBranchCount {
		reads = append(reads, writeRandomRows(t, tx.Branched().NewBranch(), owner, seed)...)
	}
	checkError(t, errors.Join(tx.commit(), tx.close()))
	return reads
}

// commitSerially has the effect and the reads of commitBranches, without branches.
func commitSerially(t *testing.T, db *pebble.DB, seed uint64) (reads []string) {
	tx := &Transaction{writeBuffer: newWriteBuffer(db), replica: new(replica)}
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
	actual, expected := openBranchedReplica(t, vfs.NewMem(), Config{}), openTestStore(t, vfs.NewMem())
	for seed := range uint64(40) {
		if !slices.Equal(commitBranches(t, actual, seed), commitSerially(t, expected, seed)) {
			t.Fatalf("seed=%d: branches read other values than one transaction", seed)
		}
		if seed%3 == 0 {
			checkError(t, actual.drainStore(t.Context()))
			requireSameRows(t, actual.db, expected)
		}
	}
	checkError(t, actual.closeFiles())
}

func TestPowerLossKeepsWholeTransactionsWithTheirPosition(t *testing.T) {
	t.Parallel()
	disk, expected := vfs.NewCrashableMem(), openTestStore(t, vfs.NewMem())
	r := openBranchedReplica(t, disk, Config{})
	commitSerially(t, expected, 1)
	commitBranches(t, r, 1)
	checkError(t, r.flushStore(t.Context()))
	commitBranches(t, r, 3)
	checkError(t, r.db.Flush())
	recovered, err := store.Open(store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: r.storeOptions.Dir})
	checkError(t, err)
	requireSameRows(t, recovered, expected)
	if stored, err := readPosition(recovered); err != nil || stored.Index != 1 {
		t.Errorf("the disk has index=%d, error=%v; expected 1", stored.Index, err)
	}
	checkError(t, errors.Join(recovered.Close(), r.closeFiles()))
}

// Release 68e91c97 committed a redo record of each branch, and then the branches one by one.
func TestPowerLossBetweenBranchesKeepsTheWholeTransaction(t *testing.T) {
	t.Parallel()
	expected := openTestStore(t, vfs.NewMem())
	commitSerially(t, expected, 1)
	commitSerially(t, expected, 3)
	for flushedBranches := range 1 << testBranchCount {
		disk := vfs.NewCrashableMem()
		db := openTestStore(t, disk)
		commitSerially(t, db, 1)
		for owner := range testBranchCount {
			branch, redoKey := newWriteBuffer(db), append(slices.Clip(redoPrefix), byte(owner))
			writeRandomRows(t, &branch, owner, 3)
			batch, err := branch.joinWrites()
			checkError(t, errors.Join(err, batch.Delete(redoKey, nil), db.Set(redoKey, batch.Repr(), pebble.NoSync)))
			if flushedBranches&(1<<owner) != 0 {
				checkError(t, batch.Commit(pebble.NoSync))
			}
			checkError(t, branch.close())
		}
		checkError(t, db.Flush())
		recovered := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for range 2 { // A second recovery must not add to the counters again.
			checkError(t, redoBranches(recovered))
			requireSameRows(t, recovered, expected)
		}
	}
}

func TestIngestionReplacesRowsThatAreNotDrained(t *testing.T) {
	t.Parallel()
	r := openBranchedReplica(t, vfs.NewMem(), Config{})
	first := newTransaction(r, r.initial.Position).Branched()
	checkError(t, errors.Join(first.Set([]byte("key"), []byte("old")), first.commit(), first.close()))
	tx := newTransaction(r, r.initial.Position).Branched()
	checkError(t, tx.IngestTable(nil, func(table store.Writer) error { return table.Set([]byte("key"), []byte("new")) }))
	if value, _, err := store.Get(r.recent, []byte("key")); err != nil || string(value) != "new" {
		t.Errorf("the key has value=%q, error=%v; expected the ingested one", value, err)
	}
	checkError(t, errors.Join(tx.close(), r.closeFiles()))
}

func TestRepeatedIngestionHasTheSameResult(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	for range 2 { // The second member applies the command again, after a power loss before its commit.
		r := openBranchedReplica(t, disk, Config{})
		tx := newTransaction(r, r.initial.Position).Branched()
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
	r := openBranchedReplica(t, vfs.NewMem(), Config{})
	tx, key := newTransaction(r, r.initial.Position).Branched(), []byte("key")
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
	r := openBranchedReplica(t, vfs.NewMem(), config)
	tx, expected := newTransaction(r, r.initial.Position).Branched(), openTestStore(t, vfs.NewMem())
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
