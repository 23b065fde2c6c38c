package reposync

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/readiness"
)

// importSimulation has a stopped engine, a third host, and two named views that have that host's accounts.
type importSimulation struct {
	*overloadSimulation
	host     *mockHost
	accounts []*hostedRepo
	views    [2]*mockHost
}

func newImportSimulation(t *testing.T) *importSimulation {
	s := &importSimulation{overloadSimulation: newOverloadSimulation(t, 0, func(s *overloadSimulation) { s.directory.hasLog = true })}
	s.stop()
	s.host = s.serveHost()
	s.accounts = s.addAccountsAtOnce(s.host, 6)
	for index := range s.views {
		s.views[index] = s.serveHost()
		s.config.NamedViews = append(s.config.NamedViews, s.views[index].url)
	}
	s.copyToViews(s.views[:]...)
	s.sink = newMemorySink(true)
	return s
}

func (s *overloadSimulation) serveHost() *mockHost {
	h, handler := newMockHost(false)
	h.url = s.network.serve(handler)
	return h
}

func (s *importSimulation) copyToViews(views ...*mockHost) {
	for _, view := range views {
		for _, account := range s.accounts {
			view.addRepo(account.clone())
		}
	}
}

func (s *importSimulation) restart(isSinkCurrent bool) {
	s.stop()
	s.startEngine(isSinkCurrent)
}

func (s *importSimulation) expectUnconfirmed(expected bool) {
	s.t.Helper()
	for _, account := range s.accounts {
		head, _ := s.sink.LoadHead(account.DID)
		if actual := s.engine.GetUnconfirmed().Contains(account.DID, repostate.NewHostID(s.host.url), head.Exists()); actual != expected {
			s.t.Fatalf("Unconfirmed.Contains(%s) = %t, expected %t", account.DID, actual, expected)
		}
	}
}

func (s *importSimulation) declareGone(isGone bool) {
	if err := s.engine.ReplaceHostPolicy(s.t.Context(), s.host.url, hostpolicy.Policy{Gone: isGone}); err != nil {
		s.t.Fatal(err)
	}
	time.Sleep(time.Second)
}

func isExportRequest(r *http.Request) bool { return strings.Contains(r.URL.Path, ".getRepo") }

// refuseExports takes status 0 to end the refusals.
func (h *mockHost) refuseExports(status int) {
	h.update(func() {
		h.refusalStatus, h.refuseRequest = status, func(r *http.Request) bool { return status != 0 && isExportRequest(r) }
	})
}

func (h *mockHost) delayRequests(isDelayed func(*http.Request) bool, delay time.Duration) {
	h.update(func() {
		h.beforeRequest = func(r *http.Request) {
			if isDelayed(r) {
				body, _ := io.ReadAll(r.Body) // The server notices a closed connection only after the body.
				r.Body = io.NopCloser(bytes.NewReader(body))
				_ = syncutil.Sleep(r.Context(), delay, nil)
			}
		}
	})
}

