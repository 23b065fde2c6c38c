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
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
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
			f := newRestoreFixture(t, 1)
			bob, member := f.host.CreateAccount("bob"), f.cluster.Members[0]
			f.check(member.Stop())
			formerMachine := member.Config
			member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
			f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
			f.cluster.Start()
			last := f.post(f.alice)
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
			f.waitForLateComparisons()
			f.waitForDisabledCredentials(f.alice)
			f.expectHead(f.alice, last)
			f.expectHead(bob, interim)
		})
	}
}

func (f *fixture) waitForDisabledCredentials(account *hosttest.Account) {
	f.Helper()
	daemontest.WaitUntil(f, "the session has ended", func() error {
		if err := account.Client.Query(f.Context(), "com.atproto.server.getSession", nil, nil); !xrpc.HasErrorName(err, "ExpiredToken") {
			return fmt.Errorf("getSession returned the error %v, expected ExpiredToken", err)
		}
		return nil
	})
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
	f := newRestoreFixture(t, 1)
	last := f.post(f.alice)
	earlierSeq := f.waitForRelayCursor()
	f.runOnSecondMachine(func() {
		last = f.post(f.alice)
	})
	f.writeRelayCursor(earlierSeq)
	f.relayInstance.Start()
	f.waitForLateComparisons()
	f.waitForDisabledCredentials(f.alice)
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
		_ = f.tryPost(bob) // The proof that the disk is old ends the session.
		if rev := store.GetRepo(f.alice.DID).Rev; rev != last.Commit.Rev {
			return fmt.Errorf("rev = %s, expected %s", rev, last.Commit.Rev)
		}
		return nil
	})
	if seq := store.Group.GetNextSeq(); seq < minimumSeq {
		t.Errorf("next seq = %d, expected at least %d", seq, minimumSeq)
	}
}

// updateRelayStore requires that the relay is stopped.
func (f *restoreFixture) updateRelayStore(update func(*pebble.DB) error) {
	db, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(f.relayInstance.Config.DataDir, "replica", "store"), Logger: slog.New(slog.DiscardHandler)})
	f.check(err)
	f.check(errors.Join(update(db), db.Flush(), db.Close()))
}

// writeRelayCursor stores seq as the cursor of the stopped relay.
func (f *restoreFixture) writeRelayCursor(seq int64) {
	f.updateRelayStore(func(db *pebble.DB) error {
		cursors, err := repostate.ReadResumeState(db, nil, "cs/", "cs0", 2)
		if err != nil || len(cursors) != 1 {
			f.Fatalf("%d stored cursors, error = %v; expected 1", len(cursors), err)
		}
		return db.Set([]byte(cursors[0].Key), strconv.AppendInt(nil, seq, 10), pebble.Sync)
	})
}

func TestHostOnItsFormerMachineCatchesUpFromARelayThatRestartsAfterFutureCursor(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	var last hosttest.WriteResult
	f.runOnSecondMachine(func() {
		f.post(f.alice)
		last = f.post(f.alice)
		f.post(f.host.CreateAccount("carol"))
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
	f.expectHead(f.alice, last)
}
