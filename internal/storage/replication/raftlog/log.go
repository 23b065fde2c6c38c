// Package raftlog stores the entries and the hard state of Raft in an event log. It starts no goroutines.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/eventlog"
)

// Tags of the records in the Raft log's files. Each payload starts with three big-endian 64-bit fields.
const (
	tagEntry     = iota // Index, term, type, and then the data. Replaces any entry at or above its index.
	tagHardState        // Commit index, term, vote.
	tagReset            // Index, term, zero. Discards every entry, because the store holds the state at that index.

	recordFieldsBytes = 24
	readBatchBytes    = 1 << 20
)

// EntryID names a log entry. The zero value precedes every entry.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBefore orders logs by their last entries, as elections do.
func (id EntryID) IsBefore(other EntryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// GetEntryID returns the ID of entry.
func GetEntryID(entry *raftpb.Entry) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// HardState is what Raft stores besides entries.
type HardState struct {
	Commit, Term, Vote uint64
}

// logSlot locates one entry in the files.
type logSlot struct {
	term      uint64
	seq       int64
	endOffset int64         // Total size of the entries stored up to this one, from an arbitrary origin.
	cached    *raftpb.Entry // Nil once the entry is applied and no longer among the newest.
	entryType raftpb.EntryType
}

// Log stores Raft's entries and hard state as records of an event log. One goroutine at a time may write.
type Log struct {
	Files           *eventlog.Log
	syncMark        vfs.File
	hasUnsyncedMark atomic.Bool
	markSyncMutex   sync.Mutex
	buffer          []byte
	HardState       HardState

	mutex        sync.Mutex
	base         EntryID   // The entry that precedes slots.
	slots        []logSlot // slots[i] has index base.Index+1+i.
	durableID    EntryID   // The last entry at the last commit.
	baseOffset   int64
	evictedIndex uint64 // No entry up to this index is cached.
	hardStateSeq int64  // The newest durable hard state record, which trimming must keep.
}

// Open loads the log that continues a store whose last applied entry is applied.
func Open(options eventlog.Options, applied EntryID) (*Log, error) {
	markPath := options.FS.PathJoin(options.Dir, syncMarkName)
	syncedSeq, committedID, err := readMarks(options.FS, markPath)
	if err != nil {
		return nil, err
	}
	options.SyncedSeq = syncedSeq
	files, err := eventlog.Open(options)
	if errors.Is(err, eventlog.ErrShortened) {
		return nil, fmt.Errorf("%w; a member of a group needs an empty data directory, and a single node "+
			"gives up those writes, unless other services have them, if you delete %s", err, markPath)
	}
	if err != nil {
		return nil, err
	}
	log := &Log{Files: files}
	if err = log.replayRecords(); err == nil {
		if term, _ := log.Term(committedID.Index); term == committedID.Term && term > 0 {
			log.HardState.Commit = max(log.HardState.Commit, committedID.Index)
		}
		err = log.AlignWithStore(applied)
	}
	if err == nil {
		log.syncMark, err = options.FS.OpenReadWrite(markPath, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = durable.SyncDirectory(options.FS, options.Dir)
	}
	if err != nil {
		files.Close()
		return nil, fmt.Errorf("load Raft log %s: %w", options.Dir, err)
	}
	return log, nil
}

// Close syncs and closes the files.
func (l *Log) Close() error {
	return errors.Join(l.Files.Close(), l.syncMark.Close())
}

func (l *Log) replayRecords() error {
	cursor := l.Files.NewCursor(l.Files.TrimmedSeq())
	for {
		records, err := cursor.Poll(readBatchBytes)
		if err != nil || len(records) == 0 {
			return err
		}
		for _, record := range records {
			if len(record.Payload) < recordFieldsBytes {
				return fmt.Errorf("%w: record seq=%d has %d bytes", eventlog.ErrCorrupt, record.Seq, len(record.Payload))
			}
			index, term, third := decodeFields(record.Payload)
			switch record.Tag {
			case tagEntry:
				l.addSlot(index, logSlot{term: term, seq: record.Seq, entryType: raftpb.EntryType(third)}, len(record.Payload))
			case tagHardState:
				l.HardState, l.hardStateSeq = HardState{Commit: index, Term: term, Vote: third}, record.Seq
			case tagReset:
				l.base, l.slots = EntryID{Term: term, Index: index}, nil
			}
		}
	}
}

// AlignWithStore makes the log continue a store whose last applied entry is applied.
func (l *Log) AlignWithStore(applied EntryID) error {
	base := l.GetBaseID()
	if base.Index > applied.Index {
		return fmt.Errorf("%w: it starts after index %d, but the store ends at index %d", eventlog.ErrCorrupt, base.Index, applied.Index)
	}
	if term, _ := l.Term(applied.Index); base.Index < applied.Index && term != applied.Term { // A snapshot was installed.
		if err := l.Reset(applied); err != nil {
			return err
		}
		if err := l.Files.Commit(); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.base.Index == applied.Index {
		l.base = applied
	} else if l.base.Term == 0 && l.base.Index > 0 { // The term of the last trimmed entry is not stored.
		l.discardThrough(l.base.Index + 1)
	}
	// A crash can keep entries, or a snapshot, and lose the hard state that was written after them.
	last := l.getLastID()
	if l.HardState.Term < last.Term {
		l.HardState.Term, l.HardState.Vote = last.Term, raft.None
	}
	l.HardState.Commit = min(max(l.HardState.Commit, applied.Index), last.Index)
	l.durableID = last
	return nil
}

func decodeFields(payload []byte) (first, second, third uint64) {
	return binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[8:]), binary.BigEndian.Uint64(payload[16:])
}

func (l *Log) appendRecord(tag uint16, first, second, third uint64, data []byte) (int64, error) {
	payload := binary.BigEndian.AppendUint64(l.buffer[:0], first)
	payload = binary.BigEndian.AppendUint64(payload, second)
	payload = binary.BigEndian.AppendUint64(payload, third)
	if payload = append(payload, data...); cap(payload) <= readBatchBytes {
		l.buffer = payload
	}
	seq := l.Files.AppendedSeq() + 1
	return seq, l.Files.Append(eventlog.Event{Seq: seq, Tag: tag, Payload: payload})
}

// addSlot requires mutex.
func (l *Log) addSlot(index uint64, slot logSlot, size int) {
	if index <= l.base.Index || index > l.getLastIndex()+1 { // Only in replay, when older records were trimmed.
		l.base, l.slots = EntryID{Index: index - 1}, nil
	}
	l.slots = l.slots[:index-l.base.Index-1]
	slot.endOffset = l.getEndOffset(index-1) + int64(size)
	l.slots = append(l.slots, slot)
}

// AppendEntries stores entries, which are durable after commit.
func (l *Log) AppendEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		seq, err := l.appendRecord(tagEntry, entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()), entry.GetData())
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.addSlot(entry.GetIndex(), logSlot{term: entry.GetTerm(), seq: seq, cached: entry, entryType: entry.GetType()}, recordFieldsBytes+len(entry.GetData()))
		l.mutex.Unlock()
	}
	return nil
}

