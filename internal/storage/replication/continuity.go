package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/replication/rollback"
)

// Continuity says whether the group's state has every command that the group ever acknowledged.
type Continuity = rollback.Continuity

// The values of Continuity. GetRestoration describes StateRestored, and ConfirmCurrent leads to StateCurrent.
const (
	StateUnverified = rollback.StateUnverified
	StateRestored   = rollback.StateRestored
	StateCurrent    = rollback.StateCurrent
)

const rollbacksFileName = "rollbacks.json"

// rollbackState is this member's copy of the group's rollback.Record.
type rollbackState struct {
	continuity atomic.Int32 // A Continuity: that of record, once Raft has started.

	// Protected by Group.mutex.
	record           rollback.Record
	pendingDiskCheck func(context.Context) bool // See SetDiskCheck. Nil once it has run or is unnecessary.

	fileMutex sync.Mutex
	saved     rollback.Record // Protected by fileMutex.
}

// Continuity returns what this member knows of the group's state, without a lock. Unless it is StateCurrent, a role
// must not answer from that state, and its Lead function must catch up and call ConfirmCurrent. For a linearizable
// read, check it before ReadBarrier and again after it, because the members that complete the barrier can bring a new
// suspicion. That ends the leadership, so the Lead function runs again.
func (g *Group) Continuity() Continuity {
	return Continuity(g.rollbacks.continuity.Load())
}

// GetUndisputedSeq returns isDisputed from the loss of a majority's disks until ConfirmCurrent. The events after seq that
// precede the Lead function may then be a deposed leader's, and readers may have received others under their numbers.
func (g *Group) GetUndisputedSeq() (seq int64, isDisputed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.rollbacks.record.UndisputedSeq, g.rollbacks.record.IsDisputed()
}

// WaitUntilCurrent blocks until Continuity is StateCurrent.
func (g *Group) WaitUntilCurrent(ctx context.Context) error {
	isCurrent := func() bool { return g.Continuity() == StateCurrent }
	if isCurrent() {
		return nil
	}
	return g.waitUntil(ctx, isCurrent)
}

// ConfirmCurrent makes Continuity StateCurrent on every member. leadCtx must be, or derive from, the context of the
// Lead function in which the role has caught up. It returns ErrNotLeader if that leadership has ended.
func (g *Group) ConfirmCurrent(leadCtx context.Context) error {
	g.mutex.Lock()
	isLeading := g.leadership != nil && leadCtx.Err() == nil
	if isLeading {
		g.mergeRollbacks(rollback.Record{LastRecovered: g.rollbacks.record.LastSuspected})
	}
	g.mutex.Unlock()
	if !isLeading {
		return ErrNotLeader
	}
	return g.saveRollbacks()
}

// mergeRollbacks requires mutex.
func (g *Group) mergeRollbacks(other rollback.Record) {
	previous := g.rollbacks.record
	g.rollbacks.record = previous.Merge(other)
	if record := &g.rollbacks.record; record.IsDisputed() && !previous.IsDisputed() {
		// A member learns of the suspicion before the empty members can help to commit anything.
		record.UndisputedSeq = max(record.UndisputedSeq, g.applied.NextSeq-1)
	}
	if g.rollbacks.record == previous || g.raft == nil {
		return
	}
	g.publishContinuity()
	if g.leadership != nil && g.rollbacks.record.LastSuspected > previous.LastSuspected {
		g.endLeadership()
	}
	g.broadcastAnnouncement()
	g.signals.rollbackWriter.Notify()
}

// publishContinuity requires mutex.
func (g *Group) publishContinuity() {
	continuity := g.rollbacks.record.GetContinuity()
	if continuity == StateCurrent && g.rollbacks.pendingDiskCheck != nil {
		continuity = StateUnverified
	}
	g.rollbacks.continuity.Store(int32(continuity))
	g.notifyWaiters()
}

// runRollbackWriter stores what this member learns from the others.
func (g *Group) runRollbackWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return errors.Join(g.saveRollbacks(), g.witness.generations.save())
		case <-g.signals.rollbackWriter:
			if err := errors.Join(g.saveRollbacks(), g.witness.generations.save()); err != nil {
				return err
			}
			g.mutex.Lock()
			g.notifyWaiters()
			g.mutex.Unlock()
		}
	}
}

func (g *Group) saveRollbacks() error {
	g.rollbacks.fileMutex.Lock()
	defer g.rollbacks.fileMutex.Unlock()
	g.mutex.Lock()
	record := g.rollbacks.record
	g.mutex.Unlock()
	if record == g.rollbacks.saved {
		return nil
	}
	if err := writeRollbacks(g.fs, g.directory, record); err != nil {
		return err
	}
	g.rollbacks.saved = record
	return nil
}

func writeRollbacks(filesystem vfs.FS, directory string, record rollback.Record) error {
	return writeJSONFile(filesystem, filesystem.PathJoin(directory, rollbacksFileName), record)
}
