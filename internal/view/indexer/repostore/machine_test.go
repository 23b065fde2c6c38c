package repostore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

const notePath = "test.mumble.note/3kaaaaaaaaaa2"

func (h *harness) readRecord(did ids.DID, path string) *viewstate.Record {
	return h.query(viewstate.Query{Kind: viewstate.QueryRecord, DID: did, Path: path}).Record
}

func TestSortTimeIsAssignedOnce(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	indexedAt := h.now
	cases := map[string]struct {
		createdAt any
		expected  time.Time
	}{
		"past":       {"2020-01-02T03:04:05.678+01:00", time.Date(2020, 1, 2, 2, 4, 5, 678e6, time.UTC)},
		"future":     {"2999-01-01T00:00:00Z", indexedAt},
		"before1970": {"0001-01-01T00:00:00Z", time.Unix(0, 0)},
		"invalid":    {"yesterday", indexedAt},
		"number":     {7, indexedAt},
	}
	for name, testCase := range cases {
		h.now = indexedAt
		path := "test.mumble.note/" + name
		expectSortTime := func(step string) {
			if actual := h.readRecord(alice, path).SortTime; actual != testCase.expected.UnixMicro() {
				t.Errorf("%s after %s: SortTime = %d, expected %d", name, step, actual, testCase.expected.UnixMicro())
			}
		}
		h.submit(h.newUpdate(alice, h.newPut(alice, path, map[string]any{"createdAt": testCase.createdAt})))
		expectSortTime("creation")
		h.now = h.now.Add(time.Hour)
		h.submit(h.newUpdate(alice, h.newPut(alice, path, map[string]any{"createdAt": "2001-01-01T00:00:00Z"})))
		expectSortTime("an update")
		repaired := h.newPut(alice, path, map[string]any{"text": "repaired"}).record
		h.submit(h.newUpdate(alice, h.diffRecords(alice, []viewstate.Record{repaired})...))
		expectSortTime("a repair")
	}
}

func TestUnusualRecordsKeepTheirCID(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	path := "test.mumble.note/" + strings.Repeat("k", 512)
	record := h.newPut(alice, path, map[string]any{"tags": []any{"nul\x00", `back\slash`, 7}, "label": map[string]any{}}).record
	for _, link := range []cid.CID{record.CID, cid.SumRaw(record.Value)} {
		record.CID = link
		h.submit(h.newUpdate(alice, h.diffRecords(alice, []viewstate.Record{record})...))
		if stored := h.readRecord(alice, path); stored.CID != link || string(stored.Value) != string(record.Value) {
			t.Errorf("stored record = %+v, expected %+v", stored, record)
		}
	}
	if entries := h.query(viewstate.Query{Kind: viewstate.QueryList, Key: "nul\x00", Limit: 2}).Entries; len(entries) != 1 || entries[0].Path != path {
		t.Errorf("entries = %+v, expected one with the longest record key", entries)
	}
}

func TestTruncatedSnapshotInfersNoDeletion(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
	errTruncated := errors.New("truncated")
	records := func(yield func(repostate.Record, error) bool) { yield(repostate.Record{}, errTruncated) }
	err := DiffRecords(h.db, alice, records, func(write *Write, _ int) error { return fmt.Errorf("unexpected write %+v", write) })
	if !errors.Is(err, errTruncated) {
		t.Errorf("DiffRecords error = %v, expected %v", err, errTruncated)
	}
}

func TestStaleCommandsChangeNothing(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.submit(h.newUpdate(alice))
	h.beginTerm(false)
	newCommand := func(session uint64, number int64, previousHash uint64) *Command {
		update := h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{}))
		update.PreviousHash ^= previousHash
		return &Command{Session: session, Batch: &Batch{Number: number, Updates: []Update{update}, ResumeState: repostate.ResumeState{{Key: "k", Value: []byte("v")}}}}
	}
	for name, command := range map[string]*Command{
		"former session": newCommand(h.session-1, 1, 0),
		"skipped batch":  newCommand(h.session, 2, 0),
		"other head":     newCommand(h.session, 1, 2),
	} {
		rejection := h.apply(command).Rejection
		resumeState, err := ScanResumeState(h.db, "", "z", 1)
		if !errors.Is(rejection, ErrRejected) || err != nil || resumeState != nil || h.readRecord(alice, notePath) != nil {
			t.Errorf("%s: rejection = %v, checkpoint = %v, error = %v; expected a rejection without effect", name, rejection, resumeState, err)
		}
	}
	h.execute(newCommand(h.session, 1, 0))
}

