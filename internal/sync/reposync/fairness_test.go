package reposync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/stream"
)

// scheduleSink makes the sink spend its time in turns of the live class, as an indexer's applier does. A record costs
// twice the engine's estimate.
func (s *overloadSimulation) scheduleSink() {
	s.sink.update(func() {
		s.recordCost = 2 * output.StoredRecordCost
		s.sink.beforeStore = func(ctx context.Context, batch *repostate.Batch) error {
			turn, err := s.engine.env.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Live, Tenant: "apply"})
			defer turn.Release()
			for index := 0; index < len(batch.Changes) && err == nil; index++ {
				err = errors.Join(s.delayBatch(ctx, &repostate.Batch{Changes: batch.Changes[index : index+1]}), turn.Yield(ctx))
			}
			return err
		}
	})
}

// startReads offers reads that need load processors. stop returns the longest time that one of them waited.
func (s *overloadSimulation) startReads(load float64) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var reads sync.WaitGroup
	var mutex sync.Mutex
	var maxDelay time.Duration
	reads.Go(func() {
		for syncutil.Sleep(ctx, time.Duration(float64(scheduler.Slice)/load), nil) == nil {
			reads.Go(func() {
				arrival := time.Now()
				turn, _ := s.engine.env.Scheduler.Acquire(context.Background(), scheduler.Key{Class: scheduler.Read})
				defer turn.Release()
				mutex.Lock()
				maxDelay = max(maxDelay, time.Since(arrival))
				mutex.Unlock()
				time.Sleep(scheduler.Slice)
			})
		}
	})
	return func() time.Duration {
		cancel()
		reads.Wait()
		return maxDelay
	}
}

// commitUpdates returns commitCount commits of opCount operations, of the accounts in turn.
func commitUpdates(accounts []*hostedRepo, commitCount, opCount int) (events []firehose.Event) {
	for number := range commitCount {
		writes := make([]repo.Write, opCount)
		for index := range writes {
			writes[index] = repotest.Put(fmt.Sprint("app.bsky.feed.post/", index), map[string]any{"number": nameCounter.Add(1)})
		}
		events = append(events, accounts[number%len(accounts)].commit(writes...))
	}
	return events
}

func TestBacklogLeavesTheProcessorToReads(t *testing.T) {
	t.Parallel()
	const recordCount, maxReadDelay = 10_000, 100 * time.Millisecond
	for _, test := range []struct {
		name    string
		seed    uint64
		opCount int
	}{{"catch-up from a Mumble relay", 1, stream.MaxLiveOps}, {"catch-up from a standard relay", 0, stream.MaxLiveOps}, {"bulk commits", 1, 40}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newOverloadSimulation(t, test.seed)
				s.scheduleSink()
				backlog := commitUpdates(s.subjects, recordCount/test.opCount, test.opCount)
				time.Sleep(2 * delivery.FreshnessTarget)
				stopReads := s.startReads(0.7)
				s.publish(backlog...)
				s.write(6 * time.Second)
				if delay := stopReads(); delay > maxReadDelay {
					t.Errorf("a read waited %s, expected at most %s", delay, maxReadDelay)
				}
				s.expectStored(s.subjects...)
				s.expectFreshness(delivery.FreshnessTarget)
				s.expectOnlyFetched()
			})
		})
	}
}

// The commits need more than the background's share.
func TestViewThatIsSaturatedWithReadsKeepsUpWithALateRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stepCount, lateStepCount, commitsPerStep = 100, 30, 90
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		defer s.startReads(1)()
		var steps [][]firehose.Event
		for number := range stepCount + lateStepCount {
			if number < stepCount {
				steps = append(steps, commitUpdates(s.subjects, commitsPerStep, stream.MaxLiveOps))
			}
			if number >= lateStepCount {
				s.publish(steps[number-lateStepCount]...)
			}
			time.Sleep(virtualWriteInterval)
		}
		time.Sleep(delivery.FreshnessTarget)
		s.expectStored(s.subjects...)
	})
}

func TestBulkCommitDoesNotWaitForAFloodOfSmallOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		spammers, user := s.subjects[:5], s.subjects[5]
		s.publish(commitUpdates(spammers, 2500, stream.MaxLiveOps)...) // The sink needs 12.5 s.
		s.write(time.Second)
		s.publish(commitUpdates([]*hostedRepo{user}, 1, stream.MaxLiveOps+1)...)
		s.write(2 * delivery.FreshnessTarget)
		s.expectStored(user)
	})
}

// A record takes 25 times the engine's estimate, as on a machine whose processors are shared.
func TestPurgeThatIsSlowToStoreLeavesTheProcessorToReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		s.sink.update(func() { s.recordCost = virtualRecordCost })
		stopReads := s.startReads(0.7)
		s.publish(commitUpdates(s.subjects, 1000, stream.MaxLiveOps+1)...)
		s.write(10 * time.Second)
		if delay := stopReads(); delay > scheduler.RequestTimeout {
			t.Errorf("reads that need 70%% of the processor waited up to %s", delay)
		}
	})
}

