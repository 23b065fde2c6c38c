package replication

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/rollback"
	"mumble.social/mumble/internal/storage/replication/startup"
)

// These are multiples of logarchive.Options.PollInterval.
const (
	// archiveWaitPolls is how long a request waits for the archive.
	archiveWaitPolls = 5
	// archiveGracePolls is how long a start or a shutdown that can do without the archive waits for it.
	archiveGracePolls = 2
)

// archiver is a member's link to the log archive. Every Group has one; log is nil without an archive.
type archiver struct {
	log           *logarchive.Log
	progress      *logarchive.Progress
	openedAt      time.Time
	service       atomic.Pointer[serviceState] // As of the last entry that this member has applied, or had at its start.
	prepared      preparedQueue
	held          heldBatch
	run           runState
	replacement   replacementCheck
	uploader      *logarchive.Uploader       // Of the last leadership.
	hasLed        bool                       // Set under Group.mutex. A leadership can end before runArchiver has seen it.
	hasLaterCopy  func(context.Context) bool // From SetDiskCheck; may be nil.
	isReplacement atomic.Bool                // That of the last Manifest.
	// recordFailure is set while the last request for the record has failed.
	recordFailure atomic.Pointer[recordFailure]
	// pauseDeadline passes only if the process is paused; see watchPauses. It is nil without an archive.
	pauseDeadline atomic.Pointer[instant]
	pauseSignal   syncutil.Signal // A request has found that deadline to have passed.

	// Protected by Group.mutex.
	serviceIndex   uint64 // The log index that service reflects.
	announcedIndex uint64
	isRecoveryDue  bool // The driver must stop Raft, and decide again how to start.
}

type recordFailure struct {
	err   error
	since time.Time
}

func (g *Group) openArchiver() {
	g.archiver = &archiver{
		progress: logarchive.NewProgress(), openedAt: time.Now(), run: runState{id: rand.Text()}, pauseSignal: syncutil.NewSignal(),
		prepared: preparedQueue{proposals: make(map[uint64]*Proposal), added: syncutil.NewSignal()},
	}
	g.archiver.service.Store(new(serviceState))
	if g.config.ArchivesLog && g.node.Archive != nil {
		g.archiver.log = logarchive.New(g.node.Archive.OpenService(g.node.Role, g.node.PublicURL, ""), g.config.Archive, g.node.Now)
	}
}

// Archive returns the service's part of the archive, or nil unless it has one and Config.ArchivesLog is set.
// The names under "log/" and "snapshots/" belong to the group.
func (g *Group) Archive() *archive.Archive {
	if g.archiver.log == nil {
		return nil
	}
	return g.archiver.log.Archive()
}

// HasReplacedArchive reports whether the service may have written objects to an earlier archive, which the present one lacks.
func (g *Group) HasReplacedArchive() bool {
	return g.archiver.log != nil && (g.archiver.isReplacement.Load() || g.node.IsNewService)
}

// ArchiveRetention returns how far back a restore can go, and so how long an object that the state referred to must stay.
func (g *Group) ArchiveRetention() time.Duration { return g.config.Archive.Retention }

// IsArchiveAvailable reports whether WaitUntilArchiveIsAvailable would return nil at once.
func (g *Group) IsArchiveAvailable() bool {
	return g.archiver.progress.IsAvailable() || !g.needsArchive()
}

// WaitUntilArchiveIsAvailable precedes the proposal of a command whose acknowledgement needs the archive. It returns nil once
// the service is registered, and no request to the archive has failed or is overdue. So a brief fault only delays the command,
// and an outage refuses it before it has any effect: with ErrArchiveUnavailable after a few seconds, or at once if that is known.
func (g *Group) WaitUntilArchiveIsAvailable(ctx context.Context) error {
	if g.IsArchiveAvailable() {
		return nil
	}
	g.mutex.Lock()
	current := g.leadership
	g.mutex.Unlock()
	if current == nil {
		return ErrNotLeader
	}
	waitCtx, cancel := activetime.WithTimeoutCause(ctx, archiveWaitPolls*g.config.Archive.PollInterval, errArchiveTimeout)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	switch err := g.archiver.progress.WaitUntilAvailable(waitCtx); {
	case err == nil:
		return nil
	case current.ctx.Err() != nil:
		return ErrNotLeader
	case err == errArchiveTimeout:
		g.archiver.progress.SetFailure(err)
	}
	return ErrArchiveUnavailable
}

