package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/rollback"
	"mumble.social/mumble/internal/storage/replication/startup"
)

const runFileName = "run.json"

// runFile says how the service's record knows this disk.
type runFile struct {
	// IDs are those of the processes that have used it, from the last one that the record is known to name.
	IDs       []string `json:"ids,omitempty"`
	IsStopped bool     `json:"stopped,omitempty"` // The last one shut down cleanly, with everything that it had acknowledged.
	// With IsStopped, the archive was known to have the log up to ArchivedIndex in this Incarnation.
	ArchivedIndex uint64 `json:"archivedIndex,omitempty"`
	Incarnation   uint64 `json:"incarnation,omitempty"`
	// IsBackup and Origin are set from Restore until the first start.
	IsBackup bool   `json:"backup,omitempty"`
	Origin   string `json:"origin,omitempty"`
	// IsDownload means that the disk has nothing but a part of the archive.
	IsDownload bool `json:"download,omitempty"`
	// IsRestoring means that a restore has begun, and has not started its incarnation. The disk may have the archive's end by
	// now, but still lacks what only other services have received.
	IsRestoring bool `json:"restoring,omitempty"`
}

// runState is what this process has established about its disk. Only the driver changes it.
type runState struct {
	id   string
	file runFile // Changed under Group.mutex.
	// isProven stands in for the witness: the record shows that the disk is current.
	isProven atomic.Bool
	// isBegun is set once file names this process.
	isBegun bool
	// skipsDiskCheck means that the record has shown this process to be the only one.
	skipsDiskCheck bool
	needsFence     bool           // This sole voter has taken the lease with a disk that may be old.
	challenge      *archive.Lease // The lease after this process's last challenge has ended.

	pendingRead chan *startup.Archive // Of a read of the archive that is in progress.
	graceEnd    time.Time             // Until then, a start waits for that read.
}

func (g *Group) saveRunFile(file runFile) error {
	g.mutex.Lock()
	g.archiver.run.file = file
	g.mutex.Unlock()
	return writeJSONFile(g.fs, g.fs.PathJoin(g.directory, runFileName), file)
}

// readArchive returns the record and the end of the log.
func (g *Group) readArchive(ctx context.Context) *startup.Archive {
	state := new(startup.Archive)
	if state.Manifest, state.Err = g.archiver.log.ReadManifest(ctx); state.Err == nil {
		state.End, state.Err = g.archiver.log.FindEnd(ctx, &state.Manifest)
	}
	return state
}

// awaitArchive is readArchive for a start, which a slow archive delays only briefly. It returns nil without an archive.
func (g *Group) awaitArchive(ctx context.Context) *startup.Archive {
	run := &g.archiver.run
	if g.archiver.log == nil {
		return nil
	}
	if run.pendingRead == nil {
		result := make(chan *startup.Archive, 1)
		run.pendingRead, run.graceEnd = result, time.Now().Add(archiveGracePolls*g.config.Archive.PollInterval)
		g.tasks.Go(func() { result <- g.readArchive(ctx) })
	}
	select {
	case state := <-run.pendingRead:
		run.pendingRead, state.IsLeaseExpired = nil, run.challenge != nil && state.Manifest.HasLease(*run.challenge)
		return state
	case <-time.After(max(time.Until(run.graceEnd), minRecoveryDelay)):
		return &startup.Archive{Err: errors.Join(archive.ErrUnavailable, errors.New("it has not responded yet"))}
	}
}

// confirmMissingRecord fails if the peers may have registered the service between the read of state and poll. The start
// would otherwise take the archive for lost. state may be nil.
func (g *Group) confirmMissingRecord(ctx context.Context, state *startup.Archive, poll pollResult) error {
	if state == nil || !errors.Is(state.Err, archive.ErrNotFound) || state.Manifest.ServiceID != "" {
		return nil
	}
	for _, status := range poll.statuses {
		if !status.Service.IsRegistered {
			continue
		}
		if _, err := g.archiver.log.ReadManifest(ctx); !errors.Is(err, archive.ErrNotFound) {
			return cmp.Or(err, errDecideAgain)
		}
		break
	}
	return nil
}

// mergeRecord returns the record's voters if they are later than m. state may be nil.
func (m membership) mergeRecord(state *startup.Archive) membership {
	if state == nil || state.Err != nil {
		return m
	}
	if manifest := &state.Manifest; manifest.GroupID == m.GroupID && manifest.MembershipIndex > m.Index || m.GroupID == "" && len(manifest.Voters) > 1 {
		m.GroupID, m.Index, m.Members = manifest.GroupID, manifest.MembershipIndex, newMembership(manifest.Voters).Members
	}
	return m
}

// excludeReplacedDisks counts each member from before an operator's restore as failed. state may be nil.
func (p pollResult) excludeReplacedDisks(state *startup.Archive) {
	for url, status := range p.statuses {
		if state != nil && state.Err == nil && status.LastID.Index > 0 && state.Manifest.IsReplaced(status.Service.Incarnation) && status.Membership.GroupID != "" {
			delete(p.statuses, url)
			p.failures[url] = fmt.Errorf("%s has a disk from before the service was restored, and needs an empty data directory", url)
		}
	}
}

