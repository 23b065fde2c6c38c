package indexer

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// A partition writes its feed position to its record in the archive. A disk that does not contain that position is old,
// whatever its witness says. One that does may still be a copy from after the last write of the record. See journal/decisions/view-record-in-the-archive.md.

const (
	recordSection  = "partition"
	recordInterval = time.Second
	// minRecordInterval applies while a fetch waits for the record.
	minRecordInterval = 20 * time.Millisecond
	// archiveGraceTime is how long the archive can delay a shutdown, or the start of a disk that its witness proves.
	archiveGraceTime  = 2 * time.Second
	archiveRetryDelay = 250 * time.Millisecond
)

// errDiskBehind ends a session that started while the archive was unreachable.
var errDiskBehind = errors.New("the archive records a later state than this disk has")

// recordedPosition is the partition's section of the record. It is zero if there is none.
type recordedPosition struct {
	FeedID uint64 `json:"feedId,string"`
	Offset int64  `json:"offset"`
	Time   int64  `json:"time"` // Of the writer's clock, in Unix microseconds.
	// HostDigests, if set, is from hostDigests.encode, for this position or a later one.
	HostDigests string `json:"hostDigests,omitempty"`
	// FetchMark names the hosts of which the partition may have served fetched changes beyond this position.
	FetchMark fetchMark `json:"fetchMark,omitzero"`
	// IsStopped means that a shutdown has written the position, so the partition has served nothing beyond it.
	IsStopped bool `json:"stopped,omitempty"`
}

// isContainedIn reports whether the feed of metadata, which ends at lastOffset, has every change up to r.
func (r recordedPosition) isContainedIn(metadata *repostore.Metadata, lastOffset int64) bool {
	return r.FeedID == 0 || r.Offset <= lastOffset && metadata.ContainsPosition(viewstate.FeedPosition{FeedID: r.FeedID, Offset: r.Offset})
}

// diskAge is what a leader knows about its state when its session starts.
type diskAge uint8

const (
	diskCurrent    diskAge = iota
	diskAtRecord           // It has the archived position, but no witness. It can lack only what a relay's replay brings back.
	diskUnverified         // It may be an old copy, or the machine may only have rebooted.
	diskOld
)

// assessDisk prefers the record to the group's own knowledge.
func assessDisk(continuity replication.Continuity, recorded recordedPosition, metadata *repostore.Metadata, lastOffset int64) diskAge {
	switch {
	case !recorded.isContainedIn(metadata, lastOffset):
		return diskOld
	case continuity == replication.StateCurrent || recorded.IsStopped:
		return diskCurrent
	case recorded.FeedID != 0:
		return diskAtRecord
	case continuity == replication.StateRestored:
		return diskOld
	}
	return diskUnverified
}

// archiveStatus is what Ready and the metrics report of the archive.
type archiveStatus struct {
	awaitedErr atomic.Pointer[error]     // Why a starting leader waits for it, or nil.
	behindFrom atomic.Pointer[time.Time] // When it began to lack a change, or nil.
}

func (s *archiveStatus) measureLag() float64 {
	if start := s.behindFrom.Load(); start != nil {
		return time.Since(*start).Seconds()
	}
	return 0
}

// awaitArchive repeats request while the archive is unreachable. If isOptional, it gives up after archiveGraceTime.
func (x *Indexer) awaitArchive(ctx context.Context, isOptional bool, request func(context.Context) error) (isDone bool, err error) {
	defer x.archiveStatus.awaitedErr.Store(nil)
	requestCtx := ctx
	if isOptional {
		var cancel context.CancelFunc
		requestCtx, cancel = context.WithTimeout(ctx, archiveGraceTime)
		defer cancel()
	}
	for requestCtx.Err() == nil {
		err := request(requestCtx)
		if err == nil || requestCtx.Err() == nil && !errors.Is(err, archive.ErrUnavailable) {
			return err == nil, err
		}
		x.archiveStatus.awaitedErr.Store(&err)
		_ = syncutil.Sleep(requestCtx, archiveRetryDelay, nil) // The loop's condition checks the context.
	}
	return false, ctx.Err()
}

