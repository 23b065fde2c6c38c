package reposync

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/knownissue"
)

// smallDisk reports a constant amount of free space.
type smallDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes, TotalBytes: 8 << 30}, nil
}

func withFreeSpace(availableBytes uint64) func(*overloadSimulation) {
	return func(s *overloadSimulation) { s.filesystem = smallDisk{s.filesystem, availableBytes} }
}

func TestSpoolTakesHalfOfASmallDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		availableBytes uint64
		isSpooled      bool
	}{"5 GB": {5e9, true}, "1.2 GB": {12e8, true}, "just above the floor": {9e8, false}} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := newOverloadSimulation(t, 1, withFreeSpace(test.availableBytes))
			s.network.bytesPerSecond.Store(1 << 30)
			_, drainTime := s.publishBeyondThePrefetchWindow(s.subjects[:4])
			s.expireFrames(3 * delivery.FreshnessTarget)
			if usedBytes := s.engine.backlog.GetSpoolBytes(); (usedBytes > 0) != test.isSpooled {
				t.Errorf("the spool has %d bytes, expected isSpooled=%t", usedBytes, test.isSpooled)
			}
			s.write(2 * drainTime)
			if s.expectStored(s.subjects...); test.isSpooled {
				s.expectOnlyFetched()
			}
			s.expectRecovery()
		})
	}
}

// publishLargeCommits publishes commitCount bulk commits of 256 KiB for each account.
func (s *overloadSimulation) publishLargeCommits(accounts []*hostedRepo, commitCount int) (drainTime time.Duration) {
	for number := range commitCount {
		for _, account := range accounts {
			writes := newBulkWrites(number)
			writes[0] = repotest.Put("app.bsky.feed.post/large", map[string]any{"text": strings.Repeat("x", 256<<10), "number": number})
			s.publish(account.commit(writes...))
		}
	}
	return time.Duration(len(accounts)*commitCount*(1+firehose.MaxOps)) * virtualRecordCost
}

// In the fair order, the first accounts would finish only with the others.
func TestExpiringFramesGoFirstWithoutASpool(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1, withFreeSpace(9e8))
		s.network.bytesPerSecond.Store(1 << 30)
		s.directory.stopFor(3 * delivery.FreshnessTarget)
		firstTime := s.publishLargeCommits(s.subjects[:12], 12)
		for _, relay := range s.relays {
			relay.update(func() { relay.expiringSeq = int64(len(relay.frames)) })
		}
		secondTime := s.publishLargeCommits(s.subjects[12:], 12)
		s.write(firstTime + secondTime/3)
		for _, relay := range s.relays {
			relay.update(func() { relay.trimmedSeq = relay.expiringSeq })
		}
		s.write(2 * secondTime)
		s.expectStored(s.subjects...)
		s.expectOnlyFetched()
	})
}

func TestTrimmedFramesCostOnlyTheirAccountsAndDemoteNoRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.network.bytesPerSecond.Store(1 << 30)
		s.hasFullDisk.Store(true)
		trimmed, retained := s.subjects[:20], s.subjects[20:]
		drainTime := s.publishLargeCommits(trimmed, 10)
		trimmedSeq := s.relays[0].getLastSeq()
		drainTime += s.publishLargeCommits(retained, 10)
		s.write(2 * delivery.FreshnessTarget)
		for _, relay := range s.relays {
			relay.update(func() { relay.trimmedSeq = trimmedSeq })
		}
		s.write(2 * drainTime)
		s.expectStored(s.subjects...)
		for _, account := range slices.Concat(retained, s.users) {
			if commitCount, exportCount := account.getFetchCounts(); commitCount+exportCount > 0 {
				t.Fatalf("%d fetches of commits and %d of exports for a repository whose frames were retained", commitCount, exportCount)
			}
		}
		s.expectRecovery()
	})
}

