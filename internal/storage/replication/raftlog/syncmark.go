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
// writes its last sequence number to another file, after the fsync. That write survives the process, and no commit waits
// for SyncMark to make it survive a power loss. The file holds the number and its complement, big-endian.

const (
	syncMarkName  = "synced-seq"
	syncMarkBytes = 16
)

// readSyncMark returns zero if the file is absent or torn.
func readSyncMark(filesystem vfs.FS, path string) (int64, error) {
	content, err := durable.ReadFile(filesystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if len(content) != syncMarkBytes || binary.BigEndian.Uint64(content) != ^binary.BigEndian.Uint64(content[8:]) {
		return 0, nil
	}
	return int64(binary.BigEndian.Uint64(content)), nil
}

func writeSyncMark(file vfs.File, seq int64) error {
	content := binary.BigEndian.AppendUint64(make([]byte, 0, syncMarkBytes), uint64(seq))
	if _, err := file.WriteAt(binary.BigEndian.AppendUint64(content, ^uint64(seq)), 0); err != nil {
		return fmt.Errorf("record the length of the Raft log: %w", err)
	}
	return nil
}

// SyncMark makes the last Commit's mark durable. It may run concurrently with the writer.
func (l *Log) SyncMark() error {
	if !l.hasUnsyncedMark.Swap(false) {
		return nil
	}
	if err := l.syncMark.SyncData(); err != nil {
		return fmt.Errorf("record the length of the Raft log: %w", err)
	}
	return nil
}
