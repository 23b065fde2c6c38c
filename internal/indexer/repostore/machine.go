package repostore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/indexer/wire"
	"mumble.social/mumble/internal/store"
	"mumble.social/mumble/internal/viewstate"
)

// Transaction is the part of replication.Transaction that a Machine uses. The errors of its writes
// are reported when the command ends, so this package does not check them.
type Transaction interface {
	store.Getter
	store.Iterable
	Set(key, value []byte) error
	Merge(key, operand []byte) error
	Delete(key []byte) error
	DeleteRange(start, end []byte) error
	NextSeq() int64
	Emit(tag uint16, payload []byte) int64
}

// ErrRejected is wrapped by the reason for which a command was refused.
var ErrRejected = errors.New("indexer command was rejected")

// Outcome is the result of one command.
type Outcome struct {
	// Rejection is set if the command was refused. Of a Batch, the updates before the failed one
	// stay applied and the checkpoint does not, which is the state before a redelivery.
	Rejection error
	// HasJobs reports that an account has an unfinished job.
	HasJobs bool
	// JobCursor is the Advance.After of the next Advance.
	JobCursor ids.DID
	// HandleDueTime is the earliest handle verification that the command scheduled, or zero.
	HandleDueTime int64
}

// Machine applies commands. Its memory state is a copy of two stored rows, and caches.
type Machine struct {
	schema   *Schema
	metadata Metadata
	// session and batchNumber are those of the last accepted command. Session 0 accepts none.
	session     uint64
	batchNumber int64
	// commandNumber counts the commands that could change lists.
	commandNumber int64
	writer        repoWriter
	accounts      accountCache
	budget        int // For each command.
	cacheBytes    int64
}

// NewMachine returns a machine that maintains the indexes of schema, and caches cacheBytes of
// accounts. Call Reload before Apply.
func NewMachine(schema *Schema, cacheBytes int64) *Machine {
	return &Machine{schema: schema, budget: commandBudget, cacheBytes: cacheBytes}
}

// Reload reads the machine's memory state from the store.
func (m *Machine) Reload(reader pebble.Reader) error {
	value, _, err := store.Get(reader, metadataKey)
	if err != nil {
		return err
	}
	metadata, err := decodeMetadata(value)
	if err != nil {
		return err
	}
	*m = Machine{schema: m.schema, budget: m.budget, cacheBytes: m.cacheBytes, metadata: *metadata, accounts: newAccountCache(m.cacheBytes)}
	_, err = store.View(reader, sessionKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		m.session, m.batchNumber, m.commandNumber = decoder.ReadUint64(), decoder.ReadInt(), decoder.ReadInt()
		return decoder.Finish()
	})
	return err
}

// Apply executes command. An error means that storage failed or is corrupt.
func (m *Machine) Apply(tx Transaction, command *Command) (Outcome, error) {
	var outcome Outcome
	err := m.dispatch(&cachingTransaction{tx, m.accounts}, command, &outcome)
	if errors.Is(err, ErrRejected) {
		return Outcome{Rejection: err}, nil
	}
	return outcome, err
}

func (m *Machine) dispatch(tx Transaction, command *Command, outcome *Outcome) error {
	if command.Control != nil && command.Control.BeginTerm != nil {
		return m.beginTerm(tx, command.Session, command.Control.BeginTerm)
	}
	switch {
	case command.Session != m.session || m.session == 0:
		return fmt.Errorf("%w: session=%d has ended", ErrRejected, command.Session)
	case m.metadata.Phase == PhaseRetired:
		return fmt.Errorf("%w: the partition is retired", ErrRejected)
	case command.Control != nil && command.Control.BuildLists:
		return m.buildLists(tx)
	case command.Control != nil:
		return m.applyControl(tx, command.Control)
	case command.Stage != nil:
		applyStage(tx, command.Stage)
		return nil
	}
	if err := m.resetWriter(tx, command.Time, outcome); err != nil {
		return err
	}
	var err error
	switch {
	case command.Batch != nil:
		err = m.applyBatch(tx, command.Batch)
	case command.Advance != nil:
		err = m.advanceJobs(tx, command.Advance.After)
	default:
		err = m.writer.applyHandleResults(m.accounts, command.Handles.Results)
	}
	// The first updates of a rejected batch stay applied, so this does not depend on err.
	m.commandNumber++
	m.saveSession(tx)
	return cmp.Or(m.writer.lists.flush(tx, m.commandNumber), err)
}

