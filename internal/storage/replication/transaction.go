package replication

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/writeback"
)

// StateMachine is the deterministic part of a replicated service. Its methods are never called concurrently.
type StateMachine interface {
	// Apply executes one command, in log order, on every member, and again after a restart for commands whose effects
	// were not flushed. Its writes and events must depend only on command and on what it reads through tx.
	// local is the value passed to Propose on the proposing member, and otherwise nil. command is immutable and may be
	// retained. A command that is refused is reported in result: an error stops the member.
	Apply(tx *Transaction, command []byte, local any) (result any, err error)
	// Reload rebuilds memory state from the store. It runs in Open, and after a snapshot has replaced the store.
	Reload(reader pebble.Reader) error
}

// Transaction is one atomic batch, shared by consecutive commands. Reads see all earlier writes.
// It is valid only during Apply. Keys and values are copied.
type Transaction struct {
	writeBuffer
	branches    []*writeback.Batch // The first has the transaction's own writes. It is empty without Config.UsesBranches.
	replica     *replica
	position    position
	loggedSeq   int64 // Events up to this number are already in the log, from before a restart or from a snapshot.
	afterCommit []func()
}

func newTransaction(r *replica, applied position) *Transaction {
	tx := &Transaction{writeBuffer: newWriteBuffer(r.db), replica: r, position: applied, loggedSeq: r.events.AppendedSeq()}
	if r.recent != nil {
		tx.branches = append(tx.branches, r.recent.NewBatch())
	}
	return tx
}

// commit makes the writes and the position visible in the store, atomically, and runs the callbacks.
func (tx *Transaction) commit() error {
	if err := writePosition(tx.unread, tx.position); err != nil {
		return err
	}
	if err := tx.commitWrites(); err != nil {
		return err
	}
	for _, callback := range tx.afterCommit {
		callback()
	}
	return nil
}

func (tx *Transaction) commitWrites() error {
	if len(tx.branches) > 0 {
		return tx.commitBranches()
	}
	batch, err := tx.joinWrites()
	if err != nil {
		return err
	}
	overlay := tx.replica.overlay
	if overlay == nil {
		return batch.Commit(pebble.NoSync)
	}
	if err := overlay.Commit(batch); err != nil || overlay.SizeBytes() < 2*overlayFlushBytes {
		return err
	}
	return overlay.Flush()
}

func (tx *Transaction) close() error {
	err := tx.writeBuffer.close()
	for _, branch := range tx.branches {
		err = errors.Join(err, branch.Close())
	}
	return err
}

// NextSeq returns the sequence number that the next Emit assigns. The first is 1.
func (tx *Transaction) NextSeq() int64 {
	return tx.position.NextSeq
}

// AdvanceSeq raises NextSeq to minimum, if it is lower.
func (tx *Transaction) AdvanceSeq(minimum int64) {
	tx.position.NextSeq = max(tx.position.NextSeq, minimum)
}

// Emit copies an event to the group's event log and returns its sequence number, which is the same on every member.
// Readers see the event after the batch is committed.
func (tx *Transaction) Emit(tag uint16, payload []byte) int64 {
	seq := tx.position.NextSeq
	tx.position.NextSeq, tx.position.EmittedSeq = seq+1, seq
	if seq > tx.loggedSeq {
		tx.recordError(tx.replica.events.Append(eventlog.Event{Seq: seq, Tag: tag, Payload: payload}))
	}
	return seq
}

// AfterCommit runs callback once the batch is visible in the store: before its events are published, before its
// proposals and read barriers return, and before the next Apply. Callbacks run in order and must not block.
func (tx *Transaction) AfterCommit(callback func()) {
	tx.afterCommit = append(tx.afterCommit, callback)
}
