package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

type mockCompactingDB struct {
	pebble.DBForCompaction
	limit, limitReadCount, waitingCount atomic.Int64
}

func (d *mockCompactingDB) GetAllowedWithoutPermission() int {
	d.limitReadCount.Add(1)
	return int(d.limit.Load())
}

func (d *mockCompactingDB) Schedule(pebble.CompactionGrantHandle) bool {
	return d.waitingCount.Load() > 0 && d.waitingCount.Add(-1) >= 0
}

func TestRefusedCompactionsStartWithinTheLimitAndAnIdleStoreIsNotPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, limiter := new(mockCompactingDB), new(compactionLimiter)
		db.limit.Store(1)
		limiter.Register(1, db)
		defer limiter.Unregister()
		expectWaiting := func(moment string, expected int64) {
			if time.Sleep(time.Second); db.waitingCount.Load() != expected {
				t.Fatalf("%s: %d compactions wait, expected %d", moment, db.waitingCount.Load(), expected)
			}
		}
		for range 3 {
			if isStarted, _ := limiter.TrySchedule(); !isStarted {
				db.waitingCount.Add(1)
			}
		}
		expectWaiting("at the limit", 2)
		limiter.Done()
		expectWaiting("after a compaction", 1)
		db.limit.Store(2)
		expectWaiting("with a higher limit", 0)
		limiter.Done()
		limiter.Done()
		expectWaiting("after all compactions", 0)
		db.limitReadCount.Store(0)
		if time.Sleep(time.Hour); db.limitReadCount.Load() != 0 {
			t.Errorf("an idle store's limit was read %d times", db.limitReadCount.Load())
		}
	})
}
