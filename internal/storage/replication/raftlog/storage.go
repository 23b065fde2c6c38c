package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/eventlog"
)

// FirstIndex implements raft.Storage, as do LastIndex, Term and Entries.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base.Index + 1, nil
}

func (l *Log) LastIndex() (uint64, error) {
	return l.GetLastID().Index, nil
}

func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	case index == l.base.Index:
		return l.base.Term, nil
	}
	return l.getSlot(index).term, nil
}

// Entries returns the entries in [low, high), up to maxBytes but at least one.
// A read error panics with a Failure, because Raft would otherwise panic with the bare error.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var records []eventlog.Event
	startOffset := l.getEndOffset(low - 1)
	for index := low; index < high; index++ {
		slot := l.getSlot(index)
		if index > low && uint64(slot.endOffset-startOffset) > maxBytes {
			break
		}
		entry := slot.cached
		if entry == nil {
			records = l.seekRecord(records, slot.seq)
			entry = decodeEntry(records[0].Payload)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// ReadEntries is Entries for a caller other than Raft. It returns a Failure as an error, and releases the mutex
// between its reads of files.
func (l *Log) ReadEntries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	defer func() {
		if value := recover(); value != nil {
			failure, isFailure := value.(Failure)
			if !isFailure {
				panic(value)
			}
			entries, err = nil, failure
		}
	}()
	for byteCount := uint64(0); low < high && byteCount < maxBytes; {
		batch, err := l.Entries(low, high, readBatchBytes/4)
		if err != nil {
			return nil, err
		}
		for _, entry := range batch {
			byteCount += uint64(recordFieldsBytes + len(entry.GetData()))
		}
		entries, low = append(entries, batch...), low+uint64(len(batch))
	}
	return entries, nil
}

// GetBaseID returns the entry that precedes the first one.
func (l *Log) GetBaseID() EntryID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base
}

// ListTransitions returns the indexes above afterIndex of the entries that start a term or have one of entryTypes.
func (l *Log) ListTransitions(afterIndex uint64, entryTypes ...raftpb.EntryType) (indexes []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousTerm := l.base.Term
	for offset, slot := range l.slots {
		index := l.base.Index + 1 + uint64(offset)
		if index > afterIndex && (slot.term != previousTerm || slices.Contains(entryTypes, slot.entryType)) {
			indexes = append(indexes, index)
		}
		previousTerm = slot.term
	}
	return indexes
}

// ReadEntry reads the entry at index, which must be durable and not trimmed, from its file.
func (l *Log) ReadEntry(index uint64) (*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record, err := l.Files.Read(l.getSlot(index).seq)
	if err != nil {
		return nil, err
	}
	return decodeEntry(record.Payload), nil
}

// seekRecord returns consecutive records that start with seq, taken from records if it has them.
func (l *Log) seekRecord(records []eventlog.Event, seq int64) []eventlog.Event {
	if len(records) > 0 && seq-records[0].Seq < int64(len(records)) {
		return records[seq-records[0].Seq:]
	}
	records, err := l.Files.NewCursor(seq - 1).Poll(readBatchBytes / 4)
	if err != nil || len(records) == 0 {
		panic(Failure{fmt.Errorf("read Raft log record seq=%d: %w", seq, errors.Join(err, eventlog.ErrNotFound))})
	}
	return records
}

func decodeEntry(payload []byte) *raftpb.Entry {
	index, term, entryType := decodeFields(payload)
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(entryType).Enum(), Data: payload[recordFieldsBytes:]}
}

// Failure is the panic value that carries an error out of the Raft library, to Group.updateRaft.
type Failure struct {
	Err error
}

func (f Failure) Error() string { return f.Err.Error() }

func (f Failure) Unwrap() error { return f.Err }
