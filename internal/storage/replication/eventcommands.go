package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/eventlog"
)

// The events of a publication are most of its size, and the Raft log would write them a second time. A standalone member
// has no peer to send them to, so it syncs the event log instead, with the command in the last event. Its other
// commands are in the Raft log, and Open merges the two. See journal/decisions/replicated-relay.md.

// maxRetainedBufferBytes bounds the buffer that a directWriter keeps between publications.
const maxRetainedBufferBytes = 32 << 20

// directWriter writes a standalone member's publications with events.
type directWriter struct {
	group *Group
	// These belong to the caller of Publish.
	buffer       []byte
	events       []eventlog.Event
	lastProposal *Proposal // The last publication without events, until it is known to be durable.

	commitMutex sync.Mutex // Held from a sync until its publications are applied.
	queueMutex  sync.Mutex
	queued      []queuedCommand // Those of the events that are appended and not yet synced.
}

type queuedCommand struct {
	command []byte
	lastSeq int64
}

func (w *directWriter) append(command []byte, firstSeq int64, eventCount int, appendContent AppendContentFunc) (wait func(context.Context) error, err error) {
	if w.lastProposal != nil { // The event log must not hold this publication while a crash can still lose that one.
		if _, err := w.lastProposal.Wait(w.group.lifetime); err != nil {
			return nil, err
		}
		w.lastProposal = nil
	}
	if w.buffer, err = appendEvents(w.buffer[:0], command, firstSeq, eventCount, appendContent); err != nil {
		return nil, err
	}
	if w.events, err = decodeEvents(w.events[:0], w.buffer, firstSeq); err != nil {
		return nil, err
	}
	if err := w.group.events.Append(w.events...); err != nil {
		return nil, err
	}
	if cap(w.buffer) > maxRetainedBufferBytes {
		w.buffer, w.events = nil, nil
	}
	lastSeq := firstSeq + int64(eventCount) - 1
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	w.queued = append(w.queued, queuedCommand{command, lastSeq})
	return func(context.Context) error {
		if w.group.events.LastSeq() >= lastSeq { // An earlier sync has covered it.
			return nil
		}
		return w.commitQueued()
	}, nil
}

// proposeInOrder proposes a publication without events, once the earlier ones are durable.
func (w *directWriter) proposeInOrder(proposal *Proposal) error {
	if err := w.commitQueued(); err != nil {
		return err
	}
	w.lastProposal = w.group.enqueueProposal(proposal)
	return nil
}

// commitQueued syncs, applies and publishes the publications that were appended before the call. An error stops the member.
func (w *directWriter) commitQueued() (err error) {
	g := w.group
	w.commitMutex.Lock()
	defer w.commitMutex.Unlock()
	w.queueMutex.Lock()
	queued := w.queued
	w.queued = nil
	w.queueMutex.Unlock()
	if len(queued) == 0 || g.lifetime.Err() != nil {
		return context.Cause(g.lifetime)
	}
	if err = g.events.Sync(); err == nil {
		err = g.recordSyncedEvents(queued[len(queued)-1].lastSeq)
	}
	if err != nil {
		g.stop(err)
		return err
	}
	applied := &Proposal{done: make(chan struct{})}
	g.pipeline.AddApply(applyTask{localChange: func(tx *Transaction) error {
		tx.AfterCommit(func() {
			g.mutex.Lock()
			g.applied = tx.position
			g.mutex.Unlock()
			g.events.Publish(tx.position.EmittedSeq)
			g.signals.maintenance.Notify()
			applied.finish(nil)
		})
		for _, next := range queued {
			if err := g.applyEventCommand(tx, next.command, next.lastSeq); err != nil {
				return err
			}
		}
		return nil
	}})
	g.Advance(applied)
	select {
	case <-applied.done:
		return nil
	case <-g.lifetime.Done():
		return context.Cause(g.lifetime)
	}
}

// applyEventCommand applies the command of the publication that ends at lastSeq, whose events are in the log.
func (g *Group) applyEventCommand(tx *Transaction, command []byte, lastSeq int64) error {
	if tx.position.NextSeq, tx.position.EmittedSeq = max(tx.position.NextSeq, lastSeq+1), lastSeq; len(command) == 0 {
		return nil
	}
	return g.applyCommand(tx, command, nil)
}