func (x *Indexer) readRecordedPosition(ctx context.Context) (recorded recordedPosition, err error) {
	record, err := x.archive.ReadRecord(ctx)
	if errors.Is(err, archive.ErrNotFound) {
		return recorded, nil
	}
	return recorded, cmp.Or(err, record.GetSection(recordSection, &recorded))
}

// checkDisk sets s.diskAge, and returns the position that the archive has, if it was read.
func (s *session) checkDisk(ctx context.Context, metadata *repostore.Metadata) (recorded recordedPosition, err error) {
	x := s.indexer
	continuity := x.group.Continuity()
	isActive := metadata.Phase == repostore.PhaseActive || metadata.ID == 0 && !x.config.Standby
	if s.isRecordChecked = x.archive == nil || x.isCaughtUp() || !isActive; !s.isRecordChecked {
		isProven := continuity == replication.StateCurrent && metadata.IsPublished
		s.isRecordChecked, err = x.awaitArchive(ctx, isProven, func(ctx context.Context) (err error) {
			recorded, err = x.readRecordedPosition(ctx)
			return err
		})
	}
	s.diskAge = assessDisk(continuity, recorded, metadata, x.group.Events().LastSeq())
	if err == nil && recorded.IsStopped && s.diskAge == diskCurrent {
		// The mark would prove a copy of this disk current after the partition has served a later change. An archive that
		// refuses writes must not stop reads, so maintainRecord clears it then.
		running := recorded
		running.IsStopped = false
		_, err = x.awaitArchive(ctx, true, func(ctx context.Context) error {
			return x.writeRecord(ctx, metadata, running, func(stored recordedPosition) bool { return stored == recorded })
		})
	}
	return recorded, err
}

// restorePolicies applies the archived takedowns and bans before a starting partition ingests or serves anything.
func (s *session) restorePolicies(ctx context.Context, metadata *repostore.Metadata) error {
	x := s.indexer
	if x.archive == nil || x.isCaughtUp() || !s.isRecordChecked {
		return nil
	}
	isCurrent := (s.diskAge == diskCurrent || s.diskAge == diskAtRecord) && metadata.IsPublished
	if !isCurrent && x.viewArchive != nil {
		if _, err := x.awaitArchive(ctx, false, s.policies.inheritPolicies); err != nil {
			return err
		}
	}
	isProven := isCurrent && x.group.Continuity() == replication.StateCurrent
	_, err := x.awaitArchive(ctx, isProven, s.policies.archivePolicies)
	return err
}

// maintainRecord keeps the archive current while the partition serves. A failure of the archive does not stop that.
func (s *session) maintainRecord(ctx context.Context) error {
	x := s.indexer
	defer x.archiveStatus.behindFrom.Store(nil)
	var written recordedPosition
	for hasFailed := false; ; {
		start := time.Now()
		x.archiveStatus.behindFrom.CompareAndSwap(nil, &start)
		err := s.updateArchive(ctx, &written)
		switch {
		case errors.Is(err, errDiskBehind):
			x.isCurrent.Store(false)
			return err
		case err == nil:
			x.archiveStatus.behindFrom.Store(nil)
		case !hasFailed && ctx.Err() == nil:
			x.node.Logger.Warn("the partition's record in the archive is not current; it keeps serving", "error", err)
		}
		hasFailed = err != nil
		if err := cmp.Or(syncutil.Sleep(ctx, minRecordInterval-time.Since(start), nil), syncutil.Sleep(ctx, recordInterval-time.Since(start), s.fetchMarks.wake)); err != nil {
			return err
		}
	}
}

func (s *session) updateArchive(ctx context.Context, written *recordedPosition) error {
	if err := s.updateRecord(ctx, written); err != nil {
		return err
	}
	if err := s.policies.archivePolicies(ctx); err != nil {
		return err
	}
	return s.policies.inheritForCallers(ctx)
}

