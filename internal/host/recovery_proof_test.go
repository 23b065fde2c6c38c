package host_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/stream"
)

// simulateStandardRelay hides the relay's extensions, and with them its signed heads, and the events that it has so far.
func (f *restoreFixture) simulateStandardRelay() {
	var expiredSeq int64
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	request := stream.Request{URL: f.relayInstance.URL, OnConnect: func(window *stream.Window) {
		expiredSeq = window.LastSeq
		cancel()
	}}
	if err := stream.Subscribe(ctx, f.host.Node.Network, request, func([][]byte) error { return nil }); expiredSeq == 0 {
		f.Fatalf("the relay reported no events: %v", err)
	}
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if query := r.URL.Query(); strings.HasSuffix(r.URL.Path, stream.NSID) && query.Has("cursor") {
			cursor, _ := strconv.ParseInt(query.Get("cursor"), 10, 64) // The host sends only numbers.
			query.Set("cursor", strconv.FormatInt(max(cursor, expiredSeq), 10))
			r.URL.RawQuery = query.Encode()
		}
		isExtension := strings.Contains(r.URL.Path, "social.mumble.")
		if isExtension {
			http.NotFound(w, r)
		}
		return isExtension
	}))
}

func TestCommitAfterAGapInAStandardRelaysStreamPreventsAFork(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.simulateStandardRelay()
	retained, archive := f.post(f.alice), f.export(f.alice)
	f.restore(bob)
	f.post(bob)
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(errors.Join(f.call(f.alice.Client, deactivateAccount, object{}), f.importArchive(f.alice, archive), f.call(f.alice.Client, activateAccount, nil)))
	if head, _ := f.verifyExport(f.alice); head.Commit.Prev != retained.Commit.CID {
		t.Errorf("the head follows %s, expected the imported %s", head.Commit.Prev, retained.Commit.CID)
	}
}

func TestRestoredHostDoesNotForkBelowAnUnsignedRevision(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.simulateStandardRelay()
	retained := f.post(bob)
	f.restore()
	f.expectHead(bob, retained)
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.post(f.alice)
}

func TestDiskThatIsProvenOldDoesNotForkBelowAnUnsignedRevision(t *testing.T) {
	for _, proof := range []string{"commit", "account"} {
		t.Run(proof, func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			bob := f.host.CreateAccount("bob")
			f.check(f.host.Stop())
			oldDirectory := f.TempDir()
			f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir)))
			f.cluster.Start()
			f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
			if proof == "commit" {
				f.simulateStandardRelay()
				f.post(bob)
			} else {
				carol := f.host.CreateAccount("carol")
				f.waitForRelay(f.relay, carol.DID, f.post(carol).Commit.CID)
			}
			f.waitForRelayCursor()
			f.check(f.host.Stop())
			f.host.SimulateReboot()
			if f.host.Config.DataDir = oldDirectory; proof == "account" {
				f.check(f.relayInstance.Stop())
				f.updateRelayStore(func(db *pebble.DB) error { return db.Delete([]byte("k"+f.alice.DID), pebble.Sync) })
				f.relayInstance.Start()
				f.withholdCommits()
			}
			f.cluster.Start()
			f.expectStatus(f.alice.DID, hostapi.StatusDesynchronized)
			f.expectStatus(bob.DID, "")

			f.check(f.host.Stop())
			f.host.SimulateReboot() // The disk is now current, so a false revision has no effect.
			f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
				switch {
				case strings.HasSuffix(r.URL.Path, "getRepoStatus"):
					_ = xrpc.WriteJSON(w, object{"did": r.URL.Query().Get("did"), "active": true, "rev": ids.NewTID(time.Now(), 0)})
				case strings.Contains(r.URL.Path, "social.mumble."), strings.HasSuffix(r.URL.Path, stream.NSID):
					xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
				default:
					return false
				}
				return true
			}))
			f.cluster.Start()
			f.expectStatus(bob.DID, "")
		})
	}
}

func TestRebootedHostWaitsForARelayThatReportsOnlyItsStatus(t *testing.T) {
	f := newFixture(t)
	workingRelay := f.attachRelay()
	brokenRelay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "getHostStatus") || xrpc.WriteJSON(w, object{"hostname": "host.test"}) != nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(brokenRelay.Close)
	f.rebootWithRelays(workingRelay.XRPC.BaseURL, brokenRelay.URL)
	f.waitForRecoveryError(brokenRelay.URL)
}
