package parallel

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

func TestWorkersUseOnlyTheProcessorsThatAreFree(t *testing.T) {
	for readCount, expected := range map[int]int64{2: 3, 4: 1} {
		synctest.Test(t, func(t *testing.T) {
			processors := scheduler.New(4)
			for range readCount {
				turn, _ := processors.Acquire(t.Context(), scheduler.Key{Class: scheduler.Read})
				defer turn.Release()
			}
			workers := Workers{AcquireTurn: func(ctx context.Context) (scheduler.Ticket, error) {
				return processors.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk})
			}}
			var initialCount, finishedCount atomic.Int64
			start := time.Now()
			err := workers.Run(16, func(int) error {
				if time.Now().Equal(start) {
					initialCount.Add(1)
				}
				time.Sleep(time.Microsecond)
				finishedCount.Add(1)
				return nil
			})
			if err != nil || initialCount.Load() != expected || finishedCount.Load() != 16 {
				t.Errorf("beside %d reads, %d of %d tasks started at once (error %v), expected %d of 16", readCount, initialCount.Load(), finishedCount.Load(), err, expected)
			}
		})
	}
}
