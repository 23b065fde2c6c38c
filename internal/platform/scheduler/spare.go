package scheduler

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// A virtual machine whose hypervisor is busy delays input although its processors are idle. Limiting background work
// helps no read then, and makes a purge lag. See journal/measurements/purge-at-full-size.md.
const (
	// spareInterval is ten ticks of the kernel's counters.
	spareInterval = 100 * time.Millisecond
	// minSpareFraction of the machine, and of the node's own processors, must have been idle.
	minSpareFraction = 0.2
)

// processorTimes are counters in seconds.
type processorTimes struct {
	idle, total float64 // Of the processors that the process may run on.
	own         float64 // Used by the process.
}

// hasSpareProcessors takes the counters at the end of an interval, and at its start.
func (t processorTimes) hasSpareProcessors(start processorTimes, elapsed time.Duration, processorCount int) bool {
	return t.idle-start.idle > minSpareFraction*(t.total-start.total) && t.own-start.own < (1-minSpareFraction)*elapsed.Seconds()*float64(processorCount)
}

// watchSpareProcessors reads the counters only while background work meets delayed input.
func (s *Scheduler) watchSpareProcessors(ctx context.Context, readTimes func() (processorTimes, error)) {
	for {
		select {
		case <-s.congested:
		case <-ctx.Done():
			return
		}
		start, err := readTimes()
		for startedAt, isNeeded := time.Now(), err == nil; isNeeded && syncutil.Sleep(ctx, spareInterval, nil) == nil; {
			times, err := readTimes()
			select {
			case <-s.congested:
				isNeeded = err == nil
			default:
				isNeeded = false
			}
			s.mu.Lock()
			s.machine.hasSpareProcessors = isNeeded && times.hasSpareProcessors(start, time.Since(startedAt), s.machine.processorCount)
			s.startWaiters(time.Since(s.origin))
			s.mu.Unlock()
			start, startedAt = times, time.Now()
		}
	}
}
