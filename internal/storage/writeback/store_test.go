package writeback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

var testPrefixes = [][]byte{{'b', 1}, {'d'}, {'b', 3}}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDatabase(t testing.TB, options store.Options) *pebble.DB {
	options.Dir, options.DisableWAL = "/store", true
	db, err := store.Open(options)
	checkError(t, err)
	t.Cleanup(func() { checkError(t, db.Close()) }) // It fails if a snapshot or an iterator is open.
	return db
}

func openStore(t testing.TB, disk vfs.FS) *Store {
	s := New(openDatabase(t, store.Options{FS: disk, Tune: TuneOptions}), Options{TableBytes: 512 << 10, KeyHints: KeyHints{testPrefixes, [][]byte{{'a'}, {'b'}, {'d'}}}})
	t.Cleanup(func() { checkError(t, s.Close()) })
	return s
}

// newRandomKey returns keys before, within and between testPrefixes, some of which are prefixes of others.
func newRandomKey(random *rand.Rand) []byte {
	key := []byte{'a' + byte(random.IntN(5))}
	for range random.IntN(4) {
		key = append(key, []byte{0, 1, 2, 3, 0x80, 0xff}[random.IntN(6)])
	}
	return key
}

// writeRandomRow gives a batch and its model the same write. Each value is a counter, unless its key has an even length.
func writeRandomRow(t *testing.T, random *rand.Rand, batch *Batch, model *pebble.Batch) {
	key, value := newRandomKey(random), store.AppendCounter(nil, random.Int64N(100)-50)
	switch choice := random.IntN(100); {
	case choice < 3:
		if end := newRandomKey(random); end[0] <= key[0]+1 && bytes.Compare(key, end) < 0 {
			checkError(t, errors.Join(batch.DeleteRange(key, end), model.DeleteRange(key, end, nil)))
		}
	case choice < 25:
		checkError(t, errors.Join(batch.Delete(key), model.Delete(key, nil)))
	case choice < 70 && len(key)%2 == 1:
		checkError(t, errors.Join(batch.Merge(key, value), model.Merge(key, value, nil)))
	default:
		if len(key)%2 == 0 {
			value = bytes.Repeat(value, random.IntN(4))
		}
		if len(key)%2 == 0 && random.IntN(300) == 0 {
			value = make([]byte, maxChunkBytes/(1+random.IntN(8)))
		}
		checkError(t, errors.Join(batch.Set(key, value), model.Set(key, value, nil)))
	}
}

func compareGet(t *testing.T, actual, expected store.Getter, key []byte) {
	t.Helper()
	value, found, err := store.Get(actual, key)
	expectedValue, expectedFound, expectedErr := store.Get(expected, key)
	if checkError(t, errors.Join(err, expectedErr)); found != expectedFound || !bytes.Equal(value, expectedValue) {
		t.Fatalf("key %x has value=%.20x, found=%t; expected %.20x, %t", key, value, found, expectedValue, expectedFound)
	}
}

// compareIterators makes random moves with both, and closes them.
func compareIterators(t *testing.T, random *rand.Rand, actual *Iterator, expected *pebble.Iterator) {
	t.Helper()
	for round := range 4 {
		if lower, upper := newRandomKey(random), newRandomKey(random); round > 0 && bytes.Compare(lower, upper) < 0 {
			actual.SetBounds(lower, upper)
			expected.SetBounds(lower, upper)
			clear(upper)
		}
		step, stepExpected := actual.Next, expected.Next
		switch key := newRandomKey(random); random.IntN(3) {
		case 0:
			_, _ = actual.First(), expected.First()
		case 1:
			_, _ = actual.SeekGE(key), expected.SeekGE(key)
		default:
			_, _, step, stepExpected = actual.Last(), expected.Last(), actual.Prev, expected.Prev
		}
		for remaining := random.IntN(100); remaining >= 0 && (actual.Valid() || expected.Valid()); remaining-- {
			if actual.Valid() != expected.Valid() || !bytes.Equal(actual.Key(), expected.Key()) || !bytes.Equal(actual.Value(), expected.Value()) {
				t.Fatalf("the iterator has key=%x, value=%.20x, error=%v; expected key=%x, valid=%t", actual.Key(), actual.Value(), actual.Error(), expected.Key(), expected.Valid())
			}
			_, _ = step(), stepExpected()
		}
	}
	checkError(t, errors.Join(actual.Close(), expected.Close()))
}

