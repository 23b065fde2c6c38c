package indexer

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestAccountsOfAnUnreachableHostAreUnconfirmedAfterALostDisk(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiskEmpty=", isDiskEmpty), func(t *testing.T) {
			view := newTestView(t)
			group, disk := view.startGroup(ids.AllSlots, 1, false), vfs.NewCrashableMem()
			member := group.Members[0]
			startOnDisk(t, member, disk)
			view.CreateAccounts(1)
			view.waitUntilMatching(member.Service)
			if disk = disk.CrashClone(vfs.CrashCloneCfg{}); isDiskEmpty {
				disk = vfs.NewCrashableMem()
			}
			view.WriteCommits(1)
			view.waitUntilMatching(member.Service)
			unreachable, reachable := view.Accounts[0], hosttest.Start(t, view.Directory.URL).CreateAccount("other")
			if err := view.Host.Stop(); err != nil {
				t.Fatal(err)
			}
			startOnDisk(t, member, disk)
			member.WaitUntilReady()

			queries := []viewstate.Query{
				{Kind: viewstate.QueryAccount, DID: unreachable.DID}, {Kind: viewstate.QueryAccount, DID: reachable.DID},
				{Kind: viewstate.QueryAccount, DID: formatDID(0)}, {Kind: viewstate.QueryHandle, Key: "nobody.test"},
			}
			if isDiskEmpty {
				queries = append(queries, viewstate.Query{Kind: viewstate.QueryHandle, Key: unreachable.Handle})
			}
			waitForUnconfirmed := func(expected ...bool) {
				for _, partition := range []viewstate.Partition{member.Service, view.discover(group).Table().Partitions()[0]} {
					daemontest.WaitUntil(t, "the expected accounts are unconfirmed", func() error {
						response, err := partition.Fill(t.Context(), viewstate.FeedPosition{}, queries)
						if err == nil && expected[0] && !response.Results[0].IsUnconfirmed {
							t.Fatalf("result = %+v while its host is unreachable", response.Results[0])
						}
						if !slices.EqualFunc(response.Results, expected[:len(queries)], func(result viewstate.Result, expected bool) bool { return result.IsUnconfirmed == expected }) {
							return fmt.Errorf("results = %+v, error = %v", response.Results, err)
						}
						return nil
					})
					daemontest.WaitUntil(t, "the feed reports whether an account is unknown", func() error {
						var last viewstate.ChangeBatch
						err := partition.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
							last = batch
							return io.EOF
						})
						if last.Position.IsZero() || last.HasUnknownAccounts != expected[0] {
							return fmt.Errorf("batch = %+v, error = %v", last, err)
						}
						return nil
					})
				}
			}
			waitForUnconfirmed(true, false, false, false, true)
			view.Host.Start()
			waitForUnconfirmed(false, false, false, false, false)
		})
	}
}

func TestFeedNamesTheListsOfAnAccountWhoseHostDoesNotAnswerAfterARotation(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 1, false)
	member := group.Members[0]
	view.CreateAccounts(1)
	view.WriteCommits(10)
	view.waitUntilMatching(member.Service)
	requireNoError(t, member.Stop())
	view.RotateKey(view.Accounts[0])
	requireNoError(t, view.Host.Stop())
	group.Start()
	member.WaitUntilReady()
	waitForKeys := func(isEmpty bool) {
		for _, partition := range []viewstate.Partition{member.Service, view.discover(group).Table().Partitions()[0]} {
			daemontest.WaitUntil(t, "the feed names the lists that lack the account", func() (err error) {
				_ = partition.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
					if err = nil; batch.HasUnknownAccounts || batch.WithheldKeys == nil || batch.WithheldKeys.IsEmpty() != isEmpty {
						err = fmt.Errorf("batch = %+v", batch)
					}
					return io.EOF
				})
				return err
			})
		}
	}
	waitForKeys(false)
	daemontest.WaitUntil(t, "a query node that cannot decode the keys marks every list", func() error {
		reader, err := member.Service.openFeed(t.Context(), viewstate.FeedPosition{}, func(metadata *repostore.Metadata, _ int64) []repostore.StoredID {
			return metadata.Layout.StoredIDs
		})
		if err != nil {
			return err
		}
		reader.ignoresWithheldKeys = true
		batch, err := reader.buildBatch(nil)
		if err == nil && (!batch.HasUnknownAccounts || batch.WithheldKeys != nil) {
			t.Errorf("batch = %+v, expected HasUnknownAccounts and no WithheldKeys", batch)
		}
		return err
	})
	daemontest.WaitUntil(t, "the account has left its lists", func() error {
		if overdue := member.Service.machine.ListOverdueAccounts(time.Now().Add(time.Hour)); overdue != nil {
			return fmt.Errorf("%v are still listed", overdue)
		}
		return nil
	})
	view.Host.Start()
	view.waitUntilMatching(member.Service)
	waitForKeys(true)
}