// checkRecordedRun lets the record prove that the disk is current, or refute the witness.
func (g *Group) checkRecordedRun(state *startup.Archive) error {
	run := &g.archiver.run
	if state == nil || state.Err != nil || run.isBegun {
		return nil
	}
	isSameHistory := run.file.IsStopped && state.Manifest.ServiceID == g.archiver.service.Load().ID && state.Manifest.Incarnation == run.file.Incarnation
	if isSameHistory && state.End.ID.Index < run.file.ArchivedIndex && !g.config.TrustDisk && !g.node.IsNewService {
		return fmt.Errorf("the archive ends at entry %d, and had entry %d when this node stopped, so it is an old copy and can lack blobs; "+
			"copy it again while the service is stopped, or correct --archive; if the rest is lost, start once with --trust-disk", state.End.ID.Index, run.file.ArchivedIndex)
	}
	isCleanStop := false
	for _, recorded := range state.Manifest.Runs {
		isCleanStop = isCleanStop || run.file.IsStopped && recorded == logarchive.Run{ID: run.file.IDs[len(run.file.IDs)-1], IsStopped: true}
	}
	run.isProven.Store(isCleanStop)
	recorded, isRecorded := state.Manifest.Runs[g.config.MemberURL]
	if isRecorded && !isCleanStop && !slices.Contains(run.file.IDs, recorded.ID) && g.witness.IsDiskCurrent() {
		g.logger.Warn("this member has run with another disk since it last used this one", "reportedBy", "the archive")
		return g.witness.Revoke()
	}
	return nil
}

