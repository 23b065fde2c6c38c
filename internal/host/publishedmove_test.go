package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity"
)

// startIgnoredMove returns an imported account whose old host will never learn of a move. That host looks like a standard one
// if isStandard is set.
func startIgnoredMove(t *testing.T, isStandard, hasRelay bool) (_ arrival, relay hostapi.Client) {
	a := arrival{fixture: newFixture(t)}
	var relayURLs []string
	if hasRelay {
		relay = a.startRelay()
		relayURLs = []string{relay.XRPC.BaseURL}
	}
	a.newHost = hosttest.Start(t, a.directory.URL, func(h *hosttest.Host) { h.HostConfig.RelayURLs = relayURLs })
	a.source, a.rotationKey = a.signUpWithKey("bob")
	a.post(a.source)
	a.destination = a.createIncomingAccount(a.source, a.newHost)
	a.check(a.importArchive(a.destination, a.export(a.source)))
	outdatedLog := httptest.NewRecorder()
	a.directory.Node.Router.ServeHTTP(outdatedLog, httptest.NewRequest(http.MethodGet, "/"+string(a.source.DID)+"/log/audit", nil))
	gatewayURL := a.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		isLog := strings.HasSuffix(r.URL.Path, string(a.source.DID)+"/log/audit")
		if isLog {
			_, _ = w.Write(outdatedLog.Body.Bytes())
		}
		return isLog
	})
	a.restartWith(func() { a.host.HostConfig.DirectoryURL, a.host.HostConfig.RelayURLs = gatewayURL, relayURLs })
	if isStandard {
		a.host.Node.Router.AddGuard(func(r *http.Request) error {
			if strings.HasSuffix(r.URL.Path, hostapi.MethodGetCommits) {
				return xrpc.NotImplemented(hostapi.MethodGetCommits)
			}
			return nil
		})
	}
	return a, relay
}

// publishAndKeepPosting adds two commits that are dated after the move.
func (a arrival) publishAndKeepPosting() {
	a.Helper()
	time.Sleep(2 * time.Millisecond) // The directory dates operations in milliseconds.
	a.publishOwnMove()
	a.post(a.source)
	a.post(a.source)
}

func TestActivationFinishesWhileThePreviousHostKeepsSigning(t *testing.T) {
	for _, isStandard := range []bool{false, true} {
		t.Run(fmt.Sprint("isStandard=", isStandard), func(t *testing.T) {
			a, _ := startIgnoredMove(t, isStandard, false)
			a.publishAndKeepPosting()
			a.expectActivation(nil, 1)
		})
	}
}

// waitForSubscription returns once the relay receives the host's stream. Its first subscription starts at the live end,
// possibly after its backfill, and from a standard host it fetches the commits in between only as an export.
func (a arrival) waitForSubscription() {
	daemontest.WaitUntil(a, "the host has sent a frame", func() error {
		a.post(a.alice)
		metrics, err := scrape.Fetch(a.Context(), a.host.API.XRPC.HTTP, a.host.URL)
		if err == nil && metrics.Sum("mumble_stream_sent_frames_total") == 0 {
			return errors.New("it has sent none")
		}
		return err
	})
}

func TestActivationAdoptsTheCommitsThatARelayAcceptedBeforeTheMove(t *testing.T) {
	for _, isStandard := range []bool{false, true} {
		t.Run(fmt.Sprint("isStandard=", isStandard), func(t *testing.T) {
			a, relay := startIgnoredMove(t, isStandard, true)
			a.waitForRelay(relay, a.source.DID, a.host.Service.GetBackend().Store.GetRepo(a.source.DID).Commit)
			a.waitForSubscription()
			a.waitForRelay(relay, a.source.DID, a.post(a.source).Commit.CID)
			a.publishAndKeepPosting()
			a.expectActivation(nil, 2)
		})
	}
}

// Such a relay would have accepted the same commit if the previous host had signed it after the move, and backdated it.
func TestActivationAdoptsNoCommitFromARelayWithoutBarriers(t *testing.T) {
	a, _ := startIgnoredMove(t, false, false)
	options := identity.Options{Standard: &identity.StandardOptions{RequestsPerMinute: 600, MaxLag: time.Hour}}
	instance := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: a.directory.URL, DirectoryOptions: options})
	})
	a.newHost.HostConfig.RelayURLs = []string{instance.URL}
	a.newHost.Restart()
	a.restartWith(func() { a.host.HostConfig.RelayURLs = []string{instance.URL} })
	relayClient := hostapi.Client{XRPC: instance.Client()}
	a.waitForRelay(relayClient, a.source.DID, a.host.Service.GetBackend().Store.GetRepo(a.source.DID).Commit)
	a.waitForSubscription()
	a.waitForRelay(relayClient, a.source.DID, a.post(a.source).Commit.CID)
	time.Sleep(2 * time.Millisecond) // The directory dates operations in milliseconds.
	a.publishOwnMove()
	a.expectError(a.call(a.destination.Client, activateAccount, nil), "RepoBehind")
}

func TestUnprovenEarlierCommitIsRefusedUntilAnImportHasIt(t *testing.T) {
	for name, write := range map[string]func(arrival){
		"creation": func(a arrival) { a.post(a.source) },
		"undated":  func(a arrival) { a.writeItem(a.source, "createRecord", "key", "text") },
		"deletion": func(a arrival) {
			_, records := a.verifyExport(a.source)
			for path := range records {
				collection, recordKey, _ := strings.Cut(path, "/")
				_, err := a.source.Write(a.Context(), "deleteRecord", object{"collection": collection, "rkey": recordKey})
				a.check(err)
			}
		},
	} {
		for _, isStandard := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " isStandard=", isStandard), func(t *testing.T) {
				a, _ := startIgnoredMove(t, isStandard, false)
				write(a)
				a.publishAndKeepPosting()
				for range 2 {
					a.expectError(a.call(a.destination.Client, activateAccount, nil), "RepoBehind")
				}
				archive := a.export(a.source)
				_, expected := a.parseExport(bytes.NewReader(archive))
				a.check(a.importArchive(a.destination, archive))
				a.writeItem(a.source, "createRecord", "later", "text")
				a.expectActivation(nil, len(expected))
			})
		}
	}
}

func TestActivationNamesTheRevisionThatItOmits(t *testing.T) {
	a, _ := startIgnoredMove(t, false, false)
	a.publishAndKeepPosting()
	var output struct{ OmittedRev string }
	a.check(a.destination.Client.Procedure(t.Context(), activateAccount, nil, &output))
	if expected := a.host.Service.GetBackend().Store.GetRepo(a.source.DID).Rev.String(); output.OmittedRev != expected {
		t.Errorf("omittedRev = %q, expected %s", output.OmittedRev, expected)
	}
}
