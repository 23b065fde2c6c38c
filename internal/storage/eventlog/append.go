package eventlog

import (
	"fmt"
	"slices"
	"time"
)

const (
	minChunkBytes  = 4 << 10
	maxChunkBytes  = 256 << 10
	maxFreeBuffers = 8
	// maxUnsyncedBytes bounds the memory of a log whose disk is slower than its appends.
	maxUnsyncedBytes = 32 << 20
)

// chunk holds consecutive records of one segment. It is both the write buffer and the memory that readers at the
// tail share: its bytes never change, and it grows only into its spare capacity.
type chunk struct {
	segment *segment
	offset  int64
	data    []byte
}

// Append copies events to the end of the log. They are neither durable nor visible on return.
// If an event is invalid, none is appended. It waits for the disk only while 32 MiB are not durable.
func (l *Log) Append(events ...Event) error {
	if l.UnsyncedBytes() >= maxUnsyncedBytes {
		if err := l.Sync(); err != nil {
			return err
		}
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if err := l.getFailure(); err != nil {
		return err
	}
	if err := validateEvents(events, l.active.lastSeq); err != nil {
		return err
	}
	for index, event := range events {
		if l.active.size >= l.options.SegmentBytes && (index == 0 || l.options.EndsBatch == nil) { // Open reads only the last segment.
			l.startSegment()
		}
		l.appendEvent(event)
	}
	return nil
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

// appendEvent requires appendMutex, as do the functions up to startSegment.
func (l *Log) appendEvent(event Event) {
	size := recordHeaderBytes + len(event.Payload)
	if l.activeChunk == nil || cap(l.activeChunk.data)-len(l.activeChunk.data) < size {
		l.addChunk(size)
	}
	data := appendRecord(l.activeChunk.data, event, l.active.salt, l.active.syncedBytes.Load())

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeChunk.data = data
	l.active.index = extendIndex(l.active.index, event.Seq, l.active.size)
	l.active.lastSeq = event.Seq
	l.active.size += int64(size)
	l.unsyncedBytes.Add(int64(size))
}

// addChunk doubles the capacity each time, so a small log uses little memory.
func (l *Log) addChunk(recordBytes int) {
	capacity := minChunkBytes
	if l.activeChunk != nil {
		capacity = 2 * cap(l.activeChunk.data)
	}
	capacity = max(min(capacity, maxChunkBytes, int(l.options.SegmentBytes)), recordBytes)
	l.activeChunk = &chunk{segment: l.active, offset: l.active.size, data: l.allocateBuffer(capacity)}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tail = append(l.tail, l.activeChunk)
	l.tailBytes += int64(cap(l.activeChunk.data))
}

func (l *Log) allocateBuffer(capacity int) (buffer []byte) {
	l.mutex.Lock()
	if last := len(l.freeBuffers) - 1; last >= 0 && capacity <= maxChunkBytes {
		buffer, l.freeBuffers = l.freeBuffers[last], l.freeBuffers[:last]
	}
	l.mutex.Unlock()
	if buffer == nil {
		return make([]byte, 0, capacity)
	}
	return buffer
}

// startSegment ends the active segment, unless it is empty. The next Sync creates the new segment's file.
func (l *Log) startSegment() {
	if l.active.lastSeq == l.active.baseSeq {
		return
	}
	next := l.newSegment(l.active.lastSeq)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active.modifiedAt = next.modifiedAt
	l.segments = append(l.segments, next)
	l.active, l.activeChunk = next, nil
}

// SealSegment ends the active segment, so that TrimThrough can remove its events after the next Sync.
func (l *Log) SealSegment() {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.startSegment()
}

// startSegmentIfDue ends a segment that is full, or so old that it would delay RetentionAge.
func (l *Log) startSegmentIfDue() {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	maxAge := l.options.RetentionAge / segmentsPerRetention
	if l.active.size >= l.options.SegmentBytes || maxAge > 0 && time.Since(l.active.modifiedAt) > maxAge {
		l.startSegment()
	}
}

// listUnwrittenChunks returns copies of the chunks that may have unwritten bytes, and the last segment.
func (l *Log) listUnwrittenChunks() ([]chunk, *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	chunks := make([]chunk, 0, len(l.tail)-l.writtenChunkCount)
	for _, unwritten := range l.tail[l.writtenChunkCount:] {
		chunks = append(chunks, *unwritten)
	}
	return chunks, l.active
}

// releaseChunks marks the next count chunks as complete and written, and evicts written ones beyond TailBytes.
func (l *Log) releaseChunks(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writtenChunkCount += count
	evictedCount := 0
	for ; evictedCount < l.writtenChunkCount && (l.tailBytes > l.options.TailBytes || l.options.DisableTail); evictedCount++ {
		buffer := l.tail[evictedCount].data
		l.tailBytes -= int64(cap(buffer))
		if l.options.DisableTail && cap(buffer) == maxChunkBytes && len(l.freeBuffers) < maxFreeBuffers {
			l.freeBuffers = append(l.freeBuffers, buffer[:0])
		}
	}
	l.tail = slices.Delete(l.tail, 0, evictedCount)
	l.writtenChunkCount -= evictedCount
}

// UnsyncedBytes returns the size of the events that are appended but not durable.
func (l *Log) UnsyncedBytes() int64 {
	return l.unsyncedBytes.Load()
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
