package indexer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestFillWorkersAreLimitedAfterSlowBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newFillThrottle(8)
		expectWorkerCount := func(description string, expected int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			count := 0
			for ; ; count++ {
				release, err := throttle.acquireWorker(ctx)
				if err != nil {
					break
				}
				defer release()
			}
			if count != expected {
				t.Errorf("%s: %d workers were admitted, expected %d", description, count, expected)
			}
		}
		throttle.observeBatch(slowBatchDuration - 1)
		expectWorkerCount("after a batch below slowBatchDuration", 6)
		throttle.observeBatch(slowBatchDuration)
		expectWorkerCount("after a batch of slowBatchDuration", 2)
		time.Sleep(throttlePeriod)
		expectWorkerCount("after throttlePeriod", 6)
	})
}
