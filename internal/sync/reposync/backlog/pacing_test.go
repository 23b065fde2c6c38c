package backlog

import (
	"testing"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
)

// Each bulk commit is in progress for a whole round trip to the sink, so the window bounds a purge's rate.
func TestThrottledBackgroundWindowGrowsWithTheProcessors(t *testing.T) {
	measureWindow := func(processorCount int) int {
		environment := &env.Env{ProcessorCount: processorCount, Role: repostate.RoleView}
		d := &Backlog{env: environment, output: output.New(environment, nil, nil), isThrottled: true}
		for d.hasBackgroundCapacity() {
			d.backgroundWeight++
		}
		return d.backgroundWeight
	}
	for _, processorCount := range []int{2, 16, 32} {
		if actual, expected := measureWindow(processorCount), processorCount*measureWindow(1); actual != expected {
			t.Errorf("the window of %d processors is %d, expected %d", processorCount, actual, expected)
		}
	}
}
