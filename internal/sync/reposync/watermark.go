package reposync

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// A stream has Config.MaxStreamLag to deliver a commit. That time restarts while this node is the cause of
// the delay, and whenever the stream advances toward the commit: being behind is not damage. See journal/head-audit.md.
const (
	// A stream that is more than maxSlowdown times slower than real time does not count as advancing.
	maxSlowdown = 10
	// No stream is waited for longer than maxBacklogPeriods times Config.MaxStreamLag, because it can feign a backlog.
	maxBacklogPeriods = 12
)

// watermark is a stream's progress through the commits of one host, or of all hosts.
type watermark struct {
	// rev is that of the last commit. One outlier has no lasting effect on it, and a replay has none on highestRev.
	rev, highestRev ids.TID
	// earlierRevs are the last samples of highestRev, oldest first. They are taken over Config.AuditGrace.
	earlierRevs [3]ids.TID
	// The stream last advanced at advancedAt, to advancedRev.
	advancedRev ids.TID
	advancedAt  time.Time
	// overdueCount is the number of commits that have timed out since the last one arrived.
	overdueCount int
	// supersededRev is the latest commit that was fetched while the stream was down.
	supersededRev ids.TID
	// age is that of the last commit on its arrival, and earlierAges are its last samples, oldest first.
	age         time.Duration
	receivedAt  time.Time
	earlierAges [2]time.Duration
}

func (w *watermark) advance(rev ids.TID, maxLag time.Duration, now, wallTime time.Time) {
	w.rev, w.age, w.receivedAt = rev, wallTime.Sub(rev.Time()), now
	rev = min(rev, ids.NewTID(wallTime, 0)) // A revision from the future would hide all later progress.
	w.highestRev = max(w.highestRev, rev)
	if rev.Time().Sub(w.advancedRev.Time()) > maxLag/maxSlowdown {
		w.advancedRev, w.advancedAt = rev, now
	}
}

func (w *watermark) takeSample() {
	w.earlierRevs[copy(w.earlierRevs[:], w.earlierRevs[1:])] = w.highestRev
	w.earlierAges = [...]time.Duration{w.earlierAges[1], w.age}
}

// notePosition records that src has reached rev in the commits of a host, whether or not it is deferred.
func (g *ingestion) notePosition(src *source, hostID HostID, rev ids.TID, now, wallTime time.Time) {
	position := src.findWatermark(hostID)
	position.overdueCount = 0
	position.advance(rev, g.config.MaxStreamLag, now, wallTime)
}

func (src *source) findWatermark(hostID HostID) *watermark {
	position := src.watermarks[hostID]
	if position == nil {
		position = &watermark{}
		src.watermarks[hostID] = position
	}
	return position
}

// runWatermarkSampling fills watermark.earlierRevs. A pause of the process takes only one sample.
func (g *ingestion) runWatermarkSampling(ctx context.Context) error {
	for {
		if err := sleep(ctx, g.config.AuditGrace/time.Duration(len(watermark{}.earlierRevs)), nil); err != nil {
			return err
		}
		g.withLock(func() {
			for _, src := range g.sources {
				g.deferral.dropObstructiveFrames(src, time.Now())
				g.audit.expireLaggingAccounts(src, time.Now())
				src.progress.takeSample()
				for _, position := range src.watermarks {
					position.takeSample()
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

// runSampling finds the sources that this node delays, and frees expired quota usage.
func (g *ingestion) runSampling(ctx context.Context) error {
	for {
		g.withLock(func() {
			now := time.Now()
			maps.DeleteFunc(g.hosts.accountUsage, func(_ ids.DID, usage quotaUsage) bool { return usage.getUsedBytes(usage.quota, now) == 0 })
			for _, src := range g.sources {
				if src.load.sample(now) && now.Sub(src.prefetchFailedAt) >= demotionPeriod {
					src.delayedAt = now
				}
			}
		})
		if err := sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}
