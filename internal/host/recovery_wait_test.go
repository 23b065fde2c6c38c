package host_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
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
