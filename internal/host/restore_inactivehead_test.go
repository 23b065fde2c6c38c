package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

func TestRestoreRecoversAnImportOfAnAccountThatStaysInactive(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	archive := f.export(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	waitForCopies := func() {
		f.waitForRelayCursor()
		f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	}
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	daemontest.WaitUntil(t, "the relay has the deactivation", func() error {
		if status, err := f.relay.GetRepoStatus(t.Context(), f.alice.DID); status.Status != hostapi.StatusDeactivated {
			return fmt.Errorf("status = %+v, error = %v", status, err)
		}
		return nil
	})
	waitForCopies()
	f.check(f.importArchive(f.alice, archive))
	f.check(f.call(f.alice.Client, activateAccount, object{"keepDeactivated": true}))
	waitForCopies()
	expected := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID)
	f.restore()
	if actual := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID); actual.Commit != expected.Commit || actual.Fenced || !actual.Deactivated {
		t.Errorf("rev = %s, fenced = %t, status = %q; expected %s, deactivated", actual.Rev, actual.Fenced, actual.Status(), expected.Rev)
	}
}
