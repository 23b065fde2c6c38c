package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

// postAfterLostTakedown leaves a running host that was restored without its relay, which alone has alice's takedown.
func (f *restoreFixture) postAfterLostTakedown() {
	f.Helper()
	f.setAlicesTakedown(true)
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.post(f.alice)
	f.recoveryTimeout = 0
}

func TestLateTakedownAppliesDuringAReboot(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
}

func TestLateTakedownAppliesDuringARestoreOfALaterBackup(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.saveBackup()
	f.replaceDisks()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
}

func TestKnownIssueSecondRestoreDropsALateTakedown(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.replaceDisks()
	f.intercept.Store(nil)
	f.cluster.Start()
	var violation error
	if !f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Takendown {
		violation = fmt.Errorf("%s has lost its takedown", f.alice.DID)
	}
	knownissue.ExpectFailure(t, violation)
}