func (s *session) updateRecord(ctx context.Context, written *recordedPosition) (err error) {
	x := s.indexer
	mark, endWrite := s.fetchMarks.beginWrite()
	defer func() { endWrite(err) }()
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return err
	}
	if !s.isRecordChecked {
		recorded, err := x.readRecordedPosition(ctx)
		if err != nil {
			return err
		} else if !recorded.isContainedIn(metadata, x.group.Events().LastSeq()) {
			return errDiskBehind
		}
		s.isRecordChecked = true
	}
	position := recordedPosition{FeedID: metadata.FeedID, Offset: x.group.Events().LastSeq(), FetchMark: mark}
	if position.HostDigests = s.encodeDigests(false); position != *written {
		// A record of another history is replaced, because this state has caught up from its sources since.
		if err := x.writeRecord(ctx, metadata, position, func(stored recordedPosition) bool {
			hasOtherDigests := position.HostDigests != "" && stored.HostDigests != position.HostDigests
			return stored.FeedID != position.FeedID || stored.Offset < position.Offset || stored.Offset == position.Offset && (hasOtherDigests || stored.IsStopped || stored.FetchMark != position.FetchMark)
		}); err != nil {
			return err
		}
		*written = position
	}
	return nil
}

// recordCatchUp precedes the first read of a partition that has fetched changes while it caught up.
func (s *session) recordCatchUp(ctx context.Context) {
	if x := s.indexer; x.archive != nil && !x.isCaughtUp() && s.isRecordChecked && s.fetchMarks.hasFetched() {
		ctx, cancel := context.WithTimeout(ctx, archiveGraceTime)
		defer cancel()
		_ = s.updateRecord(ctx, new(recordedPosition)) // maintainRecord repeats it, and reports a failure.
	}
}

// writeFinalRecord runs once the member has stopped. Any member may be the last, so each writes unless the record is ahead.
func (x *Indexer) writeFinalRecord() {
	metadata, err := x.loadServedMetadata(x.group.Store(), x.isCaughtUp())
	if x.archive == nil || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), archiveGraceTime)
	defer cancel()
	position := recordedPosition{FeedID: metadata.FeedID, Offset: x.group.Events().LastSeq(), IsStopped: true}
	if final := x.finalDigests.Load(); final != nil && final.offset == position.Offset {
		position.HostDigests = final.encoded
	}
	if err := x.writeRecord(ctx, metadata, position, func(stored recordedPosition) bool { return stored.isContainedIn(metadata, position.Offset) }); err != nil {
		x.node.Logger.Warn("the archive lacks the partition's last position", "error", err)
	}
}

// recordRetirement precedes the activation of every successor. The successors continue this partition's history, so the record
// gets a position after the end of its feed, which no disk or backup contains, and no digest that could confirm an account.
func (x *Indexer) recordRetirement(ctx context.Context, metadata *repostore.Metadata) error {
	if x.archive == nil {
		return nil
	}
	position := recordedPosition{FeedID: metadata.FeedID, Offset: metadata.FinalOffset + 1}
	return x.writeRecord(ctx, metadata, position, func(stored recordedPosition) bool {
		return stored.FeedID != position.FeedID || stored.Offset < position.Offset
	})
}

func (x *Indexer) writeRecord(ctx context.Context, metadata *repostore.Metadata, position recordedPosition, canReplace func(stored recordedPosition) bool) error {
	_, err := x.archive.UpdateRecord(ctx, func(record *archive.Record) error {
		var stored recordedPosition
		if err := record.GetSection(recordSection, &stored); err != nil || !canReplace(stored) {
			return err
		}
		record.ServiceID = cmp.Or(record.ServiceID, strconv.FormatUint(metadata.ID, 16))
		written := position
		if written.Time = x.node.Now().UnixMicro(); stored.FeedID == position.FeedID && stored.Offset == position.Offset {
			written.HostDigests = cmp.Or(position.HostDigests, stored.HostDigests)
		}
		return record.SetSection(recordSection, written)
	})
	return err
}
