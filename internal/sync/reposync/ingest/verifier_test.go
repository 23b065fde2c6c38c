package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

func TestRelayVerifiesAnInputOneBatchIntervalAfterTheLastBatch(t *testing.T) {
	const batchInterval = 2 * time.Millisecond
	for idleTime, expectedDelay := range map[time.Duration]time.Duration{0: batchInterval, batchInterval / 2: batchInterval / 2, time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := &Pipeline{subscriptions: make(map[*peer.Source]*subscription), verifierWake: syncutil.NewSignal()}
			g.verifyQueue.flushTimer, g.verifyQueue.emptiedAt = time.AfterFunc(0, g.flushVerifyQueue), time.Now()
			g.observeReadStart(batchInterval)
			synctest.Wait()
			time.Sleep(idleTime)
			queuedAt := time.Now()
			g.queueVerification(&repotable.Input{Source: &peer.Source{}})
			<-g.verifierWake
			if delay := time.Since(queuedAt); delay != expectedDelay || !g.verifyQueue.isDue() {
				t.Errorf("after %s without a batch: delay = %s, isDue() = %t, expected %s and true", idleTime, delay, g.verifyQueue.isDue(), expectedDelay)
			}
		})
	}
}
