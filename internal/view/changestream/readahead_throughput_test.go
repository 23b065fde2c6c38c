package changestream

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// peakLoadPartition has 8,000 records of 1,000 bytes a second, and a round trip of roundTripTime plus extraLatency.
type peakLoadPartition struct {
	*highLatencyPartition
	extraLatency time.Duration
}

func (p peakLoadPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	const recordsPerChange = 8
	value := make([]byte, 1000)
	return p.highLatencyPartition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		change := &batch.Changes[0]
		change.Records = slices.Grow(change.Records, recordsPerChange)[:recordsPerChange]
		for index := range change.Records {
			change.Records[index].Value = value
		}
		return apply(batch)
	})
}

func (p peakLoadPartition) FindTakedowns(ctx context.Context, subjects []repostore.Takedown) (repostore.FoundTakedowns, error) {
	time.Sleep(p.extraLatency)
	return p.highLatencyPartition.FindTakedowns(ctx, subjects)
}

// measureFinalDelay returns the delay, in virtual time, of the last change of a stream that stalls for 3 s at offset 100.
func measureFinalDelay(t *testing.T, latency time.Duration) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := peakLoadPartition{&highLatencyPartition{startTime: time.Now(), takedownOffset: 100 * batchCount}, latency - roundTripTime}
		barrier := func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil }
		err := redactedPartition{delayedPartition: delayedPartition{p, barrier}}.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
			if batch.Changes[0].Offset == 100 {
				time.Sleep(3 * time.Second)
			}
			delay = time.Since(p.getChangeTime(batch.Changes[0].Offset))
			return nil
		})
		if !errors.Is(err, io.EOF) {
			t.Fatalf("error = %v, expected EOF", err)
		}
	})
	return delay
}

func TestStreamCatchesUpAtPeakLoadWithHighIndexerLatency(t *testing.T) {
	// baseQueuedBytes are 104 batches, and 140 arrive during a call.
	if delay := measureFinalDelay(t, 140*time.Millisecond); delay > 2*time.Second {
		t.Errorf("delay of the last change = %s, expected at most 2s", delay)
	}
}

// countingPartition counts the bytes that its streams have read.
type countingPartition struct {
	peakLoadPartition
	byteCount atomic.Int64
}

func (p *countingPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return p.peakLoadPartition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		p.byteCount.Add(estimateBatchBytes(&batch))
		return apply(batch)
	})
}

// replayBacklog reads batchCount changes that precede the stream. It stops with a full queue, and checks that sharedBudget is released.
func replayBacklog(t *testing.T, latency time.Duration, freeSharedBytes int64, visit func(*countingPartition, *viewstate.ChangeBatch)) {
	if !sharedBudget.TryAcquire(maxSharedBytes - freeSharedBytes) {
		t.Fatal("sharedBudget is in use before the stream")
	}
	defer sharedBudget.Release(maxSharedBytes - freeSharedBytes)
	synctest.Test(t, func(t *testing.T) {
		source := &highLatencyPartition{startTime: time.Now().Add(-2 * batchCount * batchInterval), takedownOffset: 100 * batchCount}
		p := &countingPartition{peakLoadPartition: peakLoadPartition{source, latency - roundTripTime}}
		barrier := func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil }
		err := redactedPartition{delayedPartition: delayedPartition{p, barrier}}.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
			if visit(p, &batch); batch.Changes[0].Offset == batchCount/2 {
				synctest.Wait()
				return io.ErrClosedPipe
			}
			return nil
		})
		if !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("error = %v, expected %v", err, io.ErrClosedPipe)
		}
	})
	if !sharedBudget.TryAcquire(freeSharedBytes) {
		t.Fatal("sharedBudget is in use after the stream")
	}
	sharedBudget.Release(freeSharedBytes)
}

func TestReadAheadIsBounded(t *testing.T) {
	for _, testCase := range []struct {
		latency                     time.Duration
		freeSharedBytes, limitBytes int64
	}{
		{roundTripTime, maxSharedBytes, 3 << 20},
		{500 * time.Millisecond, maxSharedBytes, maxQueuedBytes},
		{500 * time.Millisecond, 0, baseQueuedBytes},
	} {
		replayBacklog(t, testCase.latency, testCase.freeSharedBytes, func(p *countingPartition, batch *viewstate.ChangeBatch) {
			if queuedBytes := p.byteCount.Add(-estimateBatchBytes(batch)); queuedBytes > testCase.limitBytes && !t.Failed() {
				t.Errorf("%+v: queuedBytes = %d", testCase, queuedBytes)
			}
		})
	}
}

func TestTakedownDuringAStallAppliesToQueuedChanges(t *testing.T) {
	const stallOffset = 500
	var visibleBytes int64
	replayBacklog(t, 500*time.Millisecond, maxSharedBytes, func(p *countingPartition, batch *viewstate.ChangeBatch) {
		if change := &batch.Changes[0]; change.Offset == stallOffset {
			synctest.Wait()
			p.takedownOffset = batchCount + 1
			time.Sleep(2 * maxLiveChangeAge)
		} else if change.Offset > stallOffset && !change.HasLaterTakedown {
			visibleBytes += estimateBatchBytes(batch)
		}
	})
	if visibleBytes > baseQueuedBytes {
		t.Errorf("visibleBytes after the takedown = %d, expected at most %d", visibleBytes, baseQueuedBytes)
	}
}

// takenDownPartition has taken down every subject.
type takenDownPartition struct{ viewstate.Partition }

func (takenDownPartition) FindTakedowns(_ context.Context, subjects []repostore.Takedown) (repostore.FoundTakedowns, error) {
	time.Sleep(roundTripTime)
	return repostore.FoundTakedowns{Offset: int64(len(subjects)), Subjects: subjects}, nil
}

func TestCheckOfManySubjectsTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, subjects := redactedPartition{delayedPartition: delayedPartition{Partition: takenDownPartition{}}}, make([]repostore.Takedown, 5*maxSubjectsPerCall+1)
		startTime := time.Now()
		found, _, err := p.findTakedowns(t.Context(), subjects)
		if duration := time.Since(startTime); err != nil || duration != roundTripTime || len(found.Subjects) != len(subjects) || found.Offset != maxSubjectsPerCall {
			t.Errorf("found %d of %d subjects at offset %d in %s, with error %v", len(found.Subjects), len(subjects), found.Offset, duration, err)
		}
	})
}
