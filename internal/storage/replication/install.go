package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/store"
)

const stagingDirectoryName = "staging"

// installArchive extends the event log and atomically replaces the store with the content of an archive. Both are
// durable on return. A failure leaves the old store and perhaps more events, which is a valid state.
func (r *replica) installArchive(ctx context.Context, archive *archiveReader) error {
	tables := &tableStager{replica: r, directory: r.fs.PathJoin(r.directory, stagingDirectoryName), maxTableBytes: 2 * int(store.NewPebbleOptions(r.storeOptions).MemTableSize)}
	defer tables.discard()
	if err := r.stageRecords(archive, tables); err != nil {
		return err
	}
	state := archive.header.State
	if r.events.AppendedSeq() < state.Position.EmittedSeq {
		return fmt.Errorf("%w: its events end before seq=%d", errInvalidArchive, state.Position.EmittedSeq)
	}
	// The archive may lack what the replaced tables, and the Raft log, still hold.
	if r.log.getLastID().Index > 0 {
		if err := tables.Set(makeReclaimKey(state.Position.Index, []byte{0}), []byte{ReservedPrefix}, nil); err != nil {
			return err
		}
	}
	if err := errors.Join(writeMembership(tables, state.Membership), writePosition(tables, state.Position)); err != nil {
		return err
	}
	if err := tables.finishTable([]byte{ReservedPrefix, 0xff}); err != nil {
		return err
	}
	if err := r.events.Sync(); err != nil {
		return err
	}
	// Ingest would flush too, but could not be interrupted if that failed.
	if err := r.flushStore(ctx); err != nil {
		return err
	}
	return r.db.Ingest(ctx, tables.paths)
}

func (r *replica) stageRecords(archive *archiveReader, tables *tableStager) error {
	for {
		err := archive.readRecord()
		switch {
		case err != nil || archive.kind == recordEnd:
			return err
		case archive.kind == recordKey:
			err = tables.Set(archive.name, archive.value, nil)
		case archive.getEvent().Seq <= r.events.AppendedSeq():
		case archive.kind == recordTrimmed:
			err = r.events.Reset(archive.getEvent().Seq)
		default:
			err = r.events.Append(archive.getEvent())
		}
		if err != nil {
			return err
		}
	}
}

// tableStager writes ascending keys to tables for ingestion. The tables' ranges are adjacent and cover all keys, and
// each deletes what the store had in its range.
type tableStager struct {
	replica       *replica
	directory     string
	maxTableBytes int

	paths      []string
	writer     *sstable.Writer // Nil between tables.
	rangeStart []byte
	tableBytes int
}

// Set has the signature of pebble.Writer.Set.
func (s *tableStager) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if s.tableBytes >= s.maxTableBytes {
		if err := s.finishTable(bytes.Clone(key)); err != nil {
			return err
		}
	}
	if s.writer == nil {
		path, writer, err := s.replica.createStagedTable()
		if err != nil {
			return err
		}
		s.paths, s.writer = append(s.paths, path), writer
	}
	s.tableBytes += len(key) + len(value)
	return s.writer.Set(key, value)
}

func (s *tableStager) finishTable(rangeEnd []byte) error {
	if s.rangeStart == nil {
		s.rangeStart = []byte{0} // The lowest key that a state machine can write.
	}
	err := errors.Join(s.writer.DeleteRange(s.rangeStart, rangeEnd), s.writer.Close())
	s.writer, s.rangeStart, s.tableBytes = nil, rangeEnd, 0
	return err
}

// discard ignores errors, because the next start removes the directory too.
func (s *tableStager) discard() {
	if s.writer != nil {
		_ = s.writer.Close()
	}
	_ = s.replica.fs.RemoveAll(s.directory)
}

// Restore creates a member's state in dataDir from the output of Group.Backup, atomically, and returns the role that
// wrote the backup. dataDir must hold no such state. The result belongs to no group: it runs standalone, or forms a new
// group with members whose data directories are empty. Its Continuity is StateRestored.
func Restore(ctx context.Context, fs vfs.FS, dataDir string, input io.Reader) (role string, err error) {
	archive, err := newArchiveReader(input)
	if err != nil {
		return "", err
	}
	archive.header.State.Membership = membership{}
	lock, err := daemon.OpenDataDirectory(fs, dataDir, archive.header.Role)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	finalPath := fs.PathJoin(dataDir, directoryName)
	if _, err := fs.Stat(finalPath); !errors.Is(err, os.ErrNotExist) {
		return "", errors.Join(fmt.Errorf("%s already holds data; restore into an empty directory", dataDir), err)
	}
	temporaryPath := finalPath + ".tmp"
	if err := restoreReplica(ctx, fs, temporaryPath, archive); err != nil {
		return "", errors.Join(err, fs.RemoveAll(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, finalPath); err != nil {
		return "", err
	}
	return archive.header.Role, durable.SyncDirectory(fs, dataDir)
}

func restoreReplica(ctx context.Context, fs vfs.FS, directory string, archive *archiveReader) error {
	if err := fs.RemoveAll(directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	restored, err := openReplica(fs, directory, Config{}.applyDefaults(""), slog.New(slog.DiscardHandler), cancel)
	if err != nil {
		return err
	}
	if err := errors.Join(restored.installArchive(ctx, archive), restored.closeFiles()); err != nil {
		return err
	}
	return writeRollbacks(fs, directory, rollbackRecord{LastSuspected: 1, LastRestored: 1})
}
