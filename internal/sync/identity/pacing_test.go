package identity

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadIntervalFollowsTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newBarrierState()
		expectInterval := func(description string, expected time.Duration) {
			t.Helper()
			if actual := state.getReadInterval(); (actual - expected).Abs() > expected/100 {
				t.Errorf("%s: interval = %s, expected %s", description, actual, expected)
			}
		}
		for _, test := range []struct{ latency, expected time.Duration }{
			{0, minReadInterval}, {90 * time.Millisecond, maxReadInterval}, {time.Millisecond, latencyMultiple * time.Millisecond},
		} {
			for range 100 {
				state.completeRead(state.beginRead(), time.Now().Add(-test.latency), true)
			}
			expectInterval(test.latency.String(), test.expected)
		}
		state.beginRead()
		state.beginRead()
		expectInterval("while reads hang", maxReadInterval)
	})
}
