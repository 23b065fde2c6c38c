package scheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayedInputLimitsBackgroundWorkOnlyWithoutSpareProcessors(t *testing.T) {
	const processorCount, duration = 8, 2 * time.Second
	for name, test := range map[string]struct {
		idleFraction, ownProcessors float64
		isLimited                   bool
	}{
		"idle machine":      {0.5, 3, false},
		"busy machine":      {0.15, 3, true},
		"node at its limit": {0.5, 7, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := New(processorCount), time.Now()
			s.machine.ObservePollDelay(2 * Slice)
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var tasks sync.WaitGroup
			tasks.Go(func() {
				s.watchSpareProcessors(ctx, func() (processorTimes, error) {
					seconds := time.Since(start).Seconds()
					return processorTimes{idle: test.idleFraction * seconds, total: seconds, own: test.ownProcessors * seconds}, nil
				})
			})
			for range processorCount / 2 {
				tasks.Go(func() {
					for turn, err := s.Acquire(ctx, Key{Class: Bulk}); err == nil; turn, err = s.Acquire(ctx, Key{Class: Bulk}) {
						time.Sleep(Slice)
						turn.Release()
					}
				})
			}
			tasks.Wait()
			time.Sleep(2 * TickInterval) // The last tick.
			if processors := s.totals[Bulk].runTime.Seconds() / duration.Seconds(); processors < 2 != test.isLimited {
				t.Errorf("%s: background work used %.1f processors, expected isLimited=%t", name, processors, test.isLimited)
			}
		})
	}
}