// WaitUntilArchived returns once the archive has every command that this member had applied before the call, or at once
// for a service without one. It returns ErrNotArchived after a few seconds, or at once during a known outage.
func (g *Group) WaitUntilArchived(ctx context.Context) error {
	if !g.needsArchive() {
		return nil
	}
	g.mutex.Lock()
	index := g.applied.Index
	g.mutex.Unlock()
	progress := g.archiver.progress
	if progress.GetFailure() != nil && progress.GetArchivedIndex() < index {
		return ErrNotArchived
	}
	ctx, cancel := activetime.WithTimeoutCause(ctx, g.computeUploadTimeout(), errArchiveTimeout)
	defer cancel()
	// The command is applied already, so an error could make its client repeat it. That is worse than the whole wait.
	err := progress.WaitThroughFailures(ctx, index)
	if err == nil {
		return nil
	}
	if err == errArchiveTimeout && g.IsLeader() {
		progress.SetFailure(err)
	}
	return ErrNotArchived
}

// computeUploadTimeout returns how long an applied command waits for the archive. Each successful upload admits new commands,
// however slow it was. With a fixed timeout, a slower store would thus fail every one after applying it, and its client's
// retries too. A command waits for the upload in flight and for its own.
func (g *Group) computeUploadTimeout() time.Duration {
	const uploadCount, maxPolls = 3, 45
	pollInterval := g.config.Archive.PollInterval
	return min(max(archiveWaitPolls*pollInterval, uploadCount*g.archiver.progress.GetUploadDuration()), maxPolls*pollInterval)
}

// needsArchive reports whether commands wait for the archive. Those of a recovery that precedes the registration do not, because
// the registration waits for them. The role acknowledges nothing during that recovery, and the first snapshot has its result.
func (g *Group) needsArchive() bool {
	return g.archiver.log != nil && (g.isArchived() || !g.isRecovering())
}

func (g *Group) isRecovering() bool {
	return g.Continuity() != StateCurrent || g.config.CanArchive != nil && !g.config.CanArchive()
}

// isArchived reports whether the service has bound itself to the archive, which then needs its log.
func (g *Group) isArchived() bool {
	return g.archiver.log != nil && g.archiver.service.Load().ID != ""
}

// IsRegistered reports whether the archive has passed its check, and has the service's record and first snapshot.
func (g *Group) IsRegistered() bool {
	return g.archiver.log != nil && g.archiver.service.Load().IsRegistered
}

var errArchiveTimeout = fmt.Errorf("%w: no upload was confirmed in time", archive.ErrUnavailable)

// getArchiveLag returns the age of a leader's oldest unarchived entry, or how long the archive has been unreachable, or
// how long this process has waited for the registration.
func (g *Group) getArchiveLag() time.Duration {
	lag := g.archiver.progress.GetLag(g.node.Now())
	if failure := g.archiver.recordFailure.Load(); failure != nil {
		lag = max(lag, time.Since(failure.since))
	}
	if g.archiver.log != nil {
		lag = max(lag, g.archiver.log.GetEndLag())
	}
	if g.archiver.log != nil && !g.IsRegistered() {
		lag = max(lag, time.Since(g.archiver.openedAt))
	}
	return lag
}

// getArchiveTrimLimit returns the highest index that the archive does not need in this member's Raft log. After a very
// long outage, a snapshot replaces the entries.
func (g *Group) getArchiveTrimLimit(keptBytes int64) uint64 {
	if !g.isArchived() {
		return math.MaxUint64
	}
	return max(g.archiver.progress.GetArchivedIndex(), g.log.FindTrimIndex(keptBytes))
}

// isAwaitingArchive reports whether the Lead function must wait: a new or restored service serves only what a
// restore would find. It requires mutex.
func (g *Group) isAwaitingArchive() bool {
	service := g.archiver.service.Load()
	return service.IsNew || g.rollbacks.record.IsCheckPending() ||
		g.isArchived() && g.Continuity() == StateRestored && g.archiver.progress.GetArchivedIndex() < service.StartIndex
}

