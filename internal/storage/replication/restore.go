package replication

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/raftlog"
	"mumble.social/mumble/internal/storage/replication/rollback"
	"mumble.social/mumble/internal/storage/replication/startup"
)

// Every restore ends in the same way, before Raft starts: the disk has a snapshot and committed entries up to the chosen
// point, followed by an entryService of a new term range. The member then applies that log as after any restart.

// restoreSyncBytes bounds the memory of the entries that a restore has appended.
const restoreSyncBytes = 16 << 20

// restoreEntryOverheadBytes is about what an entry takes in the Raft log besides its data.
const restoreEntryOverheadBytes = 64

var errDiverged = errors.New("the data directory holds entries that the archive's history has abandoned; move it away, " +
	"and start with an empty one or run `mumble restore --archive`")

// restoreTarget implements logarchive.Target.
type restoreTarget struct {
	*replica
	committed committedState // Those entries may have been acknowledged, so the archive must agree with them.
	// keepsMembers means that the archive's changes of membership are those of another group.
	keepsMembers bool
	checkFormat  func(migrationCount int64) error
	isInstalled  bool
	replay       *restoreReplay // May be nil.
}

func (t *restoreTarget) InstallSnapshot(ctx context.Context, id entryID, open func() (io.Reader, error)) error {
	if t.containsEntry(id, t.committed.membership.Boundaries) {
		return nil
	}
	input, err := open()
	if err != nil {
		return err
	}
	source, err := newStateFileReader(input)
	if err != nil {
		return err
	}
	state, own := &source.header.State, t.committed
	if own.id.Index >= id.Index || own.id.Term > id.Term || own.id.Index > 0 && rollback.IsAbandoned(own.id, state.Membership.Boundaries) {
		return errDiverged
	}
	if t.keepsMembers {
		state.Membership = state.Membership.withMembersOf(own.membership)
	}
	if err := t.checkFormat(state.Position.MigrationCount); err != nil {
		return err
	}
	if err := t.installStateFile(ctx, source); err != nil {
		return err
	}
	t.isInstalled = true
	return t.log.AlignWithStore(id)
}

func (t *restoreTarget) AppendEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	lastID, baseIndex := raftlog.GetEntryID(entries[len(entries)-1]), t.log.GetBaseID().Index
	for len(entries) > 0 && (entries[0].GetIndex() < baseIndex || t.containsEntry(raftlog.GetEntryID(entries[0]), nil)) {
		entries = entries[1:]
	}
	if len(entries) > 0 && entries[0].GetIndex() <= t.committed.id.Index {
		return errDiverged
	}
	var sizeBytes int64
	for _, entry := range entries {
		sizeBytes += int64(len(entry.GetData()) + restoreEntryOverheadBytes)
		if t.keepsMembers && entry.GetType() == raftpb.EntryConfChange {
			entry.Type, entry.Data = raftpb.EntryNormal.Enum(), nil
		}
	}
	if err := t.log.AppendEntries(entries); err != nil {
		return err
	}
	state := &t.log.HardState
	state.Commit, state.Term = max(state.Commit, lastID.Index), max(state.Term, lastID.Term)
	if err := t.replay.noteAppended(lastID.Index, sizeBytes); err != nil || t.log.Files.UnsyncedBytes() < restoreSyncBytes {
		return err
	}
	return t.syncLog()
}

func (r *replica) syncLog() error {
	defer r.log.EvictCache(math.MaxUint64, 0)
	return r.log.Commit()
}

// beginIncarnation durably appends the entries of a new term range after index lastIndex: the service, the commands of
// tail, and the release of what was prepared. The events of tail thus get new numbers.
func (r *replica) beginIncarnation(service serviceState, term, lastIndex uint64, tail []*raftpb.Entry) error {
	service.StartIndex = lastIndex + 1
	var entries []*raftpb.Entry
	appendEntry := func(entryType raftpb.EntryType, data []byte) {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(service.StartIndex + uint64(len(entries))), Type: &entryType, Data: data})
	}
	appendEntry(entryService, service.encode())
	for _, entry := range tail {
		if slices.Contains([]raftpb.EntryType{raftpb.EntryNormal, entryRelease, entryCancel}, entry.GetType()) {
			appendEntry(entry.GetType(), entry.GetData())
		}
	}
	appendEntry(entryRelease, binary.BigEndian.AppendUint64(nil, lastIndex))
	if err := r.log.AppendEntries(entries); err != nil {
		return err
	}
	r.log.HardState = raftlog.HardState{Commit: lastIndex + uint64(len(entries)), Term: term}
	return r.syncLog()
}

