package host_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view"
)

func (f *restoreFixture) waitForViewStatus(viewClient hostapi.Client, did ids.DID, expected string) {
	f.Helper()
	daemontest.WaitUntil(f, "the view has the status", func() error {
		heads, err := viewClient.GetHeads(f.Context(), []ids.DID{did})
		if err == nil && heads[0].Status != expected {
			return fmt.Errorf("head = %+v, expected status %q", heads[0].Head, expected)
		}
		return err
	})
}

func TestRestoreKeepsAnAccountHiddenThatOnlyTheViewReportsAsInactive(t *testing.T) {
	for _, test := range []struct{ hasLaterCommit, rebootsView bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			instance := daemontest.Start(f, "view", func(node *daemon.Node) (*view.View, error) {
				return view.Open(node, view.Config{DirectoryURL: f.directory.URL, Relays: []string{f.relayInstance.URL}})
			})
			viewClient := hostapi.NewClient(&http.Client{}, instance.URL)
			accounts := map[string]*hosttest.Account{
				hostapi.StatusDeactivated: f.alice, hostapi.StatusTakendown: f.host.CreateAccount("takendown"), "": f.host.CreateAccount("active"),
			}
			lastWrites := make(map[string]hosttest.WriteResult)
			writeToAll := func() {
				for status, account := range accounts {
					lastWrites[status] = f.post(account)
					f.waitForView(viewClient, account, lastWrites[status])
				}
			}
			writeToAll()
			if f.saveBackup(); test.hasLaterCommit {
				writeToAll()
			}
			f.check(f.call(f.alice.Client, deactivateAccount, object{}))
			f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus",
				object{"subject": object{"did": accounts[hostapi.StatusTakendown].DID}, "takedown": object{"applied": true}}))
			for status, account := range accounts {
				f.waitForViewStatus(viewClient, account.DID, status)
			}
			f.replaceDisksAtOnce()
			f.check(f.relayInstance.Stop())
			if test.rebootsView {
				f.check(instance.Stop())
				instance.SimulateReboot()
				instance.Start()
				f.waitForViewStatus(viewClient, f.alice.DID, hostapi.StatusDesynchronized)
			}
			f.isRelayRemoved, f.viewURL = true, instance.URL
			f.startRestored()
			for status, account := range accounts {
				if stored := f.host.Service.GetBackend().Store.GetRepo(account.DID); stored.Status() != status || stored.Rev < lastWrites[status].Commit.Rev {
					t.Errorf("status = %q at revision %s, expected %q at %s", stored.Status(), stored.Rev, status, lastWrites[status].Commit.Rev)
				}
			}
		})
	}
}

func TestRestoreKeepsAnAccountHiddenWhoseStatusALaggingRelayLacks(t *testing.T) {
	f := newRestoreFixture(t, 1)
	viewClient, bob := f.startView(), f.host.CreateAccount("bob")
	f.waitForView(viewClient, f.alice, f.post(f.alice))
	f.saveBackup()
	f.waitForView(viewClient, bob, f.post(bob)) // The relay's copy is later than the backup.
	f.waitForRelayCursor()
	relayCopyDir := t.TempDir()
	f.check(f.relayInstance.Stop())
	f.check(os.CopyFS(relayCopyDir, os.DirFS(f.relayInstance.Config.DataDir)))
	f.relayInstance.Start()
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.waitForViewStatus(viewClient, f.alice.DID, hostapi.StatusDeactivated)
	f.replaceDisksAtOnce()
	f.check(f.relayInstance.Stop())
	f.relayInstance.Config.DataDir = relayCopyDir
	f.relayInstance.Start()
	f.startRestored()
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
	if status := f.host.Service.GetBackend().Store.GetRepo(bob.DID).Status(); status != "" {
		t.Errorf("the other account has status %q, expected it to be active", status)
	}
}
