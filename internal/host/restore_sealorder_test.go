package host_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// issueConcurrentSeals restores the host twice without its relay, and adds a preference each time. It returns the first
// history's seal, its small form, and the second history's seal.
func (f *restoreFixture) issueConcurrentSeals() (seals []hostapi.ListedSeal) {
	f.Helper()
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	for _, byteCount := range []int{firehose.MaxSmallSealSize, 1} {
		f.cluster.Start()
		f.check(f.putAlicesPreferences(object{"$type": fmt.Sprint("app.bsky.example", byteCount), "text": strings.Repeat("x", byteCount)}))
		store := f.host.Service.GetBackend().Store
		seal, err := store.ReadSeal(store.GetRepo(f.alice.DID).Account)
		f.check(err)
		for _, form := range []*state.Seal{seal, seal.DeriveSmallSeal()} {
			if form != nil {
				encrypted, err := store.GetSecrets().EncryptSeal(form)
				f.check(err)
				seals = append(seals, hostapi.ListedSeal{DID: f.alice.DID, Seal: encrypted})
			}
		}
		f.replaceDisks()
	}
	f.recoveryTimeout = 0
	return seals
}

func (f *restoreFixture) overrideSealList(seals ...hostapi.ListedSeal) {
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) && xrpc.WriteJSON(w, hostapi.SealList{Seals: seals}) == nil
	}))
}

func TestRestoreMergesFullAndSmallSealsInAnyOrder(t *testing.T) {
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			f := newMergeFixture(t, 1)
			seals := f.issueConcurrentSeals()
			f.overrideSealList(seals[order[0]], seals[order[1]], seals[order[2]])
			f.cluster.Start()
			f.check(f.checkPreferenceCount(2))
		})
	}
}

// The second relay is missing throughout, so no ordinary seal supersedes the three.
func TestFullSealAppliesAfterTheMergeOfItsSmallForm(t *testing.T) {
	f := newMergeFixture(t, 1)
	seals := f.issueConcurrentSeals()
	missingRelay := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { xrpc.AbortResponse() }))
	t.Cleanup(missingRelay.Close)
	f.otherRelayURLs, f.recoveryTimeout = []string{missingRelay.URL}, time.Millisecond
	f.overrideSealList(seals[1:]...)
	f.cluster.Start()
	daemontest.WaitUntil(t, "the small seal is merged", func() error { return f.checkPreferenceCount(1) })
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.overrideSealList(seals...)
	f.cluster.Start()
	daemontest.WaitUntil(t, "the full seal is merged", func() error { return f.checkPreferenceCount(2) })
}
