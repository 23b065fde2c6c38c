package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication/raftlog"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// DirectoryName is the part of a data directory that holds a member's replica.
const DirectoryName = "replica"

// segmentsPerReplay divides Config.MaxReplayBytes into files.
const segmentsPerReplay = 4

// replica is the files of one member.
//
// Invariants, at any crash: the event log has every event that the store reflects, because it is synced before each
// flush; and the Raft log has every entry that the store lacks, because only flushed entries are trimmed.
type replica struct {
	fs           vfs.FS
	directory    string
	storeOptions store.Options
	db           *pebble.DB
	recent       *writeback.Store // Nil without Config.UsesBranches.
	overlay      *store.Overlay   // Nil without Config.IsPublisher.
	events       *eventlog.Log
	log          *raftlog.Log
	initial      storedState // The store's state when it was opened.
	// hasEventCommands says that the disk is a standalone publisher's, whose events are durable before the store
	// reflects them. See eventcommands.go.
	hasEventCommands atomic.Bool
	trimCtx          context.Context // Bounds flushEventCommands. Nil while the files are opened.
	// unflushedApplyTime is the time.Duration spent applying commands since the last flush began.
	unflushedApplyTime atomic.Int64
	// emittingID is the last committed entry that may have emitted an event. It stays nil in a group of one.
	emittingID       atomic.Pointer[entryID]
	stagedTableCount atomic.Int64
}

func openReplica(fs vfs.FS, directory string, config Config, logger *slog.Logger, onFailure func(error)) (*replica, error) {
	r := &replica{fs: fs, directory: directory}
	if err := r.openFiles(config, logger, onFailure); err != nil {
		return nil, errors.Join(err, r.closeFiles())
	}
	return r, nil
}

func (r *replica) openFiles(config Config, logger *slog.Logger, onFailure func(error)) (err error) {
	if err := r.fs.RemoveAll(r.fs.PathJoin(r.directory, stagingDirectoryName)); err != nil {
		return err
	}
	r.storeOptions = store.Options{
		FS: r.fs, Dir: r.fs.PathJoin(r.directory, "store"), Logger: logger, CacheBytes: config.CacheBytes,
		DisableWAL: true, BeforeFlush: r.prepareFlush, OnFailure: onFailure, Tune: config.TuneStore, CompactionScheduler: config.CompactionScheduler,
	}
	options, tableBytes := r.storeOptions, min(config.CacheBytes/tableCacheDivisor, maxTableBytes)
	if config.UsesBranches {
		options.Tune = func(tuned *pebble.Options) {
			if tuned.CacheSize -= 2 * tableBytes; config.TuneStore != nil {
				config.TuneStore(tuned)
			}
			writeback.TuneOptions(tuned)
		}
	}
	if r.db, err = store.Open(options); err != nil {
		return err
	}
	if r.initial, err = readStoredState(r.db); err != nil { // No branch writes it.
		return err
	}
	applied := r.initial.Position
	if config.IsPublisher {
		r.overlay = store.NewOverlay(r.db)
		r.hasEventCommands.Store(r.initial.Membership.GroupID == "" && (applied.Index > 0 || len(config.Members) == 0))
	}
	eventOptions := eventlog.Options{
		FS: r.fs, Dir: r.fs.PathJoin(r.directory, "events"), SyncedSeq: applied.EmittedSeq, ToleratesDamage: true, BeforeWrite: r.saveEmittingID,
		RetentionBytes: config.RetentionBytes, RetentionAge: config.RetentionAge, TailBytes: config.TailBytes,
	}
	if r.hasEventCommands.Load() {
		eventOptions.ToleratesDamage, eventOptions.EndsBatch, eventOptions.BeforeTrim = false, HasCommand, r.flushEventCommands
	}
	if r.events, err = eventlog.Open(eventOptions); err != nil {
		return err
	}
	if err := redoBranches(r.db); err != nil { // The first write, and so the first possible flush.
		return err
	}
	if config.UsesBranches {
		r.recent = writeback.New(r.db, writeback.Options{TableBytes: tableBytes, KeyHints: config.KeyHints, Workers: config.CommitWorkers})
	}
	r.log, err = raftlog.Open(eventlog.Options{
		FS: r.fs, Dir: r.fs.PathJoin(r.directory, "raft"),
		SegmentBytes:  config.MaxReplayBytes / segmentsPerReplay,
		SpareSegments: 2 * segmentsPerReplay, // The log keeps growing during the flush that lets it be trimmed.
		DisableTail:   true,                  // raftlog.Log caches decoded entries itself.
	}, entryID{Term: applied.Term, Index: applied.Index})
	return err
}

// saveEmittingID keeps the events on this disk within the entries that it knows to be committed. The log itself stores a
// commit index only with the next entry, and events of an abandoned entry would otherwise go unnoticed.
func (r *replica) saveEmittingID() error {
	if id := r.emittingID.Load(); id != nil {
		return r.log.MarkCommitted(*id)
	}
	return nil
}

func (r *replica) prepareFlush() error {
	if r.unflushedApplyTime.Store(0); r.hasEventCommands.Load() { // A Sync can be waiting for this flush, to trim the log.
		return nil
	}
	return r.events.Sync()
}

// flushStore makes every applied command durable in the store. Pebble retries a failed flush until ctx ends.
func (r *replica) flushStore(ctx context.Context) error {
	if err := r.drainStore(ctx); err != nil {
		return fmt.Errorf("flush store: %w", err)
	}
	flushed, err := r.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("flush store: %w", context.Cause(ctx))
	}
}

func (r *replica) closeFiles() error {
	var err error
	if r.recent != nil {
		err = r.recent.Close()
	}
	if r.db != nil {
		err = errors.Join(err, r.db.Close())
	}
	if r.events != nil {
		err = errors.Join(err, r.events.Close())
	}
	if r.log != nil {
		err = errors.Join(err, r.log.Close())
	}
	return err
}
