package logarchive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	// segmentCostBytes stands for the request that a restore needs for each segment.
	segmentCostBytes = 32 << 10
)

// ErrTrimmed means that a log no longer has the entries that follow the archive's end.
var ErrTrimmed = errors.New("the Raft log has been trimmed beyond the archive's end")

// Source is the leader whose log is uploaded.
type Source interface {
	Describe() Member
	// SyncRecord calls Manifest.Reconcile, and stores the result.
	SyncRecord(ctx context.Context) (Manifest, error)
	// ReadEntries returns the applied entries that follow afterID, up to maxBytes but at least one if there is any.
	// It returns ErrTrimmed, or ErrBehind if its history lacks afterID.
	ReadEntries(ctx context.Context, afterID EntryID, maxBytes uint64) ([]*raftpb.Entry, error)
	// WriteSnapshot writes the applied state, with the events after afterSeq, and returns its last entry and its time.
	WriteSnapshot(ctx context.Context, output io.Writer, afterSeq int64) (EntryID, time.Time, error)
	// ApplyHeldCommands applies the commands that have waited for the next segment, and reports whether there were any.
	ApplyHeldCommands(ctx context.Context) bool
	// NoteArchived follows each change that the uploader makes to the archived index.
	NoteArchived()
}

// Uploader archives the log during one leadership.
type Uploader struct {
	*Log
	// OnLogFailure, if set before Run, receives each error that interrupts the upload of the log.
	OnLogFailure func(error)

	source     Source
	progress   *Progress
	logger     *slog.Logger
	warnings   rate.Sometimes
	segments   *segmentLimiter
	endChanged syncutil.Signal
	// failedAt is the start of the first of the consecutive attempts that have failed, or zero.
	failedAt, attemptedAt time.Time

	mutex    sync.Mutex
	manifest *Manifest // Immutable. Nil until end is known.
	end      Position
}

// NewUploader starts nothing.
func (l *Log) NewUploader(source Source, progress *Progress, logger *slog.Logger) *Uploader {
	return &Uploader{
		Log: l, source: source, progress: progress, logger: logger, warnings: rate.Sometimes{Interval: time.Minute},
		segments: newSegmentLimiter(), endChanged: syncutil.NewSignal(),
	}
}

// Run uploads the log and snapshots until ctx ends. It returns only errors that no repetition can end.
func (u *Uploader) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return u.Repeat(ctx, func(ctx context.Context) error {
			err := u.uploadLog(ctx)
			if err != nil && u.OnLogFailure != nil {
				u.OnLogFailure(err)
			}
			return err
		})
	})
	tasks.Go(func() error { return u.maintainSnapshots(ctx) })
	tasks.Go(func() error { return u.recordEnds(ctx) })
	defer u.endUnrecordedAt.Store(nil)
	return tasks.Wait()
}

// IsFatal reports whether err must stop a running member.
func IsFatal(err error) bool {
	_, isLogFailure := errors.AsType[raftlog.Failure](err)
	return isLogFailure || errors.Is(err, ErrSuperseded) || errors.Is(err, ErrBehind) || errors.Is(err, archive.ErrUnsupportedStore)
}

// Repeat calls attempt until it succeeds, fails for good, or ctx ends. Failures that last longer than a poll interval are
// reported to the Progress.
func (u *Uploader) Repeat(ctx context.Context, attempt func(context.Context) error) error {
	for {
		u.attemptedAt = time.Now()
		err := attempt(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err == nil || IsFatal(err) {
			return err
		}
		if u.progress.SuspectOutage(); u.failedAt.IsZero() {
			u.failedAt = u.attemptedAt
		}
		duration := time.Since(u.failedAt)
		if duration > u.options.PollInterval {
			u.progress.SetFailure(err)
			u.warnings.Do(func() {
				u.logger.Error("the log cannot be archived, so changes that need the archive are refused", "error", err)
			})
		}
		_ = syncutil.Sleep(ctx, min(u.options.PollInterval/100+duration/4, u.options.PollInterval/2), nil)
	}
}

func (u *Uploader) getPosition() (*Manifest, Position) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.manifest, u.end
}

func (u *Uploader) setPosition(manifest Manifest, end Position, hasBacklog bool) {
	u.mutex.Lock()
	u.noteEnd(end.Segment)
	u.manifest, u.end = &manifest, end
	u.mutex.Unlock()
	u.failedAt = time.Time{}
	u.progress.advance(end.ID.Index, hasBacklog)
	u.source.NoteArchived()
}

// uploadLog finds the end of the log, and extends it until a request fails. Any failure, also a segment of another
// writer or a lost response, is resolved by starting again.
func (u *Uploader) uploadLog(ctx context.Context) error {
	manifest, err := u.source.SyncRecord(ctx)
	if err != nil {
		return err
	}
	end, err := u.FindEnd(ctx, &manifest)
	if end.IsFenced {
		return ErrChanged
	}
	if err == nil && len(manifest.ListSnapshots(time.Time{})) == 0 {
		err = ErrTrimmed
	}
	for err == nil {
		var hasBacklog bool
		u.attemptedAt = time.Now()
		if end.Position, hasBacklog, err = u.uploadSegment(ctx, &manifest, end.Position); err == nil && !hasBacklog && !u.applyHeldCommands(ctx) {
			err = u.waitForEntries(ctx)
		}
	}
	if errors.Is(err, ErrTrimmed) || errors.Is(err, archive.ErrDamaged) {
		u.logger.Warn("the archived log cannot be continued, and starts again from a snapshot", "reason", err)
		if _, err := u.addSnapshot(ctx, &manifest, end.Position, math.MaxInt64, true); err != nil {
			return err
		}
		return u.uploadLog(ctx)
	}
	return err
}

