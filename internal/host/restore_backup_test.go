package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
)

func TestBackupDoesNotReviveAReplacedPassword(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword})
	f.saveBackup()
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword + " later"})
	f.replaceDisks()
	f.cluster.Start()
	_, err := f.signIn(f.alice.Handle, testPassword)
	f.expectError(err, "AuthenticationRequired")
}

// A partition separates the former group from the relay, and the operator restores a backup on the relay's side.
func TestFormerGroupWithoutARelayLearnsOfARestoreFromTheDirectory(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if r.Header.Get("Authorization") == "" {
			xrpc.AbortResponse()
		}
	}))
	f.relayInstance.Restart()
	hosttest.Start(t, f.directory.URL, func(restored *hosttest.Host) {
		restored.Config.PublicURL, restored.HostConfig.RelayURLs = f.cluster.URL, []string{f.relayInstance.URL}
		_, err := replication.Restore(t.Context(), vfs.Default, restored.Config.DataDir, bytes.NewReader(f.backup))
		f.check(err)
	})
	f.waitUntilStopped()
}

func TestRestoreKeepsTheRequestIDOfAWriteThatChangedNothing(t *testing.T) {
	if err := repeatUnchangedWriteAfterRestore(t, 99); err != nil {
		t.Error(err)
	}
}

func TestRestoreKeepsARequestIDBeforeManyWritesThatChangedNothing(t *testing.T) {
	for _, laterCount := range []int{100, 250} {
		t.Run(fmt.Sprint(laterCount), func(t *testing.T) {
			if err := repeatUnchangedWriteAfterRestore(t, laterCount); err != nil {
				t.Error(err)
			}
		})
	}
}

// repeatUnchangedWriteAfterRestore sends laterCount more such writes before the next commit.
func repeatUnchangedWriteAfterRestore(t *testing.T, laterCount int) error {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	repeatDelete := func() { f.writeItem(withRequestID(f.alice, "id"), "deleteRecord", "key", "") }
	repeatDelete()
	for index := range laterCount {
		f.writeItem(withRequestID(f.alice, fmt.Sprint("later", index)), "deleteRecord", "key", "")
	}
	f.writeItem(f.alice, "createRecord", "key", "text")
	last := f.post(f.alice)
	repeatDelete()
	f.expectHead(f.alice, last)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.restore()
	f.expectHead(f.alice, last)
	repeatDelete()
	var violation error
	if head, _ := f.verifyExport(f.alice); head.CID != last.Commit.CID {
		violation = errors.New("the retry deleted a record that was created after its first execution")
	}
	return violation
}

// The published key stands for the result of a lost rotation by an earlier release, which was random.
func TestActivationReplacesASigningKeyThatABackupLacks(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	hostKey := f.host.Service.GetBackend().Store.GetSecrets().RotationKey
	f.replaceDisksAtOnce()
	f.publishUpdate(f.alice, hostKey, func(data plc.Data) plc.Data { return data.WithSigningKey(signing.GenerateK256().Public()) })
	f.startRestored()
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
}

func TestBackupDisablesEveryCredentialUntilItIsReset(t *testing.T) {
	f := newRestoreFixture(t, 3)
	bob, _ := f.signUpWithKey("bob")
	app, appPassword := f.openAppSession(bob, "bot", false)
	f.saveBackup()
	f.replaceDisks()
	f.cluster.Start()
	for _, session := range []*hosttest.Account{f.alice, bob, app} {
		f.expectError(f.tryPost(session), "ExpiredToken")
	}
	_, err := f.signIn(bob.Handle, testPassword)
	f.expectError(err, "AuthenticationRequired")
	f.resetPasswords(bob)
	_, err = f.signIn(bob.Handle, appPassword)
	f.expectError(err, "AuthenticationRequired")
	for _, member := range f.cluster.Members { // A reboot on the restored disks disables nothing again.
		f.check(member.Stop())
		member.SimulateReboot()
	}
	f.cluster.Start()
	f.post(bob)
}

func (f *restoreFixture) waitForRelayRepoStatus(did ids.DID, expected string) {
	f.Helper()
	daemontest.WaitUntil(f, "the relay has the status", func() error {
		if status, err := f.relay.GetRepoStatus(f.Context(), did); status.Status != expected || err != nil {
			return fmt.Errorf("status = %+v, error = %v; expected %q", status, err, expected)
		}
		return nil
	})
}

func (f *fixture) setTakedown(did ids.DID, isApplied bool) {
	f.Helper()
	f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(did)}, Takedown: &hostapi.StatusFlag{Applied: isApplied}})
}

