package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	minChunkBytes = 4 << 10
	maxChunkBytes = 256 << 10
	// minCommitsPerPadding keeps large commits from writing every byte twice.
	minCommitsPerPadding = 8
	minPaddingBytes      = 128 << 10
)

// padding is never modified.
var padding [1 << 20]byte

// chunk holds consecutive records of one segment. It is both the write buffer and the memory that readers at the
// tail share: its bytes never change, and it grows only into its spare capacity.
type chunk struct {
	segment *segment
	offset  int64
	data    []byte
}

// Append copies events to the end of the log. They are neither durable nor visible on return.
// If an event is invalid, none is appended.
func (l *Log) Append(events ...Event) error {
	for {
		remaining, err := l.appendToSegment(events)
		if err != nil || len(remaining) == 0 {
			return err
		}
		if err := l.Sync(); err != nil { // Starts a new segment.
			return err
		}
		events = remaining
	}
}

// appendToSegment returns the events that remain when the active segment is full.
func (l *Log) appendToSegment(events []Event) ([]Event, error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return nil, l.writeErr
	}
	if err := validateEvents(events, l.active.lastSeq); err != nil {
		return nil, err
	}
	for index, event := range events {
		if l.active.size >= l.options.SegmentBytes {
			return events[index:], nil
		}
		if err := l.appendEvent(event); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func validateEvents(events []Event, previousSeq int64) error {
	for _, event := range events {
		if event.Seq <= previousSeq {
			return fmt.Errorf("append event: seq=%d does not exceed the previous seq=%d", event.Seq, previousSeq)
		}
		if len(event.Payload) > MaxPayloadBytes {
			return fmt.Errorf("append event: payload of %d bytes exceeds the limit of %d", len(event.Payload), MaxPayloadBytes)
		}
		previousSeq = event.Seq
	}
	return nil
}

func (l *Log) appendEvent(event Event) error {
	size := recordHeaderBytes + len(event.Payload)
	last := l.getActiveChunk()
	if last == nil || cap(last.data)-len(last.data) < size {
		if err := l.writeBuffered(); err != nil {
			return err
		}
		last = l.addChunk(size)
	}
	data := appendRecord(last.data, event, l.active.salt, l.syncedBytes)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	last.data = data
	l.active.index = extendIndex(l.active.index, event.Seq, l.active.size)
	l.active.lastSeq = event.Seq
	l.active.size += int64(size)
	return nil
}

// getActiveChunk returns the only chunk that can hold unwritten bytes, or nil. It requires writeMutex.
func (l *Log) getActiveChunk() *chunk {
	if len(l.tail) == 0 || l.tail[len(l.tail)-1].segment != l.active {
		return nil
	}
	return &l.tail[len(l.tail)-1]
}

// addChunk requires that every earlier chunk is written. Capacities double, so a small log uses little memory.
func (l *Log) addChunk(recordBytes int) *chunk {
	capacity := min(max(l.tailBytes, minChunkBytes), maxChunkBytes, l.options.SegmentBytes)
	data := make([]byte, 0, max(int(capacity), recordBytes))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tailBytes += int64(cap(data))
	evictedCount := 0
	for evictedCount < len(l.tail) && l.tailBytes > l.options.TailBytes {
		l.tailBytes -= int64(cap(l.tail[evictedCount].data))
		evictedCount++
	}
	l.tail = append(slices.Delete(l.tail, 0, evictedCount), chunk{segment: l.active, offset: l.active.size, data: data})
	return &l.tail[len(l.tail)-1]
}

// writeBuffered writes the appended bytes to the file. It requires writeMutex.
func (l *Log) writeBuffered() error {
	if l.writeErr != nil || l.writtenBytes == l.active.size {
		return l.writeErr
	}
	last := l.getActiveChunk()
	// WriteAt leaves its argument intact, whereas vfs.File.Write may modify it.
	if _, err := l.file.WriteAt(last.data[l.writtenBytes-last.offset:], l.writtenBytes); err != nil {
		return l.recordFailure(err)
	}
	l.writtenBytes = l.active.size
	return nil
}

// recordFailure makes a non-nil err permanent. It requires writeMutex.
func (l *Log) recordFailure(err error) error {
	if err != nil && l.writeErr == nil {
		l.writeErr = fmt.Errorf("write log %s: %w", l.options.Dir, err)
	}
	return l.writeErr
}

// Commit makes every event appended before the call durable, with one fsync, and then publishes it.
func (l *Log) Commit() error {
	seq := l.AppendedSeq()
	if err := l.Sync(); err != nil {
		return err
	}
	l.Publish(seq)
	return nil
}

// Sync makes every event appended before the call durable, and applies retention.
// Calling it periodically applies RetentionAge to an idle log, which costs no I/O otherwise.
func (l *Log) Sync() error {
	if err := l.syncFile(); err != nil {
		return err
	}
	return l.applyRetention()
}

func (l *Log) syncFile() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.writeBuffered(); err != nil {
		return err
	}
	if length := l.writtenBytes; length > l.syncedBytes {
		if err := l.padFile(); err != nil {
			return err
		}
		l.writeMutex.Unlock()
		err := l.file.SyncData()
		l.writeMutex.Lock()
		if err := l.recordFailure(err); err != nil {
			return err
		}
		l.syncedBytes = length
	}
	maxAge := l.options.RetentionAge / segmentsPerRetention
	if l.active.size >= l.options.SegmentBytes || maxAge > 0 && time.Since(l.activeSince) > maxAge {
		return l.rotate()
	}
	return nil
}

