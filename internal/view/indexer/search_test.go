package indexer

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

const searchedTag = "tag1"

// newSearchView returns a view whose only index is a Text index of tags.
func newSearchView(t *testing.T) *testView {
	view := newTestView(t)
	view.Indexes = []viewstate.Index{{Name: "text", Collections: indexertest.Collections, Text: true, Extract: view.Indexes[0].Extract}}
	view.CreateAccounts(2)
	return view
}

// writeSegments writes enough creations, updates and deletions for a segment and a pass over the removals.
func (v *testView) writeSegments() {
	for _, account := range v.Accounts {
		v.WriteRecords(account, 700, 200)
	}
}

// waitForExactSearch applies the member's removals, so that a document that was added twice or removed twice shows.
func (v *testView) waitForExactSearch(member *Indexer) {
	v.t.Helper()
	var expected []viewstate.Position
	for _, repository := range v.Repositories {
		for _, record := range repository.Records {
			v.Indexes[0].Extract(record, func(term string, _ []byte) {
				if term == searchedTag {
					expected = append(expected, viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path})
				}
			})
		}
	}
	slices.SortFunc(expected, viewstate.Position.Compare)
	expected = slices.Compact(expected)
	daemontest.WaitUntil(v.t, "the search matches the model", func() error {
		if err := member.runInBackground(v.t.Context(), member.machine.ApplyTextRemovals); err != nil {
			return err
		}
		query := viewstate.Query{Kind: viewstate.QuerySearch, Key: viewstate.Search{Clauses: [][]string{{searchedTag}}}.FormatKey(), Limit: 200}
		var actual []viewstate.Position
		for hasMore := true; hasMore; {
			response, err := member.Fill(v.t.Context(), viewstate.FeedPosition{}, []viewstate.Query{query})
			if err != nil {
				return err
			}
			for _, entry := range response.Results[0].Entries {
				actual, query.After = append(actual, entry.Position), entry.Position
			}
			hasMore = response.Results[0].More
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the search has %d results, expected %d", len(actual), len(expected))
		}
		return nil
	})
}

func TestSearchSurvivesPowerLosses(t *testing.T) {
	view := newSearchView(t)
	member, disk := view.newStandalone(), vfs.NewCrashableMem()
	startOnDisk(t, member, disk)
	member.WaitUntilReady()
	for range 2 {
		view.writeSegments()
		if err := member.Service.getStore().Flush(); err != nil {
			t.Fatal(err)
		}
		view.waitForExactSearch(member.Service)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		startOnDisk(t, member, disk)
	}
	view.writeSegments()
	view.waitForExactSearch(member.Service)
}

func TestSearchSurvivesAnEmptyDiskAndAMove(t *testing.T) {
	view := newSearchView(t)
	source := view.startGroup(ids.AllSlots, 3, false)
	view.writeSegments()
	_, followers := source.WaitForLeader()
	if err := followers[0].Stop(); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(followers[0].Config.DataDir); err != nil {
		t.Fatal(err)
	}
	followers[0].Start()
	view.writeSegments()
	for _, member := range source.Members {
		view.waitForExactSearch(member.Service)
	}
	target := view.startGroup(ids.AllSlots, 1, true)
	movePartition(t, source, target.URL)
	view.writeSegments()
	view.waitForExactSearch(target.Members[0].Service)
}
