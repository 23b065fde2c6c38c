package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/testing/knownissue"
)

// No relay has a copy of a blob.
func TestKnownIssueRestoreLosesBlobsSinceTheBackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	params := f.referenceBlob(f.alice, "key", "text/plain", []byte("content"))
	f.restore()
	_, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params)
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueRestoreLosesReportsSinceTheBackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	subject := object{"$type": "com.atproto.admin.defs#repoRef", "did": f.alice.DID}
	f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": subject}))
	f.restore()
	var violation error
	if reports, _ := f.query(f.host.NewAdminClient(), "social.mumble.admin.listReports", nil)["reports"].([]any); len(reports) != 1 {
		violation = fmt.Errorf("the host has %d reports, expected 1", len(reports))
	}
	knownissue.ExpectFailure(t, violation)
}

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
	daemontest.WaitUntil(t, "the former group has stopped", func() error {
		if f.tryPost(f.alice) == nil {
			return errors.New("it acknowledged a post that the restored host lacks")
		}
		return nil
	})
	if err := f.host.Stop(); !strings.Contains(fmt.Sprint(err), "restored elsewhere") {
		t.Errorf("the former group ended with the error %v, expected one that names the restore", err)
	}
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

// The published key stands for the result of a lost rotation by an earlier release.
func TestKnownIssueRestoreLosesARandomSigningKey(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	hostKey := f.host.Service.GetBackend().Store.GetSecrets().RotationKey
	f.replaceDisksAtOnce()
	f.publishUpdate(f.alice, hostKey, func(data plc.Data) plc.Data { return data.WithSigningKey(signing.GenerateK256().Public()) })
	f.startRestored()
	violation := f.tryPost(f.alice)
	f.check(f.call(f.alice.Client, activateAccount, nil)) // The workaround.
	f.post(f.alice)
	knownissue.ExpectFailure(t, violation)
}
