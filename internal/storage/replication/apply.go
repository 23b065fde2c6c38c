package replication

import (
	"context"
	"fmt"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	// maxBatchBytes ends a Transaction after the command that reaches it, which bounds the delay of the first command.
	maxBatchBytes = 512 << 10
	// followerCacheBytes is how much of the applied log stays in memory for followers that are slightly behind.
	followerCacheBytes = 4 << 20
)

// applyTask is a MsgStorageApply message, a MsgSnap message from the member at snapshotURL, or a local change.
type applyTask struct {
	message     *raftpb.Message
	snapshotURL string
	localChange func(*Transaction) error
}

// appliedBatch is the outcome of one Transaction.
type appliedBatch struct {
	state      storedState
	entryCount int
	// released and canceled are the proposals of ProposeArchived that it has decided. Each may be nil.
	released, canceled []*Proposal
}

// applyTasks applies the committed entries of tasks, and then any snapshot, which is valid in either order.
func (g *Group) applyTasks(ctx context.Context, tasks []applyTask) error {
	var entries []*raftpb.Entry
	var responses []*raftpb.Message
	var snapshotTask applyTask
	for _, task := range tasks {
		if task.localChange != nil {
			if err := g.applyLocalChange(task.localChange); err != nil {
				return err
			}
			if err := g.limitTable(ctx); err != nil {
				return err
			}
		}
		if task.snapshotURL != "" {
			snapshotTask = task
		}
		entries = append(entries, task.message.GetEntries()...)
		responses = append(responses, task.message.GetResponses()...)
	}
	// A snapshot can put the store ahead of the entries. Only the applier changes g.applied.
	skippedCount := sort.Search(len(entries), func(i int) bool { return entries[i].GetIndex() > g.applied.Index })
	if skippedCount > 0 {
		g.updateRaft(func() { g.reconfigureRaft(entries[:skippedCount]) })
	}
	if err := g.applyEntries(ctx, entries[skippedCount:]); err != nil || ctx.Err() != nil {
		return err
	}
	g.updateRaft(func() {
		for _, response := range responses {
			g.stepRaft(response)
		}
		g.notifyWaiters() // Proposers may be waiting for the bytes that were released.
	})
	if snapshotTask.message != nil {
		return g.installSnapshot(ctx, snapshotTask.snapshotURL, snapshotTask.message)
	}
	return nil
}

// ApplyLocally runs change between two commands, and returns once its writes are visible in this member's store. They
// are not replicated, a crash loses those since the last flush, and a snapshot replaces them with another member's.
// change must not emit events. An error from it stops the member. If ctx ends first, change may still run.
func (g *Group) ApplyLocally(ctx context.Context, change func(tx *Transaction) error) error {
	if err := g.waitUntil(ctx, func() bool { return g.raft != nil }); err != nil { // Forming a group writes the position too.
		return err
	}
	committed := make(chan struct{})
	g.pipeline.AddApply(applyTask{localChange: func(tx *Transaction) error {
		defer tx.AfterCommit(func() { close(committed) })
		return change(tx)
	}})
	g.pipeline.WakeWorker()
	select {
	case <-committed:
		return nil
	case <-g.lifetime.Done():
		return ErrNoLeader
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g *Group) applyLocalChange(change func(*Transaction) error) error {
	tx := newTransaction(g.replica, g.applied)
	defer tx.close()
	if err := tx.recordError(change(tx)); err != nil {
		return fmt.Errorf("apply a local change: %w", err)
	}
	return tx.commit()
}

// reconfigureRaft passes the changes of membership among applied entries to Raft. It requires mutex.
func (g *Group) reconfigureRaft(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > g.snapshots.restoredIndex {
			change, err := decodeConfChange(entry)
			if err != nil {
				panic(raftlog.Failure{Err: err})
			}
			g.raft.ApplyConfChange(change)
		}
	}
}

func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	change := new(raftpb.ConfChange)
	return change, proto.Unmarshal(entry.GetData(), change)
}

