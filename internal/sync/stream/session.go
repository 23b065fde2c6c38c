package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	noCursor = -1
	// stalledWriteTimeout is how long a subscriber may stop reading.
	stalledWriteTimeout = 5 * time.Minute
	// keepaliveInterval is how often an idle subscription gets a keepalive.
	keepaliveInterval = 250 * time.Millisecond
	// slowKeepaliveParameter, set to true, selects slowKeepaliveInterval.
	slowKeepaliveParameter = "slowKeepalives"
	slowKeepaliveInterval  = time.Second
	closeTimeout           = 2 * time.Second
)

// session is one subscription. Its goroutines write whole WebSocket frames in
// single calls, which a net.Conn does not interleave.
type session struct {
	server              *Server
	address, userAgent  string
	client              string // Its tenant of the budgets.
	slots               ids.SlotRange
	filter              *sessionFilter // May be nil.
	requestedSeq        int64
	isAnnouncing        bool
	isCompressed        bool
	acceptsProvisional  bool
	acceptsEarlyCopies  bool
	acceptsPackedProofs bool
	keepaliveInterval   time.Duration

	conn   net.Conn
	blocks *BlockSwitch
	lanes  *laneSender // Nil unless the subscriber has asked for them.
	// These belong to the goroutine that sends events.
	cursor      *eventlog.Cursor
	releasedSeq int64 // The events up to here are due.
	isCaughtUp  bool
	// replayEndSeq is the end of the log when the subscription began.
	replayEndSeq int64
	// hasEndedReplay says that the subscriber's cursor has been taken to replayEndSeq.
	hasEndedReplay bool
	turns          scheduler.Turns // It holds none during a write.
	timer          *time.Timer
	messages       []message          // Those of the batch in progress.
	buffer         []byte             // It has at most unreservedBytes.
	provisional    *provisionalReader // Nil unless acceptsProvisional.
	commits        []ProvisionalCommit
	unlogged       unloggedCommits // Only with acceptsEarlyCopies.
	renumbered     []byte
	// unsentProgress is the cursor's last event if that was omitted as a provisional commit, and no message has had its seq.
	unsentProgress      firehose.Summary
	unsentProgressBytes int

	sentSeq    atomic.Int64
	hasWritten atomic.Bool // Since the last keepalive tick.
	isFlushing atomic.Bool
}

