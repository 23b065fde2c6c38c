package reposync

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// The spool's files may have spoolFactor times the size of the node's memory budget.
	spoolFactor   = 8
	maxSpoolFiles = 64
)

// spool keeps a backlog that would fill a source's memory in files, so that the frames behind it are read.
// The stored cursors stay behind it, so it is never synced. If it is full or fails, frames stay in memory.
// core.mu guards it. See journal/relay-backlog-delays-host.md.
type spool struct {
	*core
	filesystem vfs.FS
	space      *scheduler.Budget // Bytes of whole files, by source.
	files      map[*spoolFile]struct{}
	failedAt   time.Time
	nameCount  atomic.Int64
	restored   *source // That of the frames of an earlier engine. It has no stream, and is not in ingestion.sources.
}

// spoolFile holds frames of one source. It is closed when the last of them is released.
type spoolFile struct {
	file       vfs.File
	path       string // Empty if it is unlinked, as it is without Config.RetainsSpool.
	isRestored bool   // An earlier engine wrote it, so it may be damaged.
	source     *source
	sizeBytes  int64
	frameCount int
}

// spooledFrame is the location of a frame. The zero value has none.
type spooledFrame struct {
	file   *spoolFile
	offset int64
}

// overflowFrame is a deferred frame that its source's reader is about to write. Its barrier keeps it from the workers until then.
type overflowFrame struct {
	queue    *deferredQueue
	position int
	data     []byte
}

func newSpool(e *core, node *daemon.Node) *spool {
	return &spool{
		core: e, filesystem: node.FS, space: scheduler.NewBudget(spoolFactor * node.Memory.Capacity()),
		files: make(map[*spoolFile]struct{}), restored: &source{url: "spool"},
	}
}

func (s *spool) getFileCapacity() int64 {
	return max(s.space.Capacity()/maxSpoolFiles, firehose.MaxFrameSize)
}

// selectOverflow returns the newest frame of a queue if it belongs in the spool: its account alone, or if it is
// bulk its source, has half of what would stop the source or the account.
func (s *spool) selectOverflow(pending *deferredQueue) (overflow overflowFrame, found bool) {
	limit := int(s.memory.Capacity() / accountBacklogDivisor / 2)
	if !s.role.ReadsAhead() {
		limit = min(limit, maxResidentBytes/2)
	}
	index := pending.frames.Len() - 1
	frame := &pending.frames.All()[index]
	isExcess := pending.claimedBytes > limit || frame.isBulk() && pending.source.residentBytes > limit
	if !isExcess || frame.data == nil || time.Since(s.failedAt) < demotionPeriod {
		return overflowFrame{}, false
	}
	frame.isShared = true
	return overflowFrame{pending, pending.removedCount + index, frame.data}, true
}

// writeFrames moves frames of src out of memory, as far as possible. core.mu is not held.
func (s *spool) writeFrames(src *source, frames []overflowFrame) {
	for _, frame := range frames {
		location := s.writeFrame(src, frame.data)
		if location.file == nil {
			return
		}
		s.withLock(func() {
			if index := frame.position - frame.queue.removedCount; index >= 0 {
				s.deferral.replaceData(frame.queue, index, location)
			} else {
				s.release(location)
			}
		})
	}
}

// writeFrame returns the zero value if the spool is full or fails. core.mu is not held.
func (s *spool) writeFrame(src *source, data []byte) spooledFrame {
	var header []byte
	if s.config.RetainsSpool {
		header = encodeSpoolHeader(data)
	}
	location, err := s.allocate(src, len(header)+len(data))
	if start := location.offset; location.file != nil {
		location.offset += int64(len(header))
		// The header is written last, so that a killed process leaves none without its frame.
		if _, err = location.file.file.WriteAt(data, location.offset); err == nil && header != nil {
			_, err = location.file.file.WriteAt(header, start)
		}
	}
	if err == nil {
		return location
	}
	s.logger.Warn("cannot write deferred commits to a temporary file; they stay in memory or in the relay's log", "source", src.url, "error", err)
	s.withLock(func() {
		s.failedAt = time.Now()
		s.release(location)
	})
	return spooledFrame{}
}

