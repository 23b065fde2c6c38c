package indexer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

func movePartition(t *testing.T, source *testGroup, targetURLs ...string) {
	t.Helper()
	if err := source.Members[0].Service.newConnector().HandOver(t.Context(), source.URL, targetURLs, func(string) {}); err != nil {
		t.Fatal(err)
	}
}

// listRetainedWrites returns the accounts, revisions and paths in a partition's whole feed.
func listRetainedWrites(t *testing.T, partition *Indexer) (writes []string) {
	start, startErr := partition.SeekFeed(t.Context(), 1)
	end, endErr := partition.SeekFeed(t.Context(), math.MaxInt64)
	err := partition.Follow(t.Context(), start.FeedPosition, func(batch viewstate.ChangeBatch) error {
		for _, change := range batch.Changes {
			for _, record := range change.Records {
				writes = append(writes, fmt.Sprint(change.Account.DID, change.Account.Rev, record.Path))
			}
		}
		if batch.Position.Offset >= end.Offset {
			return errConditionHolds
		}
		return nil
	})
	if startErr != nil || endErr != nil || !errors.Is(err, errConditionHolds) {
		t.Fatal(startErr, endErr, err)
	}
	return writes
}

func waitForFormat4(t *testing.T, groups ...*testGroup) {
	for _, group := range groups {
		daemontest.WaitUntil(t, "the partition has format 4", func() error {
			if version := group.Members[0].Service.group.FormatVersion(); version < 4 {
				return fmt.Errorf("it has format %d", version)
			}
			return nil
		})
	}
}

func TestWritesDuringATakedownAreRepeatedAfterAMove(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	waitForFormat4(t, source, target)
	view.CreateAccounts(1)
	account, former, moved := view.Accounts[0], source.Members[0].Service, target.Members[0].Service
	view.waitUntilMatching(former)
	before, _ := readAccount(t, former, viewstate.FeedPosition{}, account.DID)
	if err := former.UpdateTakedown(t.Context(), repostore.Takedown{DID: account.DID, IsApplied: true}); err != nil {
		t.Fatal(err)
	}
	view.WriteRecords(account, 1, 16)
	waitForAccount(t, former, account.DID, "the write is stored", func(stored viewstate.Account) bool { return stored.Rev > before.Rev })
	movePartition(t, source, target.URL)
	if err := moved.UpdateTakedown(t.Context(), repostore.Takedown{DID: account.DID}); err != nil {
		t.Fatal(err)
	}
	if writes := listRetainedWrites(t, moved); len(writes) != 2 || writes[0] != writes[1] {
		t.Errorf("writes = %q, expected one during the takedown and its repetition", writes)
	}
}

func TestSuccessorsRetainTheChangesOfTheirSource(t *testing.T) {
	view := newTestView(t)
	source := view.startGroup(ids.AllSlots, 1, false)
	view.CreateAccounts(8)
	view.WriteCommits(30)
	view.waitUntilMatching(source.Members[0].Service)
	expected := listRetainedWrites(t, source.Members[0].Service)
	low, high := view.startGroup(lowSlots, 1, true), view.startGroup(highSlots, 1, true)
	waitForFormat4(t, low, high)
	movePartition(t, source, low.URL, high.URL)
	actual := slices.Concat(listRetainedWrites(t, low.Members[0].Service), listRetainedWrites(t, high.Members[0].Service))
	if slices.Sort(expected); len(expected) == 0 || !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		t.Errorf("the successors retain %d writes, which differ from the %d of the source", len(actual), len(expected))
	}
}

func TestSuccessorKeepsTheFeedStartOfItsSource(t *testing.T) {
	for _, accountCount := range []int{0, 1} { // Before the source's backfill.
		t.Run(fmt.Sprint(accountCount), func(t *testing.T) {
			view := newTestView(t)
			cursor := time.Now().UnixMicro()
			loadGapEnd := func(group *testGroup) int64 {
				var result viewstate.SeekResult
				daemontest.WaitUntil(t, "the partition serves its feed", func() (err error) {
					result, err = group.Members[0].Service.SeekFeed(t.Context(), cursor)
					return err
				})
				return result.GapEnd
			}
			view.CreateAccounts(accountCount)
			source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
			expected := loadGapEnd(source)
			view.CreateAccounts(1)
			view.waitUntilMatching(source.Members[0].Service)
			waitForFormat4(t, target)
			movePartition(t, source, target.URL)
			if actual := loadGapEnd(target); actual != expected || (actual > cursor) != (accountCount > 0) {
				t.Errorf("GapEnd = %d at the source and %d at its successor, for cursor=%d", expected, actual, cursor)
			}
		})
	}
}

func waitForAccount(t *testing.T, partition viewstate.Partition, did ids.DID, description string, isExpected func(viewstate.Account) bool) {
	t.Helper()
	daemontest.WaitUntil(t, description, func() error {
		if account, err := readAccount(t, partition, viewstate.FeedPosition{}, did); err != nil || !isExpected(account) {
			return fmt.Errorf("account = %+v, error = %v", account, err)
		}
		return nil
	})
}

