package reposync

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

// maxWaitTime is the deadline of a wait, and the time for the listing and the repair that follow it.
const maxWaitTime = maxBacklogPeriods*delivery.DefaultDeliveryTimeout + 5*DefaultAuditInterval

// repeat calls action after each interval, until the test ends.
func (s *overloadSimulation) repeat(interval time.Duration, action func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		for syncutil.Sleep(ctx, interval, nil) == nil {
			action()
		}
	})
	s.t.(*testing.T).Cleanup(func() {
		cancel()
		task.Wait()
	})
}

// feignLocalDelay gives the engine the evidence of a reader that its relays keep busy, which virtual time cannot produce.
func (s *overloadSimulation) feignLocalDelay() {
	engine := s.engine
	s.repeat(env.TickInterval, func() { engine.env.WithLock(func() { engine.peers.RecordLocalDelay(time.Now()) }) })
}

// relayBehaviors never end. Each starts before the engine, and may return a step that follows its start.
var relayBehaviors = map[string]func(s *overloadSimulation) (afterStart func()){
	"failing": func(s *overloadSimulation) func() {
		s.repeat(time.Second, func() {
			for _, relay := range s.relays {
				relay.setDown(false) // It closes the connections.
			}
			s.publish(s.users[0].log[0])
		})
		return nil
	},
	"flooding with forged commits": func(s *overloadSimulation) func() {
		forger := s.users[0].clone()
		forger.Key = s.users[1].Key
		s.repeat(6*time.Second, func() {
			s.publish(slices.Repeat([]firehose.Event{forger.Apply(newPost())}, 300)...)
			time.Sleep(time.Second)
			s.publish(s.users[0].log[0]) // The reader pauses after its next batch.
		})
		return nil
	},
	"keeping the reader busy": func(s *overloadSimulation) func() { return s.feignLocalDelay },
	"lagging": func(s *overloadSimulation) func() {
		var backlog []firehose.Event
		for range 5 * maxWaitTime / time.Second {
			backlog = append(backlog, s.users[0].commit(newPost()))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(time.Hour)
		for _, relay := range s.relays {
			relay.update(func() { relay.hasExtensions = false }) // It does not say where its backlog ends.
		}
		s.repeat(100*time.Millisecond, func() {
			if s.publish(backlog[0]); s.random.IntN(5) == 0 && len(backlog) > 1 {
				backlog = backlog[1:]
			}
		})
		return nil
	},
	"failing to serve one frame": func(s *overloadSimulation) func() {
		return func() {
			relay := s.relays[0]
			relay.update(func() {
				failingSeq := int64(len(relay.frames) + 1)
				relay.announces, relay.failsFetch = true, func(seq int64) bool { return seq == failingSeq }
			})
			relay.publish(s.subjects[2].commit(newBulkWrites(0)...))
			s.repeat(time.Second, func() {
				event := s.users[0].commit(newPost())
				time.Sleep(time.Second) // A late commit is only announced.
				relay.publish(event)
			})
		}
	},
	"serving each frame after failures": func(s *overloadSimulation) func() {
		return func() {
			relay, servedAt := s.relays[0], time.Now()
			relay.update(func() {
				relay.announces, relay.failsFetch = true, func(int64) bool {
					if time.Since(servedAt) > hostclient.StallTimeout*8/10 {
						servedAt = time.Now()
					}
					return time.Since(servedAt) > 0
				}
			})
			relay.publish(s.subjects[2].commitLargeRecords(48 << 20)...)
		}
	},
}

// peerBehaviors are those of a host or a named view.
var peerBehaviors = map[string]func(h *mockHost){
	"failing":         func(h *mockHost) { h.setDown(true) },
	"failing exports": func(h *mockHost) { h.refuseExports(http.StatusServiceUnavailable) },
	"rate limiting":   func(h *mockHost) { h.refuseExports(http.StatusTooManyRequests) },
	"hanging":         func(h *mockHost) { h.delayRequests(func(*http.Request) bool { return true }, 30*time.Second) },
	"hanging exports": func(h *mockHost) { h.delayRequests(isExportRequest, time.Hour) },
	"lagging":         func(h *mockHost) { h.delayRequests(func(*http.Request) bool { return true }, 9*time.Second) },
	"flooding": func(h *mockHost) {
		h.update(func() {
			h.isListingEndless, h.alterExport = true, func(export []byte) []byte { return slices.Repeat(truncateExport(export), 100) }
			h.beforeRequest = func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) {
					h.update(func() { h.logID++ })
				}
			}
		})
	},
}

func (s *overloadSimulation) expectReady() {
	s.t.Helper()
	if err := s.engine.Ready(); err != nil {
		s.t.Fatalf("Ready() = %v after its deadline", err)
	}
}

func runInVirtualTime(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

func TestNoRelayExtendsAWait(t *testing.T) {
	t.Parallel()
	for name, startBehavior := range relayBehaviors {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := newOverloadSimulation(t, 0)
			s.stop()
			afterStart := startBehavior(s)
			s.startEngine(true)
			if time.Sleep(time.Second); afterStart != nil {
				afterStart()
			}
			s.subjects[0].commit(newPost())
			s.subjects[1].setStatus(hostapi.StatusTakendown)
			time.Sleep(maxWaitTime)
			s.expectReady()
			s.expectStored(s.subjects[0], s.subjects[2])
			if head, _ := s.sink.LoadHead(s.subjects[1].DID); head.Status != repostate.StatusTakendown {
				t.Errorf("status = %q, expected the takedown that the relays have withheld", head.Status)
			}
		})
	}
}

func TestNoHostExtendsAWait(t *testing.T) {
	t.Parallel()
	for name, startBehavior := range peerBehaviors {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := newImportSimulation(t)
			s.config.NamedViews = nil
			startBehavior(s.host)
			s.startEngine(false)
			s.repeat(3*time.Second, func() { s.publish(s.addAccount(s.hosts[0]).log[0]) })
			time.Sleep(time.Minute)
			s.expectReady()
			s.subjects[0].commit(newPost())
			time.Sleep(2 * delivery.DefaultDeliveryTimeout)
			s.expectStored(s.subjects...)
		})
	}
}

func TestNoNamedViewExtendsAWait(t *testing.T) {
	t.Parallel()
	for name, startBehavior := range peerBehaviors {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := newImportSimulation(t)
			s.host.setDown(true)
			startBehavior(s.views[0])
			s.views[1].setDown(true)
			s.startEngine(false)
			s.repeat(3*time.Second, func() { s.publish(s.addAccount(s.hosts[0]).log[0]) })
			time.Sleep(time.Minute)
			s.expectReady()
			s.views[1].setDown(false)
			time.Sleep(5 * time.Minute)
			s.expectStored(s.accounts...)
		})
	}
}

// The relays' next commit waits in their logs, because the engine cannot read further until it has applied its backlog.
func TestOverloadedEngineFetchesNothingThatItsRelaysHaveYetToDeliver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		s.stop()
		s.recordCost = 50 * virtualRecordCost
		s.startEngine(true)
		s.waitUntilReady()
		drainTime := 50 * s.publishBulk(s.subjects[1:4], 10)
		s.feignLocalDelay()
		event := s.subjects[0].commit(newPost())
		time.Sleep(drainTime + time.Minute)
		s.publish(event)
		time.Sleep(delivery.DefaultDeliveryTimeout)
		s.expectStored(s.subjects...)
		s.expectOnlyFetched()
	})
}
