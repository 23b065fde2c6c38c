package host_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// oldStates holds the ways in which a host loses what write has committed, and starts without a response of its relay.
var oldStates = map[string]struct {
	options     []func(*restoreFixture)
	loseCommits func(f *restoreFixture, write func())
}{
	"disk that passes for a reboot": {[]func(*restoreFixture){withAsyncArchive}, func(f *restoreFixture, write func()) {
		diskCopy := f.TempDir()
		f.waitUntilArchived()
		f.cutArchive()
		f.restartWith(func() { f.check(os.CopyFS(diskCopy, os.DirFS(f.host.Config.DataDir))) })
		write()
		f.loseMachines()
		f.host.Config.DataDir = diskCopy
		f.cluster.Start()
	}},
	"former machine": {nil, (*restoreFixture).runOnSecondMachine},
	"backup": {nil, func(f *restoreFixture, write func()) {
		f.saveBackup()
		write()
		f.replaceDisksAtOnce()
		f.isRelayRemoved = true
		f.cluster.Start()
	}},
}

// interruptRotation leaves what a crash does between the directory's acknowledgement of a new key and the next commit.
func (f *restoreFixture) interruptRotation() {
	f.Helper()
	backend, key := f.host.Service.GetBackend(), signing.GenerateK256()
	release, err := backend.Locks.Acquire(f.Context(), string(f.alice.DID))
	f.check(err)
	defer release()
	_, err = backend.Committer.Update(f.alice.DID, func(change *commit.Change) error { return change.Account.Apply(handover.NextKeyChosen{Key: key}) })
	f.check(err)
	f.publishUpdate(f.alice, backend.Store.GetSecrets().RotationKey, func(data plc.Data) plc.Data { return data.WithSigningKey(key.Public()) })
}

// The host completes the rotation just above its old head, so that the relay can still return the lost commit.
func TestRotationOnAnOldStateTakesNoViewBelowALostCommit(t *testing.T) {
	for name, oldState := range oldStates {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t, 1, oldState.options...)
			viewClient := f.startView()
			f.viewURL = ""
			var lostRev ids.TID
			oldState.loseCommits(f, func() {
				lost := f.post(f.alice)
				f.waitForView(viewClient, f.alice, lost)
				f.waitForRelay(f.relay, f.alice.DID, lost.Commit.CID) // A new view may have fetched it from the host.
				lostRev = lost.Commit.Rev
				f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
			})
			f.interruptRotation()
			store := f.host.Service.GetBackend().Store
			var requestCount atomic.Int64 // Of the view, after the rotation.
			f.beforeHostRequest.Store(new(func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads) && strings.Contains(r.UserAgent(), viewClient.XRPC.BaseURL) && !store.GetRepo(f.alice.DID).IsRotatingKey() {
					requestCount.Add(1)
				}
			}))
			// isAboveLostCommit fails the test if the view shows a revision below it.
			isAboveLostCommit := func() bool {
				heads, err := viewClient.GetHeads(t.Context(), []ids.DID{f.alice.DID})
				if err == nil && heads[0].Active && heads[0].Rev < lostRev {
					t.Fatalf("the view has gone back from rev=%s to rev=%s", lostRev, heads[0].Rev)
				}
				return err == nil && heads[0].Active && heads[0].Rev > lostRev
			}
			daemontest.WaitUntil(t, "the view has repeated its request for the head, or the host has signed above the lost commit", func() error {
				if count := requestCount.Load(); !isAboveLostCommit() && count < 2 {
					return fmt.Errorf("requestCount=%d", count)
				}
				return nil
			})
			f.intercept.Store(nil)
			f.check(f.relayInstance.Stop())
			f.relayInstance.Start()
			daemontest.WaitUntil(t, "the view shows a revision above the lost commit", func() error {
				if !isAboveLostCommit() {
					return fmt.Errorf("the host has rev=%s", store.GetRepo(f.alice.DID).Rev)
				}
				return nil
			})
		})
	}
}
