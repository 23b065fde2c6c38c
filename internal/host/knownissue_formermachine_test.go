package host_test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/testing/knownissue"
)

// The relay has a later seal, an earlier cursor and, like an earlier release, no stored received seq.
// See journal/stored-cursor-hides-later-events.md.
func TestKnownIssueRelayCursorWithoutInitialSeqHidesALaterSeal(t *testing.T) {
	const newPassword = "a later password"
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	earlierSeq := f.waitForRelayCursor()
	f.runOnSecondMachine(func() {
		f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
	})
	f.check(f.cluster.Members[0].Stop())
	db, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(f.relayInstance.Config.DataDir, "store"), Logger: slog.New(slog.DiscardHandler)})
	f.check(err)
	cursors, err := reposync.ReadCheckpoint(db, nil, "cs/", "cs0", 2)
	if err != nil || len(cursors) != 1 {
		t.Fatalf("%d stored cursors, error = %v; expected 1", len(cursors), err)
	}
	f.check(db.Set([]byte(cursors[0].Key), strconv.AppendInt(nil, earlierSeq, 10), pebble.Sync))
	f.check(db.DeleteRange([]byte("ch/"), []byte("ch0"), pebble.Sync))
	f.check(db.Close())

	// The relay starts first, so the host completes its disk check before it serves createSession.
	f.relayInstance.Start()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq == earlierSeq })
	f.cluster.Start()
	var violation error
	daemontest.WaitUntil(t, "createSession accepts or rejects the password", func() error {
		err := f.call(f.host.API.XRPC, "com.atproto.server.createSession", object{"identifier": f.alice.DID, "password": newPassword})
		if err != nil && strings.Contains(err.Error(), "AuthenticationRequired") {
			violation = fmt.Errorf("the host did not recover the password in the relay's seal: %w", err)
			return nil
		}
		return err
	})
	knownissue.ExpectFailure(t, violation)
}