func (g *Group) applyEntries(ctx context.Context, entries []*raftpb.Entry) error {
	g.mutex.Lock()
	proposals := g.proposals.claim(entries)
	state := storedState{g.applied, g.membership}
	g.mutex.Unlock()
	if len(entries) > 0 && len(state.Membership.Members) > 1 {
		g.emittingID.Store(new(raftlog.GetEntryID(entries[len(entries)-1])))
	}
	defer func() { g.proposals.resolve(proposals, ErrOutcomeUnknown) }() // Any that remain when the member stops.
	for len(entries) > 0 && ctx.Err() == nil {
		startedAt := time.Now()
		batch, err := g.applyBatch(state, entries, proposals)
		duration := time.Since(startedAt)
		if err != nil || g.waitForPauseCheck(ctx) != nil { // A member that was replaced meanwhile publishes nothing more.
			g.proposals.resolve(append(batch.released, batch.canceled...), ErrOutcomeUnknown)
			return err
		}
		g.unflushedApplyTime.Add(int64(duration))
		g.metrics.applySeconds.Add(duration.Seconds())
		g.publishBatch(batch, entries[:batch.entryCount], proposals[:batch.entryCount])
		if err := g.limitTable(ctx); err != nil {
			return err
		}
		state, entries, proposals = batch.state, entries[batch.entryCount:], proposals[batch.entryCount:]
	}
	return nil
}

// applyBatch applies a prefix of entries in one Transaction. proposals[i] is nil unless this member proposed entries[i].
func (g *Group) applyBatch(state storedState, entries []*raftpb.Entry, proposals []*Proposal) (appliedBatch, error) {
	tx := newTransaction(g.replica, state.Position)
	defer tx.close()
	result := appliedBatch{state: state}
	if g.config.UsesBranches {
		entries = entries[:1]
	}
	for result.entryCount < len(entries) && tx.getSizeBytes() < maxBatchBytes {
		entry := entries[result.entryCount]
		err := result.updateMembership(tx, entry)
		switch {
		case err != nil || entry.GetType() == raftpb.EntryConfChange:
		case entry.GetType() == entryMigration:
			err = g.applyMigration(tx, entry.GetData())
		case entry.GetType() == entryService:
			service, _ := decodeService(entry.GetData()) // updateMembership has checked it.
			tx.AdvanceSeq(service.FirstSeq)
		case entry.GetType() == entryPublication:
			err = g.applyPublication(tx, entry.GetData())
		case entry.GetType() == entryPrepare:
			err, proposals[result.entryCount] = g.applyPrepare(tx, entry, proposals[result.entryCount]), nil
		case entry.GetType() == entryRelease || entry.GetType() == entryCancel:
			err = g.applyDecision(tx, entry, &result)
		case len(entry.GetData()) > 0: // A new leader appends an empty entry.
			err = g.applyCommand(tx, entry.GetData(), proposals[result.entryCount])
		}
		if err != nil {
			return result, fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
		tx.position.Index, tx.position.Term = entry.GetIndex(), entry.GetTerm()
		result.entryCount++
	}
	result.state.Position = tx.position
	if err := tx.commit(); err != nil {
		return result, fmt.Errorf("commit log entries up to %d: %w", tx.position.Index, err)
	}
	return result, nil
}

func (g *Group) applyCommand(tx *Transaction, command []byte, proposal *Proposal) (err error) {
	if proposal == nil {
		_, err = g.machine.Apply(tx, command, nil)
	} else {
		proposal.result, err = g.machine.Apply(tx, command, proposal.local)
	}
	return tx.recordError(err)
}

func (b *appliedBatch) updateMembership(tx *Transaction, entry *raftpb.Entry) error {
	next, isChanged, err := b.state.Membership.applyEntry(tx.position.Term, entry)
	if err != nil || !isChanged {
		return err
	}
	b.state.Membership = next
	return writeMembership(tx.unread, next)
}

// publishBatch makes a committed batch known to event readers, read barriers and proposers.
func (g *Group) publishBatch(batch appliedBatch, entries []*raftpb.Entry, proposals []*Proposal) {
	g.events.Publish(batch.state.Position.EmittedSeq)
	g.signals.maintenance.Notify()
	if g.events.UnsyncedBytes() >= eventSyncBytes {
		g.signals.eventWriter.Notify()
	}
	g.metrics.appliedEntries.Add(float64(batch.entryCount))
	g.evictLogCache(batch.state)
	if g.isArchived() && g.IsLeader() {
		g.archiver.progress.NoteApplied(batch.state.Position.Index, g.node.Now())
		defer g.archiver.progress.RequestUpload()
	}

	g.recordAppliedState(batch.state, func() {
		g.reconfigureRaft(entries)
		if prepared := &g.archiver.prepared; len(prepared.commands) > 0 {
			prepared.added.Notify()
		}
	})
	g.proposals.resolve(proposals, nil)
	g.proposals.resolve(batch.released, nil)
	g.proposals.resolve(batch.canceled, ErrArchiveCanceled)
}
