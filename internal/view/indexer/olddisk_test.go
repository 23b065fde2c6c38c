package indexer

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/viewstate"
)

// A host serves no commit of an inactive account, so the view cannot regain the revision that it has reported.
func TestOldDiskReportsNoEarlierRevisionOfAnInactiveAccount(t *testing.T) {
	for name, isInactiveOnOldDisk := range map[string]bool{"active on the old disk": false, "inactive on the old disk": true} {
		t.Run(name, func(t *testing.T) {
			view := newTestView(t)
			member, disk := view.newStandalone(), vfs.NewCrashableMem()
			startOnDisk(t, member, disk)
			view.CreateAccounts(1)
			author := view.Accounts[0]
			view.waitUntilMatching(member.Service)
			readInactiveAccount := func() (account *viewstate.Account) {
				daemontest.WaitUntil(t, "the account is reported as inactive", func() error {
					query := viewstate.Query{Kind: viewstate.QueryAccount, DID: author.DID}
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
			if isInactiveOnOldDisk {
				view.SetActive(author, false)
				readInactiveAccount()
			}
			oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
			if isInactiveOnOldDisk {
				view.SetActive(author, true)
			}
			view.WriteCommits(3)
			view.waitUntilMatching(member.Service)
			view.SetActive(author, false)
			reportedRev := readInactiveAccount().Rev
			requireNoError(t, member.Stop())
			member.Open = func(node *daemon.Node) (*Indexer, error) {
				config := view.newConfig(ids.AllSlots)
				config.Relays = nil // None retains the commits.
				return Open(node, config)
			}
			startOnDisk(t, member, oldDisk)
			daemontest.WaitUntil(t, "the host has confirmed the disk", func() error {
				if engine := member.Service.getEngine(); engine == nil || engine.Ready() != nil || !engine.GetUnconfirmed().IsEmpty() {
					return errors.New("an account is unconfirmed")
				}
				return nil
			})
			// A withheld account has no revision in any response.
			if account := readInactiveAccount(); account.SyncState != viewstate.AwaitingHost || !account.Withheld {
				t.Errorf("the view reports rev=%v after rev=%v, expected the account to await its host", account.Rev, reportedRev)
			}
			view.SetActive(author, true)
			view.waitUntilMatching(member.Service)
		})
	}
}
