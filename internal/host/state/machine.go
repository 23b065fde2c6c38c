package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/firehose"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/replication"
	"mumble.social/mumble/internal/store"
)

// machine applies commands, and mirrors every account and head in memory.
type machine struct {
	// mutex guards the fields below and repoEntry.committed. Only the goroutine that
	// applies commands writes them, so that goroutine reads them without it.
	mutex      sync.RWMutex
	repos      map[ids.DID]*repoEntry
	changeList changeList
	terms      []term
}

type repoEntry struct {
	// committed is what readers see. It is nil until the account's first command is in the store.
	committed *Repo
	// applied also reflects commands whose batch is still open.
	applied *Repo
}

// Apply implements replication.StateMachine. Its result is nil or ErrConflict.
func (m *machine) Apply(tx *replication.Transaction, encoded []byte, local any) (any, error) {
	command, isLocal := local.(*Command)
	if !isLocal {
		var err error
		if command, err = decodeCommand(encoded); err != nil {
			return nil, fmt.Errorf("decoding a host command: %w", err)
		}
	}
	if satisfied, err := m.checkConditions(tx, command); err != nil || !satisfied {
		return ErrConflict, err
	}
	for _, row := range command.Rows {
		if err := writeRow(tx, row); err != nil {
			return nil, err
		}
	}
	if command.TermID != 0 {
		if err := m.startTerm(tx, command.TermID); err != nil {
			return nil, err
		}
	}
	if command.MinSeq != 0 {
		tx.AdvanceSeq(command.MinSeq)
	}
	if command.DID == "" {
		return nil, nil
	}
	return nil, m.updateRepo(tx, command)
}

func (m *machine) checkConditions(tx *replication.Transaction, command *Command) (bool, error) {
	if entry := m.repos[command.DID]; entry != nil {
		if entry.applied.Version != command.ExpectedVersion || entry.applied.Commit != command.ExpectedCommit {
			return false, nil
		}
	} else if command.ExpectedVersion != 0 {
		return false, nil
	}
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

func (m *machine) updateRepo(tx *replication.Transaction, command *Command) error {
	if command.Account == nil && command.Head == nil && len(command.Events) == 0 {
		return nil
	}
	entry := m.repos[command.DID]
	if entry == nil {
		entry = &repoEntry{applied: &Repo{Account: &Account{}}}
		m.mutex.Lock()
		m.repos[command.Account.DID] = entry
		m.mutex.Unlock()
	}
	previous, next := entry.applied, new(*entry.applied)
	if command.Account != nil {
		next.Account = new(*command.Account)
		next.Version = command.ExpectedVersion + 1
		if err := tx.Set(buildTextKey(tableAccount, command.DID), next.Account.encode(nil)); err != nil {
			return err
		}
		if err := markRotation(tx, previous.Account, next.Account); err != nil {
			return err
		}
	}
	if command.Head != nil {
		next.Head = *command.Head
		next.CommitSeq, next.ChangeSeq = 0, previous.ChangeSeq
	}
	slot := command.DID.Slot()
	if err := emitEvents(tx, command.Events, slot, previous, next); err != nil {
		return err
	}
	entry.applied = next
	tx.AfterCommit(func() { m.publishRepo(entry, slot, previous.ChangeSeq, next) })
	if command.Head == nil && len(command.Events) == 0 {
		return nil
	}
	const headRowBytes = 320
	return tx.Set(buildTextKey(tableHead, command.DID), next.Head.encode(make([]byte, 0, headRowBytes)))
}

func markRotation(tx *replication.Transaction, previous, next *Account) error {
	switch {
	case next.IsRotatingKey():
		return tx.Set(buildTextKey(tableRotation, next.DID), present)
	case previous.IsRotatingKey():
		return tx.Delete(buildTextKey(tableRotation, next.DID))
	}
	return nil
}

// emitEvents numbers and emits events, and records their seqs in next.
func emitEvents(tx *replication.Transaction, events []Event, slot int, previous, next *Repo) error {
	for _, event := range events {
		seq := tx.NextSeq()
		frame, err := firehose.AppendWithSeq(nil, event.Frame, seq)
		if err != nil {
			return fmt.Errorf("numbering an event of %s: %w", next.DID, err)
		}
		tx.Emit(uint16(slot), frame)
		next.ChangeSeq = seq
		if event.IsCommit {
			next.CommitSeq = seq
			link := commitLink{previousSeq: previous.CommitSeq, previousRev: previous.Rev}
			if err := tx.Set(buildIntegerKey(tableCommitLink, uint64(seq), 0), link.encode()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *machine) publishRepo(entry *repoEntry, slot int, previousChangeSeq int64, next *Repo) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry.committed = next
	if next.ChangeSeq != previousChangeSeq {
		m.changeList.moveToEnd(previousChangeSeq, change{seq: next.ChangeSeq, repo: entry, slot: int16(slot)})
	}
}

// Reload implements replication.StateMachine.
func (m *machine) Reload(reader pebble.Reader) error {
	repos := make(map[ids.DID]*repoEntry)
	var changes []change
	err := scanRepos(reader, func(loaded *Repo) {
		entry := &repoEntry{committed: loaded, applied: loaded}
		repos[loaded.DID] = entry
		changes = append(changes, change{seq: loaded.ChangeSeq, repo: entry, slot: int16(loaded.DID.Slot())})
	})
	if err != nil {
		return err
	}
	slices.SortFunc(changes, compareChanges)
	var terms []term
	err = store.Scan(reader, store.PrefixBounds([]byte{tableTerm}), func(key, value []byte) error {
		terms = append(terms, term{firstSeq: int64(binary.BigEndian.Uint64(key[1:])), id: int64(binary.BigEndian.Uint64(value))})
		return nil
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.repos, m.changeList, m.terms = repos, changeList{changes: changes}, terms
	return err
}

// scanRepos joins the account and head tables, which have the same DIDs.
func scanRepos(reader pebble.Reader, visit func(*Repo)) error {
	heads, err := reader.NewIter(store.PrefixBounds([]byte{tableHead}))
	if err != nil {
		return err
	}
	defer heads.Close()
	heads.First()
	return store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(key, accountRow []byte) error {
		if !heads.Valid() || !bytes.Equal(heads.Key()[1:], key[1:]) {
			return fmt.Errorf("account %s has no head row (iterator error: %v)", key[1:], heads.Error())
		}
		loaded, err := decodeRepo(accountRow, heads.Value())
		if err != nil {
			return err
		}
		visit(loaded)
		heads.Next()
		return nil
	})
}
