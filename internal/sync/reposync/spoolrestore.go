package reposync

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
)

// With Config.RetainsSpool, a starting engine queues the spooled frames above each stored cursor, which their relay would
// repeat unless it has trimmed them. They are verified like any frame and advance no cursor, so a missing or damaged file
// costs only a repair. See journal/restart-discards-spooled-backlog.md.
const (
	// retainedFileFormat takes NewHostID of the relay's URL, and a number.
	retainedFileFormat = "spool-%016x-%d"
	// Each frame follows a header: a length of headerLengthBytes, and the frame's #announcement.
	headerLengthBytes = 2
	maxHeaderBytes    = 256

	// replayTimeout bounds how long restored frames wait for their relay to repeat the frames that precede them.
	replayTimeout      = 5 * time.Second
	replayPollInterval = 20 * time.Millisecond
)

// retainedFile is a file that an earlier engine has left.
type retainedFile struct {
	path    string
	relayID repostate.HostID
	number  int64
}

// retainedFrame is a frame in a retainedFile.
type retainedFrame struct {
	summary   firehose.Summary
	location  spooledFrame
	sizeBytes int
	storedSeq int64 // The cursor of its relay.
}

func encodeSpoolHeader(frame []byte) []byte {
	summary, _ := firehose.Peek(frame) // It has succeeded before.
	header := stream.AppendAnnouncement(make([]byte, headerLengthBytes, maxHeaderBytes), summary, len(frame))
	binary.BigEndian.PutUint16(header, uint16(len(header)-headerLengthBytes))
	return header
}

// RemoveSpool deletes the files that an engine with Config.RetainsSpool has left. No such engine may be running.
func RemoveSpool(node *daemon.Node) {
	s := &spool{core: &core{dataDirectory: node.DataDir, logger: node.Logger}, filesystem: node.FS}
	for _, file := range s.listRetainedFiles() {
		s.removeFile(file.path)
	}
}

func (s *spool) removeFile(path string) {
	if err := s.filesystem.Remove(path); err != nil {
		s.logger.Warn("cannot remove a file of the spool", "error", err)
	}
}

// listRetainedFiles returns them in order of creation.
func (s *spool) listRetainedFiles() (files []retainedFile) {
	names, err := s.filesystem.List(s.dataDirectory)
	if err != nil {
		s.logger.Warn("cannot list the files of the spool", "error", err)
	}
	for _, name := range names {
		file := retainedFile{path: s.filesystem.PathJoin(s.dataDirectory, name)}
		if _, err := fmt.Sscanf(name, retainedFileFormat, &file.relayID, &file.number); err == nil {
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b retainedFile) int { return cmp.Compare(a.number, b.number) })
	return files
}

// restoreFrames must precede the subscriptions, whose frames would otherwise reveal gaps. core.mu is not held.
func (s *spool) restoreFrames(ctx context.Context) error {
	if !s.config.RetainsSpool {
		return nil
	}
	var frames []retainedFrame
	var opened []*spoolFile
	for _, retained := range s.listRetainedFiles() {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.nameCount.Store(retained.number)
		file, storedSeq, err := s.openRetainedFile(retained)
		if err != nil {
			s.logger.Warn("discarding a file of the spool", "path", retained.path, "error", err)
			s.removeFile(retained.path)
			continue
		}
		frames, opened = append(frames, file.scanFrames(storedSeq)...), append(opened, file)
	}
	slices.SortStableFunc(frames, func(a, b retainedFrame) int { return cmp.Compare(a.summary.Rev, b.summary.Rev) })
	if len(frames) > 0 {
		s.logger.Info("resuming a backlog from the spool", "frames", len(frames))
		s.queueRetainedFrames(frames, s.mirror.StartBarrier())
	}
	for _, file := range opened {
		s.withLock(func() { s.release(spooledFrame{file: file}) })
	}
	return nil
}

// openRetainedFile returns a file with one reference, and the stored cursor of its relay. core.mu is not held.
func (s *spool) openRetainedFile(retained retainedFile) (_ *spoolFile, storedSeq int64, err error) {
	index := slices.IndexFunc(s.config.Relays, func(relayURL string) bool { return repostate.NewHostID(relayURL) == retained.relayID })
	if index < 0 {
		return nil, 0, errors.New("its relay is not configured")
	}
	relayURL := s.config.Relays[index]
	seq, err := s.loadSeq(sourcePrefix + relayURL)
	if seq == nil {
		return nil, 0, cmp.Or(err, errors.New("its relay has no stored cursor"))
	}
	file, err := s.filesystem.Open(retained.path)
	if err != nil {
		return nil, 0, err
	}
	if !s.space.TryAcquire(relayURL, s.getFileCapacity()) {
		return nil, 0, errors.Join(errSpoolUnavailable, file.Close())
	}
	opened := &spoolFile{file: file, path: retained.path, frameCount: 1, isRestored: true}
	s.withLock(func() { opened.source, s.files[opened] = s.ingestion.sources[relayURL], struct{}{} })
	return opened, *seq, nil
}

