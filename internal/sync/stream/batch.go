package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/scheduler"
)

// While a write blocks, a session holds unreservedBytes and what it has reserved of Server.memory. It never waits for
// that budget, which slow subscribers can exhaust: without it, batches are small and large frames are fragmented.
const (
	// maxWriteBytes is the size at which a batch ends, and minWriteBytes the same without a reservation.
	maxWriteBytes   = 256 << 10
	minWriteBytes   = 8 << 10
	unreservedBytes = 3 * minWriteBytes
	// maxUnreservedReads bounds the memory of the records that are read whole only to be verified.
	maxUnreservedReads = 8

	maxWebSocketHeaderBytes = 10
	maxMessageOverheadBytes = maxWebSocketHeaderBytes + 8 // A seq can grow by that much.
)

var errWriteFailed = errors.New("the connection has ended")

// message is a frame to send.
type message struct {
	frame []byte
	seq   int64 // If not zero, it replaces that of frame.
	// loggedBytes is the size of the frame in the log, from which frame may be derived.
	loggedBytes int
}

// sendBatch waits for events, and writes the next ones.
func (s *session) sendBatch(ctx context.Context) error {
	s.messages = s.messages[:0]
	if err := s.waitForWork(ctx); err != nil {
		return err
	}
	defer s.turns.Release()
	if err := s.takeTurn(ctx); err != nil {
		return err
	}
	memory := s.server.memory
	limit, reservedBytes := minWriteBytes, 0
	defer func() { memory.Release(s.client, int64(reservedBytes)) }()
	if memory.TryAcquire(s.client, maxWriteBytes) {
		limit, reservedBytes = maxWriteBytes, maxWriteBytes
	}
	if err := s.readMessages(ctx, limit, !s.isCaughtUp && reservedBytes == 0); err != nil {
		return err
	}
	sizeBytes := measureMessages(s.messages)
	if sizeBytes <= reservedBytes+unreservedBytes {
		return s.sendMessages(s.messages)
	}
	if memory.TryAcquire(s.client, int64(sizeBytes-reservedBytes)) {
		reservedBytes = sizeBytes
		return s.sendMessages(s.messages)
	}
	// Only the whole frame of the last event can take a batch this far beyond its limit.
	last := len(s.messages) - 1
	frameBytes := s.messages[last].loggedBytes
	s.messages[last] = message{}
	if err := s.sendMessages(s.messages[:last]); err != nil {
		return err
	}
	return s.sendFragments(frameBytes)
}

func (s *session) takeTurn(ctx context.Context) error {
	switch {
	case s.isCaughtUp: // The batch is what has just been published.
		return nil
	case s.cursor.Seq() >= s.replayEndSeq:
		return s.turns.Take(ctx, scheduler.Delivery)
	case s.server.config.PrioritizesReplays:
		return s.turns.TakeForReplay(ctx)
	default:
		return s.turns.Take(ctx, scheduler.Bulk)
	}
}

// readMessages adds the next messages, up to the first one that reaches limit.
func (s *session) readMessages(ctx context.Context, limit int, isQueued bool) error {
	if isQueued {
		if err := s.server.diskReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.server.diskReads.Release(1)
	}
	if hasMore := s.selectProvisional(limit / 2); hasMore {
		return nil
	}
	events, err := s.cursor.PollThrough(s.releasedSeq, limit-measureMessages(s.messages))
	defer clear(events)
	s.selectEvents(events)
	s.messages = s.filter.appendProgress(s.messages)
	s.isCaughtUp = s.cursor.Seq() >= s.releasedSeq || s.isCaughtUp && s.unsentProgress.Seq == s.cursor.Seq() // A provisional commit is no backlog.
	return err
}

func measureMessages(messages []message) (sizeBytes int) {
	for _, next := range messages {
		sizeBytes += maxMessageOverheadBytes + len(next.frame)
	}
	return sizeBytes
}

// sendMessages clears messages before the write, so that a blocked session retains no block of the log.
func (s *session) sendMessages(messages []message) error {
	if len(messages) == 0 {
		return nil
	}
	var output []byte
	if sizeBytes := measureMessages(messages); sizeBytes <= unreservedBytes {
		s.buffer = slices.Grow(s.buffer[:0], sizeBytes)
		output = s.buffer
	} else {
		output = AllocateFrame(sizeBytes)[:0]
		defer RecycleFrame(output)
	}
	var encoder compressor
	var byteCount int
	for _, next := range messages {
		frame := next.frame
		if next.seq != 0 {
			s.renumbered, _ = firehose.AppendWithSeq(s.renumbered[:0], frame, next.seq) // It has been decoded.
			frame = s.renumbered
		}
		if s.isCompressed {
			frame = encoder.compress(frame)
		}
		output, byteCount = appendWebSocketFrame(output, ws.OpBinary, true, frame), byteCount+len(frame)
	}
	s.server.sentFrames.Add(float64(len(messages)))
	s.server.sentBytes.Add(float64(byteCount))
	clear(messages)
	s.turns.Release()
	if marker := s.trySendOnLane(output); marker != nil {
		return s.flush(marker)
	}
	return s.flush(output)
}

// sendFragments sends the frame of frameBytes that ends the cursor's last event. A failure closes the connection,
// because no other message can follow a part of one.
func (s *session) sendFragments(frameBytes int) (err error) {
	s.turns.Release()
	s.buffer = slices.Grow(s.buffer[:0], unreservedBytes)
	for opCode, remainingBytes := ws.OpBinary, frameBytes; remainingBytes > 0 && err == nil; opCode = ws.OpContinuation {
		length := min(remainingBytes, unreservedBytes-maxWebSocketHeaderBytes)
		output := appendWebSocketHeader(s.buffer, opCode, length == remainingBytes, length)
		if err = s.cursor.RereadPayload(output[len(output):len(output)+length], remainingBytes); err == nil {
			remainingBytes, err = remainingBytes-length, s.flush(output[:len(output)+length])
		}
	}
	if err != nil {
		return errors.Join(errWriteFailed, err)
	}
	s.server.sentFrames.Inc()
	s.server.sentBytes.Add(float64(frameBytes))
	return nil
}

func appendWebSocketFrame(dst []byte, opCode ws.OpCode, isFinal bool, payload []byte) []byte {
	return append(appendWebSocketHeader(dst, opCode, isFinal, len(payload)), payload...)
}

// appendWebSocketHeader is ws.WriteHeader for a server, without its allocation.
func appendWebSocketHeader(dst []byte, opCode ws.OpCode, isFinal bool, length int) []byte {
	const finalBit, twoByteLength, eightByteLength = 0x80, 126, 127
	first := byte(opCode)
	if isFinal {
		first |= finalBit
	}
	switch {
	case length < twoByteLength:
		return append(dst, first, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, first, twoByteLength), uint16(length))
	default:
		return binary.BigEndian.AppendUint64(append(dst, first, eightByteLength), uint64(length))
	}
}

// flush writes whole WebSocket frames, and suspends the keepalives meanwhile.
func (s *session) flush(frames []byte) error {
	s.hasWritten.Store(true)
	s.isFlushing.Store(true)
	defer s.isFlushing.Store(false)
	return s.write(frames)
}

func (s *session) write(frames []byte) error { return writeFrames(s.conn, frames) }

func writeFrames(conn net.Conn, frames []byte) error {
	_ = conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
	if _, err := conn.Write(frames); err != nil {
		return errWriteFailed
	}
	return nil
}