func TestNewSessionDiscardsUnusedStagedWrites(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.execute(&Command{Stage: &Stage{DID: alice, Writes: []Write{h.newPut(alice, notePath, map[string]any{})}}})
	h.beginTerm(false)
	if rowCount := h.countRows(tableStaged); rowCount != 0 {
		t.Errorf("%d staged rows remain, expected none", rowCount)
	}
}

func TestRestartKeepsOnlyTheStoredPartOfTheFeed(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.submit(h.newUpdate(alice))
	stored := viewstate.FeedPosition{FeedID: h.loadMetadata().FeedID, Offset: h.lastSeq}
	lost := viewstate.FeedPosition{FeedID: stored.FeedID, Offset: stored.Offset + 1}
	h.beginTerm(true)
	h.submit(h.newUpdate(bob))
	if metadata := h.loadMetadata(); !metadata.ContainsPosition(stored) || metadata.ContainsPosition(lost) {
		t.Errorf("metadata = %+v, expected it to contain %v and not %v", metadata, stored, lost)
	}
}

func TestExtractionLimits(t *testing.T) {
	type output struct{ keyCount, keyBytes, valueBytes int }
	for emitted, expected := range map[output]int64{
		{viewstate.MaxEntriesPerRecord, 2, 0}:     viewstate.MaxEntriesPerRecord,
		{viewstate.MaxEntriesPerRecord + 1, 2, 0}: viewstate.MaxEntriesPerRecord,
		{1, viewstate.MaxKeyBytes, 0}:             1,
		{1, viewstate.MaxKeyBytes + 1, 0}:         0,
		{1, 2, viewstate.MaxEntryValueBytes}:      1,
		{1, 2, viewstate.MaxEntryValueBytes + 1}:  0,
		{1, 2, -1}:                                0, // Extract panics.
	} {
		h := newHarness(t, []viewstate.Index{{Name: "limits", Collections: indexertest.Collections, Extract: func(_ viewstate.Record, emit func(string, []byte)) {
			for number := range emitted.keyCount {
				emit(fmt.Sprintf("%0*d", emitted.keyBytes, number), make([]byte, emitted.valueBytes))
			}
		}}})
		h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
		if count := h.query(viewstate.Query{Kind: viewstate.QuerySourceCount, DID: alice}).Count; count != expected {
			t.Errorf("%+v gives %d entries, expected %d", emitted, count, expected)
		}
	}
}

func TestInvalidSchemasAreRefused(t *testing.T) {
	valid := indexertest.Indexes()[0]
	for name, indexes := range map[string][]viewstate.Index{
		"repeated name":  {valid, valid},
		"no function":    {{Name: "a", Collections: valid.Collections}},
		"no collection":  {{Name: "a", Extract: valid.Extract}},
		"bad collection": {{Name: "a", Collections: []string{"a/b"}, Extract: valid.Extract}},
	} {
		if _, err := NewSchema(indexes, nil); err == nil {
			t.Errorf("%s: NewSchema succeeded", name)
		}
	}
}

