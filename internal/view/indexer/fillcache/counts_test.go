package fillcache

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// Changes arrive before, during and after each part of the scan, which sometimes starts again. The small table overflows.
func TestCountTableHasExactCountsOrNone(t *testing.T) {
	const listCount = 400
	for seed := range uint64(20) {
		isSmall := seed%2 == 0
		table, random := newCountTable(map[bool]int64{true: 2048, false: 1 << 20}[isSmall], 0), rand.New(rand.NewPCG(seed, 1))
		lists, offset := make([]repostore.ListCount, listCount), int64(0)
		for index := range lists {
			lists[index] = repostore.ListCount{ListID: repostore.NewListID(repostore.StoredID(index%3), strconv.Itoa(index/3)), Count: random.Int64N(3)}
		}
		lists[0].Count, lists[1].Count = unknownCount-1, 1000
		applyChanges := func() {
			for range random.IntN(300) {
				list, delta := &lists[random.IntN(1+random.IntN(listCount))], int64(1)
				if list.Count > 0 && random.IntN(2) == 0 {
					delta = -1
				}
				list.Count, offset = list.Count+delta, offset+1
				table.recordChange(countChange{offset, repostore.ListCount{ListID: list.ListID, Count: delta}})
			}
		}
		for first := 0; first < repostore.ListFilterBuckets; {
			applyChanges()
			var scanned []repostore.ListCount
			next, scanOffset := min(first+1+random.IntN(1000), repostore.ListFilterBuckets), offset
			for _, list := range lists {
				if bucket := list.GetFilterBucket(); first <= bucket && bucket < next {
					scanned = append(scanned, list)
				}
			}
			applyChanges()
			if table.addScanned(scanned, first, next, scanOffset); random.IntN(8) == 0 {
				next = 0
			}
			first = next
		}
		applyChanges()
		for index, list := range lists {
			if count, isKnown := table.getCount(list.ListID); isKnown && count != list.Count || !isKnown && !isSmall && index > 1 {
				t.Fatalf("seed %d: count of list %d = %d, isKnown = %t; expected %d", seed, index, count, isKnown, list.Count)
			}
		}
	}
}

func TestCountsNeedNoReadOfTheStore(t *testing.T) {
	s, random := newCountStore(t, 64<<20), rand.New(rand.NewPCG(1, 2))
	db, err := store.Open(store.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	drawKey := func() string { return strconv.Itoa(random.IntN(20)) }
	addEntry := func() {
		key := drawKey()
		s.addEntries(key)
		hash := repostore.NewListID(0, key).Hash
		if err := db.Merge(append(append([]byte{'e'}, hash[:]...), 0), store.AppendCounter(nil, 1), pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	for range 50 {
		addEntry()
	}
	open := func() (Snapshot, viewstate.FeedPosition, *repostore.Layout, error) {
		addEntry()
		defer addEntry() // The feed is ahead of the snapshot.
		return writeback.WrapReader(db.NewSnapshot()), viewstate.FeedPosition{FeedID: s.feedID, Offset: int64(len(s.keys))}, testLayout, nil
	}
	start, _, err := s.cache.scanBuckets(t.Context(), open, repostore.ListFilterBuckets)
	if err == nil {
		err = s.cache.buildFilter(t.Context(), open, start)
	}
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		addEntry()
		if s.fill(0, int64(len(s.keys)), drawKey(), "absent"); s.readCount > 0 {
			t.Fatalf("a count was read from the store at offset %d", len(s.keys))
		}
		for range 10 { // These snapshots precede changes that the table has.
			snapshotOffset := int64(len(s.keys) - random.IntN(10))
			s.fill(snapshotOffset-random.Int64N(30), snapshotOffset, drawKey(), drawKey())
		}
		s.readCount = 0
	}
}
