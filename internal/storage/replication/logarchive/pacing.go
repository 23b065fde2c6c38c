package logarchive

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/syncutil"
)

// Every commit waits for a segment, so a busy leader would upload one for each round trip to the store. These bound the requests,
// the objects and the reads of a restore at any rate of commits. A commit waits for up to 20 ms longer, and only once the
// burst is spent. A log that fills more segments of segmentCostBytes may have them, up to maxFullSegmentsPerSecond: their requests
// cost a restore no more than their data does. See journal/decisions/one-batch-for-each-segment.md.
const (
	maxSegmentsPerSecond     = 50
	maxFullSegmentsPerSecond = 250
	maxSegmentBurst          = 1000
	// tokensPerSegment is the cost of a segment in a log that is too slow to fill maxSegmentsPerSecond of them.
	tokensPerSegment = 100
	segmentInterval  = time.Second / maxSegmentsPerSecond
)

// segmentLimiter is a token bucket in which a segment costs less the faster the log grows. It is not safe for concurrent use.
type segmentLimiter struct {
	tokens *rate.Limiter
	// bytesPerSecond is a moving average as of updatedAt. The size of the last segment alone would make the intervals oscillate.
	bytesPerSecond float64
	updatedAt      time.Time
	// batchDuration is the time that the leader took to store and apply the commands that it had held for the last segment, or 0.
	// It grows with the load of the disk and the processors, and lengthens that segment's interval, at most to twice its length.
	batchDuration time.Duration
}

func newSegmentLimiter() *segmentLimiter {
	return &segmentLimiter{tokens: rate.NewLimiter(maxSegmentsPerSecond*tokensPerSegment, maxSegmentBurst*tokensPerSegment)}
}

// waitAfterSegment returns when the segment that follows one of sizeBytes may start.
func (l *segmentLimiter) waitAfterSegment(ctx context.Context, sizeBytes int) error {
	now := time.Now()
	l.bytesPerSecond, l.updatedAt = l.bytesPerSecond*math.Exp(-now.Sub(l.updatedAt).Seconds())+float64(sizeBytes), now
	segmentsPerSecond := min(max(l.bytesPerSecond/segmentCostBytes, maxSegmentsPerSecond), maxFullSegmentsPerSecond)
	loadFactor := 1 + min(l.batchDuration.Seconds()/segmentInterval.Seconds(), 1)
	l.batchDuration = 0
	return l.tokens.WaitN(ctx, int(math.Ceil(loadFactor*maxSegmentsPerSecond*tokensPerSegment/segmentsPerSecond)))
}

// At full speed a snapshot takes a processor, and triples the time of a small host's writes. So one that nothing waits for is paced.
// See journal/decisions/tail-of-host-writes.md.
const (
	minSnapshotBytesPerSecond = 16 << 20
	// maxSnapshotPause is the total of the pauses of a large snapshot, which delays the erasure of deleted data while it is open.
	maxSnapshotPause = 10 * time.Minute
)

// pacer is a writer that only pauses, in proportion to the bytes. Its zero value never does.
type pacer struct {
	ctx            context.Context
	bytesPerSecond int64
}

func newSnapshotPacer(ctx context.Context, previousSizeBytes int64) pacer {
	return pacer{ctx, max(minSnapshotBytesPerSecond, previousSizeBytes/int64(maxSnapshotPause.Seconds()))}
}

func (p pacer) Write(data []byte) (int, error) {
	if p.bytesPerSecond > 0 && syncutil.Sleep(p.ctx, time.Duration(len(data))*time.Second/time.Duration(p.bytesPerSecond), nil) != nil {
		return 0, context.Cause(p.ctx)
	}
	return len(data), nil
}
