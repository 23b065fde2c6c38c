package state

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestArchiveCountsAsSucceedingOnlyBetweenARecentSuccessAndAPendingCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var activity archiveActivity
		for index, step := range []struct {
			run      func()
			expected bool
		}{
			{activity.begin, false},
			{func() { activity.end(true) }, false},
			{activity.begin, true},
			{func() { time.Sleep(maxArchiveSuccessAge) }, false},
			{activity.begin, false},
			{func() { activity.end(true) }, true},
			{activity.begin, true},
			{func() { activity.end(false) }, false},
		} {
			if step.run(); activity.isSucceeding() != step.expected {
				t.Errorf("isSucceeding() = %t after step %d, expected %t", !step.expected, index, step.expected)
			}
		}
	})
}
