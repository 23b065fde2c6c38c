package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// limitCheckInterval is how often a compacting store's concurrency limit is read, as in Pebble's default scheduler.
const limitCheckInterval = 100 * time.Millisecond

// compactionLimiter is a pebble.CompactionScheduler that applies the store's own concurrency limit. The default one
// does the same, but its timer also runs in an idle store, and was half of an idle node's wakeups. See journal/decisions/idle-groups.md.
type compactionLimiter struct {
	db           pebble.DBForCompaction
	runningCount atomic.Int64
	changed      chan struct{}
	stopped      chan struct{}
	granter      sync.WaitGroup
}

func (l *compactionLimiter) Register(_ int, db pebble.DBForCompaction) {
	l.db, l.changed, l.stopped = db, make(chan struct{}, 1), make(chan struct{})
	l.granter.Go(l.runGranter)
}

func (l *compactionLimiter) Unregister() {
	close(l.stopped)
	l.granter.Wait()
}

// runGranter starts the compactions that TrySchedule has refused. Pebble's calls cannot, because they hold its mutex.
func (l *compactionLimiter) runGranter() {
	for {
		var recheck <-chan time.Time
		if l.runningCount.Load() > 0 {
			recheck = time.After(limitCheckInterval)
		}
		select {
		case <-l.stopped:
			return
		case <-l.changed:
		case <-recheck:
		}
		for l.tryReserve() {
			if !l.db.Schedule(l) {
				l.runningCount.Add(-1)
				break
			}
		}
	}
}

func (l *compactionLimiter) tryReserve() bool {
	for {
		count := l.runningCount.Load()
		if count >= int64(l.db.GetAllowedWithoutPermission()) {
			return false
		}
		if l.runningCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (l *compactionLimiter) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if l.tryReserve() {
		return true, l
	}
	l.notifyGranter() // The reservation that caused the refusal may be its own.
	return false, nil
}

func (l *compactionLimiter) notifyGranter() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (l *compactionLimiter) UpdateGetAllowedWithoutPermission() { l.notifyGranter() }

// Done and the following methods implement pebble.CompactionGrantHandle.
func (l *compactionLimiter) Done() {
	l.runningCount.Add(-1)
	l.notifyGranter()
}

func (*compactionLimiter) Started()                                          {}
func (*compactionLimiter) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionLimiter) CumulativeStats(pebble.CompactionGrantHandleStats) {}
