package logarchive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	maxConcurrentReads = 16
	// After a batch of segments with less than smallBatchBytes, latency dominates, so the next has maxSmallReads.
	smallBatchBytes = 4 << 20
	maxSmallReads   = 64
	maxFences       = 16
)

// Target is the disk that a restore brings up to date.
type Target interface {
	// InstallSnapshot replaces the state by a snapshot, unless the disk has the entry id already.
	InstallSnapshot(ctx context.Context, id EntryID, open func() (io.Reader, error)) error
	// AppendEntries stores the consecutive entries that follow the snapshot, or checks that the disk has them.
	AppendEntries(entries []*raftpb.Entry) error
}

// Restore is one attempt to continue the archived log on a disk. Download changes nothing in the archive, so an
// archive that cannot be restored leaves a running service alone. TakeOver then ends the former incarnation.
type Restore struct {
	log          *Log
	manifest     Manifest
	target       Target
	at           time.Time
	lastTimeline uint64     // Before the restore.
	ancestry     []Timeline // Those that remain to be read.

	// Position and Time are those of the last entry that the target has received.
	Position Position
	Time     time.Time
	isAtTime bool // An entry after at was reached.
	clock    logClock
	// recentSegment is the first one that may have a prepared command which is undecided at Position.
	recentSegment uint64
}

// NewRestore prepares a restore of the state at a time. The zero time means the end of the log.
func (l *Log) NewRestore(manifest Manifest, at time.Time, target Target) *Restore {
	return &Restore{log: l, manifest: manifest, at: at, target: target, lastTimeline: manifest.getLastTimeline().Number}
}

// SkipTo replaces Download for a target that has every entry up to end.
func (r *Restore) SkipTo(end End) {
	r.Position, r.ancestry = end.Position, []Timeline{r.manifest.getLastTimeline()}
}

// Download passes a snapshot and the later log to the target. It replaces a damaged snapshot by an earlier one.
func (r *Restore) Download(ctx context.Context) error {
	snapshots := r.manifest.ListSnapshots(r.at)
	if len(snapshots) == 0 {
		return fmt.Errorf("the archive has no state from %s; its oldest is from %s", FormatTime(r.at), FormatTime(r.manifest.Snapshots[0].TakenAt))
	}
	var failures error
	for _, snapshot := range snapshots {
		err := r.log.retryRequest(ctx, func() error { return r.installSnapshot(ctx, snapshot) })
		if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrWrongKey) {
			failures = errors.Join(failures, err)
			continue
		}
		if err != nil {
			return err
		}
		r.Position, r.Time, r.recentSegment = snapshot.Position, snapshot.TakenAt, snapshot.Segment
		r.ancestry = slices.DeleteFunc(r.manifest.listAncestry(r.at), func(timeline Timeline) bool { return timeline.Number < snapshot.Timeline })
		return r.readLog(ctx)
	}
	return fmt.Errorf("no snapshot in the archive is readable: %w", failures)
}

// FormatTime returns t in the form that selects exactly that point of the log.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func (r *Restore) installSnapshot(ctx context.Context, snapshot Snapshot) error {
	var stream *archive.Download
	defer func() {
		if stream != nil {
			_ = stream.Close() // It was only read.
		}
	}()
	return r.target.InstallSnapshot(ctx, snapshot.ID, func() (_ io.Reader, err error) {
		if stream, err = r.log.archive.OpenDownload(ctx, snapshot.Name, r.log.options.OnRetry); err != nil {
			return nil, err
		}
		return stream, nil
	})
}

// readLog continues from Position to the present end of the log, or to the chosen time.
func (r *Restore) readLog(ctx context.Context) error {
	for !r.isAtTime {
		timeline, lastIndex := r.ancestry[0], uint64(math.MaxUint64)
		if len(r.ancestry) > 1 {
			lastIndex = r.ancestry[1].Start.ID.Index
		}
		var endSegment uint64
		err := r.log.retryRequest(ctx, func() (err error) {
			if next := slices.IndexFunc(r.manifest.Timelines, func(other Timeline) bool { return other.Number > timeline.Number }); next >= 0 {
				endSegment = r.manifest.Timelines[next].Start.Segment
			} else {
				endSegment, err = r.log.findNextSegment(ctx, max(r.Position.Segment, r.manifest.SegmentHint))
			}
			return err
		})
		if err == nil && r.Position.ID.Index < lastIndex {
			err = r.readSegments(ctx, endSegment, lastIndex)
		}
		switch {
		case errors.Is(err, archive.ErrDamaged) && !r.at.IsZero() && !r.at.After(r.Time):
			r.isAtTime = true
		case errors.Is(err, archive.ErrDamaged):
			return fmt.Errorf("%w; `mumble restore --at %s` restores the state before it, and gives up the later changes", err, FormatTime(r.Time))
		case err != nil || len(r.ancestry) == 1 || r.isAtTime:
			return err
		case r.Position.ID != r.ancestry[1].Start.ID:
			return fmt.Errorf("%w: timeline %d ends at entry %v, expected %v", archive.ErrDamaged, timeline.Number, r.Position.ID, r.ancestry[1].Start.ID)
		default:
			r.ancestry = r.ancestry[1:]
			r.Position = r.ancestry[0].Start
		}
	}
	return nil
}

