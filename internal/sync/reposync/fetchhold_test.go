package reposync

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// A partition waits for its archive whenever a fetch begins while no other is open.
func TestStepsOfARepairShareOneOpenFetch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var openCount, openingCount, unstoredCount atomic.Int64
		s := newOverloadSimulation(t, 0, func(s *overloadSimulation) {
			s.config.BeginFetch = func(context.Context, []repostate.HostID) repostate.EndFetchFunc {
				if unstoredCount.Add(1); openCount.Add(1) == 1 {
					openingCount.Add(1)
				}
				return func() (repostate.ResumeStateEntry, func()) {
					openCount.Add(-1)
					return repostate.ResumeStateEntry{}, func() { unstoredCount.Add(-1) }
				}
			}
		})
		s.stop()
		for index := 0; index < len(s.subjects); index += len(s.hosts) { // Those of one host.
			account := s.subjects[index]
			account.commit(newPost())
			account.update(func() { account.log = nil }) // The request for commits is then followed by an export.
		}
		openingCount.Store(0)
		s.startEngine(true)
		time.Sleep(3 * delivery.DefaultDeliveryTimeout)
		s.expectStored(s.subjects...)
		if openingCount.Load() != 1 || unstoredCount.Load() != 0 {
			t.Errorf("openingCount = %d and unstoredCount = %d, expected 1 and 0", openingCount.Load(), unstoredCount.Load())
		}
	})
}
