package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/eventlog"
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
	// Writes go to unread, and move to indexed when a read needs them, so those that nobody reads are never indexed.
	indexed, unread *pebble.Batch
	events          *eventlog.Log
	position        position
	loggedSeq       int64 // Events up to this number are already in the log, from before a restart or from a snapshot.
	afterCommit     []func()
	err             error // The first failure of a write, which stops the member even if Apply ignores it.
}

func newTransaction(db *pebble.DB, events *eventlog.Log, applied position) *Transaction {
	return &Transaction{indexed: db.NewIndexedBatch(), unread: db.NewBatch(), events: events, position: applied, loggedSeq: events.AppendedSeq()}
}

func (tx *Transaction) getSizeBytes() int {
	return tx.indexed.Len() + tx.unread.Len()
}

func (tx *Transaction) indexWrites() error {
	if tx.unread.Empty() {
		return nil
	}
	defer tx.unread.Reset()
	return tx.recordError(tx.indexed.Apply(tx.unread, nil))
}

// commit makes the writes and the position visible in the store, atomically, and runs the callbacks.
func (tx *Transaction) commit(committer *committer) error {
	if err := writePosition(tx.unread, tx.position); err != nil {
		return err
	}
	if tx.err != nil {
		return tx.err
	}
	if err := committer.commitWrites(tx.indexed, tx.unread); err != nil {
		return err
	}
	for _, callback := range tx.afterCommit {
		callback()
	}
	return nil
}

func (tx *Transaction) close() error {
	return errors.Join(tx.indexed.Close(), tx.unread.Close())
}

// Get is pebble.Reader.Get. See also store.Get and store.View.
func (tx *Transaction) Get(key []byte) ([]byte, io.Closer, error) {
	if err := tx.indexWrites(); err != nil {
		return nil, nil, err
	}
	return tx.indexed.Get(key)
}

// NewIter returns an iterator over the state at the time of the call. Close it before Apply returns.
func (tx *Transaction) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := tx.indexWrites(); err != nil {
		return nil, err
	}
	return tx.indexed.NewIter(options)
}

// Set writes a key. The errors of Set, Merge, Delete and DeleteRange are also reported when Apply returns, so a
// caller may ignore them.
func (tx *Transaction) Set(key, value []byte) error {
	tx.checkKey(key)
	return tx.recordError(tx.unread.Set(key, value, nil))
}

// Merge adds a delta, encoded by store.AppendCounter, to a counter.
func (tx *Transaction) Merge(key, operand []byte) error {
	tx.checkKey(key)
	return tx.recordError(tx.unread.Merge(key, operand, nil))
}

// Delete removes a key.
func (tx *Transaction) Delete(key []byte) error {
	tx.checkKey(key)
	return tx.recordError(tx.unread.Delete(key, nil))
}

// DeleteRange removes the keys in [start, end).
func (tx *Transaction) DeleteRange(start, end []byte) error {
	tx.checkKey(start)
	if !bytes.Equal(end, []byte{ReservedPrefix}) {
		tx.checkKey(end)
	}
	return tx.recordError(tx.unread.DeleteRange(start, end, nil))
}

func (tx *Transaction) checkKey(key []byte) {
	if len(key) == 0 || key[0] == ReservedPrefix {
		tx.recordError(fmt.Errorf("key %x is empty or starts with the reserved byte %#x", key, ReservedPrefix))
	}
}

func (tx *Transaction) recordError(err error) error {
	if tx.err == nil {
		tx.err = err
	}
	return tx.err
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
		tx.recordError(tx.events.Append(eventlog.Event{Seq: seq, Tag: tag, Payload: payload}))
	}
	return seq
}

// AfterCommit runs callback once the batch is visible in the store: before its events are published, before its
// proposals and read barriers return, and before the next Apply. Callbacks run in order and must not block.
func (tx *Transaction) AfterCommit(callback func()) {
	tx.afterCommit = append(tx.afterCommit, callback)
}