func newRestoredService(grant logarchive.Grant) serviceState {
	return serviceState{
		ID: grant.ServiceID, IsRegistered: true, Incarnation: grant.Incarnation, FirstSeq: grant.FirstSeq, PointInTimeIncarnation: grant.PointInTimeIncarnation,
		Restoration: Restoration{IsFromArchive: true, IsPointInTime: !grant.GivenUpAt.IsZero()},
	}
}

// restoreFromArchive executes startup.Restore.
func (g *Group) restoreFromArchive(ctx context.Context, input startup.Input, poll pollResult) (err error) {
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	state, isSoleVoter := input.Archive, len(input.Voters) <= 1 || input.Disk.IsBackup
	target := &restoreTarget{replica: g.replica, committed: g.startup.loggedState, checkFormat: g.checkMigrationCount, replay: &restoreReplay{ctx: ctx, group: g}}
	target.keepsMembers = input.Disk.GroupID == "" || input.Disk.GroupID != state.Manifest.GroupID
	if isSoleVoter { // It acknowledges an entry before it stores the commit index.
		target.committed.id = g.log.GetLastID()
	}
	defer func() { err = errors.Join(err, g.reloadDisk(target.isInstalled)) }()
	file := g.archiver.run.file
	if input.Disk.LastID.Index == 0 {
		file = runFile{IsDownload: true}
	}
	file.IsRestoring = true // The download removes the evidence that the disk is old.
	if err := g.saveRunFile(file); err != nil {
		return err
	}
	restore := g.archiver.log.NewRestore(state.Manifest, time.Time{}, target)
	if input.Disk.Contains(state.End.ID) {
		restore.SkipTo(state.End)
	} else if target.committed.id.Index >= state.End.ID.Index {
		return errDiverged
	} else if err := restore.Download(ctx); err != nil {
		return fmt.Errorf("restore from the archive: %w", err)
	}
	if err := g.beginRun(state); err != nil {
		return err
	}
	claim := logarchive.Claim{Member: archiveSource{g}.Describe(), IsByOperator: input.Disk.IsBackup, SelectTerm: func(highestTerm uint64) uint64 {
		return rollback.GetNextRangeStart(max(highestTerm, g.log.HardState.Term, poll.getHighestTerm())+1, g.node.Now())
	}}
	grant, err := restore.TakeOver(ctx, claim)
	if err != nil {
		return fmt.Errorf("take the service over in the archive: %w", err)
	}
	lastIndex := max(target.committed.id.Index, restore.Position.ID.Index)
	for _, status := range poll.statuses {
		if g.containsEntry(status.CommittedID, nil) {
			lastIndex = max(lastIndex, status.CommittedID.Index)
		}
	}
	if err := g.syncLog(); err != nil {
		return err
	}
	tail, err := g.log.ReadEntries(lastIndex+1, g.log.GetLastID().Index+1, math.MaxUint64)
	if err != nil {
		return err
	}
	discardedCount := 0
	if !input.KeepsUncommittedTail() {
		discardedCount, tail = len(tail), nil
	}
	tail = append(tail, decidePrepared(restore.Position.ID.Index, lastIndex)...)
	if err := g.recordRestore(poll); err != nil {
		return err
	}
	if err := g.beginIncarnation(newRestoredService(grant), grant.Term, lastIndex, prependCancel(tail, grant.CanceledIndex)); err != nil {
		return err
	}
	g.logger.Warn("restored from the archive; sessions, and later commits that no other service has, are lost",
		"incarnation", grant.Incarnation, "lastIndex", lastIndex, "discardedUncommittedEntries", discardedCount)
	g.archiver.run.skipsDiskCheck = true
	g.archiver.run.isProven.Store(isSoleVoter || g.archiver.run.isProven.Load())
	return g.saveRunFile(runFile{IDs: g.archiver.run.file.IDs})
}

