package reposync

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/repostate"
)

// limitedProxy admits a number of requests for single repositories in each window. Only the test starts a new window.
type limitedProxy struct {
	mu               sync.Mutex
	limit, remaining int
	sendsHeaders     bool
	refusalCount     int
}

func (p *limitedProxy) startWindow(limit int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit, p.remaining = limit, limit
}

func (p *limitedProxy) admit(header http.Header) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isAdmitted := p.remaining > 0
	if p.remaining = max(0, p.remaining-1); !isAdmitted {
		p.refusalCount++
	}
	if p.sendsHeaders {
		header.Set("RateLimit-Limit", strconv.Itoa(p.limit))
		header.Set("RateLimit-Remaining", strconv.Itoa(p.remaining))
		header.Set("RateLimit-Reset", strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10))
	}
	return isAdmitted
}

// wrap puts the proxy at the URL of h.
func (p *limitedProxy) wrap(t testing.TB, h *mockHost) {
	target, _ := url.Parse(h.url)
	forward := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.RawQuery, "did=") && !p.admit(w.Header()) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	h.url = server.URL
}

func TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost(t *testing.T) {
	const backfillCount, windowLimit = 400, 200
	for name, role := range map[string]networkOption{"view": func(*testNetwork) {}, "relay": asRelay} {
		for _, sendsHeaders := range []bool{true, false} {
			t.Run(name+"/headers="+strconv.FormatBool(sendsHeaders), func(t *testing.T) {
				proxy := &limitedProxy{sendsHeaders: sendsHeaders}
				proxy.startWindow(windowLimit)
				n, accounts := startWithAccounts(t, 3, role, withStandardHosts, func(n *testNetwork) { proxy.wrap(t, n.hosts[0]) })
				takenDown, deleted, damaged, h := accounts[0], accounts[1], accounts[2], n.hosts[0]
				for range backfillCount {
					n.createAccount(h)
				}
				n.waitUntil("the backfill has used its part of the window", func() error {
					proxy.mu.Lock()
					defer proxy.mu.Unlock()
					if proxy.refusalCount == 0 && (!sendsHeaders || proxy.remaining >= windowLimit/5) {
						return fmt.Errorf("%d requests remain", proxy.remaining)
					}
					return nil
				})
				deletion := deleted.setStatus(hostapi.StatusDeleted)
				h.update(func() { delete(h.repos, deleted.DID) })
				damaged.commit(newPost())
				n.publish(takenDown.setStatus(hostapi.StatusTakendown), deletion, damaged.commit(newPost()))
				if !sendsHeaders { // Without headers nothing is reserved, so the checks need the next window.
					time.Sleep(2 * repostate.ReorderTimeout)
					proxy.startWindow(windowLimit)
				}
				n.waitForHead(takenDown.DID, "the takedown is stored", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
				n.waitUntilHidden(deleted.DID)
				n.waitUntilSynchronized(damaged)
			})
		}
	}
}

func TestReadinessDoesNotWaitForTheNextWindowOfARateLimit(t *testing.T) {
	proxy := &limitedProxy{sendsHeaders: true}
	proxy.startWindow(100)
	n := newNetwork(t, withStandardHosts, func(n *testNetwork) { proxy.wrap(t, n.hosts[0]) })
	for range 400 {
		n.createAccount(n.hosts[0])
	}
	n.start() // Otherwise it waits for 70 s.
	if !n.engine().GetUnconfirmed().HasUnfetched() {
		t.Error("every account is confirmed, expected those that are not fetched to be unconfirmed")
	}
}
