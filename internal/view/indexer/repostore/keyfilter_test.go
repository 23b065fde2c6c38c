package repostore

import (
	"encoding/binary"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func TestKeyFilterExcludesOnlyAbsentKeys(t *testing.T) {
	const keyCount = rowsPerFilterScan + 10
	h, filter := newHarness(t, indexertest.Indexes()), newKeyFilter(keyCount*10/8)
	newTestKey := func(number int) []byte { return binary.BigEndian.AppendUint32([]byte{tableDistinct}, uint32(number)) }
	batch := h.db.NewBatch()
	for number := range keyCount {
		h.check(batch.Set(newTestKey(number), nil))
	}
	h.check(h.db.Commit(batch))
	if filter.invalidate(); !filter.mayContain(newTestKey(0)) {
		t.Fatal("a stored key was excluded before the filter was loaded")
	}
	h.check(filter.loadKeys(t.Context(), h.db))
	passedCount := 0
	for number := range keyCount {
		if !filter.mayContain(newTestKey(number)) {
			t.Fatalf("stored key %d was excluded", number)
		}
		if filter.mayContain(newTestKey(keyCount + number)) {
			passedCount++
		}
	}
	if passedCount > keyCount*3/100 {
		t.Errorf("%d of %d absent keys passed, expected at most 3%%", passedCount, keyCount)
	}
}

func TestRemovalsOfDuplicatesShareAnIterator(t *testing.T) {
	const recordCount = 300
	h := newHarness(t, indexertest.Indexes())
	var puts, deletes []Write
	for number := range recordCount {
		path := fmt.Sprintf("test.mumble.vote/%04d", number)
		puts = append(puts, h.newPut(alice, path, map[string]any{"tags": []any{fmt.Sprint("tag", number%10)}}))
		deletes = append(deletes, NewDelete(path))
	}
	h.submit(h.newUpdate(alice, puts...))
	duplicateCount := h.countRows(tableDuplicate)
	h.iteratorCount.Store(0)
	h.submit(h.newUpdate(alice, deletes...))
	if count := h.iteratorCount.Load(); duplicateCount == 0 || count > 1 {
		t.Errorf("%d removals beside %d duplicates opened %d iterators", recordCount, duplicateCount, count)
	}
}