// decidePrepared returns the entries that decide the commands that are still prepared at lastIndex. One that the archive has,
// up to archivedIndex, may have been acknowledged. Any other has not been applied in the restored state, and its client
// may have been refused.
func decidePrepared(archivedIndex, lastIndex uint64) []*raftpb.Entry {
	return []*raftpb.Entry{
		{Type: entryRelease.Enum(), Data: binary.BigEndian.AppendUint64(nil, archivedIndex)},
		{Type: entryCancel.Enum(), Data: binary.BigEndian.AppendUint64(nil, lastIndex)},
	}
}

// recordRestore makes Continuity StateRestored, whatever the peers know.
func (g *Group) recordRestore(poll pollResult) error {
	g.mutex.Lock()
	for _, status := range poll.statuses {
		g.mergeRollbacks(status.Rollbacks)
	}
	g.mergeRollbacks(rollback.Record{LastSuspected: g.rollbacks.record.LastSuspected + 1, LastRestored: g.rollbacks.record.LastSuspected + 1})
	g.mutex.Unlock()
	return g.saveRollbacks()
}

// detachBackup executes startup.Detach. No record says which incarnations there have been, so the clock decides.
func (g *Group) detachBackup() error {
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	former, now := g.archiver.service.Load(), g.node.Now()
	if former.ID != "" {
		g.logger.Warn("this backup is from a service with an archive, and starts without the later changes and the blobs that are there")
	}
	lastIndex := g.log.GetLastID().Index
	service := serviceState{Incarnation: max(former.Incarnation+1, uint64(max(now.Unix(), 0)))}
	if err := g.beginIncarnation(service, rollback.GetNextRangeStart(g.log.HardState.Term+1, now), lastIndex, decidePrepared(0, lastIndex)); err != nil {
		return err
	}
	return errors.Join(g.reloadDisk(false), g.saveRunFile(runFile{}))
}

