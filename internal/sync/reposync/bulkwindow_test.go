package reposync

import (
	"context"
	"testing"
	"time"
)

func TestBulkWindowFollowsTheDelayAboveTheFastestBatch(t *testing.T) {
	const baseLatency = 300 * time.Millisecond // A slow disk alone must not close the window.
	var window bulkWindow
	now := time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		name         string
		elapsed      time.Duration
		batchCount   int
		latency      time.Duration
		isStreamLate bool
		limit        int
	}{
		{"constant latency", 0, 10, baseLatency, false, maxBulkWeightInSink},
		{"at the limit", 0, 1, baseLatency + maxBatchDelay, false, maxBulkWeightInSink},
		{"above the limit", 0, 1, baseLatency + maxBatchDelay + 1, false, maxBulkWeightInSink / 2},
		{"overload in the next period", latencyPeriod + 1, 20, time.Second, false, minBulkWindow},
		{"one fast batch", 0, 1, baseLatency, false, 2 * minBulkWindow},
		{"recovery", 0, maxBulkWeightInSink / minBulkWindow, baseLatency, false, maxBulkWeightInSink},
		{"late stream", 0, 2, baseLatency, true, maxBulkWeightInSink / 4},
		{"slower disk", latencyPeriod + 1, 1, time.Second, false, maxBulkWeightInSink / 8},
		{"slower disk for two periods", latencyPeriod + 1, 1, time.Second, false, maxBulkWeightInSink/8 + minBulkWindow},
	} {
		now = now.Add(step.elapsed)
		for range step.batchCount {
			window.observeBatch(step.latency, step.isStreamLate, now)
		}
		if window.getLimit() != step.limit {
			t.Fatalf("%s: limit = %d, expected %d", step.name, window.getLimit(), step.limit)
		}
	}
}

func TestDelayedBatchReducesTheBulkWorkAheadOfLiveCommits(t *testing.T) {
	const itemWeight, itemCount = 64, 2 * maxBulkWeightInSink / 64
	e := &Engine{recordSink: memoryRecordSink{}, writerWake: newSignal(), output: outputQueues{bulkFactor: 1}}
	acknowledgeAfter := func(latency time.Duration) {
		e.acknowledge(&pendingBatch{directorySeq: -1, builtAt: time.Now().Add(-latency), wait: func(context.Context) error { return nil }})
	}
	takeBulkWeight := func() int {
		var pending pendingBatch
		e.output.takeItems(&pending)
		return pending.bulkWeight
	}
	for range itemCount {
		e.queueOutput(&outputItem{entry: &repoEntry{}, weight: itemWeight}, true)
	}
	acknowledgeAfter(time.Millisecond)
	openWeight := takeBulkWeight()
	acknowledgeAfter(time.Hour)
	if reducedWeight := takeBulkWeight(); openWeight != maxBulkBatchWeight || reducedWeight != maxBulkBatchWeight/2 {
		t.Errorf("bulk weight of a batch = %d, and %d after a delayed one, expected %d and half of that", openWeight, reducedWeight, maxBulkBatchWeight)
	}
}
