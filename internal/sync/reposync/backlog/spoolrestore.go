package backlog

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
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/stream"
)

// With Config.RetainsSpool, a starting engine queues the spooled frames above each stored cursor, which their relay would
// repeat unless it has trimmed them. They are verified like any frame and advance no cursor, so a missing or damaged file
// costs only a repair. See journal/bugs/restart-discards-spooled-backlog.md.
const (
	// RetainedFileFormat takes NewHostID of the relay's URL, and a number.
	RetainedFileFormat = "spool-%016x-%d"
	// Each frame follows a header: a length of HeaderLengthBytes, and the frame's #announcement.
	HeaderLengthBytes = 2
	maxHeaderBytes    = 256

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
	header := stream.AppendAnnouncement(make([]byte, HeaderLengthBytes, maxHeaderBytes), summary, len(frame))
	binary.BigEndian.PutUint16(header, uint16(len(header)-HeaderLengthBytes))
	return header
}

// RemoveSpool deletes the files that an engine with Config.RetainsSpool has left. No such engine may be running.
func RemoveSpool(node *daemon.Node) {
	s := &spool{env: &env.Env{DataDirectory: node.DataDir, Logger: node.Logger}, filesystem: node.FS}
	for _, file := range s.listRetainedFiles() {
		s.removeFile(file.path)
	}
}

func (s *spool) removeFile(path string) {
	if err := s.filesystem.Remove(path); err != nil {
		s.env.Logger.Warn("cannot remove a file of the spool", "error", err)
	}
}

// listRetainedFiles returns them in order of creation.
func (s *spool) listRetainedFiles() (files []retainedFile) {
	names, err := s.filesystem.List(s.env.DataDirectory)
	if err != nil {
		s.env.Logger.Warn("cannot list the files of the spool", "error", err)
	}
	for _, name := range names {
		file := retainedFile{path: s.filesystem.PathJoin(s.env.DataDirectory, name)}
		if _, err := fmt.Sscanf(name, RetainedFileFormat, &file.relayID, &file.number); err == nil {
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b retainedFile) int { return cmp.Compare(a.number, b.number) })
	return files
}

// RestoreFrames must precede the subscriptions, whose frames would otherwise reveal gaps. The engine's mutex is not held.
func (d *Backlog) RestoreFrames(ctx context.Context) error {
	if !d.spool.isRetained {
		return nil
	}
	var frames []retainedFrame
	var opened []*spoolFile
	for _, retained := range d.spool.listRetainedFiles() {
		if err := ctx.Err(); err != nil {
			return err
		}
		d.spool.nameCount.Store(retained.number)
		file, storedSeq, err := d.openRetainedFile(retained)
		if err != nil {
			d.env.Logger.Warn("discarding a file of the spool", "path", retained.path, "error", err)
			d.spool.removeFile(retained.path)
			continue
		}
		frames, opened = append(frames, file.scanFrames(storedSeq)...), append(opened, file)
	}
	slices.SortStableFunc(frames, func(a, b retainedFrame) int { return cmp.Compare(a.summary.Rev, b.summary.Rev) })
	if len(frames) > 0 {
		d.env.Logger.Info("resuming a backlog from the spool", "frames", len(frames))
		d.queueRetainedFrames(frames, d.env.Identities.StartBarrier())
	}
	for _, file := range opened {
		d.env.WithLock(func() { d.spool.release(spooledFrame{file: file}) })
	}
	return nil
}

// openRetainedFile returns a file with one reference, and the stored cursor of its relay. The engine's mutex is not held.
func (d *Backlog) openRetainedFile(retained retainedFile) (_ *spoolFile, storedSeq int64, err error) {
	index := slices.IndexFunc(d.env.Relays, func(relayURL string) bool { return repostate.NewHostID(relayURL) == retained.relayID })
	if index < 0 {
		return nil, 0, errors.New("its relay is not configured")
	}
	relayURL := d.env.Relays[index]
	seq, err := d.env.LoadSeq(resumestate.SourcePrefix + relayURL)
	if seq == nil {
		return nil, 0, cmp.Or(err, errors.New("its relay has no stored cursor"))
	}
	file, err := d.spool.filesystem.Open(retained.path)
	if err != nil {
		return nil, 0, err
	}
	if !d.spool.space.TryAcquire(relayURL, d.spool.getFileCapacity()) {
		return nil, 0, errors.Join(errSpoolUnavailable, file.Close())
	}
	opened := &spoolFile{file: file, path: retained.path, frameCount: 1, isRestored: true}
	d.env.WithLock(func() { opened.source, d.spool.files[opened] = d.sources[d.peers.Sources[relayURL]], struct{}{} })
	return opened, *seq, nil
}

