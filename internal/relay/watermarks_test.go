package relay_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestEmptyRelayPublishesACommitThatAnotherAccountHadOvertaken(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		t.Run(fmt.Sprint("isArchived=", isArchived), func(t *testing.T) {
			t.Parallel()
			var refusesRepairs atomic.Bool
			n := &network{t: t, directory: identitytest.Start(t)}
			var hostURL string
			n.host, hostURL = hosttest.StartBehindProxy(t, n.directory.URL, func(r *http.Request) int {
				if refusesRepairs.Load() && strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads) {
					return http.StatusServiceUnavailable
				}
				return 0
			})
			n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
				return relay.Open(node, relay.Config{DirectoryURL: n.directory.URL, HostURLs: []string{hostURL}})
			})
			n.relay.Config.Archive = archivetest.NewLocation()
			n.relay.Restart()
			alice, bob := n.host.CreateAccount("alice"), n.host.CreateAccount("bob")
			n.waitForHead(bob.DID, n.post(bob))

			// The quota rejects alice's second commit, and its repair fails until the loss.
			n.updateHost(relay.HostUpdate{Hostname: hostURL, HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1, BytesPerSecond: 1}})
			publishedRev := n.post(alice)
			n.waitForHead(alice.DID, publishedRev)
			refusesRepairs.Store(true)
			overtakenRev := n.post(alice)
			daemontest.WaitUntil(t, "the relay has rejected the commit", func() error { return n.relay.Service.CheckRejected(alice.DID) })
			n.updateHost(relay.HostUpdate{Hostname: hostURL, HostQuota: &hostpolicy.ByteQuota{}})
			laterRev := n.post(bob)
			cursor := readLastSeq(t, n.relay, laterRev)
			if isArchived {
				daemontest.WaitUntil(t, "the watermark has passed the commit", func() error { return n.relay.Service.CheckWatermark(t.Context(), hostURL, laterRev) })
			}

			n.startRelayOnEmptyDisk(func() { refusesRepairs.Store(false) })
			n.waitForHead(alice.DID, overtakenRev)
			n.waitForHead(bob.DID, laterRev)
			lastRev := n.post(bob)
			var revs []ids.TID
			for _, summary := range readMember(t, n.relay, cursor, lastRev) {
				if summary.Type == firehose.TypeCommit {
					revs = append(revs, summary.Rev)
				}
			}
			if !slices.Contains(revs, overtakenRev) || isArchived && len(revs) != 2 {
				t.Errorf("the commits after the loss are %v, expected %s and %s", revs, overtakenRev, lastRev)
			}
		})
	}
}

func TestKnownIssueEmptyRelayOmitsACommitBelowItsHostsWatermark(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	alice, bob := n.host.CreateAccount("alice"), n.host.CreateAccount("bob")
	n.waitForHead(alice.DID, n.post(alice))
	publishedRev := n.post(bob)
	cursor := readLastSeq(t, n.relay, publishedRev)
	daemontest.WaitUntil(t, "the watermark has reached the commit", func() error { return n.relay.Service.CheckWatermark(t.Context(), n.host.URL, publishedRev) })
	var missedRev ids.TID
	n.startRelayOnEmptyDisk(func() {
		n.host.Config.Now = func() time.Time { return time.Now().Add(-time.Minute) }
		n.host.Restart()
		n.host.WaitUntilReady()
		missedRev = n.post(alice)
	})
	n.waitForHead(alice.DID, missedRev)
	n.waitForHead(bob.DID, publishedRev)
	var violation error
	if !slices.ContainsFunc(readMember(t, n.relay, cursor, n.post(bob)), func(summary firehose.Summary) bool { return summary.Rev == missedRev }) {
		violation = fmt.Errorf("no event has rev=%s, which is below the watermark %s", missedRev, publishedRev)
	}
	knownissue.ExpectFailure(t, violation)
}
