package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"mumble.social/mumble/internal/storage/replication/statefile"
	"mumble.social/mumble/internal/storage/store"
)

const stagingDirectoryName = "staging"

// installStateFile extends the event log and atomically replaces the store with the content of a state file. Both are
// durable on return. A failure leaves the old store and perhaps more events, which is a valid state.
func (r *replica) installStateFile(ctx context.Context, source *stateFileReader) error {
	tables := &tableStager{replica: r, directory: r.fs.PathJoin(r.directory, stagingDirectoryName), maxTableBytes: 2 * int(store.NewPebbleOptions(r.storeOptions).MemTableSize)}
	defer tables.discard()
	if err := r.stageRecords(source, tables); err != nil {
		return err
	}
	state := source.header.State
	if r.events.AppendedSeq() < state.Position.EmittedSeq {
		return fmt.Errorf("%w: its events end before seq=%d", statefile.ErrInvalid, state.Position.EmittedSeq)
	}
	// The state file may lack what the replaced tables, and the Raft log, still hold.
	if r.log.GetLastID().Index > 0 {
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
	return r.updateDatabase(ctx, func() error { return r.db.Ingest(ctx, tables.paths) })
}

func (r *replica) stageRecords(source *stateFileReader, tables *tableStager) error {
	ages, startedAt := source.header.EventAges, time.Now()
	for {
		err := source.ReadRecord()
		isEvent := source.Kind == statefile.RecordEvent || source.Kind == statefile.RecordTrimmed
		for ; err == nil && len(ages) > 0 && (!isEvent || source.GetEvent().Seq > ages[0].LastSeq); ages = ages[1:] {
			err = r.events.Backdate(ages[0].LastSeq, startedAt.Add(-ages[0].Age))
		}
		switch {
		case err != nil || source.Kind == statefile.RecordEnd:
			return err
		case source.Kind == statefile.RecordKey && source.Name[0] == ReservedPrefix && !isPreparedKey(source.Name):
			err = fmt.Errorf("%w: key %.32q is reserved", statefile.ErrInvalid, source.Name)
		case source.Kind == statefile.RecordKey:
			err = tables.Set(source.Name, source.Value, nil)
		case source.GetEvent().Seq <= r.events.AppendedSeq():
		case source.Kind == statefile.RecordTrimmed:
			err = r.events.Reset(source.GetEvent().Seq)
		default:
			err = r.events.Append(source.GetEvent())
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
