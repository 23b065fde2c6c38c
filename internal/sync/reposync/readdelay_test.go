package reposync

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/knownissue"
)

// runtimeProcessor is one processor of the Go runtime: goroutines get it in order of arrival, and keep it until they
// finish or are preempted. A read takes no turn of the scheduler, and waits only here.
type runtimeProcessor chan struct{}

// run returns how long the work waited before it started.
func (p runtimeProcessor) run(cost time.Duration) (delay time.Duration) {
	const preemptionInterval = 10 * time.Millisecond
	arrival := time.Now()
	for remaining := cost; remaining > 0; remaining -= preemptionInterval {
		if p <- struct{}{}; remaining == cost {
			delay = time.Since(arrival)
		}
		time.Sleep(min(remaining, preemptionInterval))
		<-p
	}
	return delay
}

// storeOnProcessor divides the cost of each batch among an indexer's three tenants of the live class.
func (s *overloadSimulation) storeOnProcessor(processor runtimeProcessor) {
	tenants := []string{"apply", "feed", "compaction"}
	s.sink.update(func() {
		s.sink.beforeStore = func(ctx context.Context, batch *repostate.Batch) error {
			var cost time.Duration
			for _, change := range batch.Changes {
				cost += time.Duration(1+len(change.Ops)) * virtualRecordCost
			}
			var tasks sync.WaitGroup
			failures := make([]error, len(tenants))
			for index, tenant := range tenants {
				tasks.Go(func() {
					turn, err := s.engine.env.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Live, Tenant: tenant})
					defer turn.Release()
					if failures[index] = err; err == nil {
						processor.run(cost / time.Duration(len(tenants)))
					}
				})
			}
			tasks.Wait()
			return errors.Join(failures...)
		}
	})
}

// startGatedReads offers reads that need a fraction of processor, and reports their delays as a readgate.Gate does.
// stop returns the fraction of them that waited longer than maxDelay.
func (s *overloadSimulation) startGatedReads(processor runtimeProcessor, load float64, maxDelay time.Duration) (stop func() float64) {
	ctx, cancel := context.WithCancel(context.Background())
	var reads sync.WaitGroup
	var readCount, lateCount atomic.Int64
	reads.Go(func() {
		for syncutil.Sleep(ctx, time.Duration(float64(scheduler.Slice)/load), nil) == nil {
			reads.Go(func() {
				delay := processor.run(scheduler.Slice)
				s.engine.env.Scheduler.ObserveReadDelay(delay)
				if readCount.Add(1); delay > maxDelay {
					lateCount.Add(1)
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

// The limit is the 20 ms of purge-random.yaml. Reads and the purge together need more than the processor.
func TestKnownIssuePurgeThatFillsTheProcessorDelaysReads(t *testing.T) {
	t.Parallel()
	const maxDelay = 20 * time.Millisecond
	var violation error
	synctest.Test(t, func(t *testing.T) {
		s, processor := newOverloadSimulation(t, 1), make(runtimeProcessor, 1)
		s.storeOnProcessor(processor)
		measureLateFraction := func(commitCount int) float64 {
			stopReads := s.startGatedReads(processor, 0.7, maxDelay)
			s.publish(commitUpdates(s.subjects, commitCount, stream.MaxLiveOps+1)...)
			s.write(10 * time.Second)
			return stopReads()
		}
		if lateFraction := measureLateFraction(0); lateFraction > 0 {
			t.Fatalf("%.1f%% of the reads were late without a purge, expected none", 100*lateFraction)
		}
		if lateFraction := measureLateFraction(1000); lateFraction > 0.01 {
			violation = fmt.Errorf("%.1f%% of the reads waited over %s, expected at most 1%%", 100*lateFraction, maxDelay)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