// scanFrames returns the frames above storedSeq that precede the first invalid header.
func (f *spoolFile) scanFrames(storedSeq int64) (frames []retainedFrame) {
	buffer := make([]byte, maxHeaderBytes)
	for offset := int64(0); ; {
		byteCount, _ := f.file.ReadAt(buffer, offset)
		headerBytes := headerLengthBytes + int(binary.BigEndian.Uint16(buffer))
		if byteCount < headerBytes {
			return frames
		}
		summary, sizeBytes, err := stream.Peek(buffer[headerLengthBytes:headerBytes])
		if err != nil || sizeBytes == 0 {
			return frames
		}
		if offset += int64(headerBytes); summary.Seq > storedSeq {
			frames = append(frames, retainedFrame{summary, spooledFrame{f, offset}, sizeBytes, storedSeq})
		}
		offset += int64(sizeBytes)
	}
}

// queueRetainedFrames holds the cursor of each frame's relay, so that a further restart restores it again.
func (s *spool) queueRetainedFrames(frames []retainedFrame, ticket barrierTicket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	src, barriers := s.restored, make(map[*source]pendingBarrier)
	lastSeqs := make(map[*source]int64)
	for _, frame := range frames {
		summary, relay := &frame.summary, frame.location.file.source
		if !summary.DID.IsPLC() || !s.config.Slots.Contains(summary.DID.Slot()) || !s.memory.TryAcquire(src.url, deferredOverheadBytes) {
			continue
		}
		pending, found := barriers[relay]
		if !found {
			pending = pendingBarrier{ticket: ticket, span: relay.cursor.openSpan(strconv.FormatInt(frame.storedSeq, 10))}
			pending.span.openedAt, pending.span.ticket = time.Now(), ticket
		}
		entry, claim := s.acquireEntry(summary.DID), pending.span.newReceipt()
		claim.source, claim.byteCount, src.inputBytes = src, deferredOverheadBytes, src.inputBytes+deferredOverheadBytes
		s.deferral.add(entry, deferredFrame{
			rev: summary.Rev, commit: summary.Commit, receipt: claim, sizeBytes: frame.sizeBytes, opCount: summary.OpCount, spooled: frame.location.addReference(),
		}, true)
		pending.deferred = append(pending.deferred, entry)
		barriers[relay], lastSeqs[relay] = pending, max(lastSeqs[relay], summary.Seq)
	}
	for relay, pending := range barriers {
		s.finish(receipt{span: pending.span})
		s.spawn(func(ctx context.Context) error {
			if err := s.waitForReplay(ctx, relay, lastSeqs[relay]); err != nil {
				return err
			}
			return s.ingestion.passBarrier(ctx, pending, nil)
		})
	}
}

// waitForReplay returns once relay has delivered lastSeq or lost the cursor, or after replayTimeout. The spool may have
// only the newest frames of a queue, which would open a gap before that. core.mu is not held.
func (s *spool) waitForReplay(ctx context.Context, relay *source, lastSeq int64) error {
	for deadline := time.Now().Add(replayTimeout); time.Now().Before(deadline); {
		var isDone bool
		s.withLock(func() { isDone = relay.seq != nil && *relay.seq >= lastSeq || !relay.health.eventsLostAt.IsZero() })
		if isDone {
			break
		}
		if err := syncutil.Sleep(ctx, replayPollInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) hasRestoredFrames(entry *repoEntry) bool {
	return entry.deferred.findQueue(s.restored) != nil
}

// readFrame returns nil, which is rejected as malformed, if a restored file lacks the frame that its header describes.
func (s *spooledInput) readFrame() ([]byte, error) {
	frame, err := s.location.read(s.sizeBytes)
	if !s.location.file.isRestored {
		return frame, err
	}
	actual, _ := firehose.Peek(frame)
	if actual.Seq, actual.OpCount = 0, 0; actual != s.input.summary {
		return nil, nil
	}
	return frame, nil
}
