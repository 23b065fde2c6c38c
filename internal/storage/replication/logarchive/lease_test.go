package logarchive

import (
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/activetime/pausetest"
)

func TestPauseOfTheProcessDoesNotCountTowardALease(t *testing.T) {
	const pauseDuration = 2 * time.Second
	log := New(nil, Options{PollInterval: 500 * time.Millisecond}, time.Now)
	startedAt := time.Now()
	var wait sync.WaitGroup
	wait.Go(func() {
		if err := log.waitForLeaseDuration(t.Context()); err != nil {
			t.Error(err)
		}
	})
	pausetest.PauseProcess(t, pauseDuration)
	wait.Wait()
	if elapsed, minimum := time.Since(startedAt), pauseDuration+log.GetLeaseDuration()/2; elapsed < minimum {
		t.Errorf("the wait and the pause took %v, expected at least %v", elapsed, minimum)
	}
}