func openIterators(t *testing.T, actual Iterable, expected store.Iterable) (*Iterator, *pebble.Iterator) {
	iterator, err := actual.NewIter(nil)
	expectedIterator, expectedErr := expected.NewIter(nil)
	checkError(t, errors.Join(err, expectedErr))
	return iterator, expectedIterator
}

func compareReaders(t *testing.T, random *rand.Rand, actual Reader, expected pebble.Reader) {
	t.Helper()
	iterator, expectedIterator := openIterators(t, actual, expected)
	for range 5 {
		compareGet(t, actual, expected, newRandomKey(random))
		compareGet(t, iterator, expected, newRandomKey(random))
	}
	compareGroup(t, iterator, expected)
	compareIterators(t, random, iterator, expectedIterator)
}

func TestReadsMatchThoseOfPebble(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		random, s, model := rand.New(rand.NewPCG(seed, 1)), openStore(t, vfs.NewMem()), openDatabase(t, store.Options{FS: vfs.NewMem()})
		var pendingChecks []func()
		for round := range 100 {
			batch, modelBatch := s.NewBatch(), model.NewIndexedBatch()
			for range random.IntN(40) {
				if writeRandomRow(t, random, batch, modelBatch); random.IntN(10) == 0 {
					compareReaders(t, random, batch, modelBatch)
				}
			}
			iterator, modelIterator := openIterators(t, batch, modelBatch)
			writeRandomRow(t, random, batch, modelBatch)
			compareIterators(t, random, iterator, modelIterator)
			checkError(t, errors.Join(s.Commit(batch), modelBatch.Commit(pebble.NoSync), batch.Close(), modelBatch.Close()))
			if compareReaders(t, random, s, model); round%8 == 0 { // Pebble reads many range deletions slowly from its memtable.
				checkError(t, model.Flush())
			}

			snapshot, err := s.NewSnapshot()
			modelSnapshot := model.NewSnapshot()
			checkError(t, err)
			pendingChecks = append(pendingChecks, func() {
				compareReaders(t, random, snapshot, modelSnapshot)
				iterator, modelIterator := openIterators(t, snapshot, modelSnapshot)
				checkError(t, errors.Join(snapshot.Close(), modelSnapshot.Close()))
				compareIterators(t, random, iterator, modelIterator)
			})
			if index := random.IntN(20); index < len(pendingChecks) {
				pendingChecks[index]()
				pendingChecks = slices.Delete(pendingChecks, index, index+1)
			}
			if isDraining := len(s.current.Load().tables) > 1; isDraining && random.IntN(5) == 0 {
				checkError(t, s.finishDrain())
			} else if !isDraining && random.IntN(10) == 0 {
				checkError(t, s.rotateTables())
			}
		}
		for _, check := range pendingChecks {
			check()
		}
	}
}

// commitRound sets every key to round and increments every counter, in concurrent batches that share buckets.
func commitRound(s *Store, round byte, keyCount int) (err error) {
	batches := []*Batch{s.NewBatch(), s.NewBatch(), s.NewBatch(), s.NewBatch(), s.NewBatch()}
	for index := range keyCount {
		batch, key := batches[index%len(batches)], fmt.Appendf(nil, "d%c%0200d", index%3*40, index)
		if index%2 == 0 {
			err = errors.Join(err, batch.Set(key, store.AppendCounter(nil, int64(round))))
		} else {
			err = errors.Join(err, batch.Merge(key, store.AppendCounter(nil, 1)))
		}
	}
	err = errors.Join(err, s.Commit(batches[0], batches[1:]...))
	for _, batch := range batches {
		err = errors.Join(err, batch.Close())
	}
	return err
}

