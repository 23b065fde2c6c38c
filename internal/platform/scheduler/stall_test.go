package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// simulateRequests offers requests for 10 s to a scheduler that can serve 1,000 per second. Those of the initial stall
// arrive at once. It returns the refusals, and the longest time that a request of the last 5 s waited.
func simulateRequests(t *testing.T, requestsPerSecond int, stall time.Duration) (refusalCount int, maxWait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(1)
		origin := time.Now().Add(-stall)
		var mutex sync.Mutex
		var requests sync.WaitGroup
		for index := range 10 * requestsPerSecond {
			requests.Go(func() {
				start := time.Now()
				ticket, err := scheduler.Admit(t.Context(), Key{})
				defer ticket.Release()
				mutex.Lock()
				if err != nil {
					refusalCount++
				}
				if index >= 5*requestsPerSecond {
					maxWait = max(maxWait, time.Since(start))
				}
				mutex.Unlock()
				time.Sleep(time.Millisecond)
			})
			time.Sleep(time.Until(origin.Add(time.Duration(index+1) * time.Second / time.Duration(requestsPerSecond))))
		}
		requests.Wait()
	})
	return refusalCount, maxWait
}

func TestBacklogOfAStallIsServedButOverloadIsRefused(t *testing.T) {
	if refusalCount, _ := simulateRequests(t, 900, 450*time.Millisecond); refusalCount > 0 {
		t.Errorf("%d requests were refused at 90%% of the capacity, expected none", refusalCount)
	}
	refusalCount, maxWait := simulateRequests(t, 2000, 0)
	if servedCount := 20_000 - refusalCount; servedCount < 10_000 || maxWait > time.Second {
		t.Errorf("at twice the capacity, %d requests were served and one waited for %s; expected 10,000 and at most 1s", servedCount, maxWait)
	}
}
