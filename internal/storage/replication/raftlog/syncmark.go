package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// The records of a log cannot show whether its last commit was damaged or was interrupted by a crash. So each commit
// writes its last sequence number to another file, after the fsync. That write survives the process, and
// SyncMark makes it survive a power loss. The index and the term of MarkCommitted follow it in that file.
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

func (l *Log) writeMarks(firstField int64, values ...uint64) error {
	content := make([]byte, 0, 2*fieldBytes)
	for _, value := range values {
		content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, value), ^value)
	}
	if _, err := l.syncMark.WriteAt(content, firstField*fieldBytes); err != nil {
		return fmt.Errorf("write %s of the Raft log: %w", syncMarkName, err)
	}
	l.hasUnsyncedMark.Store(true)
	return nil
}

// SyncMark makes the last Commit's mark durable. It may run concurrently with the writer, as may MarkCommitted.
func (l *Log) SyncMark() error {
	l.markSyncMutex.Lock() // A concurrent call may have cleared the flag, and still be in its fsync.
	defer l.markSyncMutex.Unlock()
	if !l.hasUnsyncedMark.Swap(false) {
		return nil
	}
	return l.syncMarkFile()
}

// MarkCommitted makes the commit index of the next Open at least that of a durable entry.
func (l *Log) MarkCommitted(id EntryID) error {
	if err := l.writeMarks(1, id.Index, id.Term); err != nil {
		return err
	}
	return l.syncMarkFile()
}

func (l *Log) syncMarkFile() error {
	if err := durable.SyncData(l.syncMark); err != nil {
		return fmt.Errorf("sync %s of the Raft log: %w", syncMarkName, err)
	}
	return nil
}
