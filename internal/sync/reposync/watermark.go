package reposync

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// A stream has Config.MaxStreamLag to deliver a commit. That time restarts while this node is the cause of
// the delay, and afterwards for as long as the stream gains on real time. Only local observations start
// either, so a source cannot feign them. See journal/head-audit.md.

// watermark is a stream's progress through the commits of one host, or of all hosts.
type watermark struct {
	// rev is that of the last commit, not the highest, so that one outlier has no lasting effect.
	rev ids.TID
	// lowestLag is the lowest age of a commit since measuredAt, in steps of tickInterval. It last fell at gainedAt.
	lowestLag            time.Duration
	measuredAt, gainedAt time.Time
}

// advance takes a commit of a stream that this node last delayed at delayedAt.
func (w *watermark) advance(rev ids.TID, delayedAt, now, wallTime time.Time) {
	w.rev = rev
	if lag := max(0, wallTime.Sub(rev.Time())); w.measuredAt.Before(delayedAt) {
		w.lowestLag, w.measuredAt = lag, now
	} else if lag <= w.lowestLag-tickInterval {
		w.lowestLag, w.gainedAt = lag, now
	}
}

// notePosition records that the source has reached rev in the commits of a host, whether or not it is deferred.
func (src *source) notePosition(hostID HostID, rev ids.TID, now, wallTime time.Time) {
	src.findWatermark(hostID).advance(rev, src.delayedAt, now, wallTime)
}

func (src *source) findWatermark(hostID HostID) *watermark {
	position := src.watermarks[hostID]
	if position == nil {
		position = &watermark{}
		src.watermarks[hostID] = position
	}
	return position
}

// getExcusedUntil returns the last time at which src was behind for h through no fault of its own.
func (src *source) getExcusedUntil(h *host) time.Time {
	return selectLatest(src.delayedAt, src.progress.gainedAt, src.findWatermark(h.id).gainedAt)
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

// isSuspended reports whether nothing has been applicable for freshnessTarget, because the directory is
// unreachable or this process is not running. The relays then have a backlog too.
func (g *ingestion) isSuspended(now time.Time) bool {
	return now.Sub(g.directory.confirmedAt) > freshnessTarget
}

// noteLocalDelay restarts the time of every stream.
func (g *ingestion) noteLocalDelay(now time.Time) {
	for _, src := range g.sources {
		src.delayedAt = now
	}
}

// runSampling finds the sources that this node delays, and frees expired quota usage and spool files.
func (g *ingestion) runSampling(ctx context.Context) error {
	for {
		g.withLock(func() {
			now := time.Now()
			maps.DeleteFunc(g.hosts.accountUsage, func(_ ids.DID, usage quotaUsage) bool { return usage.getUsedBytes(usage.quota, now) == 0 })
			for _, src := range g.sources {
				if src.load.sample(now) {
					src.delayedAt = now
				}
			}
		})
		g.deferral.spool.Reclaim()
		if err := sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}
