package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	noCursor = -1
	// maxWriteBytes is the size at which a batch of frames is written.
	maxWriteBytes = 256 << 10
	// stalledWriteTimeout is how long a subscriber may stop reading.
	stalledWriteTimeout = 5 * time.Minute
	// keepaliveInterval is how often an idle subscription gets a keepalive.
	keepaliveInterval = 250 * time.Millisecond
	closeTimeout      = 2 * time.Second
)

// session is one subscription. Its goroutines write whole WebSocket frames in
// single calls, which a net.Conn does not interleave.
type session struct {
	server             *Server
	address, userAgent string
	slots              ids.SlotRange
	requestedSeq       int64
	isAnnouncing       bool
	isCompressed       bool

	conn   net.Conn
	buffer bytes.Buffer
	compressor
	sentSeq    atomic.Int64
	hasWritten atomic.Bool // Since the last keepalive tick.
	isFlushing atomic.Bool
}

func (s *session) run(ctx context.Context, conn net.Conn, window Window) {
	s.conn = conn
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { defer cancel(); s.discardIncomingFrames() })
	tasks.Go(func() { defer cancel(); s.superviseConnection(ctx) })

	if finalFrame := s.sendEvents(ctx, window); finalFrame != nil {
		s.appendFrame(finalFrame)
		_ = ws.WriteFrame(&s.buffer, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusPolicyViolation, "")))
		_ = s.flush()
		// Closing with unread input would reset the connection and could discard the error frame.
		select {
		case <-ctx.Done():
		case <-time.After(closeTimeout):
		}
	}
}

// sendEvents returns the error frame that ends the stream, or nil if the connection has ended.
func (s *session) sendEvents(ctx context.Context, window Window) (errorFrame []byte) {
	afterSeq, trimmedSeq, lastSeq := s.requestedSeq, window.TrimmedSeq, window.LastSeq
	switch {
	case afterSeq == noCursor:
		afterSeq = lastSeq
	case afterSeq > lastSeq && afterSeq <= window.MaxIssuedSeq:
		s.appendFrame((&firehose.Info{Name: "OutdatedCursor", Message: fmt.Sprintf("the events after %d up to cursor=%d are lost", lastSeq, afterSeq)}).Append(nil))
	case afterSeq > lastSeq:
		return newErrorFrame("FutureCursor", "cursor=%d is above the last sequence number, %d", afterSeq, lastSeq)
	case afterSeq > 0 && afterSeq < trimmedSeq:
		s.appendFrame((&firehose.Info{Name: "OutdatedCursor",
			Message: fmt.Sprintf("cursor=%d is older than retention; events through %d are no longer available", afterSeq, trimmedSeq)}).Append(nil))
	case afterSeq > trimmedSeq && afterSeq < lastSeq && s.isSkippedSeq(afterSeq):
		s.appendFrame((&firehose.Info{Name: "OutdatedCursor",
			Message: fmt.Sprintf("no event has cursor=%d; it is from another service, or from events that were lost", afterSeq)}).Append(nil))
	}
	cursor := s.server.config.Log.NewCursor(max(afterSeq, trimmedSeq))
	for s.flush() == nil {
		s.sentSeq.Store(cursor.Seq())
		events, err := cursor.Next(ctx, maxWriteBytes)
		switch {
		case errors.Is(err, eventlog.ErrTrimmed):
			return newErrorFrame("ConsumerTooSlow", "events after %d left retention before they were read", cursor.Seq())
		case ctx.Err() != nil:
			return nil
		case err != nil:
			s.server.node.Logger.Error("cannot read the event log", "seq", cursor.Seq(), "error", err)
			return newErrorFrame("InternalServerError", "the events after %d cannot be read", cursor.Seq())
		}
		s.appendEvents(events)
	}
	return nil
}

// isSkippedSeq reports whether the log's sequence numbers jump over seq, as they do after a restore or a restart.
func (s *session) isSkippedSeq(seq int64) bool {
	_, err := s.server.config.Log.Read(seq)
	return errors.Is(err, eventlog.ErrNotFound)
}

func newErrorFrame(name, format string, args ...any) []byte {
	return (&firehose.Error{Name: name, Message: fmt.Sprintf(format, args...)}).Append(nil)
}

func (s *session) appendEvents(events []eventlog.Event) {
	var frameCount, byteCount int
	for _, event := range events {
		if s.slots.Contains(int(event.Tag)) {
			frame := s.server.config.ExtractFrame(event.Payload)
			if len(frame) > firehose.MaxFrameSize {
				continue // No subscriber accepts it, and some would reconnect before it without end.
			}
			if s.isAnnouncing {
				frame = Announce(frame, s.server.node.Now())
			}
			if s.isCompressed {
				frame = s.compress(frame)
			}
			s.appendFrame(frame)
			frameCount, byteCount = frameCount+1, byteCount+len(frame)
		}
	}
	s.server.sentFrames.Add(float64(frameCount))
	s.server.sentBytes.Add(float64(byteCount))
}

func (s *session) appendFrame(frame []byte) {
	_ = ws.WriteFrame(&s.buffer, ws.NewBinaryFrame(frame)) // A bytes.Buffer does not fail.
}

func (s *session) flush() error {
	if s.buffer.Len() == 0 {
		return nil
	}
	s.hasWritten.Store(true)
	s.isFlushing.Store(true)
	err := s.write(s.buffer.Bytes())
	s.isFlushing.Store(false)
	s.buffer.Reset()
	if s.buffer.Cap() > 4*maxWriteBytes {
		s.buffer = bytes.Buffer{} // One large frame must not pin its size for the life of the connection.
	}
	return err
}

func (s *session) write(frames []byte) error {
	_ = s.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
	_, err := s.conn.Write(frames)
	return err
}

// discardIncomingFrames answers pings and ignores data, as the specification
// requires. It returns when the subscriber closes the connection.
func (s *session) discardIncomingFrames() {
	handleControlFrame := wsutil.ControlFrameHandler(s.conn, ws.StateServerSide)
	reader := &wsutil.Reader{Source: s.conn, State: ws.StateServerSide, OnIntermediate: handleControlFrame}
	for {
		header, err := reader.NextFrame()
		if err == nil && header.OpCode.IsControl() {
			err = handleControlFrame(header, reader)
		} else if err == nil {
			err = reader.Discard()
		}
		if err != nil {
			return
		}
	}
}

// superviseConnection sends keepalives, and returns when the node is no longer ready.
func (s *session) superviseConnection(ctx context.Context) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for s.server.config.Ready() == nil {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// A keepalive during a blocked flush would extend its write deadline.
		if !s.hasWritten.Swap(false) && !s.isFlushing.Load() && s.write(ws.CompiledPong) != nil {
			return
		}
	}
}
