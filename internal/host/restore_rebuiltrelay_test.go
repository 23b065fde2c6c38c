package host_test

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/relay"
)

func TestRestoreRecoversFromARelayThatStartedEmptyAfterTheBackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	inactive := f.host.CreateAccount("carol")
	accounts := []*hosttest.Account{f.alice, f.host.CreateAccount("bob"), inactive}
	lastWrites := make([]hosttest.WriteResult, len(accounts))
	for index, account := range accounts {
		for range 100 { // A backfill fetches the commits of a shorter history.
			lastWrites[index] = f.post(account)
		}
	}
	f.check(f.call(inactive.Client, deactivateAccount, object{}))
	f.check(f.relayInstance.Stop())
	f.relayInstance.Config.DataDir = t.TempDir()
	f.relayInstance.Start()
	for index, account := range accounts[:2] {
		f.waitForRelay(f.relay, account.DID, lastWrites[index].Commit.CID)
	}
	lastWrites[0] = f.post(f.alice)
	f.waitForInactiveExport(inactive.DID)
	f.restore()
	for index, account := range accounts {
		if stored := f.host.Service.GetBackend().Store.GetRepo(account.DID); stored == nil || stored.Commit != lastWrites[index].Commit.CID || stored.Fenced {
			t.Errorf("%s is fenced, or lacks revision %s", account.Handle, lastWrites[index].Commit.Rev)
		}
	}
}

func TestEmptyRelayCopiesAnAccountThatWritesDuringItsStart(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	accounts := []*hosttest.Account{f.alice, f.host.CreateAccount("bob"), f.host.CreateAccount("carol"), f.host.CreateAccount("dave")}
	f.check(f.relayInstance.Stop())
	f.relayInstance.Config.DataDir = t.TempDir()
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var writers errgroup.Group
	for _, account := range accounts {
		f.post(account)
		writers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = f.tryPost(account)
			}
			return err
		})
	}
	f.relayInstance.Start()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return int(status.AccountCount) == len(accounts) })
	stopWriters()
	f.check(writers.Wait())
	lastWrites := make([]hosttest.WriteResult, len(accounts))
	for index, account := range accounts {
		lastWrites[index] = f.post(account)
		f.waitForRelay(f.relay, account.DID, lastWrites[index].Commit.CID)
	}
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.restore()
	for index, account := range accounts {
		f.expectHead(account, lastWrites[index])
	}
}
