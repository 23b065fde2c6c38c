package host_test

import (
	"fmt"
	"strings"
	"testing"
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
			if err := f.host.Stop(); !strings.Contains(fmt.Sprint(err), peer+" ") {
				t.Errorf("the host ended with the error %v, expected one that names the %s", err, peer)
			}
			f.host.Config.IsNewService = true
			f.host.Start()
			f.host.WaitUntilReady()
		})
	}
}
