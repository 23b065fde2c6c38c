package reposync

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// notePosition records that src has reached rev in the commits of a host, whether or not it is deferred.
func (g *ingestion) notePosition(src *source, hostID repostate.HostID, rev ids.TID, now, wallTime time.Time) {
	src.findWatermark(hostID).Advance(g.timing, rev, now, wallTime)
}

func (src *source) findWatermark(hostID repostate.HostID) *delivery.Watermark {
	position := src.watermarks[hostID]
	if position == nil {
		position = &delivery.Watermark{}
		src.watermarks[hostID] = position
	}
	return position
}

// runWatermarkSampling samples the position of every stream.
func (g *ingestion) runWatermarkSampling(ctx context.Context) error {
	for {
		if err := syncutil.Sleep(ctx, g.timing.SampleInterval, nil); err != nil {
			return err
		}
		g.withLock(func() {
			for _, src := range g.sources {
				g.deferral.dropObstructiveFrames(src, time.Now())
				g.audit.expireLaggingAccounts(src, time.Now())
				src.progress.TakeSample()
				for _, position := range src.watermarks {
					position.TakeSample()
				}
			}
		})
	}
}

// readerLoad measures the time in which a source's reader leaves new commits unread, because it is working
// or blocked. Time spent on anything else that the source sends does not count.
type readerLoad struct {
	batchStart atomic.Pointer[time.Time] // Nil while the reader waits for the source.
	busyTime   atomic.Int64              // Since the last sample, like the counts, which core.mu guards.

	appliedCount, rejectedCount int
}

func (l *readerLoad) beginBatch(now time.Time) { l.batchStart.Store(&now) }

func (l *readerLoad) endBatch(newCommitCount, frameCount int, now time.Time) {
	l.busyTime.Add(int64(now.Sub(*l.batchStart.Swap(nil))) * int64(newCommitCount) / int64(frameCount))
}

// sample reports whether the reader was busy with valid data for most of the last tickInterval.
func (l *readerLoad) sample(now time.Time) bool {
	busyTime, isValid := time.Duration(l.busyTime.Swap(0)), l.rejectedCount <= l.appliedCount
	if start := l.batchStart.Load(); start != nil {
		busyTime += now.Sub(*start)
	}
	l.appliedCount, l.rejectedCount = 0, 0
	return isValid && busyTime > tickInterval/2
}

// isSuspended reports whether nothing has been applicable for delivery.FreshnessTarget, because the directory is
// unreachable or this process is not running. The relays then have a backlog too.
func (g *ingestion) isSuspended(now time.Time) bool {
	return now.Sub(g.directory.confirmedAt) > delivery.FreshnessTarget
}

// noteLocalDelay restarts the time of every stream.
func (g *ingestion) noteLocalDelay(now time.Time) {
	for _, src := range g.sources {
		src.delayedAt = now
	}
}

// runSampling finds the sources that this node delays, and frees expired quota usage.
func (g *ingestion) runSampling(ctx context.Context) error {
	for {
		g.withLock(func() {
			now := time.Now()
			maps.DeleteFunc(g.hosts.accountUsage, func(_ ids.DID, usage hostpolicy.Usage) bool { return usage.IsEmpty(now) })
			for _, src := range g.sources {
				if src.load.sample(now) && now.Sub(src.prefetchFailedAt) >= demotionPeriod {
					src.delayedAt = now
				}
			}
		})
		if err := syncutil.Sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}
