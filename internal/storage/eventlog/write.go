package eventlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

const (
	// minCommitsPerPadding keeps large commits from writing every byte twice.
	minCommitsPerPadding = 8
	minPaddingBytes      = 128 << 10
	pageBytes            = 4 << 10
)

// padding is never modified.
var padding [1 << 20]byte

// segmentWriter is the newest file. Every earlier segment is durable, and later ones exist only in memory.
type segmentWriter struct {
	file         vfs.File
	segment      *segment
	writtenBytes int64 // Length of file, without padding.
	paddedBytes  int64 // End of the last padding.
	isRecycled   bool  // The file's blocks are allocated, and hold the records of a trimmed segment.
	// meanCommitBytes is the size of the commit that a recent byte was part of, over about the length of padding.
	meanCommitBytes int64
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
	l.syncMutex.Lock()
	l.startSegmentIfDue()
	err := l.syncAppended()
	l.syncMutex.Unlock()
	if err != nil {
		return err
	}
	return l.applyRetention()
}

// syncAppended requires syncMutex, as do the functions up to openFile.
func (l *Log) syncAppended() error {
	if err := l.getFailure(); err != nil {
		return err
	}
	chunks, last := l.listUnwrittenChunks()
	if l.options.BeforeWrite != nil && l.UnsyncedBytes() > 0 {
		if err := l.options.BeforeWrite(); err != nil {
			return l.recordFailure(err)
		}
	}
	for _, next := range chunks {
		if err := l.writeChunk(next); err != nil {
			return l.recordFailure(err)
		}
	}
	l.releaseChunks(max(len(chunks)-1, 0)) // The last one may still grow.
	if l.writer.segment != last {
		return l.recordFailure(l.switchFile(last))
	}
	if err := l.writer.pad(l.options.SegmentBytes); err != nil {
		return l.recordFailure(err)
	}
	return l.recordFailure(l.syncFile())
}

func (l *Log) writeChunk(next chunk) error {
	if next.segment.baseSeq < l.writer.segment.baseSeq {
		return nil
	}
	if next.segment != l.writer.segment {
		if err := l.switchFile(next.segment); err != nil {
			return err
		}
	}
	return l.writer.write(next.data[l.writer.writtenBytes-next.offset:])
}

func (l *Log) syncFile() error {
	current := &l.writer
	byteCount := current.writtenBytes - current.segment.syncedBytes.Load()
	if byteCount == 0 {
		return nil
	}
	if err := durable.SyncData(current.file); err != nil {
		return err
	}
	current.segment.syncedBytes.Store(current.writtenBytes)
	l.unsyncedBytes.Add(-byteCount)
	return nil
}

// switchFile seals the current file, and creates that of next. Only a log that fills its segments recycles files.
func (l *Log) switchFile(next *segment) error {
	if err := l.syncFile(); err != nil {
		return err
	}
	// Removes padding, and what a recycled file still holds of trimmed events.
	if err := durable.TruncateFile(l.writer.file, l.writer.segment.path, l.writer.writtenBytes); err != nil {
		return err
	}
	if l.writer.writtenBytes >= l.options.SegmentBytes {
		return l.openFile(next, 0, l.takeSpare())
	}
	return l.openFile(next, 0, "")
}

// openFile durably creates the file of next, from the file at sparePath unless that is empty.
func (l *Log) openFile(next *segment, flags uint32, sparePath string) error {
	file, err := next.createFile(l.options.FS, flags, sparePath)
	if err != nil {
		return err
	}
	if l.writer.file != nil {
		err = l.writer.file.Close()
	}
	l.writer = segmentWriter{file: file, segment: next, writtenBytes: segmentHeaderBytes, isRecycled: sparePath != "", meanCommitBytes: l.writer.meanCommitBytes}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealedSeq = next.baseSeq
	return err
}

// write uses WriteAt, which leaves its argument intact, whereas vfs.File.Write may modify it.
func (w *segmentWriter) write(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	end := w.writtenBytes + int64(len(data))
	// The kernel would read an allocated page that is written in part, unless it is cached.
	if lastPageOffset := end &^ (pageBytes - 1); w.isRecycled && lastPageOffset >= w.writtenBytes {
		if _, err := w.file.WriteAt(padding[:pageBytes], lastPageOffset); err != nil {
			return err
		}
	}
	_, err := w.file.WriteAt(data, w.writtenBytes)
	w.writtenBytes = end
	return err
}

// pad writes zeros past the end of the log when most bytes are in small commits. The next commits then overwrite allocated
// blocks, and their fsync need not wait for the file system's journal.
func (w *segmentWriter) pad(segmentBytes int64) error {
	length := min(max(w.writtenBytes, minPaddingBytes), int64(len(padding)), segmentBytes-w.writtenBytes)
	commitBytes := w.writtenBytes - w.segment.syncedBytes.Load()
	w.meanCommitBytes += (commitBytes - w.meanCommitBytes) * min(commitBytes, int64(len(padding))) / int64(len(padding))
	if w.isRecycled || commitBytes == 0 || w.writtenBytes <= w.paddedBytes || max(commitBytes, w.meanCommitBytes)*minCommitsPerPadding > length {
		return nil
	}
	w.paddedBytes = w.writtenBytes + length
	_, err := w.file.WriteAt(padding[:length], w.writtenBytes)
	return err
}

// recordFailure makes a non-nil err permanent. It requires syncMutex.
func (l *Log) recordFailure(err error) error {
	if err != nil {
		l.failure.CompareAndSwap(nil, new(fmt.Errorf("write log %s: %w", l.options.Dir, err)))
	}
	return l.getFailure()
}

func (l *Log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Reset atomically and durably removes every event, and continues as if retention had removed those up to and
// including seq, which must exceed AppendedSeq.
func (l *Log) Reset(seq int64) error {
	l.trimMutex.Lock()
	defer l.trimMutex.Unlock()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if err := errors.Join(l.getFailure(), validateEvents([]Event{{Seq: seq}}, l.active.lastSeq)); err != nil {
		return err
	}
	obsolete := l.segments[:slices.Index(l.segments, l.writer.segment)+1]
	next := l.newSegment(seq)
	if err := l.recordFailure(l.openFile(next, flagDiscardsEarlier, "")); err != nil {
		return err
	}
	l.mutex.Lock()
	l.segments, l.active, l.activeChunk, l.publishedSeq = []*segment{next}, next, nil, seq
	l.tail, l.tailBytes, l.writtenChunkCount = nil, 0, 0
	l.unsyncedBytes.Store(0)
	l.wakeReaders()
	l.mutex.Unlock()
	return l.recordFailure(l.removeFiles(obsolete))
}
