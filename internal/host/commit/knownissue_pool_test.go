package commit

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/testing/knownissue"
)

// A proxy with a bounded pool offers twice the capacity. The excess waits for a connection, where admit does not see it.
func TestKnownIssueWritesBehindAConnectionPoolAreNotRefused(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, commitDuration, overloadDuration = 256, 2 * time.Millisecond, 2 * AdmissionTimeout
		committer, connections := &Committer{scheduler: scheduler.New(1)}, make(chan struct{}, connectionCount)
		var lateCount atomic.Int64
		var writes sync.WaitGroup
		for index := range int(2 * overloadDuration / commitDuration) {
			writes.Go(func() {
				arrival := time.Now()
				connections <- struct{}{}
				account := &pipeline{did: ids.DID(fmt.Sprint("did:web:", index)), pendingCommits: make(chan struct{}, 1)}
				if ticket, err := committer.admit(t.Context(), account, 1); err == nil {
					time.Sleep(commitDuration)
					ticket.Release()
				}
				if <-connections; time.Since(arrival) > AdmissionTimeout+time.Second {
					lateCount.Add(1)
				}
			})
			time.Sleep(commitDuration / 2)
		}
		writes.Wait()
		if count := lateCount.Load(); count > 0 {
			violation = fmt.Errorf("%d writes were neither admitted nor refused within %v", count, AdmissionTimeout+time.Second)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
