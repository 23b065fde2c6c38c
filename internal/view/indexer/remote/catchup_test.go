package remote

import (
	"testing"
	"time"
)

func TestSourceRetiresUnderContinuousWritesOnlyAtABoundedLag(t *testing.T) {
	const pollInterval, maxPollCount = 100 * time.Millisecond, 10_000
	for _, testCase := range []struct {
		name string
		// getLag returns the successors' lag in polls. The source's offset rises by one at each poll.
		getLag         func(pollIndex int64) int64
		expectsRetired bool
		maxFinalLag    int64
	}{
		{"no lag", func(int64) int64 { return 0 }, true, 0},
		{"constant lag of several polls", func(int64) int64 { return 8 }, true, 8},
		{"falling lag", func(pollIndex int64) int64 { return max(0, 400-pollIndex/2) }, true, 3},
		{"constant lag above the limit", func(int64) int64 { return 80 }, false, 0},
		{"incomplete copy", func(pollIndex int64) int64 { return 1000 + pollIndex + 1 }, false, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var state catchUp
			isRetired, lag, startedAt := false, int64(0), time.Now()
			for pollIndex := int64(0); pollIndex < maxPollCount && !isRetired; pollIndex++ {
				lag = testCase.getLag(pollIndex)
				isRetired = state.observeOffsets(1000+pollIndex-lag, 1000+pollIndex, startedAt.Add(time.Duration(pollIndex)*pollInterval))
			}
			if isRetired != testCase.expectsRetired || isRetired && lag > testCase.maxFinalLag {
				t.Errorf("isRetired=%t at lag=%d, expected %t and a lag of at most %d", isRetired, lag, testCase.expectsRetired, testCase.maxFinalLag)
			}
		})
	}
}

func TestHandoverReportsALagAboveItsLimit(t *testing.T) {
	var state catchUp
	startedAt := time.Now()
	for _, elapsed := range []time.Duration{0, maxHandoverLag, maxHandoverLag + time.Second} {
		state.observeOffsets(1, 1000, startedAt.Add(elapsed))
		if warning := state.describeLag(startedAt.Add(elapsed)); (warning != "") != (elapsed > maxHandoverLag) {
			t.Errorf("after %v the warning is %q, expected one only above %v", elapsed, warning, maxHandoverLag)
		}
	}
}

func TestHandoverFailsOnlyIfTheSuccessorsDoNotGainOnTheSource(t *testing.T) {
	const sourceOffset, minuteCount = 1 << 30, 60
	for _, testCase := range []struct {
		name         string
		getLag       func(minute int64) int64
		expectsError bool
	}{
		{"growing lag", func(minute int64) int64 { return 1000 * minute }, true},
		{"constant lag", func(int64) int64 { return 1000 }, true},
		{"lag that falls and then grows", func(minute int64) int64 { return 1000 + max(minute-25, 25-minute) }, true},
		{"falling lag with bursts", func(minute int64) int64 { return 1000 - minute + minute%10*100 }, false},
		{"incomplete copy", func(int64) int64 { return sourceOffset + 1 }, false},
	} {
		var progress lagProgress
		var err error
		startedAt := time.Now()
		for minute := int64(0); minute < minuteCount && err == nil; minute++ {
			err = progress.checkOffsets(sourceOffset-testCase.getLag(minute), sourceOffset, startedAt.Add(time.Duration(minute)*time.Minute))
		}
		if (err != nil) != testCase.expectsError {
			t.Errorf("%s: error = %v, expectsError=%t", testCase.name, err, testCase.expectsError)
		}
	}
}
