package reposync

import (
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/stream"
)

// trickle publishes one of events in each interval, while the users' commits overtake the rest.
func (s *overloadSimulation) trickle(events []firehose.Event, interval time.Duration) {
	for _, event := range events {
		s.publish(event)
		s.write(interval)
	}
}

var laggingScenarios = map[string]func(s *overloadSimulation){
	"bulk commits": func(s *overloadSimulation) {
		lagging, damaged := s.subjects[0], s.subjects[2] // Of one host.
		backlog := commitUpdates([]*hostedRepo{lagging}, 10, stream.MaxLiveOps+1)
		s.trickle(backlog[:1], 5*time.Second)
		damaged.commit(newPost())
		s.trickle(backlog[1:3], 5*time.Second)
		s.expectStored(damaged)
		s.trickle(backlog[3:], 5*time.Second)
		s.expectStored(lagging)
		s.expectRecovery()
		s.expectOnlyFetched(damaged)
	},
	"small commits": func(s *overloadSimulation) {
		s.trickle(commitUpdates(s.subjects[:1], 60, 1), 500*time.Millisecond)
		s.expectStored(s.subjects[0])
		s.expectOnlyFetched()
	},
	"last commit is withheld": func(s *overloadSimulation) {
		s.trickle(commitUpdates(s.subjects[:1], 2, stream.MaxLiveOps+1)[:1], 15*time.Second)
		s.expectStored(s.subjects[0])
	},
	"takedown is withheld": func(s *overloadSimulation) {
		backlog := commitUpdates(s.subjects[:1], 20, stream.MaxLiveOps+1)
		s.subjects[0].setStatus(hostapi.StatusTakendown)
		s.trickle(backlog[:5], time.Second)
		if head, _ := s.sink.LoadHead(s.subjects[0].DID); head.Status != repostate.StatusTakendown {
			s.t.Errorf("head = %+v, expected the takedown not to wait for the backlog", head)
		}
	},
	"backlog without end": func(s *overloadSimulation) {
		const interval = delivery.DefaultDeliveryTimeout / 2
		s.trickle(commitUpdates(s.subjects[:1], 50, stream.MaxLiveOps+1)[:2*maxBacklogPeriods+1], interval)
		s.expectStored(s.subjects[0])
	},
}

func TestAccountThatARelayLetsOthersOvertake(t *testing.T) {
	t.Parallel()
	for name, runScenario := range laggingScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runScenario(newOverloadSimulation(t, 1)) })
		})
	}
}