// The listing that names the commits is answered only after their frames have been discarded.
func TestRelayIsNotDemotedForCommitsThatTheViewHasDiscarded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		for _, relay := range s.relays {
			relay.update(func() { relay.trimmedSeq = int64(len(relay.frames) + 10) })
		}
		s.publishBulk(s.subjects[:10], 1)
		s.expectRecovery()
		s.expectRecovery()
		s.expectStored(s.subjects...)
	})
}

func TestLateOrdinaryCommitsAreCopiedBeforeTheyAreTrimmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1, func(s *overloadSimulation) { s.recordCost = 5 * virtualRecordCost })
		s.network.bytesPerSecond.Store(1 << 30)
		const recordBytes = 16 << 10
		var late []firehose.Event
		for number := range 3 * backlog.MaxPrefetchedBytes / recordBytes {
			post := repotest.Put("app.bsky.feed.post/large", map[string]any{"text": strings.Repeat("x", recordBytes), "number": number})
			late = append(late, s.subjects[number%len(s.subjects)].commit(post))
		}
		time.Sleep(2 * stream.MaxLiveAge)
		s.publish(late...)
		s.expireFrames(2 * delivery.FreshnessTarget)
		s.write(time.Minute)
		s.expectStored(s.subjects...)
		s.expectOnlyFetched()
	})
}

func TestNewAccountWhoseFirstCommitIsLateIsNotExported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		takeHeld := s.holdEvents()
		account := s.addAccount(s.hosts[0])
		s.subjects = append(s.subjects, account)
		s.publish(&firehose.Account{DID: account.DID, Active: true, Time: account.log[0].Time})
		s.relay(account.log[0], account.commit(newPost()))
		s.write(2 * delivery.FreshnessTarget)
		s.publish(takeHeld()...)
		s.write(delivery.FreshnessTarget)
		s.expectStored(account)
		s.expectOnlyFetched()
	})
}

// The relays deliver nothing of one host, and current commits of another that keep the engine overloaded.
func TestOverloadDoesNotPostponeTheRepairOfACommitThatTheStreamsHaveOvertaken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		s.stop()
		s.recordCost = 50 * virtualRecordCost
		s.startEngine(true)
		s.waitUntilReady()
		withheld, flooding := s.subjects[0], s.subjects[1]
		s.publishBulk([]*hostedRepo{flooding}, 30)
		s.feignLocalDelay()
		s.repeat(time.Second, func() { s.publish(flooding.commit(newPost())) })
		withheld.commit(newPost())
		time.Sleep(maxWaitTime)
		if commitCount, _ := withheld.getFetchCounts(); commitCount != 1 {
			t.Errorf("the withheld commit was fetched %d times, expected once", commitCount)
		}
	})
}

// A relay's provisional commits can overtake older ones of their account, which then wait behind the engine's backlog.
func TestGapThatDeferredCommitsCloseIsNotRepaired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		account := s.subjects[0]
		drainTime := s.publishBulk(s.subjects[1:], 2)
		first, second, third := account.commit(newBulkWrites(0)...), account.commit(newPost()), account.commit(newBulkWrites(1)...)
		s.publish(second, third, first)
		s.write(2 * drainTime)
		s.expectStored(s.subjects...)
		s.expectOnlyFetched()
	})
}

func TestGapBeforeAProvisionalCommitWaitsForTheRelaysLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		late, withheld := s.subjects[0], s.subjects[1]
		overtaken := late.commit(newPost())
		withheld.commit(newPost())
		for _, event := range []firehose.Event{late.commit(newPost()), withheld.commit(newPost())} {
			for _, relay := range s.relays {
				relay.update(func() {
					previous, _ := firehose.Peek(relay.frames[len(relay.frames)-1])
					frame, _ := firehose.AppendWithSeq(nil, event.Append(nil), previous.Seq)
					relay.frames = append(relay.frames, frame)
				})
			}
		}
		s.write(delivery.FreshnessTarget)
		s.publish(overtaken)
		s.write(2 * delivery.DefaultDeliveryTimeout)
		s.expectStored(late, withheld)
		s.expectOnlyFetched(withheld)
	})
}

