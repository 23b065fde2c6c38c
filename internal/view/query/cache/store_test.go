package cache

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"strconv"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/viewstate"
)

// testStore advances one version with each change, and keeps the log and the revisions of the pinned ones.
type testStore struct {
	store
	version uint64
}

func newTestStore(capacityBytes int64) *testStore {
	return &testStore{store: store{arena: newArena(capacityBytes), capacityBytes: capacityBytes, pins: pinnedSnapshots{new(snapshot)}}}
}

func getRecordCellKey(number int) Key { return HashString(strconv.Itoa(number)) }

func (s *testStore) addRecord(number int, text string) {
	s.putCell(getRecordCellKey(number), &Record{Record: viewstate.Record{Value: []byte(text)}}, validity{firstVersion: s.version}, 0, nil)
	s.reclaimMemory()
}

func (s *testStore) updateRecord(number int, text string) {
	s.version++
	updated := event{record: &viewstate.RecordChange{Record: viewstate.Record{Value: []byte(text)}}}
	s.log.addEvent(loggedEvent{event: updated, key: getRecordCellKey(number), version: s.version})
	s.applyEvent(s.findHeader(getRecordCellKey(number)), updated, s.version)
	s.pins.advance(&snapshot{version: s.version})
	s.log.trim(s.pins.getOldest())
	s.mergeRevisions(s.pins.getOldest())
	s.reclaimMemory()
}

func (s *testStore) expectText(t *testing.T, number int, version uint64, expected string) {
	t.Helper()
	reader := Reader{store: &s.store, pin: &snapshot{version: version}}
	if record := find[Record](&reader, getRecordCellKey(number)); record == nil || string(record.Value) != expected {
		t.Fatalf("record %d at version %d = %+v, expected %.20q", number, version, record, expected)
	}
}

func TestCellHasNoMoreRevisionsThanPins(t *testing.T) {
	s := newTestStore(1 << 20)
	s.addRecord(0, "0")
	for version := range 3000 {
		if version%1000 == 0 {
			s.pins[len(s.pins)-1].readCount.Add(1)
		}
		s.updateRecord(0, strconv.Itoa(version+1))
	}
	for version := 0; version <= 3000; version += 1000 {
		s.expectText(t, 0, uint64(version), strconv.Itoa(version))
	}
	revisionCount := 0
	for latest := s.findHeader(getRecordCellKey(0)).latest.Load(); latest != nil; latest = latest.previous.Load() {
		revisionCount++
	}
	if revisionCount > len(s.pins) {
		t.Errorf("the cell has %d revisions, expected at most one for each of %d pins", revisionCount, len(s.pins))
	}
}

func TestChangesDoNotGrowACacheTowardItsCapacity(t *testing.T) {
	const recordCount, recordBytes = 20_000, 1000
	s := newTestStore(1 << 30)
	formatText := func(round int) string { return strings.Repeat(strconv.Itoa(round), recordBytes) }
	for number := range recordCount {
		s.addRecord(number, formatText(0))
	}
	for step := range 5 * recordCount {
		s.updateRecord(step*7919%recordCount, formatText(1+step/recordCount))
	}
	for number := range recordCount {
		s.expectText(t, number, s.version, formatText(5))
	}
	if s.arena.totalBytes > s.arena.liveBytes*3/2 {
		t.Errorf("segments have %d bytes for %d in use, expected at most half as much again", s.arena.totalBytes, s.arena.liveBytes)
	}
}

func TestEvictionKeepsTheCapacityAndTheCellsThatAreRead(t *testing.T) {
	const capacityBytes, hotCount = 1 << 20, 50
	s, text := newTestStore(capacityBytes), strings.Repeat("x", 500)
	for number := range 20_000 {
		if s.addRecord(number, text); s.arena.totalBytes > capacityBytes {
			t.Fatalf("segments have %d bytes, expected at most %d", s.arena.totalBytes, capacityBytes)
		}
		s.expectText(t, number%hotCount, 0, text)
	}
}

func TestGarbageCollectorDoesNotScanCells(t *testing.T) {
	measureScannedBytes := func() int64 {
		runtime.GC()
		sample := []runtimemetrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		runtimemetrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	s := newTestStore(64 << 20)
	before := measureScannedBytes()
	for number := range 100_000 {
		s.addRecord(number, "text")
	}
	if addedBytes := measureScannedBytes() - before; addedBytes > s.arena.liveBytes/20 {
		t.Errorf("cells of %d bytes added %d to the scan, expected at most a twentieth", s.arena.liveBytes, addedBytes)
	}
	runtime.KeepAlive(s)
}

func TestChangedCountIsInItsBlockOnceNoPinPrecedesIt(t *testing.T) {
	s, key := newTestStore(1<<20), HashString("count")
	s.putCell(key, &countCell{subject: "subject"}, validity{}, 0, nil)
	s.addRecord(0, "former")
	s.applyEvent(s.findHeader(key), event{entry: new(viewstate.EntryChange)}, 1)
	s.applyEvent(s.findHeader(getRecordCellKey(0)), event{record: &viewstate.RecordChange{Record: viewstate.Record{Value: []byte("later")}}}, 1)
	s.pins.advance(&snapshot{version: 1})
	s.mergeRevisions(0)
	if stored := s.findHeader(key); stored.latest.Load() != nil || (*countCell)(stored.getBase()).count != 1 {
		t.Error("the count is not the base value of its cell")
	}
	runtime.GC()
	s.expectText(t, 0, 1, "later")
	if s.mergeRevisions(1); s.findHeader(getRecordCellKey(0)).latest.Load() != nil {
		t.Error("the record has not moved to a new block")
	}
	s.expectText(t, 0, 1, "later")
}