// scanFrames returns the frames above storedSeq that precede the first invalid header.
func (f *spoolFile) scanFrames(storedSeq int64) (frames []retainedFrame) {
	buffer := make([]byte, maxHeaderBytes)
	for offset := int64(0); ; {
		byteCount, _ := f.file.ReadAt(buffer, offset)
		headerBytes := HeaderLengthBytes + int(binary.BigEndian.Uint16(buffer))
		if byteCount < headerBytes {
			return frames
		}
		summary, sizeBytes, err := stream.Peek(buffer[HeaderLengthBytes:headerBytes])
		if err != nil || sizeBytes == 0 {
			return frames
		}
		if offset += int64(headerBytes); summary.Seq > storedSeq {
			frames = append(frames, retainedFrame{summary, spooledFrame{f, offset}, sizeBytes, storedSeq})
		}
		offset += int64(sizeBytes)
	}
}

// restoredSpan is the restored frames of one relay.
type restoredSpan struct {
	span    *resumestate.Span
	entries []*repotable.Entry
	lastSeq int64
}

// queueRetainedFrames holds the cursor of each frame's relay, so that a further restart restores it again.
func (d *Backlog) queueRetainedFrames(frames []retainedFrame, barrier env.Barrier) {
	d.env.Lock()
	defer d.env.Unlock()
	src, spans := d.restored, make(map[*sourceBacklog]*restoredSpan)
	for _, frame := range frames {
		summary, relay := &frame.summary, frame.location.file.source
		if !summary.DID.IsPLC() || !d.env.Slots.Contains(summary.DID.Slot()) || !d.env.Memory.TryAcquire(src.URL, deferredOverheadBytes) {
			continue
		}
		pending := spans[relay]
		if pending == nil {
			pending = &restoredSpan{span: relay.Cursor.OpenSpan(strconv.FormatInt(frame.storedSeq, 10))}
			spans[relay], pending.span.OpenedAt, pending.span.Barrier = pending, time.Now(), barrier
		}
		entry, token := d.repos.Acquire(summary.DID), pending.span.NewToken()
		token.Tenant, token.ByteCount, src.Memory.ByteCount = &src.Memory, deferredOverheadBytes, src.Memory.ByteCount+deferredOverheadBytes
		d.addFrame(src, entry, deferredFrame{
			rev: summary.Rev, commit: summary.Commit, token: token, sizeBytes: frame.sizeBytes, opCount: summary.OpCount, spooled: frame.location.addReference(),
		}, true)
		pending.entries, pending.lastSeq = append(pending.entries, entry), max(pending.lastSeq, summary.Seq)
	}
	for relay, pending := range spans {
		d.output.Finish(resumestate.Token{Span: pending.span})
		d.env.Spawn(func(ctx context.Context) error {
			if err := d.waitForReplay(ctx, relay, pending.lastSeq); err != nil {
				return err
			}
			if _, err := env.WaitForBarrier(ctx, barrier); err != nil {
				return err
			}
			d.env.WithLock(func() { d.Schedule(pending.span, pending.entries) })
			return nil
		})
	}
}

// waitForReplay returns once the frames that precede the restored ones of relay have arrived or are lost, or after
// Timing.FrameFetchTimeout. The spool may have only the newest frames of a queue, which would open a gap before that.
// The engine's mutex is not held.
func (d *Backlog) waitForReplay(ctx context.Context, relay *sourceBacklog, lastSeq int64) error {
	for deadline := time.Now().Add(d.env.Timing.FrameFetchTimeout); time.Now().Before(deadline); {
		var isDone bool
		if d.env.WithLock(func() { isDone = d.isReplayed(relay, lastSeq) }); isDone {
			// Frames that have just been received may still wait for their identity barrier.
			_, err := env.WaitForBarrier(ctx, d.env.Identities.StartBarrier())
			return cmp.Or(err, syncutil.Sleep(ctx, replayPollInterval, nil))
		}
		if err := syncutil.Sleep(ctx, replayPollInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

// isReplayed accepts the whole backlog of any relay too, because a lying one need never reach lastSeq.
func (d *Backlog) isReplayed(relay *sourceBacklog, lastSeq int64) bool {
	for _, src := range d.sources {
		if src.ResumedSeq != nil && src.InitialEndSeq != nil && src.Seq != nil && *src.Seq >= *src.InitialEndSeq {
			return true
		}
	}
	return relay.Seq != nil && *relay.Seq >= lastSeq || !relay.Health.EventsLostAt.IsZero()
}

// readFrame returns nil, which is rejected as malformed, if a restored file lacks the frame that its header describes.
func (s *spooledInput) readFrame() ([]byte, error) {
	frame, err := s.location.read(s.sizeBytes)
	if !s.location.file.isRestored {
		return frame, err
	}
	actual, _ := firehose.Peek(frame)
	if actual.Seq, actual.OpCount = 0, 0; actual != s.input.Summary {
		return nil, nil
	}
	return frame, nil
}
