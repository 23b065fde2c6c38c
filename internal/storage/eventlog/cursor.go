package eventlog

import (
	"cmp"
	"context"
	"fmt"
	"sort"
)

// maxReadBytes bounds one read from disk, unless a single event is larger.
const maxReadBytes = 1 << 20

// Cursor reads published events in order. It holds no file or other resource, so it needs no Close.
// It is not safe for concurrent use.
type Cursor struct {
	log      *Log
	afterSeq int64
	segment  *segment // The segment that offset refers to; nil before the first read.
	offset   int64    // No event above afterSeq precedes this offset.
	events   []Event
}

// NewCursor returns a cursor over the events whose sequence numbers exceed afterSeq.
func (l *Log) NewCursor(afterSeq int64) *Cursor {
	return &Cursor{log: l, afterSeq: afterSeq}
}

// Seq returns the sequence number of the last event returned, or the initial afterSeq.
func (c *Cursor) Seq() int64 {
	return c.afterSeq
}

// Next returns at least one event, and stops adding events once their size reaches maxBytes. It blocks at the end
// of the log. It returns ErrTrimmed if retention has removed an unread event. The next call reuses the slice, but
// not the payloads.
func (c *Cursor) Next(ctx context.Context, maxBytes int) ([]Event, error) {
	if err := c.log.WaitForEvent(ctx, c.afterSeq); err != nil {
		return nil, err
	}
	return c.Poll(maxBytes)
}

// Poll is like Next, but returns no events instead of blocking.
func (c *Cursor) Poll(maxBytes int) ([]Event, error) { return c.PollThrough(c.log.LastSeq(), maxBytes) }

// PollThrough is Poll for the events up to lastSeq, which is an earlier result of Log.LastSeq.
func (c *Cursor) PollThrough(lastSeq int64, maxBytes int) ([]Event, error) {
	clear(c.events)
	c.events = c.events[:0]
	for remainingBytes := max(maxBytes, 1); remainingBytes > 0 && c.afterSeq < lastSeq; {
		block, err := c.readBlock(remainingBytes)
		if err != nil {
			if len(c.events) > 0 {
				break // The next call reports the error.
			}
			return nil, err
		}
		for len(block) > 0 && remainingBytes > 0 && c.afterSeq < lastSeq {
			next := record(block)
			if next.seq() > c.afterSeq {
				c.events = append(c.events, next.event())
				c.afterSeq = next.seq()
				remainingBytes -= next.size()
			}
			c.offset += int64(next.size())
			block = block[next.size():]
		}
	}
	return c.events, nil
}

// RereadPayload fills buffer from the payload of the last event that Poll returned, starting distance bytes before its
// end. Poll has verified that payload, so a caller need not keep a large one in memory.
func (c *Cursor) RereadPayload(buffer []byte, distance int) error {
	offset := c.offset - int64(distance)
	if block, _ := c.log.findInTail(c.segment, offset); block != nil {
		copy(buffer, block)
		return nil
	}
	file, err := c.log.options.FS.Open(c.segment.path)
	if err == nil {
		_, err = file.ReadAt(buffer, offset)
		_ = file.Close() // It was only read.
	}
	// A trimmed file may have been overwritten.
	_, trimErr := c.log.findSegment(c.afterSeq - 1)
	return cmp.Or(trimErr, err)
}

// readBlock returns one or more whole records at the cursor's offset. An event above afterSeq must be published.
func (c *Cursor) readBlock(sizeHint int) ([]byte, error) {
	current, err := c.log.findSegment(c.afterSeq)
	if err != nil {
		return nil, err
	}
	if current != c.segment {
		if c.offset, err = c.log.findOffset(current, c.afterSeq); err != nil {
			return nil, c.explainReadError(err)
		}
		c.segment = current
	}
	block, diskBytes := c.log.findInTail(current, c.offset)
	if block != nil {
		return block, nil
	}
	file, err := c.log.options.FS.Open(current.path)
	if err != nil {
		return nil, c.explainReadError(err)
	}
	defer file.Close()
	blockBytes := min(int(diskBytes), min(sizeHint, maxReadBytes)+indexIntervalBytes)
	block, err = readRecords(file, current.salt, c.offset, blockBytes)
	if err == nil && len(block) == 0 {
		err = c.explainReadError(current.newCorruptionError(c.offset))
	}
	return block, err
}

// explainReadError returns ErrTrimmed instead of err if retention removed or recycled the file during the read.
func (c *Cursor) explainReadError(err error) error {
	if _, findErr := c.log.findSegment(c.afterSeq); findErr != nil {
		return findErr
	}
	return err
}

// Read returns the published event with the given sequence number, ErrTrimmed or ErrNotFound.
func (l *Log) Read(seq int64) (Event, error) {
	if seq > 0 {
		events, err := l.NewCursor(seq - 1).Poll(1)
		if err != nil {
			return Event{}, err
		}
		if len(events) > 0 && events[0].Seq == seq {
			return events[0], nil
		}
	}
	return Event{}, fmt.Errorf("%w: seq=%d", ErrNotFound, seq)
}

// WaitForEvent blocks until an event whose sequence number exceeds afterSeq is published.
func (l *Log) WaitForEvent(ctx context.Context, afterSeq int64) error {
	for ctx.Err() == nil {
		published, err := l.GetPublishedSignal(afterSeq)
		if published == nil {
			return err
		}
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// GetPublishedSignal returns nil if an event above afterSeq is published, and otherwise a channel that the next publication or Close closes.
func (l *Log) GetPublishedSignal(afterSeq int64) (<-chan struct{}, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, ErrClosed
	}
	if l.publishedSeq > afterSeq {
		return nil, nil
	}
	if l.published == nil {
		l.published = make(chan struct{})
	}
	return l.published, nil
}

// findSegment returns the segment of the first event above afterSeq, which must have been appended.
func (l *Log) findSegment(afterSeq int64) (*segment, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if trimmedSeq := l.segments[0].baseSeq; max(afterSeq, 0) < trimmedSeq {
		return nil, fmt.Errorf("%w: cursor=%d, removed through seq=%d", ErrTrimmed, afterSeq, trimmedSeq)
	}
	return l.segments[sort.Search(len(l.segments)-1, func(i int) bool { return l.segments[i].lastSeq > afterSeq })], nil
}

// findOffset is segment.findOffset for a segment that may not be loaded. Sequential readers never need its index.
func (l *Log) findOffset(target *segment, afterSeq int64) (int64, error) {
	needsIndex := afterSeq > target.baseSeq
	if err := l.loadSegment(target, needsIndex); err != nil || !needsIndex {
		return segmentHeaderBytes, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return target.findOffset(afterSeq), nil
}

// findInTail returns the records in memory at offset. If there are none, it returns the number of bytes from
// offset that must be read from the file.
func (l *Log) findInTail(target *segment, offset int64) (block []byte, diskBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := target.size
	for index := len(l.tail) - 1; index >= 0 && !l.options.DisableTail; index-- {
		candidate := l.tail[index]
		if candidate.segment != target {
			continue
		}
		if candidate.offset <= offset {
			return candidate.data[offset-candidate.offset:], 0
		}
		end = candidate.offset
	}
	return nil, end - offset
}