func TestReinstatementAfterAMoveNeedsNoHost(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	view.CreateAccounts(1)
	view.waitUntilMatching(source.Members[0].Service)
	did, moved := view.Accounts[0].DID, target.Members[0].Service
	if err := source.Members[0].Service.UpdateTakedown(t.Context(), repostore.Takedown{DID: did, IsApplied: true}); err != nil {
		t.Fatal(err)
	}
	movePartition(t, source, target.URL)
	waitForAccount(t, moved, did, "the account is taken down", func(account viewstate.Account) bool { return account.Status == "takendown" })
	if err := errors.Join(view.Host.Stop(), moved.UpdateTakedown(t.Context(), repostore.Takedown{DID: did})); err != nil {
		t.Fatal(err)
	}
	waitForAccount(t, moved, did, "the account is active", func(account viewstate.Account) bool { return account.Active })
}

func TestTakedownOfALabelerSurvivesAMove(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	former, moved := source.Members[0].Service, target.Members[0].Service
	view.CreateAccounts(1)
	view.waitUntilMatching(former)
	takedown := viewstate.LabelTakedown{DID: view.Accounts[0].DID, Labeler: "did:web:labeler.test", Value: "!takedown", CreatedAt: 1}
	updateTakedown := func(partition *Indexer) {
		daemontest.WaitUntil(t, "the partition accepts the takedown", func() error {
			_, err := partition.UpdateLabelTakedowns(t.Context(), []viewstate.LabelTakedown{takedown})
			return err
		})
	}
	updateTakedown(former)
	movePartition(t, source, target.URL)
	waitForAccount(t, moved, takedown.DID, "the account is taken down", func(account viewstate.Account) bool { return account.Status == "takendown" })
	takedown.State = viewstate.LabelEnded
	updateTakedown(moved)
	waitForAccount(t, moved, takedown.DID, "the account is active", func(account viewstate.Account) bool { return account.Active })
}

func TestImportWaitsForTheClaimOfAnUnverifiedHandle(t *testing.T) {
	view := newTestView(t)
	view.CreateAccounts(1)
	directoryOpened := make(chan struct{})
	proxy := startProxy(t, view.Directory.URL, func(*http.Request) { <-directoryOpened })
	target := replicationtest.New(t, "indexer", 1, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.Replication, config.Standby, config.DirectoryURL = members, true, proxy.URL
		return Open(node, config)
	}).Members[0]
	time.AfterFunc(time.Second, func() { close(directoryOpened) })
	target.Start()
	copier := importer{session: waitForSession(t, target), history: new(historyCopier), cursor: scan.Cursor{IsCopying: true}}
	page := &scan.Page{Account: viewstate.Account{DID: view.Accounts[0].DID, Active: true, Host: view.Host.URL}}
	if err := copier.applySteps(t.Context(), []scan.Step{{Page: page, Cursor: copier.cursor}}, nil); err != nil {
		t.Fatal(err)
	}
	if tasks, err := repostore.ListHandleTasks(target.Service.group.Store(), 0, "", math.MaxInt64-1, 10); err != nil || len(tasks) != 1 {
		t.Errorf("tasks = %v, error = %v; expected the verification of the claimed handle", tasks, err)
	}
}

func TestSourceDoesNotRetireBeforeItsSuccessorHasReadTheDirectory(t *testing.T) {
	view := newTestView(t)
	source, directoryOpened := view.startGroup(ids.AllSlots, 1, false), make(chan struct{})
	proxy := startProxy(t, view.Directory.URL, func(*http.Request) { <-directoryOpened })
	openDirectory := sync.OnceFunc(func() { close(directoryOpened) })
	defer openDirectory()
	target := replicationtest.New(t, "indexer", 1, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.Replication, config.Standby, config.DirectoryURL, config.Relays = members, true, proxy.URL, nil
		return Open(node, config)
	}).Members[0]
	target.Start()
	waitForSession(t, target)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_ = source.Members[0].Service.newConnector().HandOver(ctx, source.URL, []string{target.URL}, func(string) {})
	if _, err := source.Members[0].Service.loadServedPosition(); err != nil {
		t.Fatalf("the source does not serve: %v", err)
	}
	openDirectory()
	movePartition(t, source, target.URL)
}

func TestStandbyNamesTheWayToARebuild(t *testing.T) {
	member := newTestView(t).startGroup(ids.AllSlots, 1, true).Members[0]
	waitForSession(t, member)
	if _, err := member.Service.checkServing(); err == nil || !strings.Contains(err.Error(), "without --standby and with empty data directories") {
		t.Errorf("error = %v, expected the remedy", err)
	}
}

func TestHandoverRefusesASuccessorWithOtherCollections(t *testing.T) {
	view := newTestView(t)
	source, collections := view.startGroup(ids.AllSlots, 1, false), viewstate.NewCollections([]string{"app.bsky.feed.post"}, nil)
	target := replicationtest.New(t, "indexer", 1, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.Replication, config.Standby, config.Collections = members, true, collections
		return Open(node, config)
	}).Members[0]
	target.Start()
	waitForSession(t, target)
	err := source.Members[0].Service.newConnector().HandOver(t.Context(), source.URL, []string{target.URL}, func(string) {})
	if err == nil || !strings.Contains(err.Error(), "has --collection app.bsky.feed.post, and "+source.URL+" has all collections") {
		t.Fatalf("error = %v, expected the flags of both partitions", err)
	}
	collections = viewstate.Collections{} // The refusal has left the data directory usable.
	requireNoError(t, target.Stop())
	target.Start()
	waitForSession(t, target)
	movePartition(t, source, target.URL)
}
