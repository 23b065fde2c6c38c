package readgate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

// busyPoller reports a constant delay, and each of its polls takes that long.
type busyPoller time.Duration

func (p busyPoller) MeasureReadDelay() time.Duration { return time.Duration(p) }

func (p busyPoller) AfterPoll(resume func()) { time.AfterFunc(time.Duration(p), resume) }

func TestDeferredReadRunsWithinASecondOrIsRefusedAtTheNextPoll(t *testing.T) {
	const timeout, pollDuration, readCount = time.Second, 20 * time.Millisecond, 1000
	synctest.Test(t, func(t *testing.T) {
		gate := New(busyPoller(pollDuration), 1)
		var reads sync.WaitGroup
		for _, name := range []string{"first", "second"} {
			tenant := HashTenant(name, "")
			gate.Charge(gate.GetTime(), tenant, maxChargedCost)
			for range readCount {
				reads.Go(func() {
					start := time.Now()
					isAdmitted := gate.Wait(t.Context(), tenant, scheduler.Key{Tenant: name})
					if elapsed := time.Since(start); isAdmitted != (elapsed < timeout) || elapsed > timeout+pollDuration {
						t.Errorf("Wait() = %t after %v, expected true before %v, or false within %v after that", isAdmitted, elapsed, timeout, pollDuration)
					}
				})
			}
		}
		if reads.Wait(); gate.GetTime() < timeout {
			t.Errorf("the last read ended after %v, expected some to reach the timeout", gate.GetTime())
		}
	})
}

func (busyPoller) PrioritizeCommits() {}

func (busyPoller) GetIndexerLoad() scheduler.IndexerLoad { return scheduler.IndexerLoad{} }
