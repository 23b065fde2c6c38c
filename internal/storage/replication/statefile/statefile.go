// Package statefile encodes a member's state at one log index, as sent to another member or written to a backup.
// A state file is an S2 stream, whose blocks have checksums, of frames: a JSON header, and then records. A record is a
// frame that starts with its kind, followed by a frame with its value. Keys are in ascending order.
package statefile

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// Kinds of records.
const (
	RecordEvent   = 'e' // Then the sequence number and the tag; the value is the payload.
	RecordTrimmed = 't' // Then a sequence number, up to which retention has removed the events.
	RecordKey     = 'k' // Then the key.
	RecordEnd     = 'z'
)

const blockBytes = 256 << 10

// Writer writes one state file.
type Writer struct {
	compressor *s2.Writer
	frames     *bufio.Writer
	buffer     []byte
}

// NewWriter writes header.
func NewWriter(output io.Writer, header any) (*Writer, error) {
	compressor := s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
	writer := &Writer{compressor: compressor, frames: bufio.NewWriter(compressor)}
	return writer, transport.SendJSON(writer.frames, header)
}

// WriteKey writes a key that follows all earlier ones.
func (w *Writer) WriteKey(key, value []byte) error {
	return w.writeRecord(RecordKey, key, value)
}

// Finish completes the state file.
func (w *Writer) Finish() error {
	return errors.Join(w.writeRecord(RecordEnd, nil, nil), w.frames.Flush(), w.compressor.Close())
}

func (w *Writer) writeRecord(kind byte, name, value []byte) error {
	w.buffer = append(append(w.buffer[:0], kind), name...)
	_ = transport.WriteFrame(w.frames, w.buffer)
	return transport.WriteFrame(w.frames, value)
}

func (w *Writer) writeEventRecord(kind byte, event eventlog.Event) error {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, eventNameBytes), uint64(event.Seq))
	return w.writeRecord(kind, binary.BigEndian.AppendUint16(name, event.Tag), event.Payload)
}

// eventNameBytes is the size of a sequence number and a tag.
const eventNameBytes = 10

// WriteEvents writes the events in (afterSeq, lastSeq] that retention has not removed.
// With skipsDamage, a damaged event and all earlier ones count as removed.
func (w *Writer) WriteEvents(ctx context.Context, log *eventlog.Log, afterSeq, lastSeq int64, skipsDamage bool) error {
	cursor := log.NewCursor(min(afterSeq, lastSeq))
	// A receiver that has the events up to here ignores this record.
	if err := w.writeEventRecord(RecordTrimmed, eventlog.Event{Seq: cursor.Seq()}); err != nil {
		return err
	}
	for cursor.Seq() < lastSeq {
		events, err := cursor.Next(ctx, blockBytes)
		if errors.Is(err, eventlog.ErrTrimmed) {
			return w.WriteEvents(ctx, log, log.TrimmedSeq(), lastSeq, skipsDamage)
		}
		if errors.Is(err, eventlog.ErrCorrupt) && skipsDamage {
			return w.WriteEvents(ctx, log, log.FindSeqAfterDamage(cursor.Seq()), lastSeq, skipsDamage)
		}
		for _, event := range events {
			if err == nil && event.Seq <= lastSeq {
				err = w.writeEventRecord(RecordEvent, event)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrInvalid marks a failure to read a state file, as opposed to a failure of the local disk.
var ErrInvalid = errors.New("the backup or snapshot is incomplete or damaged")

// Reader reads a state file and checks its structure.
type Reader struct {
	frames *bufio.Reader

	// The current record, valid until the next call of ReadRecord.
	Kind        byte
	Name, Value []byte
	buffer      []byte
}

// NewReader decodes the state file's header into header.
func NewReader(input io.Reader, header any) (*Reader, error) {
	reader := &Reader{frames: bufio.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(blockBytes)))}
	if err := transport.ReceiveJSON(reader.frames, header); err != nil {
		return nil, fmt.Errorf("%w: read header: %w", ErrInvalid, err)
	}
	return reader, nil
}

// ReadRecord advances to the next record.
func (r *Reader) ReadRecord() (err error) {
	if r.buffer, err = transport.ReadFrame(r.frames, r.buffer); err == nil {
		r.Value, err = transport.ReadFrame(r.frames, r.Value)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if len(r.buffer) > 0 {
		r.Kind, r.Name = r.buffer[0], r.buffer[1:]
		isEvent := (r.Kind == RecordEvent || r.Kind == RecordTrimmed) && len(r.Name) == eventNameBytes
		isKey := r.Kind == RecordKey && len(r.Name) > 0
		if isEvent || isKey || r.Kind == RecordEnd {
			return nil
		}
	}
	return fmt.Errorf("%w: unknown record %.32q", ErrInvalid, r.buffer)
}

// GetEvent decodes a RecordEvent or a RecordTrimmed.
func (r *Reader) GetEvent() eventlog.Event {
	return eventlog.Event{Seq: int64(binary.BigEndian.Uint64(r.Name)), Tag: binary.BigEndian.Uint16(r.Name[8:]), Payload: r.Value}
}
