package logarchive

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// Every commit waits for a segment, so a busy leader would upload one for each round trip to the store. These bound the requests,
// the objects and the reads of a restore at any rate of commits. A commit waits for at most 20 ms longer, and only once the
// burst is spent. See journal/decisions/acknowledged-means-archived.md.
const (
	maxSegmentsPerSecond = 50
	maxSegmentBurst      = 1000
)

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
