package replication

import (
	"context"
	"errors"
	"log/slog"

	"mumble.social/mumble/internal/platform/daemon"
)

// The log since the archive's last snapshot can be several times the size of the state, while a running member keeps only
// Config.MaxReplayBytes of it. So a restore applies and trims what it has downloaded whenever that reaches half of the limit.
// Those entries are committed, and the files are in a valid state at any crash, as during normal operation.

// restoreRetentionBytes bounds the events of RestoreArchive, which does not know the service's retention. A subscriber
// that is further behind repairs its repositories, as it does for the events before the snapshot.
const restoreRetentionBytes = 64 << 20

// RestoreOption configures RestoreArchive.
type RestoreOption func(*restoreOptions)

type restoreOptions struct {
	config  Config
	machine StateMachine // Without it, the whole log stays on the disk until the first start.
}

// WithStateMachine lets a restore apply the log. config has the role's Migrations and TuneStore.
func WithStateMachine(config Config, machine StateMachine) RestoreOption {
	config.RetentionBytes = restoreRetentionBytes
	return func(options *restoreOptions) { options.config, options.machine = config, machine }
}

// newOfflineTarget returns the target of a replica that no member has opened.
func newOfflineTarget(ctx context.Context, restored *replica, role string, options restoreOptions) *restoreTarget {
	target := &restoreTarget{replica: restored, keepsMembers: true, checkFormat: func(int64) error { return nil }} // The role's daemon checks it too.
	if options.machine != nil {
		g := &Group{replica: restored, node: &daemon.Node{Role: role}, logger: slog.New(slog.DiscardHandler), config: options.config, machine: options.machine}
		g.openArchiver()
		target.checkFormat, target.replay = g.checkMigrationCount, &restoreReplay{ctx: ctx, group: g}
	}
	return target
}

// restoreReplay applies the entries of a restore while Raft is stopped.
type restoreReplay struct {
	ctx            context.Context
	group          *Group
	isLoaded       bool // The state machine's memory reflects the store.
	unappliedBytes int64
}

// noteAppended takes committed entries with the total size sizeBytes, the last of which has lastIndex. r may be nil.
func (r *restoreReplay) noteAppended(lastIndex uint64, sizeBytes int64) error {
	if r == nil {
		return nil
	}
	g := r.group
	if r.unappliedBytes += sizeBytes; r.unappliedBytes < g.config.MaxReplayBytes/2 {
		return nil
	}
	state, err := readStoredState(g.db)
	if err == nil && !r.isLoaded {
		g.mutex.Lock()
		err = g.archiver.prepared.load(g.db)
		g.mutex.Unlock()
		err = errors.Join(err, g.machine.Reload(g.db))
	}
	if err = errors.Join(err, g.syncLog()); err != nil {
		return err
	}
	for r.isLoaded, r.unappliedBytes = true, 0; state.Position.Index < lastIndex; {
		entries, err := g.log.ReadEntries(state.Position.Index+1, lastIndex+1, maxApplyingBytes)
		for err == nil && len(entries) > 0 {
			var batch appliedBatch
			batch, err = g.applyBatch(state, entries, make([]*Proposal, len(entries)))
			state, entries = batch.state, entries[batch.entryCount:]
		}
		if err != nil {
			return err
		}
		g.events.Publish(state.Position.EmittedSeq)
		if err := errors.Join(g.events.Sync(), context.Cause(r.ctx)); err != nil {
			return err
		}
	}
	if err := g.flushStore(r.ctx); err != nil {
		return err
	}
	return g.log.TrimThrough(lastIndex)
}
