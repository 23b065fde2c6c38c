package logarchive

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// A log without its last segments looks complete, and its state can have credentials that were replaced. So the record
// names the end of the log, within a poll interval and at a shutdown, and a restore takes a missing segment before that for
// damage. No acknowledgement waits for it: that would triple its requests, and stores limit the writes of one key.

// noteEnd takes the number of the next segment, and requires mutex.
func (u *Uploader) noteEnd(nextSegment uint64) {
	if nextSegment != u.end.Segment {
		u.endUnrecordedAt.Store(new(time.Now()))
		u.endChanged.Notify()
	}
}

// GetEndLag returns the age of this leader's last segment if the record does not name that yet, or 0.
func (l *Log) GetEndLag() time.Duration {
	if at := l.endUnrecordedAt.Load(); at != nil {
		return max(time.Since(*at), 1)
	}
	return 0
}

// recordEnds runs until ctx ends.
func (u *Uploader) recordEnds(ctx context.Context) error {
	for {
		select {
		case <-u.endChanged:
		case <-ctx.Done():
			return nil
		}
		unrecordedAt := u.endUnrecordedAt.Load()
		manifest, end := u.getPosition()
		if err := u.recordEnd(ctx, manifest.Incarnation, end.Segment); err == nil {
			u.endUnrecordedAt.CompareAndSwap(unrecordedAt, nil)
		} else { // The poll of the record reports a lasting failure.
			u.endChanged.Notify()
		}
		_ = syncutil.Sleep(ctx, u.options.PollInterval, nil)
	}
}

// recordEnd does nothing after a restore, whose timeline has another end.
func (l *Log) recordEnd(ctx context.Context, incarnation, nextSegment uint64) error {
	_, err := l.UpdateManifest(ctx, func(stored *Manifest) error {
		if stored.Incarnation == incarnation {
			stored.SegmentHint = max(stored.SegmentHint, nextSegment)
		}
		return nil
	})
	return err
}
