package scheduler

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowTransfersLeaveHalfOfAStallPoolToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8
		pool, abortedCount := NewStallPool(capacity), 0
		for range capacity {
			slow := pool.Begin(func() { abortedCount++ })
			slow.Update(1, 0)
			time.Sleep(minProtectedAge)
			slow.Update(1, progressStepBytes)
		}
		for range capacity / 2 {
			pool.Begin(func() { t.Error("a new transfer was aborted") }).Update(1, 0)
		}
		if abortedCount != capacity/2 {
			t.Errorf("%d slow transfers were aborted, expected %d", abortedCount, capacity/2)
		}
	})
}

func TestStallPoolAbortsStalledTransfersBeforeProgressingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, stalledCount = 8, 3
		pool, abortedCount := NewStallPool(capacity), 0
		for range stalledCount {
			pool.Begin(func() { abortedCount++ }).Update(1, 0)
		}
		progressing := pool.Begin(func() { t.Error("the progressing transfer was aborted") })
		for step := range int64(capacity) {
			progressing.Update(step+1, step*progressStepBytes)
			time.Sleep(minProtectedAge)
		}
		if abortedCount != stalledCount {
			t.Errorf("%d stalled transfers were aborted, expected %d", abortedCount, stalledCount)
		}
	})
}