var importScenarios = map[string]func(s *importSimulation){
	"views refuse exports for an hour, across a restart": func(s *importSimulation) {
		s.host.setDown(true)
		s.views[0].refuseExports(http.StatusServiceUnavailable)
		s.views[1].refuseExports(http.StatusBadGateway)
		s.startEngine(false)
		time.Sleep(3 * time.Minute)
		s.restart(true)
		time.Sleep(time.Hour)
		if s.expectUnconfirmed(true); !s.engine.GetUnconfirmed().HasLostAccounts() {
			s.t.Error("HasLostAccounts() = false, although the views have accounts that are not imported")
		}
		s.views[0].refuseExports(0)
		time.Sleep(2 * time.Minute)
		s.expectStored(s.accounts...)
		if s.expectUnconfirmed(false); s.engine.GetUnconfirmed().HasLostAccounts() {
			s.t.Error("HasLostAccounts() = true after the import")
		}
	},
	"first view refuses exports": func(s *importSimulation) {
		s.host.setDown(true)
		s.views[0].refuseExports(http.StatusBadRequest)
		s.startEngine(false)
		s.waitUntilReady()
		s.expectStored(s.accounts...)
	},
	"only a view with a lower revision exports": func(s *importSimulation) {
		for _, account := range s.accounts {
			account.commit(newPost())
		}
		s.copyToViews(s.views[0])
		s.host.setDown(true)
		s.views[0].refuseExports(http.StatusBadRequest)
		s.startEngine(false)
		time.Sleep(2 * time.Minute)
		s.expectUnconfirmed(true)
	},
	"view with the highest revision answers late": func(s *importSimulation) {
		s.accounts[0].commit(newPost())
		s.copyToViews(s.views[1])
		s.host.setDown(true)
		s.views[1].setDown(true)
		s.startEngine(false)
		time.Sleep(2 * time.Minute)
		s.views[1].setDown(false)
		time.Sleep(time.Minute)
		s.expectStored(s.accounts...)
	},
	"exports start after minutes": func(s *importSimulation) {
		s.host.setDown(true)
		for _, view := range s.views {
			view.delayRequests(isExportRequest, 100*time.Second)
		}
		s.startEngine(false)
		time.Sleep(20 * time.Minute)
		s.expectStored(s.accounts...)
	},
	"host fails after its listing": func(s *importSimulation) {
		s.host.refuseExports(http.StatusBadGateway)
		s.views[0].setDown(true)
		s.views[1].setDown(true)
		s.startEngine(false)
		s.waitUntilReady()
		s.host.setDown(true)
		time.Sleep(time.Minute)
		s.restart(true)
		s.views[0].setDown(false)
		time.Sleep(time.Minute)
		s.expectStored(s.accounts...)
	},
	"host lists accounts whose exports fail": func(s *importSimulation) {
		s.accounts[0].commit(newPost())
		s.accounts[0].update(func() { s.accounts[0].log = nil })
		s.host.refuseExports(http.StatusInternalServerError)
		s.startEngine(false)
		time.Sleep(time.Minute)
		s.expectStored(s.accounts[1:]...)
		s.host.refuseExports(0)
		time.Sleep(time.Minute)
		s.expectStored(s.accounts...)
	},
	"host returns during the import": func(s *importSimulation) {
		s.accounts[0].commit(newPost())
		s.accounts[1].setStatus(hostapi.StatusTakendown)
		s.host.setDown(true)
		for _, view := range s.views {
			view.delayRequests(isExportRequest, 9*time.Second)
		}
		s.startEngine(false)
		time.Sleep(2 * time.Second)
		s.host.setDown(false)
		time.Sleep(time.Minute)
		s.expectStored(s.accounts[0])
		if head, _ := s.sink.LoadHead(s.accounts[1].DID); head.Status != repostate.StatusTakendown {
			s.t.Errorf("status = %q, expected the host's takedown", head.Status)
		}
	},
	"host is declared gone after a failed import": func(s *importSimulation) {
		s.startEngine(false)
		s.waitUntilReady()
		s.host.setDown(true)
		for _, view := range s.views {
			view.update(func() { view.repos = map[ids.DID]*hostedRepo{} })
		}
		s.restart(false)
		s.waitUntilReady()
		s.expectUnconfirmed(true)
		s.declareGone(true)
		s.expectUnconfirmed(false)
		s.restart(true)
		s.waitUntilReady()
		s.expectUnconfirmed(false)
		previous := s.engine.GetUnconfirmed()
		s.declareGone(false)
		if s.expectUnconfirmed(true); !s.engine.GetUnconfirmed().AddsStaleHost(previous) {
			s.t.Error("AddsStaleHost() = false, so the sink would not withhold the accounts again")
		}
		s.copyToViews(s.views[1])
		time.Sleep(time.Minute)
		s.expectUnconfirmed(false)
	},
	"dormant host is declared gone": func(s *importSimulation) {
		s.host.setDown(true)
		s.config.NamedViews = nil
		s.network.refusesListHosts.Store(true)
		s.startEngine(false)
		time.Sleep(readiness.UnseenHostTimeout * 3 / 2)
		s.expectUnconfirmed(true)
		s.declareGone(true)
		s.expectUnconfirmed(false)
		s.restart(true)
		s.waitUntilReady()
		s.expectUnconfirmed(false)
	},
	"old disk with a host that was declared gone and has returned": func(s *importSimulation) {
		s.config.NamedViews = nil
		s.startEngine(false)
		s.waitUntilReady()
		s.declareGone(true)
		s.stop()
		s.accounts[0].commit(newPost())
		s.host.delayRequests(func(r *http.Request) bool { return r.Method == http.MethodPost }, 9*time.Second)
		s.startEngine(false)
		s.waitUntilReady()
		s.expectUnconfirmed(true)
		time.Sleep(time.Minute)
		s.expectUnconfirmed(false)
	},
	"views are behind an old disk": func(s *importSimulation) {
		for _, account := range s.accounts {
			account.commit(newPost())
		}
		s.startEngine(false)
		s.waitUntilReady()
		s.host.setDown(true)
		s.restart(false)
		s.waitUntilReady()
		s.expectUnconfirmed(true)
		s.copyToViews(s.views[0])
		time.Sleep(time.Minute)
		s.expectUnconfirmed(false)
	},
	"host that only an earlier disk has seen": func(s *importSimulation) {
		s.host.setDown(true)
		s.config.NamedViews, s.config.KnownHosts = nil, map[repostate.HostID]bool{repostate.NewHostID(s.host.url): true}
		s.startEngine(false)
		for range 2 {
			time.Sleep(4 * readiness.UnseenHostTimeout)
			if s.expectUnconfirmed(true); !s.engine.GetUnconfirmed().HasLostAccounts() {
				s.t.Error("HasLostAccounts() = false, expected counts to be marked as incomplete")
			}
			s.config.KnownHosts = nil
			s.restart(true)
		}
	},
}

func TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem(t *testing.T) {
	t.Parallel()
	for name, runScenario := range importScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runScenario(newImportSimulation(t)) })
		})
	}
}
