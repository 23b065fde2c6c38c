package identity_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/daemon"
	"mumble.social/mumble/internal/daemon/daemontest"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/identity"
	"mumble.social/mumble/internal/identity/identitytest"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/view"
)

// startDistantDirectory returns a directory, and a proxy whose responses are roundTrip old.
func startDistantDirectory(t *testing.T, lease, roundTrip time.Duration) (*identitytest.Directory, *directoryProxy) {
	server := identitytest.Start(t)
	server.Open = func(node *daemon.Node) (*directory.Directory, error) {
		return directory.Open(node, directory.Config{Lease: lease})
	}
	server.Restart()
	proxy := startProxy(t, server.URL)
	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) { time.Sleep(roundTrip) })
	return server, proxy
}

func TestLeaseNeverHidesAcknowledgedOperation(t *testing.T) {
	server, proxy := startDistantDirectory(t, 400*time.Millisecond, 150*time.Millisecond)
	mirror := identitytest.StartMirror(t, identity.Config{DirectoryURL: proxy.URL}).Service
	account := server.CreateAccount("alice.test", firstHost)
	for range 20 {
		server.RotateKey(account)
		if current := lookupAfterBarrier(t, mirror, account.DID); current.Epoch != account.Head {
			t.Fatalf("epoch = %s, expected %s", current.Epoch, account.Head)
		}
	}
	proxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) { response.Code = http.StatusBadGateway })
	server.RotateKey(account)
	if pollBarrier(mirror.StartBarrier()) == nil {
		t.Fatal("a mirror that is cut off passed a barrier after an acknowledgement")
	}
}

func TestCompareLeaseWithBarrier(t *testing.T) {
	if os.Getenv("COMPARE_LEASE") == "" {
		t.Skip("set COMPARE_LEASE=1 to measure freshness with and without a lease")
	}
	for _, roundTrip := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		for _, lease := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprintf("roundTrip=%v/lease=%v", roundTrip, lease), func(t *testing.T) { measureFreshness(t, lease, roundTrip) })
		}
	}
}

// measureFreshness sends 100 posts per second through a host, a relay and a view. Only the directory is distant.
func measureFreshness(t *testing.T, lease, roundTrip time.Duration) {
	const postCount, postInterval = 400, 10 * time.Millisecond
	server, proxy := startDistantDirectory(t, lease, roundTrip)
	host := hosttest.Start(t, server.URL)
	signUpStart := time.Now()
	author := host.CreateAccount("alice")
	signUpDuration := time.Since(signUpStart)
	allowLoopback := func(config *daemon.Config) { config.AllowPrivateNetwork = true }
	forwarder := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: proxy.URL, HostURLs: []string{host.URL}, CacheBytes: 32 << 20})
	}, allowLoopback)
	reader := daemontest.Start(t, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: proxy.URL, Relays: []string{forwarder.URL}, CacheBytes: 32 << 20})
	}, allowLoopback)
	time.Sleep(time.Second) // Lets the first audits and the backfill end.

	var mutex sync.Mutex
	scheduledAtByRev := make(map[ids.TID]time.Time)
	var writers sync.WaitGroup
	start, readsBefore := time.Now(), sumCounter(t, reader.Node, "mumble_identity_reads_total")
	for index := range postCount {
		writers.Go(func() {
			scheduledAt := start.Add(time.Duration(index) * postInterval)
			time.Sleep(time.Until(scheduledAt))
			result, err := author.Post(t.Context(), "hello")
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			scheduledAtByRev[result.Commit.Rev] = scheduledAt
		})
	}
	defer writers.Wait()
	var latencies []time.Duration
	for viewClient := reader.Client(); len(latencies) < postCount && !t.Failed(); time.Sleep(time.Millisecond) {
		var status struct{ Rev ids.TID }
		if err := viewClient.Query(t.Context(), "social.mumble.view.getRepoStatus", url.Values{"did": {string(author.DID)}}, &status); err != nil {
			t.Fatal(err)
		}
		mutex.Lock()
		for rev, scheduledAt := range scheduledAtByRev {
			if rev <= status.Rev {
				latencies = append(latencies, time.Since(scheduledAt).Round(time.Millisecond))
				delete(scheduledAtByRev, rev)
			}
		}
		mutex.Unlock()
	}
	slices.Sort(latencies)
	t.Logf("freshness p50 %v, p99 %v; %.0f directory reads/s; sign-up %v", latencies[postCount/2], latencies[postCount*99/100],
		(sumCounter(t, reader.Node, "mumble_identity_reads_total")-readsBefore)/time.Since(start).Seconds(), signUpDuration.Round(time.Millisecond))
}
