package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// machine applies commands. Its own fields belong to the goroutine that calls Apply.
type machine struct {
	accountTable
	// uncommitted holds the accounts that the open batch has changed, which readers must not see yet.
	uncommitted map[ids.DID]encodedRepo
	// updates holds the same changes in order, to be published when the batch is committed.
	updates []repoUpdate
	// Scratch space.
	command     Command
	buffer, key []byte
}

// NewMachine returns the state machine for a store that no Store has opened.
func NewMachine() replication.StateMachine {
	return &machine{uncommitted: make(map[ids.DID]encodedRepo)}
}

// Apply implements replication.StateMachine. Its result is nil or ErrConflict.
func (m *machine) Apply(tx *replication.Transaction, encoded []byte, _ any) (any, error) {
	command := &m.command
	if err := command.decode(encoded); err != nil {
		return nil, fmt.Errorf("decoding a host command: %w", err)
	}
	previous := m.loadAppliedRepo(command.DID)
	if previous.version != command.ExpectedVersion || previous.commit != command.ExpectedCommit {
		return ErrConflict, nil
	}
	if satisfied, err := checkConditions(tx, command); err != nil || !satisfied {
		return ErrConflict, err
	}
	for _, row := range command.Rows {
		m.noteRow(row)
		m.requests.Load().noteRow(row)
		if err := writeRow(tx, row); err != nil {
			return nil, err
		}
	}
	reclaimDeletedData(tx, command)
	if command.TermID != 0 {
		if err := m.startTerm(tx, command.TermID); err != nil {
			return nil, err
		}
	}
	if command.MinSeq != 0 {
		tx.AdvanceSeq(command.MinSeq)
	}
	if command.Account == nil && command.Head == nil && len(command.Events) == 0 {
		return nil, nil
	}
	return nil, m.updateRepo(tx, command, previous)
}

// appliedRepo is the part of an account's state that Apply needs. It is zero for a new account.
type appliedRepo struct {
	rows    encodedRepo
	version int64
	commit  cid.CID
	head    Head
}

func (m *machine) loadAppliedRepo(did ids.DID) appliedRepo {
	rows, isUncommitted := m.uncommitted[did]
	if !isUncommitted {
		rows = m.findRepo(did)
	}
	if rows.account == nil {
		return appliedRepo{}
	}
	accountReader, headReader := dagcbor.NewReader(rows.account), dagcbor.NewReader(rows.head)
	applied := appliedRepo{rows: rows, version: readAccountVersion(&accountReader), head: readHead(&headReader)}
	if len(applied.head.Block) > 0 {
		applied.commit = cid.SumCBOR(applied.head.Block)
	}
	return applied
}

func checkConditions(tx *replication.Transaction, command *Command) (bool, error) {
	for _, condition := range command.Conditions {
		value, _, err := store.Get(tx, condition.Key)
		if err != nil || !bytes.Equal(value, condition.Value) {
			return false, err
		}
	}
	return true, nil
}

func writeRow(tx *replication.Transaction, row Row) error {
	switch {
	case len(row.Value) > 0:
		return tx.Set(row.Key, row.Value)
	case len(row.End) > 0:
		return tx.DeleteRange(row.Key, row.End)
	default:
		return tx.Delete(row.Key)
	}
}

func (m *machine) startTerm(tx *replication.Transaction, id int64) error {
	started := term{firstSeq: tx.NextSeq(), id: id}
	tx.AfterCommit(func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.terms = append(m.terms, started)
	})
	return tx.Set(buildIntegerKey(tableTerm, uint64(started.firstSeq), 0), binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// updateRepo applies the part of command that changes an account.
func (m *machine) updateRepo(tx *replication.Transaction, command *Command, previous appliedRepo) error {
	did, head, rows := command.DID, previous.head, previous.rows
	if command.Account != nil {
		command.Account.Version = command.ExpectedVersion + 1
		rows.account = bytes.Clone(command.Account.encode(m.buffer[:0]))
		if err := errors.Join(tx.Set(buildTextKey(tableAccount, did), rows.account), markRotation(tx, previous.rows.decode(), command.Account)); err != nil {
			return err
		}
	}
	if command.Head != nil {
		head = *command.Head
		head.CommitSeq, head.ChangeSeq = 0, previous.head.ChangeSeq
	}
	if err := m.emitEvents(tx, command, previous.head, &head); err != nil {
		return err
	}
	if command.Head != nil || len(command.Events) > 0 {
		rows.head = bytes.Clone(head.encode(m.buffer[:0]))
		m.key = append(append(m.key[:0], tableHead), did...)
		if err := tx.Set(m.key, rows.head); err != nil {
			return err
		}
	}
	m.uncommitted[did] = rows
	if len(m.updates) == 0 {
		tx.AfterCommit(m.publishBatch)
	}
	m.updates = append(m.updates, repoUpdate{did: did, rows: rows, previousChangeSeq: previous.head.ChangeSeq, changeSeq: head.ChangeSeq})
	return nil
}

func (m *machine) publishBatch() {
	m.publishUpdates(m.updates)
	clear(m.uncommitted)
	clear(m.updates)
	m.updates = m.updates[:0]
}

func markRotation(tx *replication.Transaction, previous *Repo, next *Account) error {
	switch {
	case next.IsRotatingKey():
		return tx.Set(buildTextKey(tableRotation, next.DID), present)
	case previous != nil && previous.IsRotatingKey():
		return tx.Delete(buildTextKey(tableRotation, next.DID))
	}
	return nil
}

// emitEvents numbers and emits events, and records their seqs in next.
func (m *machine) emitEvents(tx *replication.Transaction, command *Command, previous Head, next *Head) (err error) {
	for _, event := range command.Events {
		seq := tx.NextSeq()
		if m.buffer, err = firehose.AppendWithSeq(m.buffer[:0], event.Frame, seq); err != nil {
			return fmt.Errorf("numbering an event of %s: %w", command.DID, err)
		}
		tx.Emit(uint16(command.DID.Slot()), m.buffer)
		next.ChangeSeq = seq
		if event.IsCommit {
			next.CommitSeq = seq
			link := commitLink{previousSeq: previous.CommitSeq, previousRev: command.expectedRev}
			m.key = binary.BigEndian.AppendUint64(append(m.key[:0], tableCommitLink), uint64(seq))
			if err := tx.Set(m.key, link.encode(m.buffer[:0])); err != nil {
				return err
			}
		}
	}
	return nil
}