// readSegments passes on the entries up to lastIndex of the segments before endSegment.
func (r *Restore) readSegments(ctx context.Context, endSegment, lastIndex uint64) error {
	for content, err := range r.log.iterateSegments(ctx, r.Position.Segment, endSegment) {
		if err == nil {
			err = r.deliverSegment(content, lastIndex)
		}
		if err != nil || r.Position.ID.Index >= lastIndex || r.isAtTime {
			return err
		}
	}
	return nil
}

// iterateSegments yields the segments from number to before endNumber, which it reads concurrently. It ends after an error.
func (l *Log) iterateSegments(ctx context.Context, number, endNumber uint64) iter.Seq2[*segment, error] {
	return func(yield func(*segment, error) bool) {
		for batchBytes := smallBatchBytes; number < endNumber; {
			count := min(endNumber-number, maxConcurrentReads)
			if batchBytes < smallBatchBytes {
				count = min(endNumber-number, maxSmallReads)
			}
			segments, failures := make([]*segment, count), make([]error, count)
			var reads sync.WaitGroup
			for index := range count {
				reads.Go(func() {
					failures[index] = l.retryRequest(ctx, func() (err error) {
						segments[index], err = l.readSegment(ctx, number+index)
						return err
					})
				})
			}
			reads.Wait()
			number, batchBytes = number+count, 0
			for index, content := range segments {
				if !yield(content, failures[index]) || failures[index] != nil {
					return
				}
				batchBytes += countDataBytes(content.entries)
			}
		}
	}
}

func (r *Restore) deliverSegment(content *segment, lastIndex uint64) error {
	if content.incarnation > r.manifest.Incarnation {
		return ErrChanged
	}
	var entries []*raftpb.Entry
	for index, entry := range content.entries {
		appliedAt, hasEffect := r.clock.readTime(content, index)
		if entry.GetIndex() <= r.Position.ID.Index || entry.GetIndex() > lastIndex {
			continue
		}
		if r.isAtTime = hasEffect && len(r.ancestry) == 1 && !r.at.IsZero() && appliedAt.After(r.at); r.isAtTime {
			break
		}
		if entry.GetIndex() != r.Position.ID.Index+1 {
			return fmt.Errorf("%w: segment %d continues with entry %d after entry %d", archive.ErrDamaged, r.Position.Segment, entry.GetIndex(), r.Position.ID.Index)
		}
		if entries, r.Position.ID, r.Position.Offset = append(entries, entry), raftlog.GetEntryID(entry), content.offset; hasEffect {
			r.Time = appliedAt
		}
	}
	if len(entries) > 0 && r.at.Sub(r.Time) > maxDecisionDelay {
		r.recentSegment = r.Position.Segment
	}
	r.Position.Segment++
	return r.target.AppendEntries(entries)
}

// IsPartial reports whether the archive has entries that the restore gives up.
func (r *Restore) IsPartial() bool {
	return r.isAtTime || r.ancestry[0].Number != r.lastTimeline
}

// Claim describes the process that takes the service over.
type Claim struct {
	Member
	// IsByOperator ends the former incarnation even if it runs. Otherwise the lease must not have changed.
	IsByOperator bool
	// IsStopped leaves the lease released, for a later process with the same disk.
	IsStopped bool
	// SelectTerm returns the first term of the new incarnation, above the given one.
	SelectTerm func(highestTerm uint64) uint64
}

// Grant is the new incarnation.
type Grant struct {
	ServiceID   string
	Incarnation uint64
	Term        uint64
	FirstSeq    int64 // Above every sequence number of the earlier incarnations.
	// PointInTimeIncarnation is that of the Manifest.
	PointInTimeIncarnation uint64
	// GivenUpAt is zero unless the state is that of a restore to a point in time, which may be an earlier one. It is when that ran.
	GivenUpAt time.Time
	// CanceledIndex is the index up to which prepared commands must not be applied, or 0.
	CanceledIndex uint64
}

