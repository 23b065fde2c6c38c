package host_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/replication"
)

func TestHostOnAnEmptyDiskRefusesToStartIfAPeerKnowsIt(t *testing.T) {
	for _, peer := range []string{"directory", "relay"} {
		t.Run(peer, func(t *testing.T) {
			f := newFixture(t)
			if peer == "relay" {
				f.waitForRelay(f.attachRelay(), f.alice.DID, f.post(f.alice).Commit.CID)
				f.check(f.directory.Stop())
			}
			f.check(f.host.Stop())
			f.host.Config.DataDir = t.TempDir()
			f.host.Start()
			f.waitForRecoveryError("mumble restore")
			<-f.host.Exited() // Ready reports the error first, and an earlier Stop would replace it.
			if err := f.host.Stop(); !strings.Contains(fmt.Sprint(err), peer+" ") {
				t.Errorf("the host ended with the error %v, expected one that names the %s", err, peer)
			}
			f.host.Config.IsNewService = true
			f.host.Start()
			f.host.WaitUntilReady()
		})
	}
}

// The operator first configures an archive on the replacement machine, and then follows the advice of the refusal.
func TestRefusedEmptyDiskLeavesItsArchiveUsableForABackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	last := f.post(f.alice)
	f.waitForRelayCursor()
	f.check(f.host.Stop())
	withArchive(f)
	f.host.Config.DataDir = t.TempDir()
	f.host.Start()
	f.waitForRecoveryError("mumble restore")
	<-f.host.Exited()
	if err := f.host.Stop(); err == nil {
		t.Fatal("the host on the empty disk ended without an error")
	}
	f.host.Config.DataDir = t.TempDir()
	_, err := replication.Restore(t.Context(), vfs.Default, f.host.Config.DataDir, bytes.NewReader(f.backup))
	f.check(err)
	f.startRestored()
	f.expectHead(f.alice, last)
}
