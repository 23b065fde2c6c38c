package host_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/hosttest"
)

func TestActivationOfAnInactiveAccountDoesNotGiveUpLostCommitsSilently(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	export := f.export(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.waitForRelayRepoStatus(f.alice.DID, hostapi.StatusDeactivated)
	f.withholdCommits()
	f.restore()
	if status := f.query(f.alice.Client, "com.atproto.server.checkAccountStatus", nil); status["lacksCommits"] != true {
		t.Errorf("status = %v, expected lacksCommits", status)
	}
	f.expectError(f.call(f.alice.Client, activateAccount, nil), "RepoBehind")
	f.check(errors.Join(f.importArchive(f.alice, export), f.call(f.alice.Client, activateAccount, nil)))
	f.expectRecordCount(f.alice, 2)
}

func TestSecondRestoreKeepsTheCopyOfADepartedAccountIncomplete(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob, rotationKey := f.signUpWithKey("bob")
	f.saveBackup()
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	f.withholdCommits()
	for index, otherHost := range []string{"https://first.test", "https://second.test"} {
		f.publishUpdate(bob, rotationKey, func(data plc.Data) plc.Data { return data.WithHost(otherHost) })
		f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": bob.DID}))
		f.replaceDisks()
		f.cluster.Start()
		store := f.host.Service.GetBackend().Store
		if lacksCommits, err := store.LacksCommits(store.GetRepo(bob.DID)); !lacksCommits {
			t.Fatalf("LacksCommits = false, %v after restore %d", err, index+1)
		}
	}
}

// The relay starts empty after the backup, so it has the head but none of the commits.
func TestRestoreDoesNotForkBelowTheHeadOfARelayThatStartedEmpty(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	var last hosttest.WriteResult
	for range 100 {
		last = f.post(f.alice)
	}
	f.check(f.relayInstance.Stop())
	f.relayInstance.Config.DataDir = t.TempDir()
	f.relayInstance.Start()
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.restore()
	f.expectHeadOrRefusedWrites(f.alice, last)
}

// expectHeadOrRefusedWrites requires that the host has recovered last, or else lists account as incomplete and refuses its writes.
func (f *restoreFixture) expectHeadOrRefusedWrites(account *hosttest.Account, last hosttest.WriteResult) {
	f.Helper()
	if f.host.Service.GetBackend().Store.GetRepo(account.DID).Commit == last.Commit.CID {
		return
	}
	if incomplete := f.getRecoveryReport().IncompleteAccounts; !slices.Contains(incomplete, account.DID) {
		f.Errorf("incompleteAccounts = %v, expected %s, which lacks revision %s", incomplete, account.DID, last.Commit.Rev)
	}
	if f.tryPost(account) == nil {
		f.Errorf("%s accepts a write without revision %s", account.DID, last.Commit.Rev)
	}
}

func TestRestoredStreamHasNoCommitOfADesynchronizedAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.withholdCommits()
	f.restore()
	f.intercept.Store(nil)
	f.saveBackup()
	f.check(f.call(f.alice.Client, activateAccount, nil))
	// A relay that adopts a later head retains none of the commits up to it.
	f.waitForRelay(f.relay, f.alice.DID, f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Commit)
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.restore()
	f.expectHead(f.alice, last)
	status := ""
	for _, event := range f.readStream(f.host) {
		summary, _ := firehose.Peek(event.Append(nil))
		if account, isAccount := event.(*firehose.Account); isAccount {
			status = account.Status
		} else if summary.Rev != 0 && status != "" {
			t.Errorf("event %d is a %s of an account that is %s", summary.Seq, summary.Type, status)
		}
	}
}

func TestBackupBeforeAnImportRecoversThePreviousHostsCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	source := f.signUpElsewhere(hosttest.Start(t, f.directory.URL, func(other *hosttest.Host) { other.HostConfig.RelayURLs = []string{f.relayInstance.URL} }), "bob")
	f.waitForRelay(f.relay, source.DID, f.post(source).Commit.CID)
	destination := f.createIncomingAccount(source, f.host)
	f.saveBackup()
	destination = f.completeMove(source, destination)
	last := f.post(destination)
	f.waitForRelay(f.relay, source.DID, last.Commit.CID)
	f.restore(destination)
	f.expectHead(destination, last)
}

func TestLateRelayCompletesOrHidesTheCopyOfAnAccountThatLeftMeanwhile(t *testing.T) {
	for _, withholdsCommits := range []bool{false, true} {
		t.Run(fmt.Sprintf("withholdsCommits=%t", withholdsCommits), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			bob, rotationKey := f.signUpWithKey("bob")
			f.saveBackup()
			last := f.post(bob)
			f.waitForRelay(f.relay, bob.DID, last.Commit.CID)
			f.replaceDisks()
			f.check(f.relayInstance.Stop())
			f.publishUpdate(bob, rotationKey, func(data plc.Data) plc.Data { return data.WithHost("https://other.test") })
			f.isRelayRemoved = true
			if f.cluster.Start(); withholdsCommits {
				f.withholdCommits()
			}
			f.relayInstance.Start()
			f.waitForLateComparisons()
			store := f.host.Service.GetBackend().Store
			stored := store.GetRepo(bob.DID)
			lacksCommits, err := store.LacksCommits(stored)
			if f.check(err); !stored.IsFenced() || lacksCommits != withholdsCommits || !withholdsCommits && stored.Commit != last.Commit.CID {
				t.Errorf("fenced=%t, lacksCommits=%t and revision %s after a write at %s", stored.IsFenced(), lacksCommits, stored.Rev, last.Commit.Rev)
			}
		})
	}
}