// startRequests offers reads that need a fraction of the processor. stop returns the fraction of them that waited longer than maxDelay.
func (s *overloadSimulation) startRequests(load float64, maxDelay time.Duration) (stop func() float64) {
	ctx, cancel := context.WithCancel(context.Background())
	var reads sync.WaitGroup
	var readCount, lateCount atomic.Int64
	reads.Go(func() {
		for syncutil.Sleep(ctx, time.Duration(float64(scheduler.Slice)/load), nil) == nil {
			reads.Go(func() {
				arrival := time.Now()
				turn, err := s.engine.env.Scheduler.Admit(context.Background(), scheduler.Key{Class: scheduler.Read})
				if readCount.Add(1); time.Since(arrival) > maxDelay {
					lateCount.Add(1)
				}
				if err == nil {
					time.Sleep(scheduler.Slice)
					turn.Release()
				}
			})
		}
	})
	return func() float64 {
		cancel()
		reads.Wait()
		return float64(lateCount.Load()) / float64(readCount.Load())
	}
}

func TestCatchUpThatIsSlowToStoreLeavesTheProcessorToReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		s.sink.update(func() { s.recordCost = virtualRecordCost })
		backlog := commitUpdates(s.subjects, 3000, 1)
		time.Sleep(delivery.DefaultDeliveryTimeout / 2)
		stopReads := s.startRequests(0.6, scheduler.RequestTimeout/2)
		s.publish(backlog...)
		s.write(30 * time.Second)
		if lateFraction := stopReads(); lateFraction > 0 {
			t.Errorf("%.1f%% of the reads waited over %s", 100*lateFraction, scheduler.RequestTimeout/2)
		}
		s.expectStored(s.subjects...)
	})
}

func TestPurgeAndRepairFinishBesideReadsThatStayLate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		defer s.startRequests(2, scheduler.RequestTimeout)()
		s.write(delivery.FreshnessTarget)
		commitUpdates(s.subjects[:2], 100, 50)
		s.publish(commitUpdates(s.subjects[2:4], 100, 50)...)
		s.write(20 * time.Second)
		s.expectStored(s.subjects...)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectOnlyFetched(s.subjects[:2]...)
	})
}

// Relays send provisional commits during an outage of the directory.
func TestCommitsThatWaitedForTheDirectoryLeaveTheProcessorToReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		accounts := slices.Clone(s.subjects)
		for len(accounts) < 2*backlog.MaxLiveCommits/(backlog.MaxLiveInputs/2) {
			account := s.addAccount(s.hosts[0])
			accounts = append(accounts, account)
			s.publish(account.log[0])
		}
		s.scheduleSink()
		s.write(delivery.DefaultDeliveryTimeout)
		s.directory.stopFor(2 * delivery.FreshnessTarget)
		s.publish(commitUpdates(accounts, 2*backlog.MaxLiveCommits, 1)...)
		time.Sleep(3 * delivery.FreshnessTarget / 2)
		s.engine.env.WithLock(func() {
			if count := s.engine.ingest.CountLiveCommits(); count > backlog.MaxLiveCommits {
				t.Errorf("%d commits will reach the sink at once, expected at most %d", count, backlog.MaxLiveCommits)
			}
		})
		s.write(delivery.DefaultDeliveryTimeout)
		s.expectStored(accounts...)
		s.expectOnlyFetched()
	})
}

// The scheduler's share for background work is a ninth of the processor.
func TestBacklogExceedsItsShareWhileNoReadIsLate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const recordCount, opCount = 20_000, 40
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		readScheduler := s.engine.env.Scheduler
		s.repeat(scheduler.TickInterval, func() { readScheduler.ObserveReadDelay(2 * scheduler.TickInterval) })
		s.publish(commitUpdates(s.subjects, recordCount/opCount, opCount)...)
		s.write(2 * recordCount * 2 * output.StoredRecordCost)
		s.expectStored(s.subjects...)
	})
}

func TestThrottledTurnDoesNotLimitALaterBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		isThrottled := func() (isThrottled bool) {
			s.engine.env.WithLock(func() { isThrottled = s.engine.backlog.IsThrottled() })
			return isThrottled
		}
		s.scheduleSink()
		stopReads := s.startReads(1.5)
		s.write(time.Second)
		s.publish(commitUpdates(s.subjects, 4, 40)...)
		s.write(delivery.FreshnessTarget)
		s.expectStored(s.subjects...)
		if stopReads(); !isThrottled() {
			t.Fatal("the backlog was not throttled beside late reads")
		}
		s.write(time.Second)
		s.publish(commitUpdates(s.subjects, 1, 40)...)
		if s.write(time.Second); isThrottled() {
			t.Error("the backlog is limited to its guaranteed work in progress, although no read waits")
		}
	})
}