// allocate returns room for a frame, or the zero value if src has its share. core.mu is not held.
func (s *spool) allocate(src *source, sizeBytes int) (location spooledFrame, err error) {
	src.spoolMutex.Lock()
	defer src.spoolMutex.Unlock()
	s.withLock(func() {
		if current := src.spoolFile; current != nil && current.sizeBytes+int64(sizeBytes) <= s.getFileCapacity() {
			location = spooledFrame{current, current.sizeBytes}
			current.sizeBytes, current.frameCount = current.sizeBytes+int64(sizeBytes), current.frameCount+1
		}
	})
	if location.file != nil || !s.space.TryAcquire(src.url, s.getFileCapacity()) {
		return location, nil
	}
	file, path, err := s.createFile(src)
	if err != nil {
		s.space.Release(src.url, s.getFileCapacity())
		return location, err
	}
	created := &spoolFile{file: file, path: path, source: src, sizeBytes: int64(sizeBytes), frameCount: 1}
	s.withLock(func() { src.spoolFile, s.files[created] = created, struct{}{} })
	return spooledFrame{file: created}, nil
}

func (s *spool) createFile(src *source) (_ vfs.File, retainedPath string, err error) {
	if usage, err := s.filesystem.GetDiskUsage(s.dataDirectory); err == nil && usage.AvailBytes < uint64(s.space.Capacity()) {
		return nil, "", fmt.Errorf("the disk has %d bytes available, expected at least %d", usage.AvailBytes, s.space.Capacity())
	}
	number := s.nameCount.Add(1)
	name := fmt.Sprint("deferred-", number)
	if s.config.RetainsSpool {
		name = fmt.Sprintf(retainedFileFormat, uint64(repostate.NewHostID(src.url)), number)
	}
	path := s.filesystem.PathJoin(s.dataDirectory, name)
	file, err := s.filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil || s.config.RetainsSpool {
		return file, path, err
	}
	if err := s.filesystem.Remove(path); err != nil {
		return nil, "", errors.Join(err, file.Close())
	}
	return file, "", nil
}

// read needs no lock.
func (l spooledFrame) read(sizeBytes int) ([]byte, error) {
	frame := stream.AllocateFrame(sizeBytes)
	if byteCount, err := l.file.file.ReadAt(frame, l.offset); byteCount < sizeBytes {
		return nil, fmt.Errorf("read a deferred commit of source=%s from its temporary file: %w", l.file.source.url, err)
	}
	return frame, nil
}

// addReference returns l, which then needs one more release.
func (l spooledFrame) addReference() spooledFrame {
	l.file.frameCount++
	return l
}

// release frees the space of a frame, if it has any.
func (s *spool) release(location spooledFrame) {
	file := location.file
	if file == nil {
		return
	}
	if file.frameCount--; file.frameCount > 0 {
		return
	}
	if file.source.spoolFile == file {
		file.source.spoolFile = nil
	}
	if file.path == "" {
		s.discardFile(file)
	} else { // Until the sink has its commits, a restart needs it.
		s.output.queueAfterAll(repostate.CheckpointEntry{}, func() { s.discardFile(file) })
	}
}

func (s *spool) discardFile(file *spoolFile) {
	s.spawn(func(context.Context) error { // Freeing its blocks can wait for the disk.
		s.withLock(func() { delete(s.files, file) })
		if _ = file.file.Close(); file.path != "" {
			s.removeFile(file.path)
		}
		s.space.Release(file.source.url, s.getFileCapacity())
		return nil
	})
}

// closeFiles is called once the engine's goroutines have exited.
func (s *spool) closeFiles() {
	for file := range s.files {
		_ = file.file.Close()
	}
}
