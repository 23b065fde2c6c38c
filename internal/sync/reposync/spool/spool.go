// Package spool keeps byte strings in temporary files until they are released. It is not durable: its
// files have no names and are never synced, so they cost no disk write if they are released soon enough.
//
// A Spool and its Extents are safe for concurrent use.
package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// segmentBytes is the size at which a file is closed for writing. Space is freed a file at a time.
	segmentBytes = 32 << 20
	// indexedSegmentCount is how many of the newest files are searched for a value with the same key.
	indexedSegmentCount = 8
)

// ErrFull reports that a Spool has reached its capacity.
var ErrFull = errors.New("the spool is full")

// Spool is a sequence of temporary files.
type Spool struct {
	fs            vfs.FS
	directory     string
	capacityBytes int64
	sizeBytes     atomic.Int64

	mu       sync.Mutex
	segments []*segment // Oldest first.
	buffer   []byte
}

type segment struct {
	file           vfs.File
	sizeBytes      int64
	extents        map[uint64][2]uint32 // Offset and length by key. Nil in an old segment.
	referenceCount atomic.Int64
}

// Value is a byte string to store. Values with equal keys must be interchangeable.
type Value struct {
	Key  uint64
	Data []byte
}

// Extent is the location of a stored value. The zero Extent holds nothing.
type Extent struct {
	segment        *segment
	offset, length uint32
}

// New returns an empty Spool that creates its files in directory. They take at most half of its free space.
func New(fs vfs.FS, directory string, capacityBytes int64) *Spool {
	return &Spool{fs: fs, directory: directory, capacityBytes: capacityBytes}
}

// Size returns the bytes in all files.
func (s *Spool) Size() int64 { return s.sizeBytes.Load() }

// Write stores all values or none. A value whose key was written recently shares that value's extent.
func (s *Spool) Write(values []Value) ([]Extent, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	active, err := s.openSegment()
	if err != nil {
		return nil, err
	}
	extents := make([]Extent, len(values))
	s.buffer = s.buffer[:0]
	for index, value := range values {
		if extents[index] = s.findExtent(value.Key); extents[index].segment == nil {
			extents[index] = Extent{active, uint32(active.sizeBytes) + uint32(len(s.buffer)), uint32(len(value.Data))}
			s.buffer = append(s.buffer, value.Data...)
		}
	}
	if _, err := active.file.WriteAt(s.buffer, active.sizeBytes); err != nil {
		return nil, fmt.Errorf("write %d bytes to the spool: %w", len(s.buffer), err)
	}
	active.sizeBytes += int64(len(s.buffer))
	s.sizeBytes.Add(int64(len(s.buffer)))
	for index, extent := range extents {
		extent.segment.referenceCount.Add(1)
		extent.segment.extents[values[index].Key] = [2]uint32{extent.offset, extent.length}
	}
	return extents, nil
}

func (s *Spool) findExtent(key uint64) Extent {
	for _, candidate := range s.segments[max(0, len(s.segments)-indexedSegmentCount):] {
		if location, found := candidate.extents[key]; found {
			return Extent{candidate, location[0], location[1]}
		}
	}
	return Extent{}
}

// openSegment returns the segment to append to.
func (s *Spool) openSegment() (*segment, error) {
	count := len(s.segments)
	switch {
	case s.Size() >= s.capacityBytes:
		return nil, fmt.Errorf("%w: it has %d bytes", ErrFull, s.Size())
	case count > 0 && s.segments[count-1].sizeBytes < segmentBytes:
		return s.segments[count-1], nil
	}
	// The rest of the disk is for the node's durable data.
	if usage, err := s.fs.GetDiskUsage(s.directory); err == nil && uint64(s.Size()+segmentBytes) > usage.AvailBytes {
		return nil, fmt.Errorf("%w: it has %d bytes, and only %d are free on its disk", ErrFull, s.Size(), usage.AvailBytes)
	}
	if count >= indexedSegmentCount {
		s.segments[count-indexedSegmentCount].extents = nil
	}
	path := s.fs.PathJoin(s.directory, fmt.Sprintf("spool-%016x.tmp", rand.Uint64()))
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create a spool file: %w", err)
	}
	if err := s.fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.segments = append(s.segments, &segment{file: file, extents: make(map[uint64][2]uint32)})
	return s.segments[count], nil
}

// Reclaim frees the files whose extents have all been released.
func (s *Spool) Reclaim() {
	s.closeSegments(func(candidate *segment) bool { return candidate.referenceCount.Load() == 0 })
}

// Close frees all files. No Extent may be read afterwards.
func (s *Spool) Close() { s.closeSegments(func(*segment) bool { return true }) }

func (s *Spool) closeSegments(shouldClose func(*segment) bool) {
	var removed []*segment
	s.mu.Lock()
	s.segments = slices.DeleteFunc(s.segments, func(candidate *segment) bool {
		isRemoved := shouldClose(candidate)
		if isRemoved {
			removed = append(removed, candidate)
		}
		return isRemoved
	})
	s.mu.Unlock()
	for _, unused := range removed {
		_ = unused.file.Close() // Its content is no longer needed.
		s.sizeBytes.Add(-unused.sizeBytes)
	}
}

// Len returns the length of the value.
func (e Extent) Len() int { return int(e.length) }

// Read fills buffer, which has Len bytes, with the value.
func (e Extent) Read(buffer []byte) error {
	if _, err := e.segment.file.ReadAt(buffer, int64(e.offset)); err != nil {
		return fmt.Errorf("read %d bytes from the spool: %w", len(buffer), err)
	}
	return nil
}

// Release ends the use of an extent. It does no I/O and does not block.
func (e Extent) Release() {
	if e.segment != nil {
		e.segment.referenceCount.Add(-1)
	}
}
