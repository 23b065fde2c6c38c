package repostore

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

// restartWithOtherIndexes changes one definition and the order of all, but for the first index.
func (r *modelRun) restartWithOtherIndexes() {
	indexes := r.model.Indexes
	changed := &indexes[1+r.random.IntN(len(indexes)-1)]
	changed.Distinct, changed.Version = r.random.IntN(2) == 0, r.random.IntN(3)
	slices.Reverse(indexes[1:])
	r.restart(indexes)
	r.machine.limits.budget = 8 + r.random.IntN(40)
}

// Commands, restarts and further changes of the schema interrupt builds and removals.
func TestChangedSchemaReindexesStoredRecords(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newModelRun(t, seed)
			run.onChange = func(viewstate.Change) {}
			feedID := run.loadMetadata().FeedID
			unchanged := &indexertest.Model{Indexes: run.model.Indexes[:1], Repositories: run.model.Repositories}
			for round := range 8 {
				for range 60 {
					run.applyRandomCommand()
					run.runTransaction(run.machine.MaintainIndexes)
				}
				run.finishJobs()
				run.check(unchanged.Check(run.random, run.fill))
				if round%2 == 1 {
					run.finishIndexWork()
					run.check(run.model.Check(run.random, run.fill))
				}
				run.restartWithOtherIndexes()
			}
			if metadata := run.loadMetadata(); metadata.FeedID != feedID || !metadata.IsPublished {
				t.Errorf("metadata = %+v, expected the published feed %d", metadata, feedID)
			}
			run.restart(nil)
			run.finishIndexWork()
			for _, table := range []byte{tableEntry, tableDistinct, tableDuplicate} {
				if rowCount := run.countRows(table); rowCount != 0 {
					t.Errorf("table %q has %d rows after all indexes were dropped", table, rowCount)
				}
			}
		})
	}
}

func TestIndexIsReadableOnlyOnceBuilt(t *testing.T) {
	indexes := indexertest.Indexes()
	h := newHarness(t, indexes[:2])
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
	h.restart(indexes)
	h.submit(h.newUpdate(bob, h.newPut(bob, notePath, map[string]any{})))
	query := viewstate.Query{Kind: viewstate.QuerySourceCount, DID: bob, Index: 2}
	if _, err := h.fill(query); !errors.Is(err, viewstate.ErrUnavailable) {
		t.Errorf("error = %v before the build, expected ErrUnavailable", err)
	}
	h.finishIndexWork()
	if count := h.query(query).Count; count != 1 {
		t.Errorf("count = %d after the build, expected 1", count)
	}
	expectFeedIndexes := func(afterOffset int64, expected ...StoredID) {
		t.Helper()
		if actual := h.loadMetadata().Catalog.MapFeedIndexes(h.schema.Fingerprints(), afterOffset); !slices.Equal(actual, expected) {
			t.Errorf("the feed after offset %d has indexes %v, expected %v", afterOffset, actual, expected)
		}
	}
	expectFeedIndexes(1, 0, 1, NoStoredID)
	expectFeedIndexes(2, 0, 1, 2)

	// Another member receives the store. Its own earlier events may number the indexes differently.
	h.submit(h.newUpdate(alice))
	h.machine.options.MemberURL = "https://other.test"
	h.check(h.machine.Reload(h.db))
	h.finishIndexWork()
	expectFeedIndexes(2, NoStoredID, NoStoredID, NoStoredID)
	expectFeedIndexes(3, 0, 1, 2)
}

func TestFormat2StoreKeepsOnlyItsStandardIndexes(t *testing.T) {
	for encodedState, keepsLikes := range map[string]bool{`"schema":"0123"`: true, `"schema":"invalid"`: false, `"reindexing":true`: false} {
		indexes := append(bsky.Indexes()[:len(format2Definitions):len(format2Definitions)], indexertest.Indexes()[2])
		h := newHarness(t, indexes)
		const subject = "at://" + string(bob) + "/app.bsky.feed.post/1"
		h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{}), h.newPut(alice, bsky.LikeCollection+"/1", map[string]any{"subject": map[string]any{"uri": subject}})))
		slots, _ := json.Marshal(h.loadMetadata().Slots)
		h.runTransaction(func(tx Transaction) error {
			return tx.Set(metadataKey, fmt.Appendf(nil, `{"id":"1","slots":%s,"phase":"active","published":true,"feedId":"1",%s}`, slots, encodedState))
		})

		h.restart(indexes)
		h.submit(h.newUpdate(bob))
		appIndex := viewstate.IndexID(len(indexes) - 1)
		if unready := h.loadMetadata().Layout.Unready; slices.Contains(unready, bsky.IndexLikes) == keepsLikes || !slices.Contains(unready, appIndex) {
			t.Errorf("%s: unready indexes = %v, expected the app's and keepsLikes=%t", encodedState, unready, keepsLikes)
		}
		h.finishIndexWork()
		likeCount := h.query(viewstate.Query{Kind: viewstate.QueryCount, Index: bsky.IndexLikes, Key: subject}).Count
		if rowCount := h.countRows(tableEntry); likeCount != 1 || rowCount != 4 {
			t.Errorf("%s: likeCount=%d and rowCount=%d, expected 1 and 4", encodedState, likeCount, rowCount)
		}
	}
}
