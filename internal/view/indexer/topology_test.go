package indexer

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestFeedResumesAtTheSameOffsetAfterFailover(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 3, false)
	partition := view.discover(group).Table().Partitions()[0]
	feed := newFeedChecker(t, partition)
	view.CreateAccounts(4)
	for round := range 3 {
		view.WriteCommits(15)
		leader, _ := group.WaitForLeader()
		if err := leader.Stop(); err != nil {
			t.Fatal(err)
		}
		view.WriteCommits(15)
		feed.followUntilMatching(partition, view.Model)
		view.waitUntilMatching(partition)
		if round == 1 {
			leader.Config.DataDir = t.TempDir()
		}
		leader.Start()
		view.checkFirstAnswer(leader.Service)
	}
}

func TestLostPartitionIsRebuiltAlone(t *testing.T) {
	view := newTestView(t)
	low, high := view.startGroup(lowSlots, 1, false), view.startGroup(highSlots, 1, false)
	routing := view.discover(low, high)
	view.CreateAccounts(10)
	view.WriteCommits(50)
	view.WaitUntilConverged(routing, lowSlots, highSlots)

	lost := high.Members[0]
	if err := lost.Stop(); err != nil {
		t.Fatal(err)
	}
	view.WriteCommits(20)
	before := routing.Table().Partitions()
	view.waitUntilMatching(before[0])
	if _, err := before[1].Fill(t.Context(), viewstate.FeedPosition{}, nil); !errors.Is(err, viewstate.ErrUnavailable) || !strings.Contains(err.Error(), highSlots.String()) {
		t.Errorf("Fill error = %v, expected ErrUnavailable with the slots", err)
	}
	lost.Config.DataDir = t.TempDir()
	lost.Start()
	view.checkFirstAnswer(lost.Service)
	view.WaitUntilConverged(routing, lowSlots, highSlots)
	if routing.Table().Partitions()[0] != before[0] {
		t.Error("the other partition was replaced in the routing table")
	}
}

// handOver replaces source while commits continue.
func (v *testView) handOver(source *testGroup, targets ...*testGroup) {
	v.t.Helper()
	var targetURLs []string
	for _, target := range targets {
		targetURLs = append(targetURLs, target.URL)
	}
	const unthrottledDuration = 5 * time.Second
	connector := source.Members[0].Service.newConnector()
	done := make(chan error, 1)
	go func() { done <- connector.HandOver(v.t.Context(), source.URL, targetURLs, func(string) {}) }()
	// A handover ends only if the targets import faster than the host writes, so a fixed rate follows the burst.
	rounds := time.NewTicker(500 * time.Millisecond)
	defer rounds.Stop()
	for startedAt := time.Now(); len(done) == 0; {
		v.CreateAccounts(1)
		if v.WriteCommits(20); time.Since(startedAt) > unthrottledDuration {
			<-rounds.C
		}
	}
	if err := <-done; err != nil {
		v.t.Fatal(err)
	}
	if err := connector.HandOver(v.t.Context(), source.URL, targetURLs, func(string) {}); err != nil {
		v.t.Errorf("repeating a completed handover: %v", err)
	}
}

func TestSplitAndMoveFetchNothingFromHosts(t *testing.T) {
	view := newTestView(t)
	source := view.startGroup(ids.AllSlots, 1, false)
	routing := view.discover(source)
	view.CreateAccounts(8)
	view.WriteCommits(30)
	view.WriteRecords(view.Accounts[0], 2500, 100_000)
	view.WaitUntilConverged(routing, ids.AllSlots)
	view.SetActive(view.Accounts[1], false)
	view.WaitUntilConverged(routing, ids.AllSlots)

	low, high := view.startGroup(lowSlots, 3, true), view.startGroup(highSlots, 1, true)
	if err := source.Members[0].Service.newConnector().HandOver(t.Context(), source.URL, []string{low.URL}, nil); err == nil {
		t.Fatal("a handover of half of the slots succeeded")
	}
	view.handOver(source, low, high)
	view.WaitUntilConverged(routing, lowSlots, highSlots)
	if _, err := source.Members[0].Service.Fill(t.Context(), viewstate.FeedPosition{}, nil); !errors.Is(err, viewstate.ErrUnavailable) {
		t.Errorf("Fill on the retired partition: error = %v, expected ErrUnavailable", err)
	}

	moved := view.startGroup(highSlots, 1, true)
	view.handOver(high, moved)
	view.SetActive(view.Accounts[1], true)
	view.WaitUntilConverged(routing, lowSlots, highSlots)
	view.WaitUntilConverged(view.discover(source), lowSlots, highSlots)
	view.waitForExports(routing)
	for _, member := range append(low.Members, high.Members[0], moved.Members[0]) {
		if recordCount := sumCounter(t, member.Node, "sync_fetched_records_total"); recordCount != 0 {
			t.Errorf("%s fetched %v records from the host, expected none", member.URL, recordCount)
		}
	}
}

