package postings

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

var (
	testPrefix     = []byte("x")
	errInterrupted = errors.New("the test has interrupted the job")
)

type documentKey struct{ position, version uint32 }

// getTerms returns frequent and rare terms that depend on the whole key.
func (k documentKey) getTerms() (terms []uint32) {
	random := rand.New(rand.NewPCG(uint64(k.position), uint64(k.version)))
	for range 12 {
		terms = append(terms, newTestTerm(random))
	}
	return terms
}

func newTestTerm(random *rand.Rand) uint32 {
	return random.Uint32N(1<<random.IntN(12)) * 0x9e3779b1
}

func encodePosition(position uint32) []byte { return binary.BigEndian.AppendUint32(nil, position) }

// testIndex is an index beside its model.
type testIndex struct {
	Maintainer
	t         testing.TB
	db        *writeback.Store
	log       *Log
	random    *rand.Rand
	documents []documentKey // A multiset.
}

func newTestIndex(t testing.TB, seed uint64) *testIndex {
	database, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store", DisableWAL: true, Tune: writeback.TuneOptions})
	if err != nil {
		t.Fatal(err)
	}
	db := writeback.New(database, writeback.Options{TableBytes: 256 << 10})
	x := &testIndex{t: t, db: db, random: rand.New(rand.NewPCG(seed, 1))}
	t.Cleanup(func() { x.check(errors.Join(db.Close(), database.Close())) })
	x.Maintainer = Maintainer{Prefix: testPrefix, Reader: db, Commit: x.commit, Yield: func() error { return nil }}
	x.reopenLog()
	return x
}

func (x *testIndex) check(err error) {
	x.t.Helper()
	if err != nil {
		x.t.Fatal(err)
	}
}

func (x *testIndex) reopenLog() {
	var err error
	x.log, err = OpenLog(x.db, testPrefix)
	x.check(err)
}

func (x *testIndex) commit(write func(writeback.ReadWriter)) error {
	batch := x.db.NewBatch()
	defer batch.Close()
	write(batch)
	if err := x.db.Commit(batch); err != nil || x.db.MeasureFill() < 1 {
		return err
	}
	return x.db.Drain(context.Background())
}

// writeRandomChanges uses few positions, so that keys repeat.
func (x *testIndex) writeRandomChanges(count int, removalPercent int, positionCount uint32) {
	var changes Changes
	for range count {
		if len(x.documents) > 0 && x.random.IntN(100) < removalPercent {
			index, last := x.random.IntN(len(x.documents)), len(x.documents)-1
			changes.Remove(encodePosition(x.documents[index].position), x.documents[index].version)
			x.documents[index], x.documents = x.documents[last], x.documents[:last]
			continue
		}
		key := documentKey{x.random.Uint32N(positionCount), x.random.Uint32N(2)}
		changes.Add(encodePosition(key.position), key.version, NewTerms(key.getTerms()))
		x.documents = append(x.documents, key)
	}
	x.check(x.commit(func(tx writeback.ReadWriter) { x.log.Append(tx, &changes) }))
}

func (x *testIndex) finishMaintenance() {
	for hasWorked, err := true, error(nil); hasWorked; x.check(err) {
		hasWorked, err = x.Maintain()
	}
}

// search reads pages of up to 20 results. The last position of a truncated page is kept only if isExpected.
func (x *testIndex) search(query Query, isExpected map[uint32]bool) (positions []uint32) {
	for target, hasMore := []byte(nil), true; hasMore; {
		search, err := NewSearch(x.db, testPrefix, query)
		x.check(err)
		for count, isExhausted := 0, false; count < 20 && !isExhausted && hasMore; count++ {
			encoded := search.FindNext(target)
			if hasMore = encoded != nil; hasMore {
				position := binary.BigEndian.Uint32(encoded)
				if isExhausted = search.CountRead(); !isExhausted || isExpected[position] {
					positions = append(positions, position)
				}
				target = store.PrefixEnd(encoded)
			}
		}
		x.check(search.Close())
	}
	return positions
}

