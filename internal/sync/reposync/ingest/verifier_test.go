package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

func TestInputIsVerifiedBeforeItsBarrierStartsOnlyForAWaitingView(t *testing.T) {
	const batchInterval, readDelay = 2 * time.Millisecond, 10 * time.Millisecond
	for _, test := range []struct {
		isForwarding            bool
		idleTime, expectedDelay time.Duration
	}{
		{true, 0, batchInterval}, {true, batchInterval / 2, batchInterval / 2}, {true, time.Second, 0}, {false, time.Second, readDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &Pipeline{
				env:           &env.Env{IsForwarding: func() bool { return test.isForwarding }},
				subscriptions: make(map[*peer.Source]*subscription), verifierWake: syncutil.NewSignal(),
			}
			g.observeReadStart(batchInterval)
			g.verifyQueue.emptiedAt = time.Now()
			time.Sleep(test.idleTime)
			queuedAt := time.Now()
			g.queueVerification(&repotable.Input{Source: &peer.Source{}})
			defer time.AfterFunc(readDelay, func() { g.observeReadStart(batchInterval) }).Stop()
			<-g.verifierWake
			if delay := time.Since(queuedAt); delay != test.expectedDelay || !g.verifyQueue.isDue() {
				t.Errorf("%+v: delay = %s and isDue() = %t", test, delay, g.verifyQueue.isDue())
			}
		})
	}
}