func TestOtherCallersAreRefused(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(lowSlots, 1, false).Members[0]
	secret, schema := member.Service.config.Replication.Secret, member.Service.schema
	for _, testCase := range []struct {
		secret   string
		slots    ids.SlotRange
		expected string
	}{
		{"another secret", lowSlots, "--group-secret-file"},
		{secret, highSlots, "expects slots"},
	} {
		partition := remote.NewConnector(member.Node.Network, testCase.secret, schema).NewPartition(testCase.slots, []string{member.URL})
		_, fillErr := partition.Fill(t.Context(), viewstate.FeedPosition{}, nil)
		followErr := partition.Follow(t.Context(), viewstate.FeedPosition{}, func(viewstate.ChangeBatch) error { return errConditionHolds })
		for _, err := range []error{fillErr, followErr} {
			if err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("error = %v, expected one that mentions %q", err, testCase.expected)
			}
		}
	}
	format2Client := xrpc.Client{HTTP: member.Client().HTTP, BaseURL: member.URL, Token: remote.DeriveToken(secret), Header: http.Header{remote.SchemaHeader: {"0123"}}}
	for _, err := range []error{format2Client.Procedure(t.Context(), remote.FillNSID, nil, nil), format2Client.Query(t.Context(), remote.FollowNSID, nil, nil)} {
		if err == nil || !strings.Contains(err.Error(), "index definitions") {
			t.Errorf("error = %v, expected the refusal of a caller without a list of indexes", err)
		}
	}
	for _, nsid := range []string{remote.BarrierNSID, remote.RequestRepairNSID, remote.ImportNSID, remote.RetireNSID} {
		if err := member.Client().Procedure(t.Context(), nsid, struct{}{}, nil); !xrpc.HasErrorName(err, "AuthenticationRequired") {
			t.Errorf("%s without a token: error = %v, expected AuthenticationRequired", nsid, err)
		}
	}
}

func TestTakedownsSurviveAMoveAndCanBeReversed(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	routing := view.discover(source)
	view.CreateAccounts(2)
	view.WriteCommits(20)
	view.WaitUntilConverged(routing, ids.AllSlots)
	hidden, edited := view.Repositories[view.Accounts[0].DID], view.Repositories[view.Accounts[1].DID]
	records := edited.ListRecords()
	updateTakedowns := func(isApplied bool, records []viewstate.Record) {
		partition := routing.Table().Partitions()[0].(remote.Administration)
		err := partition.UpdateTakedown(t.Context(), repostore.Takedown{DID: hidden.DID, IsApplied: isApplied})
		for _, record := range records {
			edited.SetTakenDown(record.Path, isApplied)
			err = errors.Join(err, partition.UpdateTakedown(t.Context(), repostore.Takedown{DID: edited.DID, Path: record.Path, IsApplied: isApplied}))
		}
		if err != nil {
			t.Fatal(err)
		}
		hidden.IsActive = !isApplied
		view.WriteRecords(view.Accounts[0], 5, 16)
		view.WaitUntilConverged(routing, ids.AllSlots)
	}
	updateTakedowns(true, records[:4]) // The target reads these in pages, and the next ones in the feed.
	importer := source.Members[0].Service.newConnector().Connect(target.URL)
	if err := importer.Import(t.Context(), []string{source.URL}); err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the target has copied the source", func() error {
		if description, err := importer.Describe(t.Context()); description.Import == nil || !description.Import.IsCopied {
			return fmt.Errorf("description = %+v, error = %v", description, err)
		}
		return nil
	})
	updateTakedowns(true, records[4:8])
	view.handOver(source, target)
	target.Members[0].WaitUntilReady()
	view.WaitUntilConverged(routing, ids.AllSlots)
	updateTakedowns(false, records[:8])
}