// checkRandomSearch allows further results unless isExact.
func (x *testIndex) checkRandomSearch(positionCount uint32, isExact bool) {
	end := x.random.Uint32N(2 * positionCount)
	query := Query{JoinsDocuments: x.random.IntN(2) == 0, End: encodePosition(end), MaxReads: 30 << x.random.IntN(8)}
	for range 1 + x.random.IntN(3) {
		query.Clauses = append(query.Clauses, []uint32{newTestTerm(x.random), newTestTerm(x.random)}[:1+x.random.IntN(2)])
	}
	joinedTerms, isExpected := make(map[uint32][]uint32), make(map[uint32]bool)
	for _, key := range x.documents {
		terms := key.getTerms()
		if query.JoinsDocuments {
			terms = append(terms, joinedTerms[key.position]...)
			joinedTerms[key.position] = terms
		}
		if key.position < end && !slices.ContainsFunc(query.Clauses, func(clause []uint32) bool {
			return !slices.ContainsFunc(clause, func(term uint32) bool { return slices.Contains(terms, term) })
		}) {
			isExpected[key.position] = true
		}
	}
	actual := x.search(query, isExpected)
	if !isExact {
		actual = slices.DeleteFunc(actual, func(position uint32) bool { return !isExpected[position] })
	}
	if expected := slices.Sorted(maps.Keys(isExpected)); !slices.Equal(actual, expected) {
		x.t.Fatalf("query %+v has %d results, expected %d:\n%.300s\n%.300s", query, len(actual), len(expected), fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func TestSearchesMatchTheModelThroughInterruptedMaintenance(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			x, positionCount := newTestIndex(t, seed), uint32(2000)<<(2*seed)
			x.Commit = func(write func(writeback.ReadWriter)) error {
				if x.random.IntN(10) == 0 {
					return errInterrupted
				}
				x.writeRandomChanges(x.random.IntN(20), 50, positionCount) // The writer does not wait for a job.
				return x.commit(write)
			}
			for round := range 24 {
				x.writeRandomChanges(x.random.IntN(1500), []int{0, 20, 70}[round%3], positionCount)
				for range 3 {
					if _, err := x.Maintain(); errors.Is(err, errInterrupted) {
						x.reopenLog()
					} else {
						x.check(err)
					}
				}
				x.checkRandomSearch(positionCount, false)
			}
			x.Commit = x.commit
			x.check(x.Erase())
			for range 20 {
				x.checkRandomSearch(positionCount, true)
			}
		})
	}
}

func TestLargeSegmentsApplyRemovalsAndSurviveAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	const positionCount = 1 << 20
	x := newTestIndex(t, 1)
	x.writeRandomChanges(2*documentsPerBitmap+100, 0, positionCount)
	commitCount := 0
	x.Commit = func(write func(writeback.ReadWriter)) error {
		if commitCount++; commitCount == 3 {
			return errInterrupted
		}
		return x.commit(write)
	}
	if _, err := x.Maintain(); !errors.Is(err, errInterrupted) {
		t.Fatalf("Maintain() error = %v, expected %v", err, errInterrupted)
	}
	for range 2 {
		x.writeRandomChanges(5000, 90, positionCount)
		x.finishMaintenance()
		x.check(x.ApplyRemovals())
		for range 3 {
			x.checkRandomSearch(positionCount, true)
		}
	}
}

func TestEraseLeavesOnlyTheManifestOfAnEmptiedIndex(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, 1)
	for _, count := range []int{3000, 700, 10} {
		x.writeRandomChanges(count, 0, 1000)
		x.finishMaintenance()
	}
	x.writeRandomChanges(len(x.documents), 100, 1000)
	x.check(x.Erase())
	x.check(store.Scan(x.db, nil, func(key, value []byte) error {
		if !bytes.Equal(key, newManifestKey(testPrefix)) || len(value) > 25 {
			t.Errorf("row %q of %d bytes remains", key, len(value))
		}
		return nil
	}))
}

func TestSegmentCountIsLogarithmic(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, 1)
	for range 63 {
		x.writeRandomChanges(maintenanceItems, 0, 1<<20)
		x.finishMaintenance()
	}
	x.check(x.runJob(func(j *job) {
		if len(j.segments) != 3*(mergeFactor-1) {
			t.Errorf("63 seals left %d segments, expected %d in each of 3 tiers", len(j.segments), mergeFactor-1)
		}
	}))
}
