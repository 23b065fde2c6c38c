package replication

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/store"
)

// An archive is a member's state at one log index, as sent to another member or written to a backup. It is an S2
// stream, whose blocks have checksums, of frames: an archiveHeader, and then records. A record is a frame that starts
// with its kind, followed by a frame with its value. Keys are in ascending order.
const (
	recordEvent   = 'e' // Then the sequence number and the tag; the value is the payload.
	recordTrimmed = 't' // Then a sequence number, up to which retention has removed the events.
	recordKey     = 'k' // Then the key.
	recordEnd     = 'z'

	archiveBlockBytes = 256 << 10
)

type archiveHeader struct {
	Format string      `json:"format"`
	Role   string      `json:"role"`
	State  storedState `json:"state"`
}

// getArchiveFormat makes the releases that do not read a position's MigrationCount refuse a migrated state.
func getArchiveFormat(state storedState) string {
	if state.Position.MigrationCount == 0 {
		return "mumble-archive-1"
	}
	return "mumble-archive-2"
}

// BackupOptions selects a part of the state. The zero value selects all of it.
type BackupOptions struct {
	// AfterSeq omits the events up to this number. math.MaxInt64 omits all of them; numbering continues regardless.
	AfterSeq int64
	// IncludeKey, if set, omits the keys for which it returns false.
	IncludeKey func(key, value []byte) bool
}

// Backup writes a consistent copy of this member's store and retained events to output, in bounded memory, while the
// member keeps serving. Call ReadBarrier first to include every acknowledged command. Restore reads the copy.
func (g *Group) Backup(ctx context.Context, output io.Writer, options BackupOptions) error {
	snapshot := g.committer.newSnapshot()
	defer snapshot.Close()
	state, err := readStoredState(snapshot)
	if err != nil {
		return err
	}
	compressor := s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(archiveBlockBytes))
	writer := archiveWriter{frames: bufio.NewWriter(compressor)}
	if err := sendJSON(writer.frames, archiveHeader{Format: getArchiveFormat(state), Role: g.node.Role, State: state}); err != nil {
		return err
	}
	if err := writer.writeEvents(ctx, g.events, options.AfterSeq, state.Position.EmittedSeq); err != nil {
		return err
	}
	err = store.Scan(snapshot, &pebble.IterOptions{UpperBound: []byte{ReservedPrefix}}, func(key, value []byte) error {
		if options.IncludeKey != nil && !options.IncludeKey(key, value) {
			return ctx.Err()
		}
		return writer.writeRecord(recordKey, key, value)
	})
	if err != nil {
		return err
	}
	return errors.Join(writer.writeRecord(recordEnd, nil, nil), writer.frames.Flush(), compressor.Close())
}

type archiveWriter struct {
	frames *bufio.Writer
	buffer []byte
}

func (w *archiveWriter) writeRecord(kind byte, name, value []byte) error {
	w.buffer = append(append(w.buffer[:0], kind), name...)
	_ = writeFrame(w.frames, w.buffer)
	return writeFrame(w.frames, value)
}

func (w *archiveWriter) writeEventRecord(kind byte, event eventlog.Event) error {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, eventNameBytes), uint64(event.Seq))
	return w.writeRecord(kind, binary.BigEndian.AppendUint16(name, event.Tag), event.Payload)
}

// eventNameBytes is the size of a sequence number and a tag.
const eventNameBytes = 10

// writeEvents writes the events in (afterSeq, lastSeq] that retention has not removed.
func (w *archiveWriter) writeEvents(ctx context.Context, log *eventlog.Log, afterSeq, lastSeq int64) error {
	cursor := log.NewCursor(min(afterSeq, lastSeq))
	// A receiver that has the events up to here ignores this record.
	if err := w.writeEventRecord(recordTrimmed, eventlog.Event{Seq: cursor.Seq()}); err != nil {
		return err
	}
	for cursor.Seq() < lastSeq {
		events, err := cursor.Next(ctx, archiveBlockBytes)
		if errors.Is(err, eventlog.ErrTrimmed) {
			return w.writeEvents(ctx, log, log.TrimmedSeq(), lastSeq)
		}
		for _, event := range events {
			if err == nil && event.Seq <= lastSeq {
				err = w.writeEventRecord(recordEvent, event)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// errInvalidArchive marks a failure to read an archive, as opposed to a failure of the local disk.
var errInvalidArchive = errors.New("the archive is incomplete or damaged")

// archiveReader reads an archive and checks its structure.
type archiveReader struct {
	header archiveHeader
	frames *bufio.Reader

	// The current record, valid until the next call of readRecord.
	kind        byte
	name, value []byte
	buffer      []byte
}

func newArchiveReader(input io.Reader) (*archiveReader, error) {
	reader := &archiveReader{frames: bufio.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(archiveBlockBytes)))}
	if err := receiveJSON(reader.frames, &reader.header); err != nil {
		return nil, fmt.Errorf("%w: read header: %w", errInvalidArchive, err)
	}
	if expected := getArchiveFormat(reader.header.State); reader.header.Format != expected {
		return nil, fmt.Errorf("%w: format is %q, expected %q", errInvalidArchive, reader.header.Format, expected)
	}
	return reader, nil
}

func (r *archiveReader) readRecord() (err error) {
	if r.buffer, err = readFrame(r.frames, r.buffer); err == nil {
		r.value, err = readFrame(r.frames, r.value)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidArchive, err)
	}
	if len(r.buffer) > 0 {
		r.kind, r.name = r.buffer[0], r.buffer[1:]
		isEvent := (r.kind == recordEvent || r.kind == recordTrimmed) && len(r.name) == eventNameBytes
		isKey := r.kind == recordKey && len(r.name) > 0 && r.name[0] != ReservedPrefix
		if isEvent || isKey || r.kind == recordEnd {
			return nil
		}
	}
	return fmt.Errorf("%w: unknown record %.32q", errInvalidArchive, r.buffer)
}

func (r *archiveReader) getEvent() eventlog.Event {
	return eventlog.Event{Seq: int64(binary.BigEndian.Uint64(r.name)), Tag: binary.BigEndian.Uint16(r.name[8:]), Payload: r.value}
}

// VerifyBackup reads a whole backup and returns an error if it is truncated or damaged.
func VerifyBackup(input io.Reader) error {
	reader, err := newArchiveReader(input)
	for err == nil && reader.kind != recordEnd {
		err = reader.readRecord()
	}
	return err
}
