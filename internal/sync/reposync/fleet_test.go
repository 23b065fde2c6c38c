package reposync

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/readiness"
)

// referenceLimiter applies the reference PDS's limits to one host, divided by limitDivisor, and counts its requests.
type referenceLimiter struct {
	limitDivisor int

	mutex                      sync.Mutex
	windows                    map[bool]*limitWindow // By whether the request is for an export.
	requestCount, refusalCount int
}

type limitWindow struct {
	resetAt      time.Time
	requestCount int
}

func (l *referenceLimiter) admitRequest(r *http.Request, header http.Header) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isExport := strings.HasSuffix(r.URL.Path, ".getRepo")
	if window := l.windows[isExport]; window == nil || !time.Now().Before(window.resetAt) {
		l.windows[isExport] = &limitWindow{resetAt: time.Now().Add(5 * time.Minute)}
	}
	window, limit := l.windows[isExport], map[bool]int{false: 3000, true: 6000}[isExport]/l.limitDivisor
	window.requestCount, l.requestCount = window.requestCount+1, l.requestCount+1
	header.Set("RateLimit-Limit", strconv.Itoa(limit))
	header.Set("RateLimit-Remaining", strconv.Itoa(max(0, limit-window.requestCount)))
	header.Set("RateLimit-Reset", strconv.FormatInt(window.resetAt.Unix(), 10))
	if window.requestCount > limit {
		l.refusalCount++
	}
	return window.requestCount <= limit
}

func (l *referenceLimiter) takeCounts() (requestCount, refusalCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	requestCount, refusalCount, l.requestCount, l.refusalCount = l.requestCount, l.refusalCount, 0, 0
	return requestCount, refusalCount
}

func (s *overloadSimulation) addLimitedHost(isStandard bool, limitDivisor int) (*mockHost, *referenceLimiter) {
	h, handler := newMockHost(isStandard)
	limiter := &referenceLimiter{limitDivisor: limitDivisor, windows: make(map[bool]*limitWindow)}
	h.url = s.network.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if limiter.admitRequest(r, w.Header()) {
			handler.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	return h, limiter
}

// addAccountsAtOnce adds the accounts to the directory only once the host has them.
func (s *overloadSimulation) addAccountsAtOnce(h *mockHost, count int) (accounts []*hostedRepo) {
	for range count {
		accounts = append(accounts, h.addRepo(repotest.NewNamed(fmt.Sprint(s.random.Uint64()))))
		accounts[len(accounts)-1].commit(newPost())
	}
	for _, account := range accounts {
		s.directory.add(identity.Identity{DID: account.DID, Epoch: cid.SumCBOR(nil), SigningKey: account.Key.Public(), Host: h.url})
	}
	return accounts
}

// addDeadHost returns an identity whose host refuses connections.
func (s *overloadSimulation) addDeadHost(index int) identity.Identity {
	id := identity.Identity{DID: ids.DID(fmt.Sprintf("did:plc:%024d", index)), Epoch: cid.SumCBOR(nil), Host: fmt.Sprintf("http://%s%d:80", refusingHostPrefix, index)}
	s.directory.add(id)
	return id
}

func (s *overloadSimulation) isUnfetched(id identity.Identity) bool {
	return s.engine.GetUnconfirmed().Contains(id.DID, repostate.NewHostID(id.Host), false)
}

func TestBackfillOfAStandardHostStaysWithinItsLimitsAndYieldsToATakedown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		const limitDivisor, accountCount = 10, 600
		h, limiter := s.addLimitedHost(true, limitDivisor)
		accounts := s.addAccountsAtOnce(h, accountCount)
		time.Sleep(2 * time.Minute)
		var fetched []*hostedRepo
		for _, account := range accounts {
			if head, _ := s.sink.LoadHead(account.DID); head.Exists() {
				fetched = append(fetched, account)
			}
		}
		if len(fetched) < 6000/limitDivisor*3/4 || len(fetched) == accountCount {
			t.Fatalf("the first window has fetched %d of %d accounts, expected about four fifths of its limit", len(fetched), accountCount)
		}
		s.relay(fetched[0].setStatus(hostapi.StatusTakendown))
		time.Sleep(2 * time.Second)
		if head, _ := s.sink.LoadHead(fetched[0].DID); head.Status != repostate.StatusTakendown {
			t.Errorf("status = %q during the backfill, expected takendown", head.Status)
		}
		time.Sleep(4 * time.Minute)
		s.expectStored(accounts...)
		if requestCount, refusalCount := limiter.takeCounts(); refusalCount > 0 || requestCount > accountCount*5/4 {
			t.Errorf("%d requests for %d accounts, of which %d were refused", requestCount, accountCount, refusalCount)
		}
	})
}

