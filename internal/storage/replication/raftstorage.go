package replication

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/eventlog"
)

// raftStorage implements raft.Storage. Raft calls it while Group.mutex is held.
type raftStorage struct {
	*raftLog
	group *Group
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.hardState
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}, s.group.buildConfState(), nil
}

// Snapshot returns only metadata. The member that receives it downloads a current snapshot from the sender.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(storedState{s.group.applied, s.group.membership}), nil
}

func newRaftSnapshot(state storedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &state.Position.Index, Term: &state.Position.Term, ConfState: state.Membership.buildConfState(),
	}}
}

func (l *raftLog) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base.Index + 1, nil
}

func (l *raftLog) LastIndex() (uint64, error) {
	return l.getLastID().Index, nil
}

func (l *raftLog) Term(index uint64) (uint64, error) {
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
// A read error panics with a raftFailure, because Raft would otherwise panic with the bare error.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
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

// seekRecord returns consecutive records that start with seq, taken from records if it has them.
func (l *raftLog) seekRecord(records []eventlog.Event, seq int64) []eventlog.Event {
	if len(records) > 0 && seq-records[0].Seq < int64(len(records)) {
		return records[seq-records[0].Seq:]
	}
	records, err := l.files.NewCursor(seq - 1).Poll(readBatchBytes / 4)
	if err != nil || len(records) == 0 {
		panic(raftFailure{fmt.Errorf("read Raft log record seq=%d: %w", seq, errors.Join(err, eventlog.ErrNotFound))})
	}
	return records
}

func decodeEntry(payload []byte) *raftpb.Entry {
	index, term, entryType := decodeFields(payload)
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(entryType).Enum(), Data: payload[recordFieldsBytes:]}
}

// raftFailure is the panic value that carries an error out of the Raft library, to Group.updateRaft.
type raftFailure struct {
	err error
}

// newRaftLogger returns a logger that reports Raft's messages at debug level and its assertions as a raftFailure.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}}
}

type raftLogger struct {
	*raft.DefaultLogger
}

func (raftLogger) Panicf(format string, arguments ...any) {
	panic(raftFailure{fmt.Errorf("raft invariant violated: "+format, arguments...)})
}
