package replication

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestClockReportsAPauseBeforeAndShortlyAfterItsTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := newRaftClock(40 * time.Millisecond)
		defer clock.ticker.Stop()
		expectResumed := func(moment string, expected bool) {
			if actual := clock.hasJustResumed(); actual != expected {
				t.Errorf("%s: hasJustResumed() = %v, expected %v", moment, actual, expected)
			}
		}
		expectResumed("at the start", false)
		time.Sleep(8 * time.Second)
		expectResumed("before the late tick", true)
		clock.takeTicks()
		expectResumed("after the late tick", true)
		for range minPauseDuration / clock.interval {
			time.Sleep(clock.interval)
			clock.takeTicks()
		}
		expectResumed("a second later", false)
	})
}
