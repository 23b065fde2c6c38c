package indexer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestLocalPartitionKeepsTheContract(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	member.WaitUntilReady()
	checkContract(view, member.Service)
}

func TestRemotePartitionKeepsTheContract(t *testing.T) {
	view := newTestView(t)
	checkContract(view, view.discover(view.startGroup(ids.AllSlots, 3, false)).Table().Partitions()[0])
}

func TestFollowerKeepsTheContract(t *testing.T) {
	view := newTestView(t)
	leader, followers := view.startGroup(ids.AllSlots, 3, false).WaitForLeader()
	checkContract(view, leader.Service.newConnector().NewPartition(ids.AllSlots, []string{followers[0].URL}))
}

func checkContract(view *testView, partition viewstate.Partition) {
	feed := newFeedChecker(view.t, partition)
	view.CreateAccounts(5)
	for round := range 3 {
		view.WriteCommits(30)
		view.waitUntilMatching(partition)
		view.SetActive(view.Accounts[0], round == 1)
		view.waitUntilMatching(partition)
		feed.followUntilMatching(partition, view.Model)
	}
	checkHandles(view, partition)
	checkBarrier(view, partition, feed)
	checkErrors(view, partition, feed.position)
}

func checkHandles(view *testView, partition viewstate.Partition) {
	account := view.Accounts[1]
	impostor := view.Directory.CreateAccount(account.Handle, view.Host.URL)
	daemontest.WaitUntil(view.t, "the handle resolves", func() error {
		response, err := partition.Fill(view.t.Context(), viewstate.FeedPosition{}, []viewstate.Query{
			{Kind: viewstate.QueryHandle, Key: account.Handle}, {Kind: viewstate.QueryAccount, DID: impostor.DID},
		})
		if err != nil {
			return err
		}
		if other := response.Results[1].Account; other != nil && other.Handle != "" {
			view.t.Fatalf("an account that merely claims %s is shown with it", other.Handle)
		}
		if result := response.Results[0]; !result.Found || result.Account.DID != account.DID {
			return fmt.Errorf("result = %+v", result)
		}
		return nil
	})
}

// checkBarrier checks that a key rotation is visible at the position of a later barrier, and in
// every batch whose identity state is younger than the rotation.
func checkBarrier(view *testView, partition viewstate.Partition, feed *feedChecker) {
	t, did := view.t, view.Accounts[1].DID
	before := feed.replica.Accounts[did]
	view.RotateKey(view.Accounts[1])
	rotatedAt := time.Now()
	position, err := partition.Barrier(t.Context(), []ids.DID{did})
	if err != nil {
		t.Fatal(err)
	}
	if account, err := readAccount(t, partition, position, did); err != nil || account.Epoch == before.Epoch {
		t.Errorf("after a barrier, epoch = %s and error = %v; expected a new epoch", account.Epoch, err)
	}
	feed.followUntil(partition, func(batch viewstate.ChangeBatch) error {
		if batch.IdentityAge >= time.Since(rotatedAt)/2 {
			return fmt.Errorf("identity age is %v", batch.IdentityAge)
		}
		if feed.replica.Accounts[did].Epoch == before.Epoch {
			t.Errorf("a batch with identity age %v lacks an older rotation", batch.IdentityAge)
		}
		return nil
	})
}

func checkErrors(view *testView, partition viewstate.Partition, position viewstate.FeedPosition) {
	t, ctx := view.t, view.t.Context()
	for _, unknown := range []viewstate.FeedPosition{{FeedID: position.FeedID + 1, Offset: 1}, {FeedID: position.FeedID, Offset: 1 << 40}} {
		followErr := partition.Follow(ctx, unknown, func(viewstate.ChangeBatch) error { return errConditionHolds })
		if _, err := partition.Fill(ctx, unknown, nil); !errors.Is(err, viewstate.ErrFeedReset) || !errors.Is(followErr, viewstate.ErrFeedReset) {
			t.Errorf("position %v: Fill error = %v, Follow error = %v; expected ErrFeedReset", unknown, err, followErr)
		}
	}
	did := view.Accounts[2].DID
	if _, err := partition.Fill(ctx, position, slices.Repeat([]viewstate.Query{{Kind: viewstate.QueryAccount, DID: did}}, 20_000)); !errors.Is(err, viewstate.ErrInvalidQuery) {
		t.Errorf("Fill of 20,000 queries: error = %v, expected ErrInvalidQuery", err)
	}
	var paths []viewstate.Query
	for _, account := range view.Accounts {
		paths = append(paths, viewstate.Query{Kind: viewstate.QueryPaths, DID: account.DID, Limit: 7, WithValues: true})
	}
	if _, err := partition.Fill(viewstate.WithMaxFillBytes(ctx, 1), position, paths); !errors.Is(err, viewstate.ErrResponseTooLarge) {
		t.Errorf("Fill with a limit of 1 byte: error = %v, expected ErrResponseTooLarge", err)
	}
	for count, expected := range map[int]error{viewstate.MaxAwaited: nil, viewstate.MaxAwaited + 1: viewstate.ErrInvalidQuery} {
		if _, err := partition.Barrier(ctx, slices.Repeat([]ids.DID{did}, count)); !errors.Is(err, expected) {
			t.Errorf("Barrier for %d repositories: error = %v, expected %v", count, err, expected)
		}
	}
	if status, err := partition.Status(ctx, did); err != nil || status.Account.DID != did || partition.RequestRepair(ctx, did) != nil {
		t.Errorf("Status = %+v, %v; expected the account, and a successful RequestRepair", status, err)
	}
	if err := partition.RequestRepair(ctx, "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"); !xrpc.HasErrorName(err, "RepoNotFound") {
		t.Errorf("RequestRepair of an unknown DID: error = %v, expected RepoNotFound", err)
	}
}