func (s *session) run(ctx context.Context, conn net.Conn, window Window) {
	s.conn, s.blocks, s.timer = conn, NewBlockSwitch(), time.NewTimer(0)
	defer s.timer.Stop()
	defer s.filter.release()
	if s.acceptsProvisional {
		s.provisional = s.server.provisional.openReader()
		defer s.provisional.close()
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { defer cancel(); s.readIncomingFrames() })
	tasks.Go(func() { defer cancel(); s.superviseConnection(ctx) })

	if finalFrame := s.sendEvents(ctx, window); finalFrame != nil {
		closeFrame := ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusPolicyViolation, "")))
		_ = s.flush(append(appendWebSocketFrame(nil, ws.OpBinary, true, finalFrame), closeFrame...))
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
	var notice *firehose.Info
	switch {
	case afterSeq == noCursor:
		afterSeq = lastSeq
	case afterSeq > lastSeq && afterSeq <= window.MaxIssuedSeq:
		notice = &firehose.Info{Name: "OutdatedCursor", Message: fmt.Sprintf("the events after %d up to cursor=%d are lost", lastSeq, afterSeq)}
	case afterSeq > lastSeq:
		return newErrorFrame("FutureCursor", "cursor=%d is above the last sequence number, %d", afterSeq, lastSeq)
	case afterSeq > 0 && afterSeq < trimmedSeq:
		notice = &firehose.Info{Name: "OutdatedCursor",
			Message: fmt.Sprintf("cursor=%d is older than retention; events through %d are no longer available", afterSeq, trimmedSeq)}
	case afterSeq > trimmedSeq && afterSeq < lastSeq && s.isSkippedSeq(afterSeq):
		notice = &firehose.Info{Name: "OutdatedCursor",
			Message: fmt.Sprintf("no event has cursor=%d; it is from another service, or from events that were lost", afterSeq)}
	case window.isReusedSeq(afterSeq):
		notice = &firehose.Info{Name: "OutdatedCursor", Message: fmt.Sprintf("cursor=%d may be from events that were lost", afterSeq)}
	}
	if !s.filter.waitForAccounts(ctx, lastSeq) {
		return newErrorFrame("InvalidRequest", "the hashes that %s announces did not arrive within %s", accountCountParameter, accountsTimeout)
	}
	s.cursor = s.server.config.Log.NewCursor(max(afterSeq, trimmedSeq))
	s.replayEndSeq, s.hasEndedReplay, s.turns = lastSeq, s.cursor.Seq() >= lastSeq, s.server.node.Scheduler.NewTurns(s.client)
	if s.isCaughtUp = s.cursor.Seq() >= lastSeq; notice != nil {
		s.messages = append(s.messages, message{frame: notice.Append(nil)})
	}
	err := s.sendMessages(s.messages)
	for ; err == nil; err = s.sendBatch(ctx) {
		s.sentSeq.Store(s.cursor.Seq())
	}
	switch {
	case errors.Is(err, errWriteFailed) || ctx.Err() != nil:
		return nil
	case errors.Is(err, eventlog.ErrTrimmed):
		return newErrorFrame("ConsumerTooSlow", "events after %d left retention before they were read", s.sentSeq.Load())
	default:
		s.server.node.Logger.Error("cannot read the event log", "seq", s.cursor.Seq(), "error", err)
		return newErrorFrame("InternalServerError", "the events after %d cannot be read", s.sentSeq.Load())
	}
}

// isSkippedSeq reports whether the log's sequence numbers jump over seq, as they do after a restore or a restart.
func (s *session) isSkippedSeq(seq int64) bool {
	_, err := s.server.config.Log.Read(seq)
	return errors.Is(err, eventlog.ErrNotFound)
}

func newErrorFrame(name, format string, args ...any) []byte {
	return (&firehose.Error{Name: name, Message: fmt.Sprintf(format, args...)}).Append(nil)
}

// readIncomingFrames answers pings and ignores data, as the specification requires, except for the messages of a
// BlockSwitch or a Filter. It returns when the subscriber closes the connection.
func (s *session) readIncomingFrames() {
	handleControlFrame := wsutil.ControlFrameHandler(s.conn, ws.StateServerSide)
	reader := &wsutil.Reader{Source: s.conn, State: ws.StateServerSide, OnIntermediate: handleControlFrame}
	for {
		header, err := reader.NextFrame()
		if err == nil && header.OpCode.IsControl() {
			err = handleControlFrame(header, reader)
		} else if err == nil && header.OpCode == ws.OpBinary && s.filter != nil {
			err = s.filter.readAccounts(reader)
		} else if err == nil {
			err = s.readIncomingMessage(reader)
		}
		if err != nil {
			return
		}
	}
}

func (s *session) readIncomingMessage(reader *wsutil.Reader) error {
	content, err := io.ReadAll(io.LimitReader(reader, int64(len(blocksOffMessage))+1))
	if text := string(content); s.isAnnouncing && (text == blocksOnMessage || text == blocksOffMessage) {
		s.blocks.Set(text == blocksOnMessage)
	}
	if err == nil && len(content) > len(blocksOffMessage) {
		err = reader.Discard()
	}
	return err
}

// superviseConnection sends keepalives, and returns when the node is no longer ready.
func (s *session) superviseConnection(ctx context.Context) {
	interval := cmp.Or(s.keepaliveInterval, keepaliveInterval)
	for s.server.config.Ready() == nil {
		select {
		case <-ctx.Done():
			return
		case <-s.server.node.AfterTick(interval):
		}
		// A keepalive during a blocked flush would extend its write deadline.
		if !s.hasWritten.Swap(false) && !s.isFlushing.Load() && s.write(ws.CompiledPong) != nil {
			return
		}
	}
}