// recordSyncedEvents tells the witness that the events up to seq are durable.
func (g *Group) recordSyncedEvents(seq int64) error {
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	g.witness.eventSeq = seq
	return g.witness.Record(g.getWitnessPosition())
}

// getWitnessPosition counts the records of both logs that hold commands. It requires logWriteMutex.
func (g *Group) getWitnessPosition() uint64 {
	return uint64(g.log.Files.AppendedSeq() + g.witness.eventSeq)
}

// HasCommand reports whether event is the last of a standalone member's publication.
func HasCommand(event eventlog.Event) bool {
	command, _, _ := cutCommandPrefix(event.Payload)
	return len(command) > 0
}

// flushEventCommands makes the commands of the events up to seq durable in the store, before the log loses them.
func (r *replica) flushEventCommands(seq int64) error {
	if r.trimCtx == nil || !r.hasEventCommands.Load() { // Opening a log removes only what an earlier Reset has left.
		return nil
	}
	flushed, err := readFlushedPosition(r.db)
	if err != nil || flushed.EmittedSeq >= seq {
		return err
	}
	return r.flushStore(r.trimCtx)
}

// replayEventCommands brings the store of a disk that has been standalone up to both of its logs, and flushes it. All of
// its entries are committed. No follower could repeat them, because they depend on the commands among the events.
func (g *Group) replayEventCommands() error {
	state := storedState{g.applied, g.membership}
	for state.Position.Index < g.lastID.Index {
		entries, err := g.log.ReadEntries(state.Position.Index+1, state.Position.Index+2, 1)
		if err != nil {
			return err
		}
		if entries[0].GetType() == entryPublication {
			decoded, err := decodePublication(entries[0].GetData())
			if err == nil {
				state.Position, err = g.replayEvents(state.Position, decoded.firstSeq-1)
			}
			if err != nil {
				return err
			}
		}
		batch, err := g.applyBatch(state, entries, make([]*Proposal, 1))
		if state = batch.state; err != nil {
			return err
		}
	}
	var err error
	if state.Position, err = g.replayEvents(state.Position, g.events.LastSeq()); err != nil || state.Position == g.applied {
		return err
	}
	if err := g.flushStore(g.lifetime); err != nil {
		return err
	}
	return errors.Join(g.log.AlignWithStore(entryID{Term: state.Position.Term, Index: state.Position.Index}), g.loadState(state))
}

// replayEvents applies the commands of the events after applied, up to lastSeq.
func (g *Group) replayEvents(applied position, lastSeq int64) (position, error) {
	afterSeq := applied.EmittedSeq
	if afterSeq == 0 { // The first publication may have reset the log.
		afterSeq = g.events.TrimmedSeq()
	}
	for cursor := g.events.NewCursor(afterSeq); ; {
		events, err := cursor.Poll(maxBatchBytes)
		if err != nil || len(events) == 0 || events[0].Seq > lastSeq {
			return applied, err
		}
		if applied, err = g.replayEventBatch(applied, events, lastSeq); err != nil {
			return applied, err
		}
	}
}

func (g *Group) replayEventBatch(applied position, events []eventlog.Event, lastSeq int64) (position, error) {
	tx := newTransaction(g.replica, applied)
	defer tx.close()
	for _, event := range events {
		command, _, err := cutCommandPrefix(event.Payload)
		if err == nil && event.Seq <= lastSeq {
			err = g.applyEventCommand(tx, command, event.Seq)
		}
		if err != nil {
			return applied, fmt.Errorf("replay event seq=%d: %w", event.Seq, err)
		}
	}
	return tx.position, tx.commit()
}

// AdoptStore makes db the store of a standalone publisher, once it is moved to DirectoryName/store. It reflects the
// commands of the events up to appliedSeq in DirectoryName/events, and the next event gets at least nextSeq.
func AdoptStore(db *pebble.DB, appliedSeq, nextSeq int64) error {
	// Index 1 would be a new history, whose disk cannot be old.
	if err := writePosition(db, position{Index: 2, Term: 1, NextSeq: nextSeq, EmittedSeq: appliedSeq}); err != nil {
		return err
	}
	return db.Flush()
}
