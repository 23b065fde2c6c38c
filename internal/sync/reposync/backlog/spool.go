package backlog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// The spool's files may have spoolFactor times the size of the node's memory budget.
	spoolFactor   = 8
	maxSpoolFiles = 64
)

// spool keeps a backlog that would fill a source's memory in files, so that the frames behind it are read.
// The stored cursors stay behind it, so it is never synced. If it is full or fails, frames stay in memory.
// The engine's mutex guards it. See journal/bugs/relay-backlog-delays-host.md.
type spool struct {
	env        *env.Env
	output     *output.Writer
	filesystem vfs.FS
	disk       *diskspace.Guard  // May be nil.
	isRetained bool              // Its files are left for the node's next engine.
	space      *scheduler.Budget // Bytes of whole files, by source.
	files      map[*spoolFile]struct{}
	failedAt   time.Time
	nameCount  atomic.Int64
}

func newSpool(environment *env.Env, writer *output.Writer, node *daemon.Node, isRetained bool) *spool {
	return &spool{
		env: environment, output: writer, filesystem: node.FS, disk: node.Disk, isRetained: isRetained,
		space: scheduler.NewBudget(spoolFactor * node.Memory.Capacity()), files: make(map[*spoolFile]struct{}),
	}
}

// spoolFile holds frames of one source. It is closed when the last of them is released.
type spoolFile struct {
	file       vfs.File
	path       string // Empty if it is unlinked, as it is without Config.RetainsSpool.
	isRestored bool   // An earlier engine wrote it, so it may be damaged.
	source     *sourceBacklog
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

func (s *spool) getFileCapacity() int64 {
	return max(s.space.Capacity()/maxSpoolFiles, firehose.MaxFrameSize)
}

// selectOverflow returns the newest frame of a queue if it belongs in the spool: its account alone, or if it is
// bulk its source, has half of what would stop the source or the account.
func (d *Backlog) selectOverflow(pending *deferredQueue) (overflow overflowFrame, found bool) {
	limit := int(d.env.Memory.Capacity() / AccountBacklogDivisor / 2)
	if !d.env.Role.ReadsAhead() {
		limit = min(limit, MaxResidentBytes/2)
	}
	index := pending.frames.Len() - 1
	frame := &pending.frames.All()[index]
	isExcess := pending.reservedBytes > limit || frame.isBulk() && pending.source.residentBytes > limit
	if !isExcess || frame.data == nil || time.Since(d.spool.failedAt) < peer.UnhealthyPeriod {
		return overflowFrame{}, false
	}
	frame.isShared = true
	return overflowFrame{pending, pending.removedCount + index, frame.data}, true
}

// writeFrames moves frames of src out of memory, as far as possible. The engine's mutex is not held.
func (d *Backlog) writeFrames(src *sourceBacklog, frames []overflowFrame) {
	for _, frame := range frames {
		location := d.spool.writeFrame(src, frame.data)
		if location.file == nil {
			return
		}
		d.env.WithLock(func() {
			if index := frame.position - frame.queue.removedCount; index >= 0 {
				d.replaceData(frame.queue, index, location)
			} else {
				d.spool.release(location)
			}
		})
	}
}

// writeFrame returns the zero value if the spool is full or fails. The engine's mutex is not held.
func (s *spool) writeFrame(src *sourceBacklog, data []byte) spooledFrame {
	var header []byte
	if s.isRetained {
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
	s.env.Logger.Warn("cannot write deferred commits to a temporary file; they stay in memory or in the relay's log", "source", src.URL, "error", err)
	s.env.WithLock(func() {
		s.failedAt = time.Now()
		s.release(location)
	})
	return spooledFrame{}
}

// allocate returns room for a frame, or the zero value if src has its share or the disk has too little space. The engine's mutex is not held.
func (s *spool) allocate(src *sourceBacklog, sizeBytes int) (location spooledFrame, err error) {
	src.spoolMutex.Lock()
	defer src.spoolMutex.Unlock()
	s.env.WithLock(func() {
		if current := src.spoolFile; current != nil && current.sizeBytes+int64(sizeBytes) <= s.getFileCapacity() {
			location = spooledFrame{current, current.sizeBytes}
			current.sizeBytes, current.frameCount = current.sizeBytes+int64(sizeBytes), current.frameCount+1
		}
	})
	if location.file != nil {
		return location, nil
	}
	if !s.hasDiskSpace() || !s.space.TryAcquire(src.URL, s.getFileCapacity()) {
		s.env.WithLock(func() { s.recordFull(src, time.Now()) })
		return location, nil
	}
	file, path, err := s.createFile(src)
	if err != nil {
		s.space.Release(src.URL, s.getFileCapacity())
		return location, err
	}
	created := &spoolFile{file: file, path: path, source: src, sizeBytes: int64(sizeBytes), frameCount: 1}
	s.env.WithLock(func() { src.spoolFile, s.files[created] = created, struct{}{} })
	return spooledFrame{file: created}, nil
}

// hasDiskSpace reports whether the spool, with another file, would be no larger than the space that then remains for the
// sink. Storing its commits takes about as much, so the spool never fills the disk that has to take them.
func (s *spool) hasDiskSpace() bool {
	fileBytes := s.getFileCapacity()
	return s.disk == nil || s.disk.GetAvailableBytes()-s.disk.GetGrowthFloor()-fileBytes >= s.space.Used()+fileBytes
}

func (s *spool) recordFull(src *sourceBacklog, now time.Time) {
	if now.Sub(src.spoolFullAt) >= peer.UnhealthyPeriod {
		s.env.Logger.Warn("the spool is full; further deferred commits stay in memory or in the relay's log", "source", src.URL, "spoolBytes", s.space.Used())
	}
	src.spoolFullAt = now
}

// isUnavailable reports whether a frame of src has recently found no room, or a write has failed.
func (s *spool) isUnavailable(src *sourceBacklog, now time.Time) bool {
	return now.Sub(src.spoolFullAt) < peer.UnhealthyPeriod || now.Sub(s.failedAt) < peer.UnhealthyPeriod
}

func (s *spool) createFile(src *sourceBacklog) (_ vfs.File, retainedPath string, err error) {
	number := s.nameCount.Add(1)
	name := fmt.Sprint("deferred-", number)
	if s.isRetained {
		name = fmt.Sprintf(RetainedFileFormat, uint64(repostate.NewHostID(src.URL)), number)
	}
	path := s.filesystem.PathJoin(s.env.DataDirectory, name)
	file, err := s.filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil || s.isRetained {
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
		return nil, fmt.Errorf("read a deferred commit of source=%s from its temporary file: %w", l.file.source.URL, err)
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
		s.output.QueueAfterAll(repostate.ResumeStateEntry{}, func() { s.discardFile(file) })
	}
}

func (s *spool) discardFile(file *spoolFile) {
	s.env.Spawn(func(context.Context) error { // Freeing its blocks can wait for the disk.
		s.env.WithLock(func() { delete(s.files, file) })
		if _ = file.file.Close(); file.path != "" {
			s.removeFile(file.path)
		}
		s.space.Release(file.source.URL, s.getFileCapacity())
		return nil
	})
}

// closeFiles is called once the engine's goroutines have exited.
func (s *spool) closeFiles() {
	for file := range s.files {
		_ = file.file.Close()
	}
}