// The relays deliver current commits, and the older ones of one further account each second.
func TestAccountThatARelaysCatchUpHasNotReachedIsNotFetched(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		withheld := s.subjects[0]
		withheld.commit(newPost())
		var late []firehose.Event
		for _, account := range s.subjects[1:] {
			late = append(late, account.commit(newPost()))
		}
		s.write(delivery.FreshnessTarget)
		for _, event := range late {
			s.publish(event)
			s.write(time.Second / 2)
		}
		s.write(delivery.DefaultDeliveryTimeout)
		s.expectStored(s.subjects...)
		s.expectOnlyFetched(withheld)
	})
}

// The forged announcements have a lower revision than the other relay's last commit.
func TestRelayThatCallsForgedFramesTrimmedDelaysNoAccount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		account, liar, honest := s.subjects[0], s.relays[0], s.relays[1]
		liar.fetchDelay.Store(int64(stream.MaxLiveAge))
		liar.update(func() { liar.trimmedSeq = math.MaxInt64 })
		honest.fetchDelay.Store(int64(2 * stream.MaxLiveAge))
		s.relay = honest.publish
		s.relay(account.commit(newBulkWrites(0)...))
		s.write(2 * virtualWriteInterval)
		// Each fills a request, so the others grow old.
		forged := account.clone().Apply(repotest.Put("app.bsky.feed.post/large", map[string]any{"text": strings.Repeat("x", 900<<10)}))
		liar.publish(slices.Repeat([]firehose.Event{forged}, 40)...)
		s.write(virtualWriteInterval)
		s.relay(account.commit(newBulkWrites(1)...))
		s.write(2 * delivery.FreshnessTarget)
		s.expectStored(account)
	})
}

// startFlood overloads the engine with commits that are older than one which the relays withhold.
func startFlood(t *testing.T) (s *overloadSimulation, withheld *hostedRepo) {
	s = newOverloadSimulation(t, 0)
	s.stop()
	s.recordCost = 50 * virtualRecordCost
	s.startEngine(true)
	s.waitUntilReady()
	s.publishBulk(s.subjects[1:4], 10)
	s.subjects[0].commit(newPost())
	return s, s.subjects[0]
}

func TestBurstsOfOlderCommitsDoNotPostponeARepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const burstInterval = delivery.DefaultDeliveryTimeout / 2
		s, withheld := startFlood(t)
		engine := s.engine
		s.repeat(burstInterval, func() { engine.env.WithLock(func() { engine.peers.RecordLocalDelay(time.Now()) }) })
		time.Sleep(maxWaitTime + maxWaitTime/burstInterval*2*env.TickInterval)
		if commitCount, _ := withheld.getFetchCounts(); commitCount != 1 {
			t.Errorf("the withheld commit was fetched %d times, expected once", commitCount)
		}
	})
}

// The engine's inputs are those of TestOverloadedEngineFetchesNothingThatItsRelaysHaveYetToDeliver, but the commit never arrives.
func TestKnownIssueFloodThatSaturatesTheReaderPostponesARepair(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		s, withheld := startFlood(t)
		s.feignLocalDelay()
		time.Sleep(maxWaitTime)
		if commitCount, _ := withheld.getFetchCounts(); commitCount == 0 {
			violation = fmt.Errorf("the withheld commit was not fetched within %s", maxWaitTime)
		}
		time.Sleep((delivery.OverloadSlowdown - 1) * maxWaitTime)
		if commitCount, _ := withheld.getFetchCounts(); commitCount != 1 {
			t.Errorf("the withheld commit was fetched %d times within %s, expected once", commitCount, delivery.OverloadSlowdown*maxWaitTime)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
