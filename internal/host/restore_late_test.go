package host_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

// startWithLateRelay starts the stopped host without its --relay. Its requests to the relay fail until beforeComparison returns.
func (f *restoreFixture) startWithLateRelay(beforeComparison func()) {
	f.Helper()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.isRelayRemoved = true
	f.cluster.Start()
	beforeComparison()
	f.intercept.Store(nil)
	f.waitForLateComparisons()
}

func (f *fixture) getRecoveryReport() (report recovery.Report) {
	f.Helper()
	f.check(f.host.NewAdminClient().Query(f.Context(), recovery.MethodGetRecovery, nil, &report))
	return report
}

func (f *fixture) waitForLateComparisons() {
	f.Helper()
	daemontest.WaitUntil(f, "the host has compared every peer", func() error {
		if report := f.getRecoveryReport(); len(report.PendingPeers) > 0 || report.Cause == "" {
			return fmt.Errorf("report = %+v", report)
		}
		return nil
	})
}

// waitForLostCommits waits until the host lists the revision of lost.
func (f *fixture) waitForLostCommits(did ids.DID, lost hosttest.WriteResult) {
	f.Helper()
	daemontest.WaitUntil(f, "the host lists the lost commit", func() error {
		report := f.getRecoveryReport()
		for _, listed := range report.LostCommits {
			for _, revs := range listed.Revs {
				if listed.DID == did && revs.First <= lost.Commit.Rev && lost.Commit.Rev <= revs.Last {
					return nil
				}
			}
		}
		return fmt.Errorf("report = %+v, expected revision %s", report, lost.Commit.Rev)
	})
}

func TestCursorOfALateRelayIsNoEvidenceOfLostCommits(t *testing.T) {
	for _, hasNewEvent := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasNewEvent=%t", hasNewEvent), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			f.saveBackup()
			last := f.post(f.alice)
			f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
			f.replaceDisks()
			f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "offline" })
			f.startWithLateRelay(func() {
				f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" })
				if hasNewEvent {
					bob := f.host.CreateAccount("bob")
					f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
				}
				lastSeq := f.readLastSeq() // After FutureCursor, the relay reads the stream again.
				f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq == lastSeq && status.PendingBytes == 0 })
			})
			f.check(f.host.Service.CompleteRecovery(t.Context()))
			f.expectHead(f.alice, last)
		})
	}
}

func TestCursorDoesNotSupersedeTheCommitsOfABrieflyUnreachableRelay(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.replaceDisks()
	f.startWithLateRelay(func() {
		f.listChanges(cursor, 0, ids.AllSlots)
		f.check(f.host.Service.CompleteRecovery(t.Context()))
	})
	f.expectHead(f.alice, last)
}

func TestCursorAboveThatOfALateRelayIsEvidenceOfLostCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.relayInstance.Stop())
	lost := f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.replaceDisksAtOnce()
	f.startWithLateRelay(func() {
		f.listChanges(cursor, 0, ids.AllSlots)
		f.relayInstance.Start()
	})
	f.waitForLostCommits(f.alice.DID, lost)
	if rev := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev; rev <= lost.Commit.Rev {
		t.Errorf("rev = %s, expected one above %s", rev, lost.Commit.Rev)
	}
}

// No relay receives the head of an inactive account, so another restore would lack it.
func TestInactiveHeadSupersedesLostCommitsOnlyAtItsActivation(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	stored := f.post(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	oldDisk := f.cloneDisk(vfs.CrashCloneCfg{})
	f.check(f.call(f.alice.Client, activateAccount, nil))
	lost := f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.restartWith(func() { f.host.Config.FS = oldDisk })
	f.listChanges(cursor, 0, ids.AllSlots)
	f.waitForLostCommits(f.alice.DID, lost)
	if rev := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev; rev != stored.Commit.Rev {
		t.Errorf("the inactive account has revision %s, expected %s", rev, stored.Commit.Rev)
	}
	f.check(f.call(f.alice.Client, activateAccount, nil))
	if head, _ := f.parseExport(bytes.NewReader(f.export(f.alice))); head.Commit.Rev <= lost.Commit.Rev {
		t.Errorf("the active account has revision %s, expected one above %s", head.Commit.Rev, lost.Commit.Rev)
	}
}
