package host_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

func TestSingleHostOnItsFormerMachineCatchesUp(t *testing.T) {
	f := newRestoreFixture(t, 1)
	member := f.cluster.Members[0]
	f.check(member.Stop())
	formerMachine := member.Config
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
	f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
	f.cluster.Start()
	last := f.post(f.alice)
	f.waitForRelayCursor()
	f.check(member.Stop())
	member.Config = formerMachine
	f.cluster.Start()
	f.expectHead(f.alice, last)
}

func TestSingleHostOnItsFormerMachineCatchesUpFromALateRelay(t *testing.T) {
	for _, subscribesFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("subscribesFirst=%t", subscribesFirst), func(t *testing.T) {
			const newPassword = "a later password"
			f := newRestoreFixture(t, 1)
			bob, member := f.host.CreateAccount("bob"), f.cluster.Members[0]
			f.check(member.Stop())
			formerMachine := member.Config
			member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
			f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
			f.cluster.Start()
			last := f.post(f.alice)
			f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
			f.waitForRelayCursor()
			f.check(member.Stop())
			f.check(f.relayInstance.Stop())
			member.Config = formerMachine
			f.cluster.Start()
			interim := f.post(bob)
			if subscribesFirst {
				f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
			}
			f.relayInstance.Start()
			f.waitForRelay(f.relay, bob.DID, interim.Commit.CID)
			f.intercept.Store(nil)
			daemontest.WaitUntil(t, "the later password is recovered", func() error {
				return f.call(f.host.API.XRPC, "com.atproto.server.createSession", object{"identifier": f.alice.DID, "password": newPassword})
			})
			f.waitForMetadataDeletion("seal deferral")
			f.expectHead(f.alice, last)
			f.expectHead(bob, interim)
		})
	}
}

// runOnSecondMachine calls write on a copy of the host's disk, stops the relay, and starts the host on its former disk.
func (f *restoreFixture) runOnSecondMachine(write func()) {
	member := f.cluster.Members[0]
	f.check(member.Stop())
	formerMachine := member.Config
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(f.TempDir(), "data"), filepath.Join(f.TempDir(), "witness")
	f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
	f.cluster.Start()
	write()
	f.waitForRelayCursor()
	f.check(member.Stop())
	f.check(f.relayInstance.Stop())
	member.Config = formerMachine
	f.cluster.Start()
}

// A relay stores its cursor up to a second after the events, so a stop can leave the state that this test writes.
func TestHostOnItsFormerMachineCatchesUpFromARelayWithAnEarlierCursor(t *testing.T) {
	const newPassword = "a later password"
	f := newRestoreFixture(t, 1)
	last := f.post(f.alice)
	earlierSeq := f.waitForRelayCursor()
	f.runOnSecondMachine(func() {
		last = f.post(f.alice)
		f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
	})
	f.writeRelayCursor(earlierSeq)
	f.relayInstance.Start()
	daemontest.WaitUntil(t, "the later password is recovered", func() error {
		return f.call(f.host.API.XRPC, "com.atproto.server.createSession", object{"identifier": f.alice.DID, "password": newPassword})
	})
	f.waitForMetadataDeletion("seal deferral")
	f.expectHead(f.alice, last)
}

func TestBusyHostOnItsFormerMachineCatchesUp(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	last := f.post(f.alice)
	f.runOnSecondMachine(func() { last = f.post(f.alice) })
	minimumSeq := time.Now().UnixMicro()
	f.relayInstance.Start()
	store := f.host.Service.GetBackend().Store
	daemontest.WaitUntil(t, "the later commit is recovered", func() error {
		f.post(bob)
		if rev := store.GetRepo(f.alice.DID).Rev; rev != last.Commit.Rev {
			return fmt.Errorf("rev = %s, expected %s", rev, last.Commit.Rev)
		}
		return nil
	})
	if seq := store.Group.GetNextSeq(); seq < minimumSeq {
		t.Errorf("next seq = %d, expected at least %d", seq, minimumSeq)
	}
}

