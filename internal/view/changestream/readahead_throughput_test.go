package changestream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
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

func TestKnownIssueStreamFallsBehindAtPeakLoadWithHighIndexerLatency(t *testing.T) {
	// Under any scheduling, a call of 140 ms checks at most 104 batches (maxQueuedBytes), while 140 arrive.
	var violation error
	if delay := measureFinalDelay(t, 140*time.Millisecond); delay > 2*time.Second {
		violation = fmt.Errorf("delay of the last change = %s, expected at most 2s", delay)
	}
	knownissue.ExpectFailure(t, violation)
}
