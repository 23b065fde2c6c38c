package scheduler

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
)

// A proxy with a bounded pool offers twice the capacity. The excess waits for a connection, where Admit does not see it.
func TestKnownIssueReadsBehindAConnectionPoolAreNotRefused(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, overloadDuration = 256, 4 * time.Second
		scheduler, connections := New(1), make(chan struct{}, connectionCount)
		var lateCount atomic.Int64
		var reads sync.WaitGroup
		for start := time.Now(); time.Since(start) < overloadDuration; time.Sleep(Slice / 2) {
			reads.Go(func() {
				arrival := time.Now()
				connections <- struct{}{}
				if ticket, err := scheduler.Admit(t.Context(), Key{Class: Read}); err == nil {
					time.Sleep(Slice)
					ticket.Release()
				}
				<-connections
				if time.Since(arrival) > 2*RequestTimeout {
					lateCount.Add(1)
				}
			})
		}
		reads.Wait()
		if count := lateCount.Load(); count > 0 {
			violation = fmt.Errorf("%d reads were neither answered nor refused within %v", count, 2*RequestTimeout)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