func (g *Group) newUploader() *logarchive.Uploader {
	uploader := g.archiver.log.NewUploader(archiveSource{g}, g.archiver.progress, g.logger)
	uploader.OnLogFailure = g.node.Disk.ReleaseAfterFailure
	return uploader
}

// runArchiver uploads the log, and releases prepared commands, while this member leads.
func (g *Group) runArchiver(ctx context.Context) error {
	var current *leadership
	for {
		previous := current
		if g.waitUntil(ctx, func() bool { current = g.leadership; return current != nil && current != previous }) != nil {
			return nil
		}
		uploader := g.newUploader()
		g.archiver.uploader = uploader
		tasks, ctx := errgroup.WithContext(current.ctx)
		tasks.Go(func() error {
			if err := g.checkUnprovenStart(ctx); err != nil { // A release can emit events.
				return err
			}
			return g.releasePrepared(ctx)
		})
		tasks.Go(func() error {
			if err := uploader.Repeat(ctx, func(ctx context.Context) error { return g.register(ctx, uploader) }); err != nil {
				return err
			}
			return uploader.Run(ctx)
		})
		if err := tasks.Wait(); err != nil {
			return g.noteSuperseded(err)
		}
		g.archiver.progress.SetFailure(nil)
	}
}

// watchRecord answers challenges of the lease, and notices a restore elsewhere or the loss of a majority.
func (g *Group) watchRecord(ctx context.Context) error {
	warnings, leaderlessCount := rate.Sometimes{Interval: time.Minute}, 0
	// The start of a registered disk has looked for the record. A later loss of the archive must not end the service's reads.
	needsFirstRecord, missCount := !g.IsRegistered() && !g.node.IsNewService, 0
	for ; ctx.Err() == nil; g.sleepUntilTick(ctx, g.config.Archive.PollInterval) {
		err := g.waitUntil(ctx, func() bool {
			if leaderlessCount++; g.status.Lead != raft.None || g.isSoleVoter() {
				leaderlessCount = 0
			}
			return g.raft != nil && g.archiver.service.Load().IsRegistered
		})
		if err == nil {
			_, err = archiveSource{g}.SyncRecord(ctx)
		}
		if needsFirstRecord = needsFirstRecord && err != nil; needsFirstRecord && errors.Is(err, archive.ErrNotFound) {
			missCount++
		}
		switch {
		case logarchive.IsFatal(err):
			return g.noteSuperseded(err)
		case missCount > archiveGracePolls: // As a leader, this member would refuse every change.
			return errors.New("the archive has no record of this service, which its group has registered in one; " +
				"give every member the same --archive, which for file:// must be on a shared file system")
		case err != nil && ctx.Err() == nil:
			warnings.Do(func() { g.logger.Warn("the service's record in the archive is unavailable", "error", err) })
		case err == nil && leaderlessCount > 1 && g.isGroupRestoreDue(ctx):
			g.updateRaft(func() { g.archiver.isRecoveryDue = true })
			g.signals.driver.Notify()
		}
	}
	return nil
}

// isGroupRestoreDue reports whether this running member is the one to restore a group that has lost its majority.
func (g *Group) isGroupRestoreDue(ctx context.Context) bool {
	state := g.readArchive(ctx)
	g.mutex.Lock()
	newest := g.getCommittedState().membership.mergeRecord(state)
	g.mutex.Unlock()
	poll := g.fetchStatuses(ctx, newest.listVoterURLs(), statusRequest{})
	return g.excludeAbandonedDisks(poll) == nil && startup.Decide(g.buildStartInput(state, poll, newest)).Action == startup.Restore
}

// archiveSource implements logarchive.Source.
type archiveSource struct{ *Group }