// Reset discards every entry. The store must durably hold the state at base.
func (l *Log) Reset(base EntryID) error {
	_, err := l.appendRecord(tagReset, base.Index, base.Term, 0, nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.base, l.slots = base, nil
	return err
}

// Commit makes the hard state and everything appended durable, with one fsync. The hard state is written last, so its
// commit index never covers an entry that a torn write lost.
func (l *Log) Commit() error {
	seq, err := l.appendRecord(tagHardState, l.HardState.Commit, l.HardState.Term, l.HardState.Vote, nil)
	if err != nil {
		return err
	}
	if err := l.Files.Commit(); err != nil {
		return err
	}
	if err := l.writeMarks(0, uint64(seq)); err != nil {
		return err
	}
	last := l.GetLastID()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hardStateSeq, l.durableID = seq, last
	return nil
}

// GetDurableID returns the last entry at the last Commit.
func (l *Log) GetDurableID() EntryID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durableID
}

// TrimThrough discards the entries up to index, whose effects must be durable in the store.
func (l *Log) TrimThrough(index uint64) error {
	l.mutex.Lock()
	if index = min(index, l.getLastIndex()); index > l.base.Index {
		l.discardThrough(index)
	}
	seq := l.hardStateSeq - 1
	if len(l.slots) > 0 {
		seq = min(seq, l.slots[0].seq-1)
	}
	l.mutex.Unlock()
	return l.Files.TrimThrough(seq)
}

// discardThrough requires mutex.
func (l *Log) discardThrough(index uint64) {
	last := *l.getSlot(index)
	l.slots = slices.Delete(l.slots, 0, int(index-l.base.Index))
	l.base, l.baseOffset = EntryID{Term: last.term, Index: index}, last.endOffset
}

// EvictCache releases the memory of the entries up to maxIndex, except those within the newest keptBytes.
func (l *Log) EvictCache(maxIndex uint64, keptBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := min(maxIndex, l.findIndexKeeping(keptBytes))
	for index := max(l.evictedIndex, l.base.Index) + 1; index <= limit; index++ {
		l.getSlot(index).cached = nil
		l.evictedIndex = index
	}
}

// FindTrimIndex returns the highest index that at least keptBytes of entries follow, or the base index.
func (l *Log) FindTrimIndex(keptBytes int64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findIndexKeeping(keptBytes)
}

// findIndexKeeping is FindTrimIndex for a caller that holds mutex, as the next three functions require too.
func (l *Log) findIndexKeeping(keptBytes int64) uint64 {
	maxOffset := l.getEndOffset(l.getLastIndex()) - keptBytes
	count, _ := slices.BinarySearchFunc(l.slots, maxOffset+1, func(slot logSlot, offset int64) int {
		return int(slot.endOffset - offset)
	})
	return l.base.Index + uint64(count)
}

func (l *Log) getSlot(index uint64) *logSlot {
	return &l.slots[index-l.base.Index-1]
}

func (l *Log) getLastIndex() uint64 {
	return l.base.Index + uint64(len(l.slots))
}

func (l *Log) getEndOffset(index uint64) int64 {
	if index == l.base.Index {
		return l.baseOffset
	}
	return l.getSlot(index).endOffset
}

// GetLastID returns the last entry, durable or not.
func (l *Log) GetLastID() EntryID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getLastID()
}

// getLastID requires mutex.
func (l *Log) getLastID() EntryID {
	if len(l.slots) == 0 {
		return l.base
	}
	return EntryID{Term: l.slots[len(l.slots)-1].term, Index: l.getLastIndex()}
}