// padFile writes zeros past the end of the log when commits are small. The next commits then overwrite allocated
// blocks, and their fsync need not wait for the file system's journal. It requires writeMutex.
func (l *Log) padFile() error {
	length := min(max(l.writtenBytes, minPaddingBytes), int64(len(padding)), l.options.SegmentBytes-l.writtenBytes)
	if l.writtenBytes <= l.paddedBytes || (l.writtenBytes-l.syncedBytes)*minCommitsPerPadding > length {
		return nil
	}
	l.paddedBytes = l.writtenBytes + length
	_, err := l.file.WriteAt(padding[:length], l.writtenBytes)
	return l.recordFailure(err)
}

// UnsyncedBytes returns the size of the events that are appended but not durable.
func (l *Log) UnsyncedBytes() int64 {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.active.size - l.syncedBytes
}

// rotate seals a non-empty active segment and starts the next. It requires syncMutex and writeMutex.
func (l *Log) rotate() error {
	if err := l.writeBuffered(); err != nil || l.active.lastSeq == l.active.baseSeq {
		return err
	}
	if l.writtenBytes > l.syncedBytes {
		if err := l.recordFailure(l.file.SyncData()); err != nil {
			return err
		}
	}
	return l.recordFailure(l.startSegment(l.active.lastSeq, 0))
}

// startSegment makes a new segment the active one. It requires syncMutex and writeMutex.
func (l *Log) startSegment(baseSeq int64, flags uint32) error {
	created, file, err := createSegment(l.options.FS, l.options.Dir, baseSeq, flags)
	if err != nil {
		return err
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.file, l.activeSince = file, time.Now()
	l.writtenBytes, l.syncedBytes, l.paddedBytes = segmentHeaderBytes, segmentHeaderBytes, 0

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.active != nil {
		l.active.modifiedAt = l.activeSince
	}
	l.active = created
	l.segments = append(slices.DeleteFunc(l.segments, func(s *segment) bool { return s.baseSeq == baseSeq }), created)
	if flags&flagDiscardsEarlier != 0 {
		l.segments, l.tail, l.tailBytes, l.publishedSeq = []*segment{created}, nil, 0, baseSeq
		l.wakeReaders()
	}
	return err
}

// Publish makes the appended events up to and including seq visible to readers, durable or not.
func (l *Log) Publish(seq int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if seq = min(seq, l.active.lastSeq); seq > l.publishedSeq {
		l.publishedSeq = seq
		l.wakeReaders()
	}
}

// wakeReaders requires mutex.
func (l *Log) wakeReaders() {
	if l.published != nil {
		close(l.published)
		l.published = nil
	}
}

// Reset atomically and durably removes every event, and continues as if retention had removed those up to and
// including seq, which must exceed AppendedSeq.
func (l *Log) Reset(seq int64) error {
	l.trimMutex.Lock()
	defer l.trimMutex.Unlock()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := errors.Join(l.writeErr, validateEvents([]Event{{Seq: seq}}, l.active.lastSeq)); err != nil {
		return err
	}
	obsolete := slices.Clone(l.segments)
	if err := l.recordFailure(l.startSegment(seq, flagDiscardsEarlier)); err != nil {
		return err
	}
	return l.recordFailure(l.removeFiles(obsolete))
}
