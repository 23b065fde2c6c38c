package independent

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

// Only the views lose the directory, directly and through the relay, which keeps delivering valid commits to them.
func TestViewWithoutTheDirectoryServesItsLastStateAndReportsItsAge(t *testing.T) {
	const outageDuration, ageTolerance = 3 * time.Second, time.Second
	var isDown atomic.Bool
	// The outage also ends the WebSocket connections to the directory. Each holds upgrades for reading.
	var upgrades sync.RWMutex
	beforeOutage, startOutage := context.WithCancel(t.Context())
	defer startOutage()
	network := clustertest.Start(t, newUnreplicatedTopology(1), func(plan *cluster.Plan) {
		for flag, target := range map[string]string{"--directory": plan.Nodes[0].URL, "--relay": plan.FindNode("relay-0").URL} {
			forwarder := newProxy(t, target)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if flag == "--directory" && request.Header.Get("Upgrade") != "" {
					if !upgrades.TryRLock() {
						panic(http.ErrAbortHandler)
					}
					defer upgrades.RUnlock()
					request = request.WithContext(beforeOutage)
				}
				if isDown.Load() && (flag == "--directory" || strings.HasPrefix(request.URL.Path, "/directory-copy/")) {
					panic(http.ErrAbortHandler)
				}
				forwarder.ServeHTTP(writer, request)
			}))
			t.Cleanup(proxy.Close)
			replaceViewArgument(plan, flag, proxy.URL)
		}
	})
	r := NewRecorder(Config{Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), AccountCount: 1, ConvergenceTimeout: 2 * time.Minute})
	if err := r.createAccounts(); err != nil {
		t.Fatal(err)
	}
	subject, random := r.accounts[0], rand.New(rand.NewPCG(1, 0))
	verifiedRev := putPost(t, r, random, subject, 0)
	expectViewsAtHead(t, r, subject.getState().host, subject.did)

	isDown.Store(true)
	startOutage()
	upgrades.Lock() // It waits until those connections have ended, and admits no other.
	defer upgrades.Unlock()
	for outageStart := time.Now(); time.Since(outageStart) < outageDuration; {
		rev := putPost(t, r, random, subject, 0)
		for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
			minimumAge := (time.Since(outageStart) - ageTolerance).Milliseconds()
			entry := r.callMethod(view, buildViewRead(methodRecords, subject.did), "", nil)
			age, err := strconv.ParseInt(entry.Headers["Mumble-Identity-Age-Ms"], 10, 64)
			if decodeObject(entry.Body)["rev"] != verifiedRev || err != nil || age < minimumAge {
				t.Fatalf("%s gives %v %s; expected revision %s and an age of at least %d ms", view.Name, entry.Headers, entry.Body, verifiedRev, minimumAge)
			}
			entry = buildViewRead(methodRecords, subject.did)
			entry.MinRevs = map[string]string{subject.did: rev}
			if r.callMethod(view, entry, "", nil).Status != http.StatusPreconditionFailed {
				t.Fatalf("%s gives %d %s for minimum revision %s; expected NotYet", view.Name, entry.Status, entry.Body, rev)
			}
		}
	}
	isDown.Store(false)
	expectViewsAtHead(t, r, subject.getState().host, subject.did)
}