// resetWriter prepares m.writer for one command. A member whose definitions are not the stored
// ones keeps the records and offsets of its group, and marks its own entries as invalid.
func (m *Machine) resetWriter(tx Transaction, commandTime int64, outcome *Outcome) error {
	w := &m.writer
	w.tx, w.schema, w.time, w.outcome, w.budget = tx, m.schema, commandTime, outcome, m.budget
	w.generation, w.isPublished, w.lists.deferredBuckets = m.metadata.Generation, m.metadata.IsPublished, m.metadata.DeferredBuckets
	if !w.isPublished {
		w.budget *= unpublishedBudgetFactor
	}
	w.hasValidEntries = m.metadata.Schema == m.schema.fingerprint
	if w.hasValidEntries || m.metadata.Schema == invalidSchema {
		return nil
	}
	m.metadata.Schema = invalidSchema
	return m.saveMetadata(tx)
}

func (m *Machine) applyBatch(tx Transaction, batch *Batch) error {
	if batch.Number != m.batchNumber+1 {
		return fmt.Errorf("%w: batch number=%d does not follow %d", ErrRejected, batch.Number, m.batchNumber)
	}
	var err error
	if m.writer.tx, err = m.schema.prefetchBatch(tx, m.accounts, batch); err != nil {
		return err
	}
	for index := range batch.Updates {
		if err := m.writer.applyUpdate(&batch.Updates[index]); err != nil {
			return err
		}
	}
	m.batchNumber = batch.Number
	if len(batch.ImportProgress) > 0 {
		tx.Set(importProgressKey, batch.ImportProgress)
	}
	return batch.Checkpoint.Store(checkpointPrefix, tx.Set, tx.Delete)
}

func (m *Machine) saveSession(tx Transaction) {
	var encoder wire.Encoder
	encoder.PutUint64(m.session)
	encoder.PutInt(m.batchNumber)
	encoder.PutInt(m.commandNumber)
	tx.Set(sessionKey, encoder.Buffer)
}

func (m *Machine) saveMetadata(tx Transaction) error {
	value, err := json.Marshal(&m.metadata)
	if err != nil {
		return err
	}
	return tx.Set(metadataKey, value)
}

// beginTerm uses the random session number as the new partition ID and feed ID.
func (m *Machine) beginTerm(tx Transaction, session uint64, term *BeginTerm) error {
	m.session, m.batchNumber = session, 0
	m.saveSession(tx)
	metadata := &m.metadata
	switch {
	case metadata.ID == 0:
		*metadata = Metadata{ID: session, Slots: term.Slots, Phase: term.Phase, FeedID: session, Schema: term.Schema, DeferredBuckets: deferredBucketCount}
	case metadata.Phase == PhaseRetired:
		return nil
	case metadata.Schema != term.Schema:
		metadata.Schema, metadata.Generation = term.Schema, metadata.Generation+1
		metadata.IsReindexing, metadata.ReindexCursor, metadata.DeferredBuckets = true, "", deferredBucketCount
		metadata.IsPublished, metadata.FeedID, metadata.Ancestors = false, session, nil
		for _, table := range []byte{tableEntry, tableDeferred, tableDistinct, tableDuplicate} {
			deletePrefix(tx, []byte{table})
		}
	case term.IsRestart:
		ancestors := append(metadata.Ancestors, viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: tx.NextSeq() - 1})
		metadata.FeedID, metadata.Ancestors = session, ancestors[max(0, len(ancestors)-maxFeedAncestors):]
	}
	return errors.Join(discardUnusedStaging(tx), m.saveMetadata(tx))
}

func (m *Machine) applyControl(tx Transaction, control *Control) error {
	metadata := &m.metadata
	requiredPhase := PhaseActive
	if control.ImportFrom != nil {
		requiredPhase = PhaseStandby
	} else if control.Activate {
		requiredPhase = PhaseImporting
	}
	if metadata.Phase != requiredPhase {
		return fmt.Errorf("%w: the partition is %s, not %s", ErrRejected, metadata.Phase, requiredPhase)
	}
	if requiredPhase == PhaseActive {
		if hasJob, err := HasJobs(tx); err != nil {
			return err
		} else if hasJob || metadata.IsReindexing || metadata.DeferredBuckets > 0 {
			return fmt.Errorf("%w: large changes are still being applied", ErrRejected)
		}
	}
	switch {
	case control.Publish:
		metadata.IsPublished = true
	case control.ImportFrom != nil:
		metadata.Phase, metadata.Source = PhaseImporting, control.ImportFrom
	case control.Activate:
		metadata.Phase = PhaseActive
	case control.Retire != nil:
		metadata.Phase, metadata.Successors, metadata.FinalOffset = PhaseRetired, control.Retire, tx.NextSeq()-1
	}
	return m.saveMetadata(tx)
}

func deletePrefix(tx Transaction, prefix []byte) { tx.DeleteRange(prefix, store.PrefixEnd(prefix)) }
