package host_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
)

// expectNoActivity fails if an event after lostSeq announces an active account or has a commit.
func (f *restoreFixture) expectNoActivity(lostSeq int64) {
	f.Helper()
	for _, event := range f.readStream(f.host) {
		if account, isAccount := event.(*firehose.Account); isAccount && account.Seq > lostSeq && account.Active {
			f.Errorf("seq %d announces the deactivated account as active at revision %s", account.Seq, account.Rev)
		}
		if commit, isCommit := event.(*firehose.Commit); isCommit && commit.Seq > lostSeq {
			f.Errorf("seq %d publishes a commit of the deactivated account", commit.Seq)
		}
	}
}

func TestRestoreDoesNotAnnounceAnInactiveAccountAsActive(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.saveBackup()
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	lostSeq := f.waitForRelayCursor()
	f.restore()
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
	f.expectNoActivity(lostSeq)
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	if _, records := f.verifyExport(f.alice); len(records) != 3 {
		t.Errorf("the account has %d records, expected 3", len(records))
	}
}

// A recovery waits for a relay's open request, which the relay sends to one member after another.
func TestRecoveringMemberRefusesARelaysRequest(t *testing.T) {
	f := newFixture(t)
	f.rebootWithRelays(f.startRelayGateway(f.startRelay(), new(atomic.Bool)))
	f.waitForRecoveryError("relay")
	for _, method := range []string{hostapi.MethodGetHeads, hostapi.MethodGetCommits, hostapi.MethodGetRepos} {
		startedAt := time.Now()
		err := f.call(f.host.API.XRPC, method, object{"dids": []ids.DID{f.alice.DID}})
		if duration := time.Since(startedAt); duration > 4*time.Second || err == nil || xrpc.ToError(err).Status != http.StatusServiceUnavailable {
			t.Errorf("%s ended after %s with the error %v, expected an immediate 503", method, duration, err)
		}
	}
}

func TestRestoreDoesNotAnnounceAnInactiveSignUpAsActive(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.saveBackup()
	accounts := []*hosttest.Account{f.host.CreateAccount("bob"), f.host.CreateAccount("carol")}
	f.post(accounts[0])
	for _, account := range accounts {
		f.waitForRelay(f.relay, account.DID, f.host.Service.GetBackend().Store.GetRepo(account.DID).Commit)
		f.check(f.call(account.Client, deactivateAccount, object{}))
		f.waitForRelayRepoStatus(account.DID, hostapi.StatusDeactivated)
	}
	lostSeq := f.waitForRelayCursor()
	f.restore(accounts...)
	f.expectNoActivity(lostSeq)
	for _, account := range accounts {
		f.expectStatus(account.DID, hostapi.StatusDeactivated)
		f.check(f.call(account.Client, activateAccount, nil))
		f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	}
}