func TestFillLimits(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	account := []viewstate.Query{{Kind: viewstate.QueryAccount, DID: alice}}
	longest := []viewstate.Query{{Kind: viewstate.QueryList, Limit: viewstate.MaxQueryLimit}}
	allRows := slices.Repeat(longest, viewstate.MaxFillRows/viewstate.MaxQueryLimit)
	for name, testCase := range map[string]struct {
		queries  []viewstate.Query
		expected error
	}{
		"most queries":        {slices.Repeat(account, viewstate.MaxFillQueries), nil},
		"too many queries":    {slices.Repeat(account, viewstate.MaxFillQueries+1), viewstate.ErrInvalidQuery},
		"most rows":           {allRows, nil},
		"too many rows":       {slices.Concat(allRows, account), viewstate.ErrInvalidQuery},
		"limit above maximum": {[]viewstate.Query{{Kind: viewstate.QueryList, Limit: viewstate.MaxQueryLimit + 1}}, viewstate.ErrInvalidQuery},
		"longest key":         {[]viewstate.Query{{Kind: viewstate.QueryCount, Key: strings.Repeat("k", maxQueryKeyBytes)}}, nil},
		"key too long":        {[]viewstate.Query{{Kind: viewstate.QueryCount, Key: strings.Repeat("k", maxQueryKeyBytes+1)}}, viewstate.ErrInvalidQuery},
		"no limit":            {[]viewstate.Query{{Kind: viewstate.QueryPaths}}, viewstate.ErrInvalidQuery},
		"unknown kind":        {[]viewstate.Query{{}}, viewstate.ErrInvalidQuery},
		"unknown index":       {[]viewstate.Query{{Kind: viewstate.QueryCount, Index: 3}}, viewstate.ErrInvalidQuery},
		"uncounted range":     {[]viewstate.Query{{Kind: viewstate.QueryCounts, Index: 2}}, viewstate.ErrInvalidQuery},
		"uncounted index":     {[]viewstate.Query{{Kind: viewstate.QueryCount, Index: 2}}, viewstate.ErrInvalidQuery},
		"indistinct lookup":   {[]viewstate.Query{{Kind: viewstate.QueryLookup, Index: 1}}, viewstate.ErrInvalidQuery},
	} {
		if _, err := h.reader.Fill(t.Context(), h.db, h.loadMetadata().Layout, testCase.queries, admitWorker); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expected)
		}
	}
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{"text": strings.Repeat("x", 900_000)})))
	large := []viewstate.Query{{Kind: viewstate.QueryRecord, DID: alice, Path: notePath}}
	for queryCount, expected := range map[int]error{MaxResponseBytes / 900_100: nil, MaxResponseBytes/900_000 + 1: viewstate.ErrResponseTooLarge} {
		if _, err := h.reader.Fill(t.Context(), h.db, h.loadMetadata().Layout, slices.Repeat(large, queryCount), admitWorker); !errors.Is(err, expected) {
			t.Errorf("%d large records: error = %v, expected %v", queryCount, err, expected)
		}
	}
}

func FuzzDecodeCommand(f *testing.F) {
	update := Update{DID: alice, Identity: &Identity{Host: "https://host.test"}, Writes: []Write{NewDelete(notePath), {path: notePath}}}
	for _, command := range []*Command{{Batch: &Batch{Updates: []Update{update}}}, {Control: &Control{Publish: true}}, {Handles: &HandleResults{Results: []HandleResult{{DID: bob}}}}} {
		encoded, _ := command.Encode()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if command, err := DecodeCommand(data); err == nil {
			encoded, err := command.Encode()
			if _, decodeErr := DecodeCommand(encoded); err != nil || decodeErr != nil {
				t.Errorf("a decoded command does not survive encoding: %v, %v", err, decodeErr)
			}
		}
	})
}

func TestUpgradeReclaimsOnlyTheDeletedAccounts(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	deletion := h.newUpdate(alice)
	deletion.Head.Status = repostate.StatusDeleted
	h.submit(deletion, h.newUpdate(bob))
	h.runTransaction(ReclaimFormat2Deletions)
	for did, expected := range map[ids.DID]bool{alice: true, bob: false} {
		if isReclaimed := slices.Contains(h.reclaimedPrefixes, string(newDIDKey(tableRecord, did))); isReclaimed != expected {
			t.Errorf("the records of %s have isReclaimed=%t, expected %t", did, isReclaimed, expected)
		}
	}
}