func (g *Group) buildStartInput(state *startup.Archive, poll pollResult, newest membership) startup.Input {
	origin := ""
	if state != nil && g.archiver.service.Load().ID == "" {
		origin = g.getOrigin()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	own, file, service := g.getCommittedState().membership, g.archiver.run.file, g.archiver.service.Load()
	if file.Origin != "" {
		origin = file.Origin
	}
	input := startup.Input{
		Flags:   startup.Flags{MemberCount: len(g.config.Members), IsNewService: g.node.IsNewService, TrustDisk: g.config.TrustDisk},
		Archive: state, Voters: newest.listVoterURLs(),
		Disk: startup.Disk{
			Member: startup.Member{
				URL: g.config.MemberURL, GroupID: own.GroupID, LastID: g.log.GetDurableID(), IsProven: g.IsDiskCurrent() || g.isRecovered(),
				IsOld: g.isDiskOld(), ServiceID: service.ID, IsRegistered: service.IsRegistered, Incarnation: service.Incarnation,
			},
			MembershipIndex: own.Index, Origin: origin, IsBackup: file.IsBackup, IsDownload: file.IsDownload, RunIDs: file.IDs,
			Contains: func(id entryID) bool { return g.containsEntry(id, own.Boundaries) },
		},
	}
	highestTerm := poll.getHighestTerm()
	for url, status := range poll.statuses {
		input.Peers = append(input.Peers, startup.Member{
			URL: url, GroupID: status.Membership.GroupID, LastID: status.LastID, IsProven: status.IsDiskCurrent || status.IsRecovered,
			ServiceID: status.Service.ID, IsRegistered: status.Service.IsRegistered, Incarnation: status.Service.Incarnation,
			IsOld: status.IsDiskOld, IsLeader: status.IsLeader && status.Term == highestTerm,
		})
	}
	return input
}

// errDecideAgain follows a step of the start that has changed the disk or the archive.
var errDecideAgain = errors.New("this member is starting")

// executeDecision returns nil if the member may go on to start Raft.
func (g *Group) executeDecision(ctx context.Context, decision startup.Decision, input startup.Input, poll pollResult) (err error) {
	switch decision.Action {
	case startup.Wait:
		return decision.Reason
	case startup.Refuse:
		return conflictError{decision.Reason}
	case startup.ChallengeLease:
		g.setStartupError(decision.Reason)
		lease, err := g.archiver.log.ChallengeLease(ctx)
		if err != nil {
			return err
		}
		g.archiver.run.challenge = &lease
		return decision.Reason
	case startup.Resume:
		return g.takeLease(ctx, input.Archive)
	case startup.Detach:
		err = g.detachBackup()
	case startup.Restore:
		g.logger.Warn("restoring from the archive", "reason", decision.Reason)
		g.setStartupError(errors.Join(errors.New("this member is restoring the service from its archive"), decision.Reason))
		err = g.restoreFromArchive(ctx, input, poll)
	default:
		return nil
	}
	switch {
	case err == nil:
		return errDecideAgain
	case errors.Is(err, archive.ErrUnavailable) || errors.Is(err, logarchive.ErrChanged) || ctx.Err() != nil:
		return err
	}
	return conflictError{err}
}

// beginRun names this process on the disk, which must precede its first mention in the record. state may be nil.
func (g *Group) beginRun(state *startup.Archive) error {
	run := &g.archiver.run
	if run.isBegun || g.archiver.log == nil {
		return nil
	}
	file := run.file
	if state.Err == nil {
		file.IDs = slices.DeleteFunc(slices.Clone(file.IDs), func(id string) bool {
			return id != state.Manifest.Lease.Holder && id != state.Manifest.Runs[g.config.MemberURL].ID
		})
	}
	file.IDs, file.IsStopped, run.isBegun = append(slices.Clip(file.IDs), run.id), false, true
	if err := g.saveRunFile(file); err != nil {
		return conflictError{err}
	}
	return nil
}

// takeLease makes this process the sole voter of a disk that is current.
func (g *Group) takeLease(ctx context.Context, state *startup.Archive) error {
	run := &g.archiver.run
	if state.Err != nil || state.Manifest.Lease.Holder == run.id {
		return nil
	}
	if err := g.beginRun(state); err != nil {
		return err
	}
	g.mutex.Lock()
	// A restored state serves nothing before it has reached the archive, so its recorded shutdown is never outdated.
	isRestored := run.isProven.Load() && g.rollbacks.record.GetContinuity() == StateRestored
	if !g.witness.IsDiskCurrent() && !isRestored {
		run.needsFence = true
		g.suspectRollback(true)
	}
	g.mutex.Unlock()
	term := g.log.HardState.Term
	_, err := g.archiver.log.UpdateManifest(ctx, func(manifest *logarchive.Manifest) error {
		if manifest.Incarnation != state.Manifest.Incarnation || manifest.Lease.Holder != run.id && !manifest.HasLease(state.Manifest.Lease) {
			return logarchive.ErrChanged
		}
		if !g.witness.IsDiskCurrent() { // A copy of this disk may start elsewhere, and must not write entries with the same IDs.
			term = rollback.GetNextRangeStart(max(term, manifest.Term)+1, g.node.Now())
		}
		manifest.Lease, manifest.Term = archive.Lease{Holder: run.id}, max(manifest.Term, term)
		manifest.SetRun(g.config.MemberURL, logarchive.Run{ID: run.id})
		return nil
	})
	g.log.HardState.Term = term // Also if only the response was lost.
	if err == nil {
		run.skipsDiskCheck = true
		run.isProven.Store(true)
	} else if g.witness.IsDiskCurrent() && errors.Is(err, archive.ErrUnavailable) {
		return nil // As in an outage: watchRecord takes the lease once the archive accepts writes.
	}
	return err
}

// enterRecord is the last step before Raft starts. It invalidates a recorded shutdown that this start relies on.
func (g *Group) enterRecord(ctx context.Context, state *startup.Archive) error {
	run := &g.archiver.run
	if run.file.IsDownload || run.file.IsRestoring { // The process ended just after its restore, or needs none any more.
		if err := g.saveRunFile(runFile{IDs: run.file.IDs}); err != nil {
			return conflictError{err}
		}
	}
	if err := g.beginRun(state); err != nil || !run.isProven.Load() || g.witness.IsDiskCurrent() || state == nil || state.Manifest.Lease.Holder == run.id {
		return err
	}
	_, err := g.archiver.log.UpdateManifest(ctx, func(manifest *logarchive.Manifest) error {
		if !slices.Contains(run.file.IDs, manifest.Runs[g.config.MemberURL].ID) && manifest.Lease.Holder != run.id {
			run.isProven.Store(false)
			return logarchive.ErrChanged
		}
		manifest.SetRun(g.config.MemberURL, logarchive.Run{ID: run.id})
		return nil
	})
	return err
}

// leaveArchive uploads a leader's last entries. After a clean shutdown it also releases the lease, and records that the
// disk has everything. Every task must have exited.
func (g *Group) leaveArchive(isClean bool) error {
	run := &g.archiver.run
	if !run.isBegun || !g.archiver.service.Load().IsRegistered {
		return nil
	}
	ctx, cancel := activetime.WithTimeout(context.Background(), archiveGracePolls*g.config.Archive.PollInterval)
	defer cancel()
	var err error
	if g.archiver.hasLed {
		err = cmp.Or(g.archiver.uploader, g.newUploader()).Flush(ctx)
	}
	if isClean && g.clock != nil && g.witness.floor == (entryID{}) {
		_, updateErr := g.archiver.log.UpdateManifest(ctx, func(manifest *logarchive.Manifest) error {
			if member := new(archiveSource{g}.Describe()); manifest.Reconcile(member) == nil && manifest.Runs[member.URL].ID == run.id {
				manifest.SetRun(member.URL, logarchive.Run{ID: run.id, IsStopped: true})
				return nil
			}
			return errNotRecorded
		})
		if !errors.Is(updateErr, errNotRecorded) && errors.Join(err, updateErr) != nil {
			g.logger.Warn("the archive does not have this shutdown, and may lack the last commits", "error", errors.Join(err, updateErr))
		}
		if updateErr == nil { // So only a disk whose mark can count has to withdraw it.
			return g.saveRunFile(runFile{IDs: run.file.IDs, IsStopped: true, ArchivedIndex: g.archiver.progress.GetArchivedIndex(), Incarnation: g.Incarnation()})
		}
	}
	return nil
}

var errNotRecorded = errors.New("the record does not list this member")
