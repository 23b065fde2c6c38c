package reposync

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/selection"
)

const selectedCollection = "app.bsky.feed.post"

// serveDescribedHost returns a standard host with a tenth of the reference limits. describe returns the status of
// describeRepo, and whether the account has a selected record.
func (s *overloadSimulation) serveDescribedHost(describe func(ids.DID) (status int, isHolder bool)) (*mockHost, *referenceLimiter) {
	h, handler := newMockHost(true)
	limiter := &referenceLimiter{limitDivisor: 10, windows: make(map[bool]*limitWindow)}
	h.url = s.network.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !limiter.admitRequest(r, w.Header()) {
			w.WriteHeader(http.StatusTooManyRequests)
		} else if !strings.HasSuffix(r.URL.Path, ".describeRepo") {
			handler.ServeHTTP(w, r)
		} else if status, isHolder := describe(ids.DID(r.FormValue("repo"))); status != http.StatusOK {
			w.WriteHeader(status)
		} else {
			_ = xrpc.WriteJSON(w, map[string]any{"collections": map[bool][]string{false: {}, true: {selectedCollection}}[isHolder]})
		}
	}))
	return h, limiter
}

func newPartialSimulation(t *testing.T) *overloadSimulation {
	s := newOverloadSimulation(t, 0)
	s.stop()
	s.config.Selection = selection.New([]string{selectedCollection})
	return s
}

func (s *overloadSimulation) expectTakedown(account *hostedRepo) {
	s.t.Helper()
	if head, _ := s.sink.LoadHead(account.DID); head.Status != repostate.StatusTakendown {
		s.t.Errorf("status = %q, expected takendown", head.Status)
	}
}

func TestFailingProbesDoNotBlockTheOtherAccountsOfAHost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newPartialSimulation(t)
		var accounts []*hostedRepo
		h, _ := s.serveDescribedHost(func(did ids.DID) (int, bool) {
			if slices.ContainsFunc(accounts[:20], func(account *hostedRepo) bool { return account.DID == did }) {
				return http.StatusBadGateway, false
			}
			return http.StatusOK, true
		})
		accounts = s.addAccountsAtOnce(h, 30)
		s.startEngine(true)
		time.Sleep(time.Minute)
		s.expectStored(accounts...)
	})
}

func TestTakedownDuringTheFirstExportOfASelectedAccountIsStored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newPartialSimulation(t)
		h, _ := s.serveDescribedHost(func(ids.DID) (int, bool) { return http.StatusOK, true })
		account := s.addAccountsAtOnce(h, 1)[0]
		var wasTracked atomic.Bool
		h.replaceResponse = func(r *http.Request, body []byte) []byte {
			if strings.HasSuffix(r.URL.Path, ".getRepo") {
				wasTracked.Store(s.config.Selection.Contains(account.DID))
				s.publish(account.setStatus(hostapi.StatusTakendown))
				time.Sleep(5 * time.Second)
			}
			return body
		}
		s.startEngine(true)
		time.Sleep(time.Minute)
		if s.expectTakedown(account); !wasTracked.Load() {
			t.Error("the account was not tracked during its export, so filtered streams and listings omit its changes")
		}
	})
}

func TestProbesLeaveAHostsRateLimitToTakedowns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newPartialSimulation(t)
		var accounts []*hostedRepo
		h, limiter := s.serveDescribedHost(func(did ids.DID) (int, bool) { return http.StatusOK, did == accounts[399].DID })
		accounts = s.addAccountsAtOnce(h, 400)
		s.startEngine(true)
		time.Sleep(6 * time.Minute)
		s.expectStored(accounts[399])
		if _, refusalCount := limiter.takeCounts(); refusalCount > 0 {
			t.Errorf("the host has refused %d requests, expected 0", refusalCount)
		}
	})
}