func TestRefusedExportsAreRetriedAtOneRateForTheirHost(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusNotImplemented, http.StatusBadGateway} {
		synctest.Test(t, func(t *testing.T) {
			s := newOverloadSimulation(t, 0)
			h, limiter := s.addLimitedHost(true, 1)
			h.refusalStatus, h.refuseRequest = status, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, ".getRepo") }
			accounts := s.addAccountsAtOnce(h, 100)
			time.Sleep(time.Minute)
			limiter.takeCounts()
			time.Sleep(time.Minute)
			if requestCount, _ := limiter.takeCounts(); requestCount > 7*60 {
				t.Errorf("status %d: %d requests in a minute, expected at most 7 a second", status, requestCount)
			}
			h.update(func() { h.refuseRequest = nil })
			time.Sleep(time.Minute)
			s.expectStored(accounts...)
		})
	}
}

func TestIdleAndDeadHostsGetFewRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		const standardCount, deadCount = 200, 600
		var limiters []*referenceLimiter
		var accounts []*hostedRepo
		for index := range standardCount + 1 {
			h, limiter := s.addLimitedHost(index > 0, 1)
			limiters, accounts = append(limiters, limiter), append(accounts, s.addAccountsAtOnce(h, 1)...)
		}
		var dead identity.Identity
		for index := range deadCount {
			dead = s.addDeadHost(index)
		}
		if time.Sleep(readiness.UnseenHostTimeout / 2); !s.isUnfetched(dead) || s.engine.GetUnconfirmed().HasLostAccounts() {
			t.Error("a new host that fails has no unconfirmed accounts, or counts as lost")
		}
		time.Sleep(readiness.UnseenHostTimeout)
		s.expectStored(accounts...)
		s.stop()
		s.startEngine(true)
		s.network.refusedCount.Store(0)
		if time.Sleep(40 * time.Second); s.isUnfetched(dead) || s.network.refusedCount.Load() > 0 {
			t.Errorf("after a restart, isUnfetched=%t and %d dials to dead hosts, expected false and 0", s.isUnfetched(dead), s.network.refusedCount.Load())
		}
		for _, limiter := range limiters {
			limiter.takeCounts()
		}
		const seconds = 60
		time.Sleep(seconds * time.Second)
		extendedCount, _ := limiters[0].takeCounts()
		standardRequestCount := 0
		for _, limiter := range limiters[1:] {
			requestCount, _ := limiter.takeCounts()
			standardRequestCount += requestCount
		}
		if dialCount := s.network.refusedCount.Load(); extendedCount > seconds/8+1 || standardRequestCount > 75*seconds || dialCount == 0 || dialCount > 10*seconds {
			t.Errorf("in %d s: %d requests to one Mumble host, %d to the standard hosts and %d to the dead ones", seconds, extendedCount, standardRequestCount, dialCount)
		}
		accounts[0].commit(newPost())
		accounts[1].commit(newPost())
		time.Sleep(15 * time.Second)
		s.expectStored(accounts[0])
		time.Sleep(15 * time.Second)
		s.expectStored(accounts[1])
	})
}

func TestDeadHostStaysUnconfirmedInAnEmptySinkUnlessARelayListsItsHosts(t *testing.T) {
	t.Parallel()
	for _, hasListing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newOverloadSimulation(t, 0)
			s.stop()
			s.sink = newMemorySink(true)
			s.network.refusesListHosts.Store(!hasListing)
			dead := s.addDeadHost(0)
			s.startEngine(false)
			if s.waitUntilReady(); !s.isUnfetched(dead) || !s.engine.GetUnconfirmed().HasLostAccounts() {
				t.Error("the first backfill counts as complete without a host")
			}
			for range 2 {
				time.Sleep(3 * time.Minute)
				if s.isUnfetched(dead) == hasListing || s.engine.GetUnconfirmed().HasLostAccounts() {
					t.Errorf("hasListing=%t: isUnfetched=%t and HasLostAccounts=%t", hasListing, s.isUnfetched(dead), s.engine.GetUnconfirmed().HasLostAccounts())
				}
				s.stop()
				s.startEngine(true)
			}
		})
	}
}

