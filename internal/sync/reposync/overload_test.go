package reposync

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/repostate/statetest"
	"mumble.social/mumble/internal/sync/reposync/audit"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/stream"
)

var overloadScenarios = map[string]func(s *overloadSimulation){
	"bulk commits with damage and a takedown": func(s *overloadSimulation) {
		spammers, damaged := s.subjects[:10], s.subjects[10+s.random.IntN(10)]
		damaged.commit(newPost())
		drainTime := s.publishBulk(spammers, 12)
		s.write(2 * time.Second)
		s.relay(spammers[0].setStatus(hostapi.StatusTakendown))
		s.write(8 * time.Second)
		s.expectStaleness(9*time.Second, 10*time.Second, CauseDeferred)
		s.expectStored(damaged)
		if head, _ := s.sink.LoadHead(spammers[0].DID); head.Status != repostate.StatusTakendown || head.Commit == spammers[0].Head.CID {
			s.t.Errorf("head = %+v, expected the takedown to overtake the deferred commits", head)
		}
		if markers, _ := s.sink.ScanResumeState(resumestate.MarkerPrefix, env.ComputePrefixEnd(resumestate.MarkerPrefix), len(spammers)); len(markers) > 0 {
			s.t.Errorf("%d repositories count as damaged while their commits are deferred", len(markers))
		}
		s.write(drainTime*10/9 - 10*time.Second)
		s.expectStored(spammers...)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectOnlyFetched(damaged)
		// Beyond the backfill, only the damage and the takedown need a head, the latter once for each relay and the audit.
		if headCount := readCounter(s.engine.env.Metrics.FetchedRepos.WithLabelValues(repostate.StepHead.String())) - 2*virtualAccountCount; headCount > 4 {
			s.t.Errorf("%d heads were fetched, expected at most 4", headCount)
		}
	},
	"small commits at five times the capacity": func(s *overloadSimulation) {
		spammers, commitCount := s.subjects[:5], 0
		for ; commitCount < 5000; commitCount++ {
			s.relay(spammers[commitCount%len(spammers)].commit(repotest.Put("app.bsky.feed.post/a", map[string]any{"number": commitCount})))
			if commitCount%250 == 0 {
				s.write(virtualWriteInterval)
			}
		}
		s.write(time.Duration(2*commitCount)*virtualRecordCost*10/9 - 2*time.Second)
		s.expectStored(spammers...)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectOnlyFetched()
	},
	"forged bulk commits": func(s *overloadSimulation) {
		s.publishBulk(s.subjects[:5], 5)
		for _, victim := range s.users[:3] {
			forger := victim.clone()
			forger.Key = s.subjects[0].Key
			forged := forger.Apply(newBulkWrites(0)...)
			s.relays[0].publish(slices.Repeat([]firehose.Event{forged}, 100)...)
		}
		s.write(15 * time.Second)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectOnlyFetched()
	},
	"bulk commits beyond the link's capacity": func(s *overloadSimulation) {
		for _, relay := range s.relays {
			relay.update(func() { relay.announces = true })
			relay.sentBytes.Store(0)
		}
		const backlogBytes = 10 << 20
		s.network.bytesPerSecond.Store(backlogBytes / 10)
		s.publish(s.subjects[0].commitLargeRecords(backlogBytes)...)
		s.write(15 * time.Second)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectStored(s.subjects[0])
		s.expectOnlyFetched()
		if sentBytes := s.relays[0].sentBytes.Load() + s.relays[1].sentBytes.Load(); sentBytes > backlogBytes*11/10 {
			s.t.Errorf("the relays sent %d bytes for a backlog of %d", sentBytes, backlogBytes)
		}
	},
	"backlog beyond a connection's capacity": func(s *overloadSimulation) {
		takeHeld := s.holdEvents()
		backlogBytes := 0
		padding := strings.Repeat("x", stream.MaxLiveFrameBytes*3/4)
		for number := range 1000 {
			event := s.subjects[number%len(s.subjects)].commit(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": padding, "number": number}))
			backlogBytes += len(event.Append(nil))
			s.relay(event)
		}
		for _, relay := range s.relays {
			relay.update(func() { relay.announces = true })
			relay.sentBytes.Store(0)
		}
		s.network.bytesPerSecond.Store(int64(backlogBytes / 10))
		time.Sleep(delivery.FreshnessTarget)
		s.publish(takeHeld()...)
		s.write(6 * time.Second)
		s.expectStored(s.subjects...)
		s.expectFreshness(delivery.FreshnessTarget * 3 / 2)
		s.expectOnlyFetched()
		if sentBytes := int(s.relays[0].sentBytes.Load() + s.relays[1].sentBytes.Load()); sentBytes > backlogBytes*3/2 {
			s.t.Errorf("the relays sent %d bytes for a backlog of %d", sentBytes, backlogBytes)
		}
	},
	"busy account on a stream that is always late": func(s *overloadSimulation) {
		const stepDuration, delayedStepCount = 10 * time.Millisecond, 60
		s.relays[0].update(func() { s.relays[0].announces = true })
		busy, others := s.subjects[0], slices.Concat(s.users, s.subjects[1:])
		var steps [][]firehose.Event
		for number := range 600 {
			write := repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", stream.MaxLiveFrameBytes/2), "number": number})
			if steps = append(steps, []firehose.Event{busy.commit(write), others[number%len(others)].commit(write)}); number >= delayedStepCount {
				s.relays[0].publish(steps[number-delayedStepCount]...)
			}
			time.Sleep(stepDuration)
		}
		s.relays[0].publish(slices.Concat(steps[len(steps)-delayedStepCount:]...)...)
		time.Sleep(delivery.FreshnessTarget / 2)
		s.expectStored(busy)
	},
	"relay that does not serve what it announced": func(s *overloadSimulation) {
		for index, alter := range []func([]byte) []byte{
			func([]byte) []byte { return nil },
			func(frame []byte) []byte { return make([]byte, len(frame)) },
			func(frame []byte) []byte { time.Sleep(2 * hostclient.StallTimeout); return frame },
		} {
			s.relays[0].update(func() { s.relays[0].announces, s.relays[0].alterFetched = true, alter })
			event := s.subjects[0].commit(newBulkWrites(index)...)
			s.relays[0].publish(event)
			s.write(virtualWriteInterval)
			s.relays[1].publish(event)
			s.write(hostclient.StallTimeout + delivery.FreshnessTarget)
			s.expectStored(s.subjects[0])
		}
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectOnlyFetched()
	},
	"directory outage": func(s *overloadSimulation) {
		takeHeld := s.holdEvents()
		s.directory.stopFor(30 * time.Second)
		s.write(30 * time.Second)
		s.expectStaleness(29*time.Second, 31*time.Second, CauseDirectory)
		s.write(2 * time.Second)
		held := takeHeld()
		for _, h := range s.hosts { // A relay catches up with one host after another.
			s.publish(slices.DeleteFunc(slices.Clone(held), func(event firehose.Event) bool { return h.repos[event.(*firehose.Commit).DID] == nil })...)
			time.Sleep(2 * time.Second)
		}
		s.expectRecovery()
		s.expectOnlyFetched()
	},
	"outage of both relays": func(s *overloadSimulation) {
		s.relays[0].setDown(true)
		s.relays[1].setDown(true)
		takeHeld := s.holdEvents()
		s.write(30 * time.Second)
		s.expectStaleness(time.Nanosecond, 2*DefaultAuditInterval, CauseStreams)
		s.relays[0].setDown(false)
		s.write(4 * time.Second)
		s.publish(takeHeld()...)
		s.expectRecovery()
	},
	"relays that fall behind": func(s *overloadSimulation) {
		takeBacklog := s.slowRelays(2)
		s.write(6 * delivery.DefaultDeliveryTimeout)
		s.expectStaleness(29*time.Second, 31*time.Second, CauseStreams)
		s.publish(takeBacklog()...)
		s.expectRecovery()
		s.expectOnlyFetched()
	},
	"relays that trickle": func(s *overloadSimulation) {
		s.slowRelays(2 * maxSlowdown)
		s.subjects[0].commit(newPost())
		s.write(3 * delivery.DefaultDeliveryTimeout)
		s.expectStored(s.subjects[0])
	},
	"relays that are slow without end": func(s *overloadSimulation) {
		s.slowRelays(maxSlowdown / 2)
		s.write(time.Minute)
		s.subjects[0].commit(newPost())
		s.write(maxBacklogPeriods*delivery.DefaultDeliveryTimeout + 2*DefaultAuditInterval)
		s.expectStored(s.subjects[0])
	},
	"relays that follow each commit with old ones": func(s *overloadSimulation) {
		s.relay = func(events ...firehose.Event) { s.publish(append(events, s.users[0].log[0], s.users[1].log[0])...) }
		s.subjects[0].commit(newPost())
		s.write(delivery.DefaultDeliveryTimeout + DefaultAuditInterval)
		s.expectStored(s.subjects[0])
	},
	"relays that replay in real time after a restart": func(s *overloadSimulation) {
		const maxWait = maxBacklogPeriods*delivery.DefaultDeliveryTimeout + 2*DefaultAuditInterval
		for range maxWait / time.Second {
			s.publish(s.subjects[2].commit(newPost()))
			time.Sleep(time.Second)
		}
		s.stop()
		s.startEngine(true)
		s.waitUntilReady()
		s.subjects[0].commit(newPost())
		for _, event := range s.subjects[2].log[1:] {
			s.publish(event)
			time.Sleep(time.Second)
		}
		s.expectStored(s.subjects[0])
	},
	"relays that only replay": func(s *overloadSimulation) {
		s.relay = func(...firehose.Event) { s.publish(s.users[s.random.IntN(len(s.users))].log[0]) }
		s.subjects[0].commit(newPost())
		s.write(delivery.DefaultDeliveryTimeout + DefaultAuditInterval)
		s.expectStored(s.subjects[0])
	},
	"relays that reorder after a pause": func(s *overloadSimulation) {
		takeHeld := s.holdEvents()
		late := s.subjects[0].commit(newPost())
		s.write(delivery.DefaultDeliveryTimeout * 3 / 4)
		s.publish(takeHeld()...)
		s.write(delivery.DefaultReorderBound / 2)
		s.publish(late)
		s.expectRecovery()
		s.expectOnlyFetched()
	},
	"slow commit after a lost one on an idle host": func(s *overloadSimulation) {
		s.subjects[0].commit(newPost())
		time.Sleep(delivery.DefaultDeliveryTimeout + DefaultAuditInterval)
		slow := s.subjects[2].commit(newPost())
		time.Sleep(delivery.DefaultDeliveryTimeout / 2)
		s.publish(slow)
		s.expectRecovery()
		s.expectOnlyFetched(s.subjects[0])
	},
	"outage of one relay": func(s *overloadSimulation) {
		var backlog []firehose.Event
		s.relay = func(events ...firehose.Event) {
			s.relays[0].publish(events...)
			backlog = append(backlog, events...)
		}
		s.write(time.Minute)
		s.relay = func(events ...firehose.Event) { // It is current for some hosts before others.
			count := min(len(backlog), 20)
			s.relays[0].publish(events...)
			s.relays[1].publish(slices.Concat(backlog[:count], events)...)
			backlog = backlog[count:]
		}
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectRecovery()
		s.expectOnlyFetched()
	},
	"withholding during local delays": func(s *overloadSimulation) {
		for _, account := range s.subjects[:4*peer.MaxOmittedCommits] {
			account.commit(newPost())
		}
		for range 3 {
			s.directory.stopFor(2 * delivery.FreshnessTarget)
			s.write(delivery.DefaultDeliveryTimeout)
		}
		s.write(3 * delivery.DefaultDeliveryTimeout)
		if status, _ := s.engine.GetSource(s.relays[0].url); status.Reason != peer.ReasonOmittedCommits {
			s.t.Errorf("source = %+v, expected it to be demoted for %s", status, peer.ReasonOmittedCommits)
		}
	},
	"burst at the end of a judgment period": func(s *overloadSimulation) {
		var periodEnd time.Time
		s.engine.env.WithLock(func() {
			periodEnd = s.engine.peers.Sources[s.relays[0].url].Omissions.StartedAt.Add(delivery.DefaultDeliveryTimeout)
		})
		time.Sleep(time.Until(periodEnd) - virtualRoundTrip)
		for _, account := range s.subjects {
			s.publish(account.commit(newPost()))
		}
		time.Sleep(delivery.DefaultDeliveryTimeout - time.Second)
		s.expectRecovery()
	},
	"replay with damage": func(s *overloadSimulation) {
		damaged := s.subjects[:1+s.random.IntN(10)]
		for i, account := range damaged {
			if account.commit(newPost()); i%2 == 0 {
				s.publish(account.commit(newPost()))
			}
		}
		for _, account := range s.users {
			for _, event := range account.log {
				s.publish(event)
			}
			s.write(3 * virtualWriteInterval)
		}
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectStored(damaged...)
		s.expectOnlyFetched(damaged...)
	},
	"hosts that hang in exports": func(s *overloadSimulation) {
		slowHosts := make([]*mockHost, 50)
		for i := range slowHosts {
			h, handler := newMockHost(false)
			h.url, slowHosts[i] = s.network.serve(handler), h
			h.beforeRequest = func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, hostapi.MethodGetRepos) {
					time.Sleep(hostclient.StallTimeout)
				}
			}
		}
		for range repair.MaxSnapshotRequests {
			for _, h := range slowHosts {
				s.publish(s.addAccount(h).commit(newPost()))
			}
			s.write(300 * time.Millisecond)
		}
		s.write(time.Second)
		damaged := s.subjects[0]
		damaged.commit(newPost())
		s.publish(damaged.commit(newPost()))
		s.write(time.Second)
		s.expectStored(damaged)
		s.expectFreshness(delivery.FreshnessTarget)
	},
	"hosts that never answer": func(s *overloadSimulation) {
		for number := range 2 * audit.MaxListingRequests {
			s.directory.add(identity.Identity{DID: formatTestDID(number), Host: fmt.Sprint("http://localhost:", 10_000+number)})
		}
		s.write(time.Second)
		s.subjects[0].commit(newPost())
		s.write(2*DefaultAuditInterval + delivery.DefaultReorderBound)
		s.expectStored(s.subjects[0])
		if connectionCount := s.network.hangingCount.Load(); connectionCount == 0 || connectionCount > audit.MaxListingRequests {
			s.t.Errorf("%d connections are open, expected 1 to %d", connectionCount, audit.MaxListingRequests)
		}
	},
	"stalled connections": func(s *overloadSimulation) {
		for _, relay := range s.relays {
			relay.update(func() { relay.stalledCount = len(relay.cursors) })
		}
		s.write(delivery.DefaultDeliveryTimeout + 2*DefaultAuditInterval)
		s.ignoreDelays()
		s.write(5 * time.Second)
		s.expectFreshness(delivery.FreshnessTarget / 4)
	},
	"restore from an old disk with a host down": func(s *overloadSimulation) {
		repos, resumeState := make(map[ids.DID]*statetest.Repo), map[string][]byte{}
		s.sink.update(func() {
			for did, stored := range s.sink.repos {
				repos[did] = &statetest.Repo{Head: stored.Head, Records: maps.Clone(stored.Records)}
			}
			maps.Copy(resumeState, s.sink.resumeState)
		})
		s.write(s.publishBulk(s.subjects[:4], 15) + 5*time.Second)
		s.expectFreshness(delivery.FreshnessTarget)
		s.stop()
		s.sink.update(func() { s.sink.repos, s.sink.resumeState = repos, resumeState })
		down := s.hosts[s.random.IntN(2)]
		down.setDown(true)
		s.startEngine(false)
		s.waitUntilReady()
		for _, account := range s.users {
			if actual := s.engine.GetUnconfirmed().Contains(account.DID, repostate.NewHostID(account.host.url), true); actual != (account.host == down) {
				s.t.Fatalf("an account of %s has isUnconfirmed=%t while %s is down", account.host.url, actual, down.url)
			}
		}
		s.expectStored(slices.Concat(s.users, s.subjects)...)
		down.setDown(false)
		time.Sleep(2 * hostclient.MaxHostRetryDelay)
		if !s.engine.GetUnconfirmed().IsEmpty() {
			s.t.Error("accounts are unconfirmed, expected their host to confirm them")
		}
		s.expectOnlyFetched()
	},
}

func TestEngineInVirtualTime(t *testing.T) {
	t.Parallel()
	for name, runScenario := range overloadScenarios {
		for seed := range *overloadSeedCount {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { runScenario(newOverloadSimulation(t, seed)) })
			})
		}
	}
}

// The defaults of delivery.Timing: BacklogTimeout / DeliveryTimeout, and AdvanceTimeout / MinAdvance.
const maxBacklogPeriods, maxSlowdown = 12, 10
