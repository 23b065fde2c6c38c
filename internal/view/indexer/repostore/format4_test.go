package repostore

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func (h *harness) submitHead(did ids.DID, modify func(*repostate.Head), writes ...Write) {
	update := h.newUpdate(did, writes...)
	modify(&update.Head)
	h.submit(update)
	h.finishJobs()
}

func TestWritesOfAnInactiveAccountAreRepeatedAtItsReactivation(t *testing.T) {
	for formatVersion, expected := range map[int][]string{3: nil, 4: {"test.mumble.other/created false", "test.mumble.other/updated true"}} {
		h := newHarness(t, indexertest.Indexes())
		h.formatVersion = formatVersion
		newPut := func(key string) Write {
			return h.newPut(alice, "test.mumble.other/"+key, map[string]any{"rev": h.batchNumber})
		}
		h.submit(h.newUpdate(alice, newPut("updated"), newPut("unchanged")))
		h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusDeactivated }, newPut("updated"), newPut("created"), newPut("deleted"))
		h.submit(h.newUpdate(alice, newPut("created"), NewDelete("test.mumble.other/deleted")))
		var repeated []string
		h.onChange = func(change viewstate.Change) {
			for _, record := range change.Records {
				repeated = append(repeated, fmt.Sprint(record.Path, " ", record.IsUpdate))
			}
		}
		h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusActive })
		if rowCount := h.countRows(tableResumeState); !slices.Equal(repeated, expected) || rowCount != 0 {
			t.Errorf("format %d: repeated = %q and rowCount=%d, expected %q and 0", formatVersion, repeated, rowCount, expected)
		}
	}
}

func TestSupersededAccountLeavesCounts(t *testing.T) {
	indexes := indexertest.Indexes()
	indexes[1].IncludesHidden = true
	h := newHarness(t, indexes)
	expectCounts := func(expected ...int64) {
		t.Helper()
		if actual := []int64{h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: "a"}).Count, h.query(viewstate.Query{Kind: viewstate.QueryCount, Index: 1, Key: "a"}).Count}; !slices.Equal(actual, expected) {
			t.Errorf("counts = %v, expected %v", actual, expected)
		}
	}
	supersede := func(head *repostate.Head) { head.State = repostate.AwaitingHost }
	h.formatVersion = 3
	for _, did := range []ids.DID{alice, bob} {
		h.submit(h.newUpdate(did, h.newPut(did, "test.mumble.vote/1", map[string]any{"tags": []any{"a"}})))
	}
	h.submitHead(alice, supersede)
	expectCounts(2, 2)
	h.runTransaction(func(tx Transaction) error {
		_, err := h.machine.MigrateToFormat4(tx)
		return err
	})
	h.formatVersion = 4
	h.finishJobs()
	expectCounts(1, 2)
	h.submitHead(bob, supersede)
	expectCounts(0, 2)
	h.submit(h.newUpdate(bob, NewDelete("test.mumble.vote/1")))
	h.submitHead(alice, func(head *repostate.Head) { head.State = repostate.Synchronized })
	expectCounts(1, 1)
}

func TestOversizedChangeOmitsItsEntries(t *testing.T) {
	h := newHarness(t, []viewstate.Index{{Name: "large", Collections: []string{"test.mumble.note"}, Extract: func(_ viewstate.Record, emit func(string, []byte)) {
		for index := range viewstate.MaxEntriesPerRecord {
			emit(fmt.Sprintf("%04000d", index), nil)
		}
	}}})
	var writes []Write
	for index := range 300 {
		writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.note/", index), map[string]any{}))
	}
	var change viewstate.Change
	h.onChange = func(emitted viewstate.Change) { change = emitted }
	h.submit(h.newUpdate(alice, writes...))
	count := h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: fmt.Sprintf("%04000d", 0)}).Count
	if !change.LacksEntries || len(change.Entries) > 0 || len(change.Records) != 300 || count != 300 {
		t.Errorf("LacksEntries=%t with %d entries and %d records, and count=%d", change.LacksEntries, len(change.Entries), len(change.Records), count)
	}
}

func TestFormat2MemberRebuildsItsPostIndexesIfAPostIsInvalid(t *testing.T) {
	h := newHarness(t, bsky.Indexes())
	for _, value := range [][]byte{{0xa1, 0x61, 'a', 0x01}, {0xa1, 0x61, 'a', 0xfb, 0, 0, 0, 0, 0, 0, 0, 0}} {
		h.submit(h.newUpdate(alice, h.schema.NewPut(viewstate.Record{DID: alice, Path: bsky.PostCollection + "/1", CID: cid.SumCBOR(value), Value: value}, false)))
		catalog, err := deriveFormat2Catalog(h.db, []byte("{}"), "http://member.test")
		h.check(err)
		hasFloat := len(value) > 4
		if likes, replies := catalog.Entries[bsky.IndexLikes].State, catalog.Entries[bsky.IndexReplies].State; likes != IndexReady || (replies == IndexDropped) != hasFloat {
			t.Errorf("hasFloat=%t: likes are %s, and replies are %s", hasFloat, likes, replies)
		}
	}
}

func TestExtractReceivesTheAssignedSortTime(t *testing.T) {
	h := newHarness(t, []viewstate.Index{{Name: "times", Collections: []string{"test.mumble.note"}, ReadsSortTime: true, Extract: func(record viewstate.Record, emit func(string, []byte)) {
		emit("all", fmt.Append(nil, record.SortTime))
	}}})
	for index, createdAt := range []string{"2024-01-01T00:00:00Z", "2030-01-01T00:00:00Z", "", "2023-01-01T00:00:00Z"} {
		h.isFollower = index%2 == 1
		h.submit(h.newUpdate(alice, h.newPut(alice, fmt.Sprint("test.mumble.note/", index%3), map[string]any{"createdAt": createdAt})))
	}
	entries := h.query(viewstate.Query{Kind: viewstate.QueryList, Key: "all", Limit: 10}).Entries
	if len(entries) != 3 || slices.ContainsFunc(entries, func(entry viewstate.Entry) bool { return string(entry.Value) != fmt.Sprint(entry.SortTime) }) {
		t.Errorf("entries = %+v, expected three whose value is their SortTime", entries)
	}
}

func TestDistinctByValueListsEachValueOnce(t *testing.T) {
	indexes := indexertest.Indexes()
	indexes[0].DistinctByValue = true
	h := newHarness(t, indexes)
	for index, label := range []string{"x", "y", "x"} {
		h.submit(h.newUpdate(alice, h.newPut(alice, fmt.Sprint("test.mumble.note/", index), map[string]any{"tags": []any{"a"}, "label": label})))
	}
	for index, expected := range []int64{2, 2, 1} {
		if count := h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: "a"}).Count; count != expected {
			t.Errorf("count=%d after %d deletions, expected %d", count, index, expected)
		}
		h.submit(h.newUpdate(alice, NewDelete(fmt.Sprint("test.mumble.note/", index))))
	}
}

func TestCorrectionSurvivesItsEncoding(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.isFollower = true
	h.submit(h.newUpdate(alice))
	key := signing.GenerateK256().Public()
	h.execute(&Command{Control: &Control{Correction: &IdentityCorrection{DID: alice, Epoch: cid.SumCBOR(nil), Host: "https://new.test", SigningKey: key}}})
	if account := h.query(viewstate.Query{Kind: viewstate.QueryAccount, DID: alice}).Account; account.SigningKey != key || account.Host != "https://new.test" {
		t.Errorf("account = %+v, expected the corrected key and host", account)
	}
}
