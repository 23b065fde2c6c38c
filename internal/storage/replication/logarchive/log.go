// Package logarchive keeps the committed Raft log and snapshots of one service in its archive.
//
// The log is a sequence of segments with consecutive numbers. Each is created only if absent, so two writers cannot
// both extend the log, and a restore shuts out the former writer by taking the next number. The Manifest lists the
// snapshots, and says which segments continue each. See journal/decisions/log-archive.md.
package logarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	segmentPrefix  = "log/"
	snapshotPrefix = "snapshots/"
	// maxSlowAttempts bounds the attempts of one request that fail only after Options.RequestTimeout.
	maxSlowAttempts = 3

	// DefaultRetention is that of Options.Retention.
	DefaultRetention = 24 * time.Hour
)

// Options has a default for each zero field.
type Options struct {
	// PollInterval is how often a member reads the record. The other delays and timeouts are multiples of it.
	// Default: 1 s.
	PollInterval time.Duration
	// Retention is how far back a restore can go. A changed state gets a snapshot after half of it.
	Retention time.Duration
	// MinLogBytes is the size below which the log does not cause a snapshot. Default: 1 GiB.
	MinLogBytes int64
	// RequestTimeout ends a request that has moved no byte for that long. Default: 20 s.
	RequestTimeout time.Duration
	// OnRetry, unless it is nil, gets the failure of each request that is about to be repeated. Calls can be concurrent.
	OnRetry func(error)
}

// WithDefaults fills the zero fields.
func (o Options) WithDefaults() Options {
	o.PollInterval, o.Retention = cmp.Or(o.PollInterval, time.Second), cmp.Or(o.Retention, DefaultRetention)
	o.MinLogBytes, o.RequestTimeout = cmp.Or(o.MinLogBytes, 1<<30), cmp.Or(o.RequestTimeout, 20*time.Second)
	return o
}

// Log is the log archive of one service. It is safe for concurrent use.
type Log struct {
	archive *archive.Archive
	options Options
	now     func() time.Time

	snapshotBytes         atomic.Int64 // The largest size that a snapshot is known to have had, also a failed one.
	snapshotsFailingSince atomic.Pointer[time.Time]
	endUnrecordedAt       atomic.Pointer[time.Time]
}

// New sends no request. now is the wall clock, which decides only retention and the times of a restore.
func New(service *archive.Archive, options Options, now func() time.Time) *Log {
	return &Log{archive: service, options: options.WithDefaults(), now: now}
}

// Archive returns the service's part of the archive.
func (l *Log) Archive() *archive.Archive { return l.archive }

func (l *Log) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return objectstore.WithStallTimeout(ctx, l.options.RequestTimeout)
}

func formatName(prefix string, number uint64) string { return fmt.Sprintf("%s%016d", prefix, number) }

// parseNumber returns zero for a name that formatName has not made.
func parseNumber(prefix, name string) uint64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, prefix), "-")
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

// findNextSegment returns the number after that of the last segment, and at least minimum.
func (l *Log) findNextSegment(ctx context.Context, minimum uint64) (uint64, error) {
	ctx, cancel := l.withTimeout(ctx)
	defer cancel()
	for object, err := range l.archive.ListObjects(ctx, segmentPrefix, formatName(segmentPrefix, minimum-1)) {
		if err != nil {
			return 0, err
		}
		minimum = max(minimum, parseNumber(segmentPrefix, object.Name)+1)
	}
	return minimum, nil
}

// readSegment treats a missing segment as damage.
func (l *Log) readSegment(ctx context.Context, number uint64) (*segment, error) {
	ctx, cancel := l.withTimeout(ctx)
	defer cancel()
	name := formatName(segmentPrefix, number)
	encoded, err := l.archive.ReadObject(ctx, name)
	if errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrWrongKey) { // The key has opened the record.
		return nil, fmt.Errorf("%w: %v", archive.ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	decoded, err := decodeSegment(encoded)
	if err != nil {
		return nil, fmt.Errorf("archive object %s: %w: %w", name, archive.ErrDamaged, err)
	}
	return decoded, nil
}

func (l *Log) createSegment(ctx context.Context, number uint64, content *segment) error {
	buffers := segmentBufferPool.Get().(*segmentBuffers)
	defer segmentBufferPool.Put(buffers)
	encoded := content.encode(buffers)
	ctx, cancel := l.withTimeout(ctx)
	defer cancel()
	return l.archive.CreateObject(ctx, formatName(segmentPrefix, number), encoded)
}

// End is the last position of the log.
type End struct {
	Position
	// IsFenced means that a restore has closed the last timeline, and has not started its own yet.
	IsFenced bool
	// IsRestorePoint means that the last timeline is that of a restore, and has no entries.
	IsRestorePoint bool
	// followsStartFence means that the last segment is from WriteStartFence.
	followsStartFence bool
}

// FindEnd returns the end of the log of manifest. After archive.ErrDamaged, only its Segment is valid.
func (l *Log) FindEnd(ctx context.Context, manifest *Manifest) (end End, err error) {
	timeline := manifest.getLastTimeline()
	end.Position, end.IsRestorePoint = timeline.Start, timeline.Parent != 0
	if snapshot := manifest.getLastSnapshot(); snapshot.Timeline == timeline.Number {
		end.Position, end.IsRestorePoint = snapshot.Position, false
	}
	firstSegment := end.Segment
	if end.Segment, err = l.findNextSegment(ctx, max(firstSegment, manifest.SegmentHint)); err != nil {
		return End{}, err
	}
	for number := end.Segment - 1; number >= firstSegment; number-- {
		last, err := l.readSegment(ctx, number)
		switch {
		case err != nil:
			return end, err
		case last.incarnation > manifest.Incarnation:
			return End{}, ErrChanged
		case last.isFence():
			end.IsFenced = true
			continue
		}
		end.followsStartFence = last.isStartFence()
		if id := raftlog.GetEntryID(last.entries[len(last.entries)-1]); id.Index > end.ID.Index { // A deposed leader can be behind a snapshot.
			end.ID, end.Offset, end.IsRestorePoint = id, last.offset, false
		}
		break
	}
	return end, nil
}

// retryRequest repeats request while the archive is unavailable, for about ten poll intervals or maxSlowAttempts.
func (l *Log) retryRequest(ctx context.Context, request func() error) error {
	for delay, slowCount := l.options.PollInterval/100, 0; ; delay *= 2 {
		start := time.Now()
		err := request()
		if time.Since(start) >= l.options.RequestTimeout {
			slowCount++
		}
		if !errors.Is(err, archive.ErrUnavailable) || delay > 8*l.options.PollInterval || slowCount == maxSlowAttempts || syncutil.Sleep(ctx, delay, nil) != nil {
			return err
		}
		if l.options.OnRetry != nil {
			l.options.OnRetry(err)
		}
	}
}