// readRound returns the round that every row of commitRound has.
func readRound(t *testing.T, reader Iterable, keyCount int) (round int64) {
	counts := make(map[int64]int)
	checkError(t, store.Scan(reader, nil, func(_, value []byte) (err error) {
		round, err = store.ParseCounter(value)
		counts[round]++
		return err
	}))
	if len(counts) > 0 && counts[round] != keyCount {
		t.Errorf("the numbers of rows by round are %v, expected %d of one round", counts, keyCount)
	}
	return round
}

func TestReadersSeeWholeCommitsDuringDrains(t *testing.T) {
	t.Parallel()
	const roundCount, keyCount = 200, 4 * writesPerWorker
	s := openStore(t, vfs.NewMem())
	var tasks sync.WaitGroup
	var isFinished atomic.Bool
	commits := make(chan struct{}, 1)
	tasks.Go(func() {
		defer isFinished.Store(true)
		defer close(commits)
		for round := range byte(roundCount) {
			if err := commitRound(s, round+1, keyCount); err != nil {
				t.Error(err)
			}
			if round%20 == 0 {
				commits <- struct{}{}
			}
		}
	})
	tasks.Go(func() {
		for range commits {
			if err := s.Drain(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
	for previous, round := int64(0), int64(0); !isFinished.Load(); previous = round {
		if round = readRound(t, s, keyCount); round < previous {
			t.Errorf("round %d follows round %d", round, previous)
		}
	}
	if tasks.Wait(); readRound(t, s, keyCount) != roundCount {
		t.Errorf("the last state is not that of round %d", roundCount)
	}
}

func TestPowerLossKeepsTheDrainedCommits(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{10, 3000} { // Pebble flushes the larger batch without its memtable.
		disk := vfs.NewCrashableMem()
		s := openStore(t, disk)
		checkError(t, errors.Join(commitRound(s, 1, keyCount), commitRound(s, 2, keyCount), s.Drain(t.Context()), commitRound(s, 3, keyCount)))
		<-s.flushed
		if round := readRound(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), keyCount); round != 2 {
			t.Errorf("keyCount=%d: the disk has round %d, expected 2", keyCount, round)
		}
	}
}

func TestDrainWaitsForThePreviousFlushUntilItIsCanceled(t *testing.T) {
	t.Parallel()
	const keyCount = 5000
	released := make(chan struct{})
	db := openDatabase(t, store.Options{FS: vfs.NewMem(), Tune: TuneOptions, BeforeFlush: func() error { <-released; return nil }})
	s := New(db, Options{TableBytes: 1 << 20})
	checkError(t, errors.Join(commitRound(s, 1, keyCount), s.Drain(t.Context()), commitRound(s, 2, keyCount)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.Drain(ctx); !errors.Is(err, context.Canceled) || s.MeasureFill() < 1 {
		t.Errorf("Drain() = %v with fill=%f during a blocked flush, expected context.Canceled and a full table", err, s.MeasureFill())
	}
	close(released)
	if checkError(t, s.Drain(t.Context())); s.MeasureFill() != 0 || readRound(t, s, keyCount) != 2 {
		t.Errorf("fill=%f after Drain, expected an empty table and round 2", s.MeasureFill())
	}
	checkError(t, s.Close())
}

func TestInvalidWriteFailsTheCommit(t *testing.T) {
	t.Parallel()
	for _, write := range []func(*Batch) error{
		func(b *Batch) error { return b.Set(nil, nil) },
		func(b *Batch) error { return b.Delete(endKey) },
		func(b *Batch) error { return b.Merge([]byte("counter"), []byte{0x80}) },
	} {
		s := openStore(t, vfs.NewMem())
		first, other := s.NewBatch(), s.NewBatch()
		_, _ = first.Set([]byte("key"), nil), write(other)
		commitErr := s.Commit(first, other)
		if _, found, err := store.Get(s, []byte("key")); commitErr == nil || found || err != nil {
			t.Errorf("Commit() = %v, and Get() has found=%t, error=%v; expected an error and no row", commitErr, found, err)
		}
		checkError(t, errors.Join(first.Close(), other.Close()))
	}
}