func (u *Uploader) applyHeldCommands(ctx context.Context) (hasApplied bool) {
	startedAt := time.Now()
	if hasApplied = u.source.ApplyHeldCommands(ctx); hasApplied {
		u.segments.batchDuration = time.Since(startedAt)
	}
	return hasApplied
}

// waitForEntries spaces the uploads that nobody waits for, so that a commit is archived within a second in few requests.
func (u *Uploader) waitForEntries(ctx context.Context) error {
	select {
	case <-u.progress.applied:
	case <-u.progress.awaited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-time.After(u.options.PollInterval*2/5 - time.Since(u.attemptedAt)):
	case <-u.progress.awaited:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// uploadSegment uploads the entries that follow end, if there are any. The record is updated before an entry that
// depends on it counts as archived.
func (u *Uploader) uploadSegment(ctx context.Context, manifest *Manifest, end Position) (_ Position, hasBacklog bool, err error) {
	defer time.AfterFunc(u.options.PollInterval, u.progress.SuspectOutage).Stop()
	appliedIndex := u.source.Describe().AppliedIndex
	entries, err := u.source.ReadEntries(ctx, end.ID, maxSegmentBytes)
	if err == nil && len(entries) == 0 && !u.progress.IsAvailable() { // Only a response ends the suspicion.
		_, err = u.source.SyncRecord(ctx)
	}
	if leader := u.source.Describe(); err == nil && manifest.NeedsUpdate(&leader) {
		if *manifest, err = u.source.SyncRecord(ctx); err == nil && manifest.NeedsUpdate(&leader) {
			err = errors.New("this member no longer leads")
		}
	}
	if err == nil && len(entries) > 0 {
		end, err = u.appendSegment(ctx, manifest, end, entries)
	}
	if err != nil {
		return end, false, err
	}
	hasBacklog = end.ID.Index < appliedIndex
	if u.setPosition(*manifest, end, hasBacklog); len(entries) > 0 {
		err = u.segments.waitAfterSegment(ctx, countDataBytes(entries)) // After the upload, so that the entries of the wait share the next segment.
	}
	return end, hasBacklog, err
}

func (u *Uploader) appendSegment(ctx context.Context, manifest *Manifest, end Position, entries []*raftpb.Entry) (Position, error) {
	next := Position{
		ID: raftlog.GetEntryID(entries[len(entries)-1]), Segment: end.Segment + 1, Offset: end.Offset + int64(countDataBytes(entries)) + segmentCostBytes,
	}
	content := &segment{incarnation: manifest.Incarnation, offset: next.Offset, entries: entries, timesMicros: u.progress.listTimes(entries, u.now())}
	startedAt := time.Now()
	if err := u.createSegmentHedged(ctx, end.Segment, content); err != nil {
		return end, fmt.Errorf("upload entries %d to %d: %w", end.ID.Index+1, next.ID.Index, err)
	}
	u.progress.uploadDuration.Store(int64(time.Since(startedAt)))
	return next, nil
}

// Flush uploads the remaining entries after Run has returned. That is valid until a restore or a start has fenced the log.
func (u *Uploader) Flush(ctx context.Context) error {
	manifest, known := u.getPosition()
	stored, err := u.ReadManifest(ctx)
	switch {
	case manifest == nil: // The leadership has ended before its first upload.
		if err != nil || len(stored.ListSnapshots(time.Time{})) == 0 {
			return err
		}
		member := u.source.Describe()
		member.IsLeader = true // Only a disk that could lead may extend the log. The changes of Reconcile are not stored.
		if err := stored.Reconcile(&member); err != nil {
			return err
		}
		manifest = &stored
	case err == nil && stored.ServiceID == manifest.ServiceID && stored.Incarnation == manifest.Incarnation &&
		stored.getLastTimeline().Number == manifest.getLastTimeline().Number:
		manifest = &stored // Retention may have deleted every segment that follows the snapshots of the earlier one.
	}
	end, err := u.FindEnd(ctx, manifest)
	if end.Segment < known.Segment { // No restore would read a segment there.
		end.Position = known
	}
	for err == nil && !end.IsFenced && end.ID.Index < u.source.Describe().AppliedIndex {
		if end.followsStartFence && end.Segment > known.Segment { // Another process may have started without these entries.
			return fmt.Errorf("%w: a start has fenced the log at segment %d", ErrChanged, end.Segment-1)
		}
		var entries []*raftpb.Entry
		if entries, err = u.source.ReadEntries(ctx, end.ID, maxSegmentBytes); err == nil {
			end.Position, err = u.appendSegment(ctx, manifest, end.Position, entries)
		}
		if errors.Is(err, archive.ErrExists) { // A canceled request, or another former leader, has written that segment.
			end, err = u.FindEnd(ctx, manifest)
		}
	}
	if err != nil {
		return err
	}
	return u.recordEnd(ctx, manifest.Incarnation, end.Segment)
}
