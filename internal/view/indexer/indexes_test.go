package indexer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// connectWithIndexes returns the client of a query node that has the given indexes.
func connectWithIndexes(t *testing.T, group *testGroup, indexes []viewstate.Index) *remote.Partition {
	schema, err := repostore.NewSchema(indexes, nil)
	if err != nil {
		t.Fatal(err)
	}
	network, config := netclient.NewUnguarded(), group.Members[0].Service.config.Replication
	t.Cleanup(network.Close)
	return remote.NewConnector(network, config.Secret, schema).NewPartition(ids.AllSlots, config.Members)
}

func restartMember(t *testing.T, member *testMember) {
	t.Helper()
	startOnDisk(t, member, member.Config.FS)
	member.WaitUntilReady()
}

func TestMembersGainAnIndexOneAtATime(t *testing.T) {
	view := newTestView(t)
	allIndexes := view.Indexes
	view.Indexes = []viewstate.Index{allIndexes[0], allIndexes[2]} // The new index renumbers the last one.
	oldModel := &indexertest.Model{Indexes: view.Indexes, Repositories: view.Repositories}
	group := view.startGroup(ids.AllSlots, 3, false)
	oldClient, newClient := connectWithIndexes(t, group, view.Indexes), connectWithIndexes(t, group, allIndexes)
	feed := newFeedChecker(t, oldClient)
	view.CreateAccounts(4)
	for _, member := range group.Members {
		view.WriteCommits(15)
		view.Indexes = allIndexes
		restartMember(t, member)
		view.WriteCommits(15)
		view.waitUntilMatching(newClient)
		view.Indexes = oldModel.Indexes
		feed.followUntilMatching(oldClient, oldModel)
		if err := view.CheckPartition(oldClient); err != nil {
			t.Errorf("a caller with the previous indexes: %v", err)
		}
	}
}

// A cache must not hold results of an index whose changes its feed omits.
func TestFillsAreLimitedToTheIndexesOfTheFeed(t *testing.T) {
	view := newTestView(t)
	allIndexes := view.Indexes
	view.Indexes = allIndexes[1:]
	group := view.startGroup(ids.AllSlots, 3, false)
	view.CreateAccounts(1)
	partition, feedErrors := connectWithIndexes(t, group, allIndexes), make(chan error, 1)
	runUntilCleanup(t, func(ctx context.Context) {
		var position viewstate.FeedPosition
		err := viewstate.ErrUnavailable
		for errors.Is(err, viewstate.ErrUnavailable) && syncutil.Sleep(ctx, time.Millisecond, nil) == nil {
			err = partition.FollowBriefly(ctx, position, func(batch viewstate.ChangeBatch) error { position = batch.Position; return nil })
		}
		feedErrors <- err
	})
	waitForAvailability := func(expected ...bool) {
		t.Helper()
		daemontest.WaitUntil(t, "the expected indexes are available", func() error {
			response, err := partition.Fill(t.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QueryCount}, {Kind: viewstate.QueryCount, Index: 1}})
			if err != nil || !slices.EqualFunc(response.Results, expected, func(result viewstate.Result, isAvailable bool) bool { return (result.Err == nil) == isAvailable }) {
				return fmt.Errorf("results = %+v, error = %v; expected availability %v", response.Results, err, expected)
			}
			return nil
		})
	}
	waitForAvailability(false, true)
	view.Indexes = allIndexes
	restartMember(t, group.Members[1])
	waitForAvailability(true, true)
	if len(feedErrors) > 0 {
		t.Fatalf("gaining an index ended the feed: %v", <-feedErrors)
	}
	view.Indexes = allIndexes[1:]
	restartMember(t, group.Members[1])
	waitForAvailability(false, true)
	if err := <-feedErrors; !errors.Is(err, viewstate.ErrFeedReset) {
		t.Errorf("losing an index ended the feed with %v, expected ErrFeedReset", err)
	}
}

func TestPanicOfOneIndexIsCountedAndLeavesTheOthersComplete(t *testing.T) {
	view := newTestView(t)
	indexes := view.Indexes
	view.Indexes = append(slices.Clone(indexes), viewstate.Index{Name: "faulty", Collections: indexertest.Collections, Extract: func(viewstate.Record, func(string, []byte)) { panic("bug") }})
	member := view.newStandalone()
	member.Start()
	view.Indexes = indexes
	view.CreateAccounts(1)
	view.WriteCommits(10)
	view.waitUntilMatching(member.Service)
	if sumCounter(t, member.Node, "indexer_extract_panics_total") == 0 {
		t.Error("indexer_extract_panics_total is zero")
	}
}
