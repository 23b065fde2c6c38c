package indexer

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/viewstate"
)

// A host serves no commit of an inactive account, so the view confirms the account at the revision of its old disk.
func TestKnownIssueOldDiskReportsAnEarlierRevisionOfAnInactiveAccount(t *testing.T) {
	view := newTestView(t)
	member, disk := view.newStandalone(), vfs.NewCrashableMem()
	startOnDisk(t, member, disk)
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	view.SetActive(view.Accounts[0], false)
	readInactiveAccount := func() (account *viewstate.Account) {
		daemontest.WaitUntil(t, "the account is reported as inactive", func() error {
			query := viewstate.Query{Kind: viewstate.QueryAccount, DID: view.Accounts[0].DID}
			response, err := member.Service.Fill(t.Context(), viewstate.FeedPosition{}, []viewstate.Query{query})
			if err != nil {
				return err
			}
			result := response.Results[0]
			if account = result.Account; result.IsUnconfirmed || account == nil || account.Active {
				return cmp.Or(result.Err, fmt.Errorf("the result is %+v", result))
			}
			return nil
		})
		return account
	}
	reportedRev := readInactiveAccount().Rev
	if err := member.Stop(); err != nil {
		t.Fatal(err)
	}
	member.Open = func(node *daemon.Node) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.Relays = nil // None retains the commits.
		return Open(node, config)
	}
	startOnDisk(t, member, oldDisk)
	var violation error
	if rev := readInactiveAccount().Rev; rev != 0 && rev < reportedRev {
		violation = fmt.Errorf("the view reports revision %v after %v", rev, reportedRev)
	}
	knownissue.ExpectFailure(t, violation)
}