func (s archiveSource) Describe() logarchive.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	service := s.archiver.service.Load()
	return logarchive.Member{
		URL: s.config.MemberURL, RunID: s.archiver.run.id, EarlierRunIDs: s.archiver.run.file.IDs, IsLeader: s.leadership != nil,
		ServiceID: service.ID, Incarnation: service.Incarnation, AppliedIndex: s.applied.Index, NextSeq: s.applied.NextSeq,
		GroupID: s.membership.GroupID, MembershipIndex: s.membership.Index, Voters: s.membership.listVoterURLs(),
	}
}

func (s archiveSource) SyncRecord(ctx context.Context) (logarchive.Manifest, error) {
	failure, readAt := recordFailure{since: time.Now()}, readClocks()
	defer time.AfterFunc(s.config.Archive.PollInterval, s.archiver.progress.SuspectOutage).Stop()
	manifest, err := s.archiver.log.UpdateManifest(ctx, func(manifest *logarchive.Manifest) error {
		return manifest.Reconcile(new(s.Describe())) // After the read, so the record has nothing later from this process.
	})
	if previous := s.archiver.recordFailure.Load(); previous != nil {
		failure.since = previous.since
	}
	if failure.err = err; err == nil {
		s.archiver.recordFailure.Store(nil)
		s.archiver.isReplacement.Store(manifest.IsReplacement)
		s.extendLease(readAt)
	} else if ctx.Err() == nil {
		s.archiver.recordFailure.Store(&failure)
		s.archiver.progress.SuspectOutage()
	}
	return manifest, err
}

func (s archiveSource) ReadEntries(ctx context.Context, afterID entryID, maxBytes uint64) ([]*raftpb.Entry, error) {
	// Without a valid record, no restore could use more segments. One that has superseded this member still can.
	failure := s.archiver.recordFailure.Load()
	if failure != nil && !errors.Is(failure.err, archive.ErrUnavailable) && !errors.Is(failure.err, logarchive.ErrSuperseded) {
		return nil, fmt.Errorf("the service's record is unusable: %v", failure.err)
	}
	if afterID.Index > s.Describe().AppliedIndex { // Either this leader is deposed, or its group has old disks.
		if err := s.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	appliedIndex, boundaries := s.applied.Index, s.membership.Boundaries
	s.mutex.Unlock()
	if afterID.Index > appliedIndex || !s.containsEntry(afterID, boundaries) {
		return nil, fmt.Errorf("%w, which ends at entry %d of term %d; if each leader exits with this error, move all data directories away "+
			"and run `mumble restore --archive` for one member", logarchive.ErrBehind, afterID.Index, afterID.Term)
	}
	entries, err := s.log.ReadEntries(afterID.Index+1, appliedIndex+1, maxBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return nil, logarchive.ErrTrimmed
	}
	return entries, err
}

func (s archiveSource) WriteSnapshot(ctx context.Context, output io.Writer, afterSeq int64) (entryID, time.Time, error) {
	snapshot := s.getDatabase().NewSnapshot()
	defer snapshot.Close()
	takenAt := s.node.Now()
	applied, err := s.writeStateFile(ctx, output, snapshot, BackupOptions{AfterSeq: afterSeq, skipsDamage: true})
	return entryID{Term: applied.Term, Index: applied.Index}, takenAt, err
}

func (s archiveSource) NoteArchived() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notifyWaiters()
	s.signals.maintenance.Notify()
}

// containsEntry reports whether the history of this disk, whose term ranges have boundaries, has a committed entry.
func (r *replica) containsEntry(id entryID, boundaries []rollback.TermRangeBoundary) bool {
	term, err := r.log.Term(id.Index)
	if errors.Is(err, raft.ErrCompacted) {
		return !rollback.AreIncompatible(id, r.log.GetBaseID()) && !rollback.IsAbandoned(id, boundaries)
	}
	return err == nil && term == id.Term
}

// evictLogCache releases the applied entries that neither a follower nor the archive is about to need.
func (g *Group) evictLogCache(state storedState) {
	index, cachedBytes := state.Position.Index, int64(0)
	if len(state.Membership.Members) > 1 {
		cachedBytes = followerCacheBytes
	}
	if g.isArchived() && g.IsLeader() {
		index = min(index, g.archiver.progress.GetArchivedIndex())
	}
	g.log.EvictCache(index, cachedBytes)
}
