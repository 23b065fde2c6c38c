package delivery

import (
	"testing"
	"time"
)

func TestDeadlineExpiresUnderAnyLoadUnlessTheNodeIsSuspendedOrPaused(t *testing.T) {
	const interval = 250 * time.Millisecond
	timeout := testTiming.BacklogTimeout
	for name, test := range map[string]struct {
		load               Load
		interval, duration time.Duration // Of the samples with load. Normal ones follow.
		expected           time.Duration
	}{
		"normal":           {LoadNormal, interval, 0, timeout},
		"endless overload": {LoadOverloaded, interval, 24 * time.Hour, OverloadSlowdown * timeout},
		"brief overload":   {LoadOverloaded, interval, OverloadSlowdown * time.Second, timeout + (OverloadSlowdown-1)*time.Second},
		"suspension":       {LoadSuspended, interval, time.Hour, time.Hour + timeout},
		"pause":            {LoadNormal, time.Hour, time.Hour, time.Hour + timeout - maxSampleGap},
	} {
		var deadline Deadline
		now := createdAt
		deadline.Advance(&testTiming, LoadNormal, now)
		for !deadline.HasExpired(createdAt.Add(-time.Hour)) {
			load, gap := LoadNormal, interval
			if now.Sub(createdAt) < test.duration {
				load, gap = test.load, test.interval
			}
			now = now.Add(gap)
			deadline.Advance(&testTiming, load, now)
		}
		if actual := now.Sub(createdAt); (actual-test.expected).Abs() > 2*interval || deadline.HasExpired(now.Add(-timeout/2)) {
			t.Errorf("%s: the wait expired after %s, expected %s, and no later wait", name, actual, test.expected)
		}
	}
}
