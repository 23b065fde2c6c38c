package identity

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadIntervalFollowsTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newBarrierState(false)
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

func TestBatchedReadsReportTheIntervalOfTheirLatency(t *testing.T) {
	state := newBarrierState(true)
	var batchInterval time.Duration
	state.onStart = func(interval time.Duration) { batchInterval = interval }
	state.beginRead()
	if readInterval := state.getReadInterval(); readInterval != maxReadInterval || batchInterval != minReadInterval {
		t.Errorf("read interval = %s, batch interval = %s, expected %s and %s", readInterval, batchInterval, maxReadInterval, minReadInterval)
	}
}
