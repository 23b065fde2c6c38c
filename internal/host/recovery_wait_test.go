package host_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/knownissue"
)

// waitForRecoveryOutcome returns nil once the host is ready, or its error once that contains text.
func (f *fixture) waitForRecoveryOutcome(text string) (outcome error) {
	f.Helper()
	daemontest.WaitUntil(f, "the host is ready, or says what it waits for", func() error {
		if outcome = f.host.Service.Ready(); outcome == nil || strings.Contains(outcome.Error(), text) {
			return nil
		}
		return outcome
	})
	return outcome
}

func TestRestartedRelayRemembersTheSealTimeOfAStatus(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.check(restoreAfterUnconfirmedActivation(t, f, f.relayInstance.Restart, func() {}))
}

// The prefix T has the seal times, which an earlier release does not store.
func TestRestoreAcceptsAnActivationAfterTheUpgradeOfItsRelay(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.check(restoreAfterUnconfirmedActivation(t, f, func() { f.restartRelayWithoutKeys("T") }, func() {}))
}

func TestKnownIssueRestoreWaitsForASealWhoseTimeAnEarlierRelayLacks(t *testing.T) {
	f := newRestoreFixture(t, 1)
	knownissue.ExpectFailure(t, restoreAfterUnconfirmedActivation(t, f, func() {}, func() { f.restartRelayWithoutKeys("T") }))
}

// restoreAfterUnconfirmedActivation calls restartRelay between a deactivation and an activation, whose seals the relay
// cannot copy. It calls beforeRestore while the host is down, and returns an error if the restored host waits for a seal.
func restoreAfterUnconfirmedActivation(t *testing.T, f *restoreFixture, restartRelay, beforeRestore func()) error {
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	var isActivating atomic.Bool
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) || strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads) && isActivating.Load() {
			xrpc.AbortResponse()
		}
	}))
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	daemontest.WaitUntil(t, "the relay has the deactivation", func() error {
		if status, err := f.relay.GetRepoStatus(t.Context(), f.alice.DID); status.Status != hostapi.StatusDeactivated {
			return fmt.Errorf("status = %+v, error = %v", status, err)
		}
		return nil
	})
	isActivating.Store(true)
	restartRelay()
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.replaceDisks()
	beforeRestore()
	f.host.Start()
	return f.waitForRecoveryOutcome("whose seal no relay has returned")
}

// The relay delivers the first 4,096 records before the end of its request, which needs the directory.
func TestRebootedHostDoesNotWaitForTheDirectoryBehindALargeRepair(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.check(f.relayInstance.Stop())
	f.createItems(f.alice, 0, 4200)
	last := f.post(f.alice)
	var isDirectoryStopped atomic.Bool
	stopDirectory := sync.OnceFunc(func() {
		_ = f.directory.Stop()
		isDirectoryStopped.Store(true)
	})
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, stream.NSID) {
			xrpc.AbortResponse()
		} else if strings.HasSuffix(r.URL.Path, hostapi.MethodGetCommits) {
			stopDirectory()
		}
	}))
	f.relayInstance.Start()
	f.waitForRelayStatus(func(relay.HostStatus) bool { return isDirectoryStopped.Load() }) // An answer of getHeads sets PendingRev too.
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingRev == last.Commit.Rev })
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.host.Start()
	f.check(f.waitForRecoveryOutcome("still reading an earlier connection"))
}

// The relay cannot copy seals from the host on the old disk, whose notFound it takes for a deletion.
func TestRestoreDoesNotWaitForTheSealOfAnAccountThatAHostDenied(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	bob := f.host.CreateAccount("bob")
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	f.replaceDisks()
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) {
			xrpc.AbortResponse()
		}
	}))
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.host.Start()
	f.restartRelayWithoutKeys("c") // Without its cursors, it lists the host at once.
	daemontest.WaitUntil(t, "the relay takes the account for deleted", func() error {
		if status, err := f.relay.GetRepoStatus(t.Context(), bob.DID); status.Status != hostapi.StatusDeleted {
			return fmt.Errorf("status = %+v, error = %v", status, err)
		}
		return nil
	})
	f.replaceDisksAtOnce()
	f.intercept.Store(nil)
	f.recoveryTimeout = 0
	f.host.Start()
	f.check(f.waitForRecoveryOutcome("whose seal no relay has returned"))
}

// The relay has received the seal's event, and cannot verify it without the directory.
func TestLateComparisonWaitsForASealInTheRelaysBacklog(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.waitForRelayCursor()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.check(f.directory.Stop())
	f.resetAlicesPassword(testPassword + " lost")
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingBytes > 0 })
	f.replaceDisksAtOnce()
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	time.Sleep(3 * time.Second) // The host compares the relay meanwhile.
	f.directory.Start()
	f.waitForMetadataDeletion("seal deferral")
	f.expectPassword(testPassword+" lost", testPassword)
}

// A relay that resumes after a pause can answer before it has read its connection to the former process.
func TestLateComparisonWaitsForASealThatTheRelayHasNotRead(t *testing.T) {
	f := newMergeFixture(t, 1)
	seq := f.waitForRelayCursor()
	f.resetAlicesPassword(testPassword + " lost")
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	getResumeTime := sync.OnceValue(time.Now)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		response, isKnown := map[string]any{
			"/xrpc/com.atproto.sync.getHostStatus": object{"status": "active", "seq": seq},
			"/xrpc/" + hostapi.MethodListSeals:     hostapi.SealList{Seals: []hostapi.ListedSeal{}},
		}[r.URL.Path]
		return isKnown && time.Since(getResumeTime()) < 1500*time.Millisecond && xrpc.WriteJSON(w, response) == nil
	}))
	f.waitForMetadataDeletion("seal deferral")
	f.expectPassword(testPassword+" lost", testPassword)
}
