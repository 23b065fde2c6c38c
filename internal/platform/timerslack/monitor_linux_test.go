//go:build cgo

package timerslack

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// The goroutines occupy every thread that the scheduler has, so the one with the long slack runs none.
func TestNoGoroutineRunsWithTheMonitorsSlack(t *testing.T) {
	const monitorSlackNs = 1_000_000
	if countThreads() == 0 {
		t.Fatal("the runtime does not create its threads through the wrapper")
	}
	var locked, goroutines sync.WaitGroup
	goroutineCount := countThreads() + 8
	locked.Add(goroutineCount)
	for range goroutineCount {
		goroutines.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if slackNs, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slackNs == monitorSlackNs {
				t.Errorf("timer slack = %d ns, error = %v; expected the default", slackNs, err)
			}
			locked.Done()
			locked.Wait()
		})
	}
	goroutines.Wait()
}