// TakeOver raises the incarnation, fences the log, passes its remainder to the target, and starts a timeline there.
func (r *Restore) TakeOver(ctx context.Context, claim Claim) (Grant, error) {
	former := r.manifest
	grant := Grant{ServiceID: former.ServiceID, Incarnation: former.Incarnation + 1}
	err := r.updateManifest(ctx, func(manifest *Manifest) error {
		switch {
		case manifest.Incarnation == grant.Incarnation && manifest.Lease.Holder == claim.RunID: // The response was lost.
			return nil
		case manifest.Incarnation != former.Incarnation, manifest.getLastTimeline().Number != former.getLastTimeline().Number,
			!claim.IsByOperator && (!manifest.HasLease(former.Lease) || manifest.MembershipIndex != former.MembershipIndex):
			return ErrChanged
		case claim.IsByOperator:
			manifest.ReplacedIncarnation, manifest.Runs = former.Incarnation, nil
		}
		grant.FirstSeq = max(manifest.ReservedSeq+1, claim.NextSeq)
		manifest.Incarnation, manifest.ReservedSeq, manifest.Lease = grant.Incarnation, grant.FirstSeq+2*reservedSeqCount, archive.Lease{Holder: claim.RunID}
		if claim.GroupID != manifest.GroupID {
			manifest.GroupID, manifest.MembershipIndex, manifest.Voters = claim.GroupID, claim.MembershipIndex, claim.Voters
		}
		manifest.SetRun(claim.URL, Run{ID: claim.RunID, IsStopped: claim.IsStopped})
		return nil
	})
	if err == nil && claim.IsByOperator { // The former service, which Runs may not list, stops and archives its last entries.
		err = r.log.waitForLeaseDuration(ctx)
	}
	var fence uint64
	if err == nil {
		fence, err = r.writeFence(ctx)
	}
	if err == nil {
		err = r.readLog(ctx)
	}
	if err != nil {
		return Grant{}, err
	}
	grant.Term = claim.SelectTerm(max(r.manifest.Term, r.Position.ID.Term))
	timeline := Timeline{Number: former.getLastTimeline().Number + 1, Parent: r.ancestry[0].Number, Start: r.Position, StartedAt: r.log.now()}
	timeline.Start.Segment = fence + 1
	if grant.PointInTimeIncarnation = r.manifest.PointInTimeIncarnation; r.IsPartial() {
		grant.PointInTimeIncarnation = grant.Incarnation
		// The first entries of a timeline release what its parent may have acknowledged.
		isBeforeRelease := r.ancestry[0].Parent != 0 && r.Position.ID == r.ancestry[0].Start.ID
		timeline.PointInTime = PointInTime{Incarnation: grant.Incarnation, FirstSegment: r.recentSegment, CancelsPrepared: r.isAtTime && !isBeforeRelease}
	}
	err = r.updateManifest(ctx, func(manifest *Manifest) error {
		if manifest.Incarnation != grant.Incarnation {
			return ErrChanged
		}
		if manifest.getLastTimeline().Number < timeline.Number {
			manifest.Timelines, manifest.Term = append(manifest.Timelines, timeline), grant.Term
			manifest.PointInTimeIncarnation = grant.PointInTimeIncarnation
			manifest.Fences = append(manifest.Fences[max(len(manifest.Fences)+1-maxFences, 0):], fence)
		}
		return nil
	})
	if err != nil {
		return Grant{}, err
	}
	grant.GivenUpAt, grant.CanceledIndex = r.manifest.findLastPointInTime().StartedAt, r.manifest.findCanceledIndex()
	return grant, nil
}

func (r *Restore) updateManifest(ctx context.Context, update func(*Manifest) error) error {
	return r.log.retryRequest(ctx, func() (err error) {
		r.manifest, err = r.log.UpdateManifest(ctx, update)
		return err
	})
}

// writeFence takes the next segment, and returns its number.
func (r *Restore) writeFence(ctx context.Context) (number uint64, err error) {
	minimum := max(r.Position.Segment, r.manifest.getLastTimeline().Start.Segment, r.manifest.getLastSnapshot().Segment, r.manifest.SegmentHint)
	for err = archive.ErrExists; errors.Is(err, archive.ErrExists); minimum = number {
		err = r.log.retryRequest(ctx, func() (err error) {
			number, err = r.log.findNextSegment(ctx, minimum)
			return err
		})
		if err == nil {
			err = r.log.retryRequest(ctx, func() error { return r.log.createSegment(ctx, number, &segment{incarnation: r.manifest.Incarnation}) })
		}
	}
	return number, err
}
