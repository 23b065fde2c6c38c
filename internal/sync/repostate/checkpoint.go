package repostate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// CheckpointEntry is one key of the Engine's progress: a source, audit or directory cursor, or
// an unfinished repair. Sinks store entries without interpreting them.
type CheckpointEntry struct {
	Key   string
	Value []byte // Empty in a Batch to delete the key.
}

// Checkpoint is a list of entries, applied in order. When a partition is split, each part takes a
// copy of all entries.
type Checkpoint []CheckpointEntry

// Store applies the entries, under a key prefix, through a storage batch's functions.
func (c Checkpoint) Store(prefix []byte, set func(key, value []byte) error, remove func(key []byte) error) error {
	for _, entry := range c {
		key := slices.Concat(prefix, []byte(entry.Key))
		var err error
		if len(entry.Value) == 0 {
			err = remove(key)
		} else {
			err = set(key, entry.Value)
		}
		if err != nil {
			return fmt.Errorf("store checkpoint key %q: %w", entry.Key, err)
		}
	}
	return nil
}

// ReadCheckpoint implements Sink.ScanCheckpoint for entries that Store wrote to Pebble.
func ReadCheckpoint[I store.Iterator](reader store.IterableOf[I], prefix []byte, start, end string, limit int) (entries Checkpoint, err error) {
	bounds := &pebble.IterOptions{LowerBound: slices.Concat(prefix, []byte(start)), UpperBound: slices.Concat(prefix, []byte(end))}
	err = store.Scan(reader, bounds, func(key, value []byte) error {
		if len(entries) >= limit {
			return store.ErrStopScan
		}
		entries = append(entries, CheckpointEntry{string(key[len(prefix):]), slices.Clone(value)})
		return nil
	})
	return entries, err
}

// Append appends the checkpoint's binary encoding to dst.
func (c Checkpoint) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(c)))
	for _, entry := range c {
		dst = append(binary.AppendUvarint(dst, uint64(len(entry.Key))), entry.Key...)
		dst = append(binary.AppendUvarint(dst, uint64(len(entry.Value))), entry.Value...)
	}
	return dst
}

var errTruncatedCheckpoint = errors.New("encoded checkpoint is truncated")

// DecodeCheckpoint decodes the checkpoint at the start of data, and returns the bytes after it.
// The values alias data.
func DecodeCheckpoint(data []byte) (checkpoint Checkpoint, rest []byte, err error) {
	count, size := binary.Uvarint(data)
	if size <= 0 {
		return nil, nil, errTruncatedCheckpoint
	}
	rest = data[size:]
	for range count {
		var fields [2][]byte
		for i := range fields {
			length, size := binary.Uvarint(rest)
			if size <= 0 || length > uint64(len(rest)-size) {
				return nil, nil, errTruncatedCheckpoint
			}
			end := size + int(length)
			fields[i], rest = rest[size:end], rest[end:]
		}
		checkpoint = append(checkpoint, CheckpointEntry{string(fields[0]), fields[1]})
	}
	return checkpoint, rest, nil
}
