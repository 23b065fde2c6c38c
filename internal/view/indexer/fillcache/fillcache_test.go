package fillcache

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

var testLayout = &repostore.Layout{StoredIDs: []repostore.StoredID{0}}

// countStore is a partition whose every change adds one entry to a list.
type countStore struct {
	t         *testing.T
	events    *eventlog.Log
	cache     *Cache
	feedID    uint64
	keys      []string // The change at offset i+1 has keys[i].
	readCount int
}

func newCountStore(t *testing.T, capacityBytes int64) *countStore {
	events, err := eventlog.Open(eventlog.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	s := &countStore{t: t, events: events, cache: New(events, capacityBytes, 0), feedID: 1}
	t.Cleanup(func() { _ = events.Close() })
	return s
}

func (s *countStore) addEntries(keys ...string) {
	var events []eventlog.Event
	for _, key := range keys {
		s.keys = append(s.keys, key)
		change := viewstate.Change{Entries: []viewstate.EntryChange{{Entry: viewstate.Entry{Key: key}}}}
		events = append(events, eventlog.Event{Seq: int64(len(s.keys)), Payload: wire.AppendChange(nil, &change)})
	}
	if err := s.events.Append(events...); err != nil {
		s.t.Fatal(err)
	}
	if err := s.events.Commit(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *countStore) countAt(key string, offset int64) (count int64) {
	for _, added := range s.keys[:offset] {
		if added == key {
			count++
		}
	}
	return count
}

// fill returns the offset of the response, after checking that its counts hold at that offset.
func (s *countStore) fill(minOffset, snapshotOffset int64, keys ...string) int64 {
	s.t.Helper()
	request := Request{
		MinPosition: viewstate.FeedPosition{FeedID: s.feedID, Offset: minOffset},
		Position:    viewstate.FeedPosition{FeedID: s.feedID, Offset: snapshotOffset},
		Layout:      testLayout,
		Read: func(queries []viewstate.Query) (results []viewstate.Result, _ error) {
			for _, query := range queries {
				results = append(results, viewstate.Result{Count: s.countAt(query.Key, snapshotOffset)})
			}
			s.readCount += len(queries)
			return results, nil
		},
	}
	for _, key := range keys {
		request.Queries = append(request.Queries, viewstate.Query{Kind: viewstate.QueryCount, Key: key})
	}
	encoded, err := s.cache.Fill(s.t.Context(), request)
	if err != nil {
		s.t.Fatal(err)
	}
	response, err := wire.DecodeFillResponse(encoded, request.Queries)
	offset := response.Position.Offset
	if err != nil || offset < minOffset || offset > snapshotOffset {
		s.t.Fatalf("offset = %d, error = %v; expected an offset in [%d, %d]", offset, err, minOffset, snapshotOffset)
	}
	for index, key := range keys {
		if actual, expected := response.Results[index].Count, s.countAt(key, offset); actual != expected {
			s.t.Fatalf("count of %q at offset %d = %d, expected %d", key, offset, actual, expected)
		}
	}
	return offset
}

// Snapshots are out of order, as those of concurrent fills are, and the small table has collisions.
func TestResultsHoldAtTheReturnedPosition(t *testing.T) {
	for _, capacityBytes := range []int64{8 * bytesPerVersion, 1 << 20} {
		s, random := newCountStore(t, capacityBytes), rand.New(rand.NewPCG(1, 2))
		drawKey := func() string { return strconv.Itoa(random.IntN(20)) }
		for range 500 {
			s.addEntries(drawKey())
			for range 10 {
				snapshotOffset := max(0, int64(len(s.keys)-random.IntN(10)))
				s.fill(max(0, snapshotOffset-random.Int64N(30)), snapshotOffset, drawKey(), drawKey())
			}
		}
	}
}

func TestUnchangedResultIsReusedAtTheCallersPosition(t *testing.T) {
	s := newCountStore(t, 64<<20)
	expect := func(description string, offset, expectedOffset int64, expectedReadCount int) {
		t.Helper()
		if offset != expectedOffset || s.readCount != expectedReadCount {
			t.Fatalf("%s: offset %d after %d reads, expected %d after %d", description, offset, s.readCount, expectedOffset, expectedReadCount)
		}
	}
	s.addEntries("a")
	expect("first fill", s.fill(0, 1, "a"), 1, 1)
	s.addEntries("b", "b")
	expect("after changes of another key", s.fill(1, 3, "a"), 1, 1)
	s.addEntries("a", "b")
	expect("after a change of the key", s.fill(1, 5, "a"), 4, 2)
	s.feedID++
	expect("in another feed", s.fill(1, 5, "a"), 5, 3)
}

func TestFilterAnswersOnlyForListsWithoutEntries(t *testing.T) {
	s := newCountStore(t, 1<<20)
	db, err := store.Open(store.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	open := func() (Snapshot, viewstate.FeedPosition, *repostore.Layout, error) {
		return writeback.WrapReader(db.NewSnapshot()), viewstate.FeedPosition{FeedID: s.feedID, Offset: int64(len(s.keys))}, testLayout, nil
	}
	start, _, err := s.cache.scanBuckets(t.Context(), open, repostore.ListFilterBuckets)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.cache.buildFilter(t.Context(), open, start); err != nil {
		t.Fatal(err)
	}
	s.cache.versions.covered.counts = nil // It would answer before the filter.
	s.addEntries("a")
	if s.fill(0, 1, "a", "b"); s.readCount != 1 {
		t.Errorf("%d queries were read from the store, expected only that of the list with an entry", s.readCount)
	}
	// The first change of the new feed never reaches the filter.
	s.feedID++
	s.addEntries("b")
	s.fill(0, 2, "b")
}

func TestDeferrableQueryNeverReadsTheStore(t *testing.T) {
	s := newCountStore(t, 64<<20)
	s.addEntries("cached", "uncached")
	s.fill(0, 2, "cached")
	position := viewstate.FeedPosition{FeedID: s.feedID, Offset: 2}
	request := Request{MinPosition: position, Position: position, Layout: testLayout}
	for _, key := range []string{"cached", "uncached"} {
		request.Queries = append(request.Queries, viewstate.Query{Kind: viewstate.QueryCount, Key: key, AllowsDeferral: true})
	}
	_, request.Queries, _ = wire.DecodeFillRequest(wire.AppendFillRequest(nil, position, request.Queries))
	request.Read = func([]viewstate.Query) ([]viewstate.Result, error) { return nil, errors.New("the store was read") }
	encoded, err := s.cache.Fill(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	response, err := wire.DecodeFillResponse(encoded, request.Queries)
	if results := response.Results; err != nil || results[0].IsDeferred() || results[0].Count != 1 || !results[1].IsDeferred() {
		t.Errorf("results = %+v, error = %v; expected a count of 1 and a deferral", results, err)
	}
	s.fill(2, 2, "uncached")
}
