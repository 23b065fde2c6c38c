package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/store"
)

// The records of a log cannot show whether its last commit was damaged or was interrupted by a crash. So each commit
// writes its last sequence number to another file, after the fsync. That write survives the process, and
// SyncMark makes it survive a power loss. A commit that the log has stored twice need not wait for that.
// The index and the term of MarkCommitted follow it in that file.
// Each field is a number and its complement, big-endian.

const (
	syncMarkName = "synced-seq"
	fieldBytes   = 16
)

// readMarks returns zero for a field that is absent or torn.
func readMarks(filesystem vfs.FS, path string) (syncedSeq int64, committedID EntryID, err error) {
	content, err := durable.ReadFile(filesystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, EntryID{}, err
	}
	var fields [3]uint64
	for index := 0; index < len(fields) && len(content) >= fieldBytes; index, content = index+1, content[fieldBytes:] {
		if value := binary.BigEndian.Uint64(content); value == ^binary.BigEndian.Uint64(content[8:]) {
			fields[index] = value
		}
	}
	return int64(fields[0]), EntryID{Index: fields[1], Term: fields[2]}, nil
}

// syncMark is that file. It is safe for concurrent use.
type syncMark struct {
	file vfs.File

	writeMutex   sync.Mutex
	committedSeq atomic.Int64 // Of the last Commit.
	writtenSeq   int64

	syncMutex sync.Mutex
	syncedSeq int64
}

func openSyncMark(filesystem vfs.FS, path string) (*syncMark, error) {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(filesystem, filesystem.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &syncMark{file: file}, nil
}

func (m *syncMark) writeFields(firstField int64, values ...uint64) error {
	content := make([]byte, 0, 2*fieldBytes)
	for _, value := range values {
		content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, value), ^value)
	}
	if _, err := m.file.WriteAt(content, firstField*fieldBytes); err != nil {
		return fmt.Errorf("write %s of the Raft log: %w", syncMarkName, err)
	}
	return nil
}

// writeCommittedSeq returns the sequence number that the file then has, or zero before the first Commit.
func (m *syncMark) writeCommittedSeq() (int64, error) {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if seq := m.committedSeq.Load(); seq != m.writtenSeq {
		if err := m.writeFields(0, uint64(seq)); err != nil {
			return 0, err
		}
		m.writtenSeq = seq
	}
	return m.writtenSeq, nil
}

func (m *syncMark) syncFile() error {
	if err := store.SyncData(m.file); err != nil {
		return fmt.Errorf("sync %s of the Raft log: %w", syncMarkName, err)
	}
	return nil
}

// commitAndMark commits the records up to seq, and does as much for the mark as must precede an acknowledgement.
func (l *Log) commitAndMark(seq int64, isOnlyCopy bool) (err error) {
	isCopied := false
	if isOnlyCopy {
		isCopied, err = l.Files.CommitWithCopy()
	} else {
		err = l.Files.Commit()
	}
	if err != nil {
		return err
	}
	if l.mark.committedSeq.Store(seq); isOnlyCopy && !isCopied {
		return l.SyncMark()
	}
	_, err = l.mark.writeCommittedSeq()
	return err
}

// SyncMark makes the last Commit's mark durable. It may run concurrently with the writer, as may MarkCommitted.
func (l *Log) SyncMark() error {
	l.mark.syncMutex.Lock()
	defer l.mark.syncMutex.Unlock()
	seq, err := l.mark.writeCommittedSeq()
	if err != nil || seq == l.mark.syncedSeq {
		return err
	}
	if err = l.mark.syncFile(); err == nil {
		l.mark.syncedSeq = seq
	}
	return err
}

// MarkCommitted makes the commit index of the next Open at least that of a durable entry.
func (l *Log) MarkCommitted(id EntryID) error {
	if err := l.mark.writeFields(1, id.Index, id.Term); err != nil {
		return err
	}
	return l.mark.syncFile()
}
