package host_test

import (
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// A proxy has held the client's first attempt. On arrival it equals a deliberate recreation.
func TestDelayedWriteWithoutARequestIDUndoesADelete(t *testing.T) {
	f := newFixture(t)
	for _, method := range []string{"createRecord", "deleteRecord", "createRecord"} {
		f.writeItem(f.alice, method, "key", "text")
	}
	if _, records := f.verifyExport(f.alice); len(records) != 1 {
		t.Errorf("the repository has %d records, expected the recreated one", len(records))
	}
}

// startArrival cuts the old host off from the updates, which it cannot tell from an outage of the directory.
func TestOldHostWithoutTheDirectoryAcknowledgesAWriteAfterAMove(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	a.check(a.tryPost(a.source))
}

// The relay's revision is true, but the host gets the same input as in TestUnsignedClaimOfARelayFencesNoAccount.
func TestOldDiskWithoutAnArchiveForksBelowAnUnsignedRevision(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.check(f.host.Stop())
	oldDirectory := f.TempDir()
	f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir)))
	f.cluster.Start()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.host.Config.DataDir = oldDirectory
	f.restartRelayWithoutKeys("k")
	f.withholdCommits()
	f.cluster.Start()
	f.post(f.alice)
}

// The backup, the relay and the directory are the same as without the import.
func TestBackupDoesNotShowALaterImportIntoAnInactiveAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	export := f.export(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	seq := f.waitForRelayCursor()
	if f.check(f.importArchive(f.alice, export)); f.readLastSeq() != seq {
		t.Errorf("the import has an event after seq=%d, by which a restore could report it", seq)
	}
	f.restore()
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.expectRecordCount(f.alice, 2)
}