func TestHostOnItsFormerMachineDefersALostRotation(t *testing.T) {
	f := newRestoreFixture(t, 1)
	initialCount := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).RecordCount
	last := f.post(f.alice)
	f.runOnSecondMachine(func() {
		f.check(f.call(f.alice.Client, "social.mumble.server.rotateSigningKey", nil))
		last = f.post(f.alice)
		f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	})
	f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID}))
	store := f.host.Service.GetBackend().Store
	if rev := store.GetRepo(f.alice.DID).Rev; rev > last.Commit.Rev {
		t.Fatalf("rev = %s, which supersedes the relay's %s", rev, last.Commit.Rev)
	}
	f.relayInstance.Start()
	f.waitForMetadataDeletion("seal deferral")
	daemontest.WaitUntil(t, "the account accepts writes", func() error { return f.tryPost(f.alice) })
	if recordCount := store.GetRepo(f.alice.DID).RecordCount; recordCount != initialCount+3 {
		t.Errorf("RecordCount = %d, expected %d", recordCount, initialCount+3)
	}
}

// updateRelayStore requires that the relay is stopped.
func (f *restoreFixture) updateRelayStore(update func(*pebble.DB) error) {
	db, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(f.relayInstance.Config.DataDir, "store"), Logger: slog.New(slog.DiscardHandler)})
	f.check(err)
	f.check(errors.Join(update(db), db.Close()))
}

// writeRelayCursor stores seq as the cursor of the stopped relay.
func (f *restoreFixture) writeRelayCursor(seq int64) {
	f.updateRelayStore(func(db *pebble.DB) error {
		cursors, err := reposync.ReadCheckpoint(db, nil, "cs/", "cs0", 2)
		if err != nil || len(cursors) != 1 {
			f.Fatalf("%d stored cursors, error = %v; expected 1", len(cursors), err)
		}
		return db.Set([]byte(cursors[0].Key), strconv.AppendInt(nil, seq, 10), pebble.Sync)
	})
}

func TestRelayCopiesTheSealsBeforeASeqJump(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword})
	f.saveBackup()
	var relaySeq int64
	f.runOnSecondMachine(func() {
		for range 10 {
			f.post(bob)
		}
		relaySeq = f.waitForRelayCursor()
		f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	})
	f.writeRelayCursor(relaySeq) // The stored cursor can lag by a second.
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": "a later password"})
	f.check(f.cluster.Members[0].Stop())
	f.relayInstance.Start()
	f.cluster.Start() // Recovery advances the seq past relaySeq before the relay subscribes.
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.restore()
	f.expectPassword("a later password", testPassword)
}

func TestHostOnItsFormerMachineCatchesUpFromARelayThatRestartsAfterFutureCursor(t *testing.T) {
	const newPassword = "a later password"
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	f.runOnSecondMachine(func() {
		f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
	})
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	for range 2 { // The second process has the later seq only from its store.
		f.relayInstance.Start()
		f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
		lowerSeq := f.readLastSeq()
		f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq == lowerSeq })
		f.check(f.relayInstance.Stop())
		f.writeRelayCursor(lowerSeq)
	}
	f.check(f.cluster.Members[0].Stop())
	f.relayInstance.Start()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectPassword(newPassword, testPassword)
}

// The relay's store has the seal, and the rows of the previous batch, as after a kill between their fsyncs.
func TestHostOnItsFormerMachineCatchesUpFromARelayThatStoredOnlyASeal(t *testing.T) {
	const newPassword = "a later password"
	f := newRestoreFixture(t, 1)
	earlierSeq := f.waitForRelayCursor()
	f.runOnSecondMachine(func() {
		f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
	})
	f.check(f.cluster.Members[0].Stop())
	f.writeRelayCursor(earlierSeq)
	f.updateRelayStore(func(db *pebble.DB) error {
		return db.Set([]byte("ch/"+f.cluster.URL), strconv.AppendInt(nil, earlierSeq, 10), pebble.Sync)
	})
	f.relayInstance.Start()
	f.cluster.Start()
	f.expectPassword(newPassword, testPassword)
}