func TestDeadHostStaysUnconfirmedInASinkThatStartsEmptyWithItsRelay(t *testing.T) {
	t.Parallel()
	for relayAge, isUnfetched := range map[time.Duration]bool{0: true, readiness.SeenHostTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			s := newOverloadSimulation(t, 0)
			s.stop()
			s.sink = newMemorySink(true)
			for _, relay := range s.relays {
				relay.update(func() { relay.stateAgeSeconds = new(int64(relayAge.Seconds())) })
			}
			dead := s.addDeadHost(0)
			s.startEngine(false)
			if time.Sleep(3 * time.Minute); s.isUnfetched(dead) != isUnfetched || s.engine.GetUnconfirmed().HasLostAccounts() {
				t.Errorf("relayAge=%s: isUnfetched=%t and HasLostAccounts=%t", relayAge, s.isUnfetched(dead), s.engine.GetUnconfirmed().HasLostAccounts())
			}
		})
	}
}

func TestReadersLeaveAHostsRateLimitToTakedownsAndRepairs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		h, limiter := s.addLimitedHost(true, 10)
		accounts := s.addAccountsAtOnce(h, 200)
		time.Sleep(time.Minute)
		for range 10 {
			for _, account := range accounts {
				s.engine.Prioritize(account.DID)
			}
			time.Sleep(3 * time.Second)
		}
		accounts[1].commit(newPost())
		s.publish(accounts[0].setStatus(hostapi.StatusTakendown), accounts[1].commit(newPost()))
		time.Sleep(5 * time.Second)
		s.expectTakedown(accounts[0])
		s.expectStored(accounts[1])
		if _, refusalCount := limiter.takeCounts(); refusalCount > 0 {
			t.Errorf("the host has refused %d requests, expected 0", refusalCount)
		}
	})
}

func TestAccountThatIsBackfilledDuringTheScanOfAnEarlierListingIsNotChecked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0, func(s *overloadSimulation) { s.directory.hasLog = true })
		s.stop()
		h, _ := s.addLimitedHost(true, 1)
		accounts := s.addAccountsAtOnce(h, 2) // The host never lists the second, so each sweep needs a scan.
		clear(h.repos)
		var isScanHeld atomic.Bool
		s.sink.beforeLoad = func(did ids.DID) {
			if did == accounts[0].DID && bytes.Contains(debug.Stack(), []byte("checkOmitted")) && !isScanHeld.Swap(true) {
				accounts[0].update(func() { h.repos[did] = accounts[0] })
				time.Sleep(time.Minute)
			}
		}
		s.startEngine(true)
		time.Sleep(2 * time.Minute)
		s.expectStored(accounts[0])
		if headCount := readCounter(s.engine.env.Metrics.FetchedRepos.WithLabelValues(repostate.StepHead.String())); headCount > 0 {
			t.Errorf("%d heads were fetched, expected one export and nothing else", headCount)
		}
	})
}

func TestCommitsThatArriveDuringAnExportAreNotFetched(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		h := s.serveHost()
		var account *hostedRepo
		var writeOnce sync.Once
		h.replaceResponse = func(r *http.Request, body []byte) []byte {
			if isExportRequest(r) {
				writeOnce.Do(func() {
					for number := range 3500 {
						if s.publish(account.commit(repotest.Put("app.bsky.feed.post/a", map[string]any{"number": number}))); number%10 == 0 {
							time.Sleep(20 * time.Millisecond)
						}
					}
					time.Sleep(time.Second)
				})
			}
			return body
		}
		account = h.addRepo(repotest.NewNamed("busy"))
		account.commit(newPost())
		s.directory.add(identity.Identity{DID: account.DID, Epoch: cid.SumCBOR(nil), SigningKey: account.Key.Public(), Host: h.url})
		time.Sleep(time.Minute)
		s.expectStored(account)
		if commitCount, exportCount := account.getFetchCounts(); commitCount != 0 || exportCount != 1 {
			t.Errorf("fetched commits %d times and exports %d times, expected 0 and 1", commitCount, exportCount)
		}
	})
}
