package daemon

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTicksOfDifferentIntervalsCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{startedAt: time.Now()}
		time.Sleep(700 * time.Millisecond)
		short, long := node.AfterTick(time.Second/2), node.AfterTick(time.Second)
		for index, ticks := range []<-chan time.Time{short, long} {
			if elapsed := (<-ticks).Sub(node.startedAt); elapsed != time.Second {
				t.Errorf("tick %d came %v after the start, expected 1s", index, elapsed)
			}
		}
		if elapsed := (<-node.AfterTick(time.Second)).Sub(node.startedAt); elapsed != 2*time.Second {
			t.Errorf("the next tick came %v after the start, expected 2s", elapsed)
		}
	})
}
