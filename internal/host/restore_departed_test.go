package host_test

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

func (f *restoreFixture) waitForRelayMirror() {
	f.Helper()
	headSeq, err := f.directory.PLC.FetchHeadSeq(f.Context())
	f.check(err)
	mirror := plc.Client{HTTP: f.directory.PLC.HTTP, BaseURL: f.relayInstance.URL + plc.CopyPathPrefix}
	daemontest.WaitUntil(f, "the relay has the directory's log", func() error {
		checkpoint, err := mirror.FetchCopyCheckpoint(f.Context())
		if err == nil && checkpoint.N < headSeq {
			return fmt.Errorf("it has %d entries, expected %d", checkpoint.N, headSeq)
		}
		return err
	})
}

func TestRestoreCompletesOrHidesTheCopyOfADepartedAccount(t *testing.T) {
	for _, withholdsCommits := range []bool{false, true} {
		t.Run(fmt.Sprintf("withholdsCommits=%t", withholdsCommits), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			bob, rotationKey := f.signUpWithKey("bob")
			archive := f.export(bob)
			f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
			f.saveBackup()
			f.check(f.call(bob.Client, deactivateAccount, object{}))
			f.check(f.importArchive(bob, archive)) // Only an export leads from the backup to this head.
			f.check(f.call(bob.Client, activateAccount, nil))
			last := f.post(bob)
			f.waitForRelay(f.relay, bob.DID, last.Commit.CID)
			f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
			hostKey := f.resolve(bob.DID).SigningKey
			f.publishUpdate(bob, rotationKey, func(data plc.Data) plc.Data { return data.WithSigningKey(signing.GenerateK256().Public()) })
			f.check(f.call(bob.Client, "com.atproto.identity.refreshIdentity", object{"identifier": bob.DID}))
			if withholdsCommits {
				f.withholdCommits()
			}
			f.replaceDisks()
			f.publishUpdate(bob, rotationKey, func(data plc.Data) plc.Data { return data.WithSigningKey(hostKey) })
			f.waitForRelayMirror() // The relay gives the export only to the identity's key.
			if f.cluster.Start(); withholdsCommits {
				f.expectStatus(bob.DID, hostapi.StatusDesynchronized)
			} else {
				f.expectStatus(bob.DID, "")
			}
			status := f.query(bob.Client, "com.atproto.server.checkAccountStatus", nil)
			if status["lacksCommits"] != withholdsCommits || !withholdsCommits && status["repoRev"] != last.Commit.Rev.String() {
				t.Errorf("status = %v after a write at revision %s", status, last.Commit.Rev)
			}
		})
	}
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
			f.recoveryTimeout = time.Millisecond
			if f.cluster.Start(); withholdsCommits {
				f.withholdCommits()
			}
			f.relayInstance.Start()
			f.waitForMetadataDeletion("seal deferral")
			stored := f.host.Service.GetBackend().Store.GetRepo(bob.DID)
			if !stored.Fenced || stored.IsDesynchronized != withholdsCommits || !withholdsCommits && stored.Commit != last.Commit.CID {
				t.Errorf("fenced=%t, status %q and revision %s after a write at %s", stored.Fenced, stored.Status(), stored.Rev, last.Commit.Rev)
			}
		})
	}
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
