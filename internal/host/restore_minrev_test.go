package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestViewsLearnTheRevisionsThatARestoreHasLost(t *testing.T) {
	f := newRestoreFixture(t, 1)
	startIndexer := func() *daemontest.Instance[*indexer.Indexer] {
		return daemontest.Start(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
			return indexer.Open(node, indexer.Config{DirectoryURL: f.directory.URL, Relays: []string{f.relayInstance.URL}, Slots: ids.AllSlots, CacheBytes: 32 << 20})
		})
	}
	waitForAccount := func(view *indexer.Indexer, isExpected func(*viewstate.Account) bool) {
		t.Helper()
		daemontest.WaitUntil(t, "the view has the expected account", func() error {
			response, err := view.Fill(t.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: f.alice.DID}})
			if err != nil || !response.Results[0].Found {
				return fmt.Errorf("it has none; error = %v", err)
			} else if account := response.Results[0].Account; !isExpected(account) {
				return fmt.Errorf("rev=%s, LostRevs = %v", account.Rev, account.LostRevs.ListRanges())
			}
			return nil
		})
	}
	f.saveBackup()
	kept, stoppedView := f.post(f.alice), startIndexer()
	f.waitForRelay(f.relay, f.alice.DID, kept.Commit.CID)
	waitForAccount(stoppedView.Service, func(account *viewstate.Account) bool { return account.Rev == kept.Commit.Rev })
	f.check(stoppedView.Stop())
	f.check(f.relayInstance.Stop())
	lost := f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.replaceDisksAtOnce()
	f.startWithLateRelay(func() {
		f.listChanges(cursor, 0, ids.AllSlots)
		f.relayInstance.Start()
	})
	f.waitForLostCommits(f.alice.DID, lost)
	stoppedView.Start()
	for _, view := range []*indexer.Indexer{stoppedView.Service, startIndexer().Service} {
		waitForAccount(view, func(account *viewstate.Account) bool {
			if account.Rev > lost.Commit.Rev && !account.LostRevs.Contains(lost.Commit.Rev) {
				t.Fatalf("rev=%s meets the lost rev=%s", account.Rev, lost.Commit.Rev)
			}
			return account.Rev > lost.Commit.Rev && !account.LostRevs.Contains(kept.Commit.Rev)
		})
	}
}
