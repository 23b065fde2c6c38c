package scheduler

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPrioritizedCommitsNeedNoCreditForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		s.probe.isOutstanding = true // Input stays unread, and no tick adds credit.
		time.Sleep(2 * MaxPollDelay)
		expectStart := func(phase string, class Class, expected bool) {
			t.Helper()
			ticket, isAcquired := s.TryAcquire(Key{Class: class})
			if ticket.Release(); isAcquired != expected {
				t.Errorf("%s: class %s: isAcquired = %t, expected %t", phase, class, isAcquired, expected)
			}
		}
		expectStart("before PrioritizeCommits", Live, false)
		s.PrioritizeCommits()
		for class := range classCount {
			expectStart("after PrioritizeCommits", class, class == Live)
		}
		time.Sleep(stallThreshold)
		expectStart("after stallThreshold", Live, false)
	})
}
