package reposync

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/testing/knownissue"
)

// scheduleSink makes the sink spend its time in turns of the live class, as an indexer's applier does.
func (s *overloadSimulation) scheduleSink() {
	s.sink.update(func() {
		s.sink.beforeStore = func(ctx context.Context, batch *Batch) error {
			for index := range batch.Changes {
				turn, err := s.engine.scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Live, Tenant: "apply"})
				if err != nil {
					return err
				}
				err = s.delayBatch(ctx, &Batch{Changes: batch.Changes[index : index+1]})
				if turn.Release(); err != nil {
					return err
				}
			}
			return nil
		}
	})
}

// startReads offers reads that need a fraction of the processor. stop returns the fraction of them that waited longer than maxDelay.
func (s *overloadSimulation) startReads(load float64, maxDelay time.Duration) (stop func() float64) {
	ctx, cancel := context.WithCancel(context.Background())
	var reads sync.WaitGroup
	var readCount, lateCount atomic.Int64
	reads.Go(func() {
		for sleep(ctx, time.Duration(float64(scheduler.Slice)/load), nil) == nil {
			reads.Go(func() {
				arrival := time.Now()
				turn, err := s.engine.scheduler.Admit(context.Background(), scheduler.Key{Class: scheduler.Read})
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

// commitSmallRecords returns commitCount commits of one operation, of the accounts in turn.
func commitSmallRecords(accounts []*hostedRepo, commitCount int) (events []firehose.Event) {
	for number := range commitCount {
		events = append(events, accounts[number%len(accounts)].commit(repotest.Put("app.bsky.feed.post/a", map[string]any{"number": number})))
	}
	return events
}

func TestKnownIssueCatchUpTakesTheProcessorsOfReads(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.scheduleSink()
		backlog := commitSmallRecords(s.subjects, 3000)
		time.Sleep(defaultMaxStreamLag / 2)
		stopReads := s.startReads(0.6, scheduler.RequestTimeout/2)
		s.publish(backlog...)
		s.write(30 * time.Second)
		if lateFraction := stopReads(); lateFraction > 0 {
			violation = fmt.Errorf("%.1f%% of the reads waited over %s", 100*lateFraction, scheduler.RequestTimeout/2)
		}
		s.expectStored(s.subjects...)
	})
	knownissue.ExpectFailure(t, violation)
}

// startRelayEngine replaces the view's engine by a relay's, which follows the first host.
func (s *overloadSimulation) startRelayEngine(bufferBytes int64) {
	s.stop()
	node := s.network.newNode()
	node.Memory, s.sink = scheduler.NewBudget(bufferBytes), newMemorySink(false)
	engine, err := NewEngine(node, Config{Mirror: &identity.Mirror{}, Metrics: NewMetrics(node), Slots: ids.AllSlots}, s.sink)
	if err != nil {
		s.t.Fatal(err)
	}
	engine.SetHost(s.hosts[0].url, HostPolicy{})
	s.runEngine(node, engine)
	s.waitUntilReady()
}

func TestKnownIssueRelayDelaysAHostBehindOneAccountsBacklog(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const bufferBytes = 24 << 20
		s := newOverloadSimulation(t, 0)
		s.startRelayEngine(bufferBytes)
		s.network.bytesPerSecond.Store(1 << 30)
		defer s.pauseSink()()
		spammer, user := s.subjects[0], s.users[0]
		isVerifiedBehind := func(backlogBytes int) (isVerified bool) {
			s.hosts[0].stream.publish(append(spammer.commitLargeRecords(backlogBytes), user.commit(newPost()))...)
			time.Sleep(freshnessTarget)
			s.engine.withLock(func() { isVerified = s.engine.peekHead(user.DID).Commit == user.Head.CID })
			return isVerified
		}
		if !isVerifiedBehind(bufferBytes / 8) {
			t.Fatal("a commit waits behind a backlog that fits in the memory budget")
		}
		if !isVerifiedBehind(bufferBytes) {
			violation = fmt.Errorf("a commit waits over %s behind %d bytes of another account", freshnessTarget, bufferBytes)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
