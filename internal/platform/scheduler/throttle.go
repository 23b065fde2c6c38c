package scheduler

import (
	"context"
	"time"
)

// pausePerBusyTime limits background work that runs in the live class to a third of the time. That class has two thirds
// of the processors beside saturated reads, so the work gets about the background's fifth.
const pausePerBusyTime = 2

// IsThrottled reports whether the turn's class was limited to its guaranteed share when the turn began. Work that
// costs more after its turn than during it should then have little in progress.
func (t *Ticket) IsThrottled() bool { return t.grant.usesCredit }

// HasLateReads reports whether a read or a fill has just waited longer than readLatencyTarget for a processor.
func (s *Scheduler) HasLateReads() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.origin) < s.lateReadsUntil
}

// HasPromptReads reports whether no read or fill has waited over MaxPollDelay for a processor within stallThreshold,
// which covers the work that storage has yet to do.
func (s *Scheduler) HasPromptReads() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.origin) >= s.delayedReadsUntil
}

// observeWait takes the time for which work of class waited. It requires s.mu.
func (s *Scheduler) observeWait(class Class, waitTime, now time.Duration) {
	if class == Read {
		s.machine.ObserveReadDelay(waitTime)
	}
	if class == Fill && waitTime > Slice {
		s.lateFillsUntil = now + stallThreshold
	}
	if class <= Fill && waitTime > MaxPollDelay {
		s.delayedReadsUntil = now + stallThreshold
	}
	if class <= Fill && waitTime > readLatencyTarget {
		s.lateReadsUntil = now + readLatencyTarget
	}
}

// PauseForLateReads blocks while HasLateReads, for a limited time. It is for background work whose cost no turn of its class
// has measured, and which has been in progress for busyTime.
func (s *Scheduler) PauseForLateReads(ctx context.Context, busyTime time.Duration) {
	deadline := time.Now().Add(min(pausePerBusyTime*busyTime, RequestTimeout))
	for ctx.Err() == nil && s.HasLateReads() && time.Now().Before(deadline) {
		time.Sleep(min(TickInterval, time.Until(deadline)))
	}
}
