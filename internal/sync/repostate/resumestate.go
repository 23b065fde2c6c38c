package repostate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// ResumeStateEntry is one key of the Engine's progress: a source, audit or directory cursor, or
// an unfinished repair. Sinks store entries without interpreting them.
type ResumeStateEntry struct {
	Key   string
	Value []byte // Empty in a Batch to delete the key.
}

// ResumeState is a list of entries, applied in order. When a partition is split, each part takes a
// copy of all entries.
type ResumeState []ResumeStateEntry

// Store applies the entries, under a key prefix, through a storage batch's functions.
func (c ResumeState) Store(prefix []byte, set func(key, value []byte) error, remove func(key []byte) error) error {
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

// ReadResumeState implements Sink.ScanResumeState for entries that Store wrote to Pebble.
func ReadResumeState[I store.Iterator](reader store.IterableOf[I], prefix []byte, start, end string, limit int) (entries ResumeState, err error) {
	bounds := &pebble.IterOptions{LowerBound: slices.Concat(prefix, []byte(start)), UpperBound: slices.Concat(prefix, []byte(end))}
	err = store.Scan(reader, bounds, func(key, value []byte) error {
		if len(entries) >= limit {
			return store.ErrStopScan
		}
		entries = append(entries, ResumeStateEntry{string(key[len(prefix):]), slices.Clone(value)})
		return nil
	})
	return entries, err
}

// Append appends the resume state's binary encoding to dst.
func (c ResumeState) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(c)))
	for _, entry := range c {
		dst = append(binary.AppendUvarint(dst, uint64(len(entry.Key))), entry.Key...)
		dst = append(binary.AppendUvarint(dst, uint64(len(entry.Value))), entry.Value...)
	}
	return dst
}

var errTruncatedResumeState = errors.New("encoded checkpoint is truncated")

// DecodeResumeState decodes the resume state at the start of data, and returns the bytes after it.
// The values alias data.
func DecodeResumeState(data []byte) (resumeState ResumeState, rest []byte, err error) {
	count, size := binary.Uvarint(data)
	if size <= 0 {
		return nil, nil, errTruncatedResumeState
	}
	rest = data[size:]
	for range count {
		var fields [2][]byte
		for i := range fields {
			length, size := binary.Uvarint(rest)
			if size <= 0 || length > uint64(len(rest)-size) {
				return nil, nil, errTruncatedResumeState
			}
			end := size + int(length)
			fields[i], rest = rest[size:end], rest[end:]
		}
		resumeState = append(resumeState, ResumeStateEntry{string(fields[0]), fields[1]})
	}
	return resumeState, rest, nil
}