// reloadDisk brings the member's memory in line with its files, while Raft is stopped.
func (g *Group) reloadDisk(isStoreReplaced bool) error {
	stored, err := readStoredState(g.db)
	if err == nil {
		err = errors.Join(g.log.AlignWithStore(entryID{Term: stored.Position.Term, Index: stored.Position.Index}), g.syncLog())
	}
	if err == nil && isStoreReplaced {
		err = g.machine.Reload(g.db)
		g.events.Publish(stored.Position.EmittedSeq)
	}
	if err != nil {
		return conflictError{err}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.loadState(stored)
}

// RestoreReport describes the result of RestoreArchive.
type RestoreReport struct {
	Incarnation   uint64
	LastChangeAt  time.Time // When the last restored entry was applied.
	IsPointInTime bool      // The archive has later entries.
	// EarlierRestoreAt is set if a restore to a point in time, which ran then, has given those up.
	EarlierRestoreAt time.Time
}

// RestoreArchive creates a member's state in dataDir from the archive of a service, as of a time, or of the end of its
// log if that is zero. It ends the service's former incarnation, but only once it has read that state.
// The result is like that of Restore.
func RestoreArchive(ctx context.Context, fs vfs.FS, dataDir, role string, log *logarchive.Log, at time.Time, options ...RestoreOption) (report RestoreReport, err error) {
	var settings restoreOptions
	for _, option := range options {
		option(&settings)
	}
	settings.config = settings.config.applyDefaults("")
	manifest, err := log.FetchManifest(ctx)
	if errors.Is(err, archive.ErrNotFound) {
		return report, fmt.Errorf("the archive has no log of that service; check --archive, --role and --public-url: %w", err)
	}
	if err != nil {
		return report, err
	}
	runID := rand.Text()
	err = createReplica(ctx, fs, dataDir, role, settings.config, runFile{IDs: []string{runID}, IsStopped: true}, func(ctx context.Context, restored *replica) error {
		restore := log.NewRestore(manifest, at, newOfflineTarget(ctx, restored, role, settings))
		if err := restore.Download(ctx); err != nil {
			return err
		}
		grant, err := restore.TakeOver(ctx, logarchive.Claim{
			Member: logarchive.Member{RunID: runID}, IsByOperator: true, IsStopped: true,
			SelectTerm: func(highestTerm uint64) uint64 { return rollback.GetNextRangeStart(highestTerm+1, time.Now()) },
		})
		if err != nil {
			return fmt.Errorf("%w; the former service may have stopped, so repeat the restore", err)
		}
		report = RestoreReport{Incarnation: grant.Incarnation, LastChangeAt: restore.Time, IsPointInTime: !grant.GivenUpAt.IsZero()}
		if !restore.IsPartial() {
			report.EarlierRestoreAt = grant.GivenUpAt
		}
		return restored.beginIncarnation(newRestoredService(grant), grant.Term, restore.Position.ID.Index, prependCancel(nil, grant.CanceledIndex))
	})
	return report, err
}

// Restore creates a member's state in dataDir from the output of Group.Backup, atomically, and returns the role that
// wrote the backup. dataDir must hold no such state. The result belongs to no group: it runs standalone, or forms a new
// group with members whose data directories are empty. Its Continuity is StateRestored. If it starts with the service's
// archive, it first catches up from there, and ends the former incarnation.
func Restore(ctx context.Context, fs vfs.FS, dataDir string, input io.Reader) (role string, err error) {
	source, err := newStateFileReader(input)
	if err != nil {
		return "", err
	}
	header := &source.header
	header.State.Membership = header.State.Membership.withMembersOf(membership{})
	return header.Role, createReplica(ctx, fs, dataDir, header.Role, Config{}.applyDefaults(""), runFile{IsBackup: true, Origin: header.Origin}, func(ctx context.Context, restored *replica) error {
		return restored.installStateFile(ctx, source)
	})
}

// createReplica atomically adds a restored replica, whose files fill writes, to a data directory that has none.
func createReplica(ctx context.Context, fs vfs.FS, dataDir, role string, config Config, run runFile, fill func(context.Context, *replica) error) error {
	lock, err := daemon.OpenDataDirectory(fs, dataDir, role)
	if err != nil {
		return err
	}
	defer lock.Close()
	finalPath := fs.PathJoin(dataDir, DirectoryName)
	if err := removeEmptyReplica(fs, finalPath); err != nil {
		return err
	}
	temporaryPath := finalPath + ".tmp"
	if err := fs.RemoveAll(temporaryPath); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	restored, err := openReplica(fs, temporaryPath, config, slog.New(slog.DiscardHandler), cancel)
	if err == nil {
		err = errors.Join(fill(ctx, restored), restored.closeFiles())
	}
	if err == nil {
		err = errors.Join(writeRollbacks(fs, temporaryPath, rollback.Record{LastSuspected: 1, LastRestored: 1}),
			writeJSONFile(fs, fs.PathJoin(temporaryPath, runFileName), run))
	}
	if err != nil {
		return errors.Join(err, fs.RemoveAll(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, finalPath); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, dataDir)
}

// removeEmptyReplica accepts the files of a member that was started on an empty disk and has nothing of its own.
func removeEmptyReplica(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	existing, err := openReplica(fs, directory, Config{}.applyDefaults(""), slog.New(slog.DiscardHandler), func(error) {})
	if err == nil {
		var run runFile
		isEmpty := existing.log.GetLastID().Index == 0
		if err = errors.Join(existing.closeFiles(), readJSONFile(fs, fs.PathJoin(directory, runFileName), &run)); err == nil && (isEmpty || run.IsDownload) {
			return fs.RemoveAll(directory)
		}
	}
	return errors.Join(fmt.Errorf("%s already holds data; restore into an empty directory", fs.PathDir(directory)), err)
}