func TestBackupKeepsInactiveWhatARelayReportsAsInactive(t *testing.T) {
	f := newRestoreFixture(t, 1)
	deleted, deactivated, takendown := f.host.CreateAccount("deleted"), f.host.CreateAccount("deactivated"), f.host.CreateAccount("takendown")
	f.saveBackup()
	last := f.post(deactivated)
	f.waitForRelay(f.relay, deactivated.DID, last.Commit.CID)
	f.callAsAdministrator("deleteAccount", object{"did": deleted.DID})
	f.setTakedown(takendown.DID, true)
	f.check(f.call(deactivated.Client, deactivateAccount, object{}))
	f.waitForRelayRepoStatus(deleted.DID, hostapi.StatusDeleted)
	f.waitForRelayRepoStatus(takendown.DID, hostapi.StatusTakendown)
	f.waitForRelayRepoStatus(deactivated.DID, hostapi.StatusDeactivated)
	lostSeq := f.waitForRelayCursor()
	f.restore(deactivated)
	f.expectStatus(deleted.DID, hostapi.StatusDeactivated)
	f.expectStatus(takendown.DID, hostapi.StatusTakendown)
	f.expectStatus(deactivated.DID, hostapi.StatusDeactivated)
	f.expectStatus(f.alice.DID, "")
	f.expectNoActivity(lostSeq)
	f.check(f.call(deactivated.Client, activateAccount, nil))
	f.expectHead(deactivated, last)
}

func TestBackupRecoversTheRepositoryOfALaterAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	bob := f.host.CreateAccount("bob")
	last := f.post(bob)
	f.waitForRelay(f.relay, bob.DID, last.Commit.CID)
	f.restore(bob)
	f.expectHead(bob, last)
	if recreated := f.getRecoveryReport().RecreatedAccounts; !slices.Equal(recreated, []ids.DID{bob.DID}) {
		t.Errorf("recreatedAccounts = %v, expected %s", recreated, bob.DID)
	}
	f.check(f.call(bob.Client, activateAccount, nil))
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	if _, records := f.verifyExport(bob); len(records) != 2 {
		t.Errorf("the repository has %d records, expected 2", len(records))
	}
	if handle := f.query(bob.Client, "com.atproto.server.getSession", nil)["handle"]; handle != bob.Handle {
		t.Errorf("handle = %v, expected %s", handle, bob.Handle)
	}
}

// An owner can name any key in the identity, so a commit with such a key says nothing about the disk.
func TestCommitUnderTheOwnersKeyDisablesNoCredentialAndEndsNoTakedown(t *testing.T) {
	f := newFixture(t)
	f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
	bob, ownerKey := f.signUpWithKey("bob")
	f.setTakedown(bob.DID, true)
	b, signingKey := f.host.Service.GetBackend(), signing.GenerateK256()
	head, err := repo.DecodeHead(b.Store.GetRepo(bob.DID).Block)
	f.check(err)
	head.Commit.Rev = b.Committer.Clock.NewRevision(head.Commit.Rev)
	forged, err := repo.SignHead(head.Commit, signingKey)
	f.check(err)
	f.check(f.host.Stop())
	f.publishUpdate(bob, ownerKey, func(data plc.Data) plc.Data { return data.WithSigningKey(signingKey.Public()) })
	router := xrpc.NewRouter(f.host.Node.Logger)
	router.Query("com.atproto.sync.getHostStatus", func(w http.ResponseWriter, _ *http.Request) error { return xrpc.WriteJSON(w, object{"seq": 1}) })
	router.Procedure(hostapi.MethodGetCommits, func(w http.ResponseWriter, _ *http.Request) error {
		output, header := hostapi.NewSectionWriter(w), hostapi.SectionHeader{}
		header.Head, header.Block = hostapi.Head{DID: bob.DID, Rev: forged.Commit.Rev, Commit: forged.CID, Active: true}, forged.Block
		return errors.Join(output.BeginSection(header), output.EndSection(), output.Flush())
	})
	mockRelay := httptest.NewServer(router)
	defer mockRelay.Close()
	f.rebootWithRelays(mockRelay.URL)
	f.host.WaitUntilReady()
	f.expectStatus(bob.DID, hostapi.StatusTakendown)
	if cause := f.getRecoveryReport().Cause; cause != recovery.CauseReboot {
		t.Errorf("cause = %s, expected %s", cause, recovery.CauseReboot)
	}
}
