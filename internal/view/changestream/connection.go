package changestream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/zstd"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// stalledWriteTimeout is how long a subscriber may stop reading.
	stalledWriteTimeout = time.Minute
	// bufferBytes is the size of a connection's write buffer, and about that of its encoder's.
	bufferBytes = 64 << 10
	// maxChunkBytes is how much of a record is converted at once. Its JSON can be six times as large.
	maxChunkBytes = 8 << 10
)

// connection sends messages of any size in constant memory, so that a subscriber that does not read
// holds none of their JSON.
type connection struct {
	// mutex is held from a run's first sendMessage until writer is flushed.
	mutex   sync.Mutex
	writer  *bufio.Writer
	encoder jsonEncoder
	// turns holds a turn only while mutex is held, and none during a write.
	turns scheduler.Turns
	ctx   context.Context // Nil until the subscription runs.
	// startTime is in microseconds. An earlier change is part of a replay.
	startTime int64
}

func newConnection(conn net.Conn) *connection {
	c := &connection{startTime: time.Now().UnixMicro()}
	c.writer = bufio.NewWriterSize(c.turns.ReleaseBeforeWrites(deadlineWriter{conn}), bufferBytes)
	return c
}

// takeTurn precedes the encoding of change, which is nil for a page of a backfill. It requires the mutex. It fails only
// once the connection is closed, which the next write reports.
func (c *connection) takeTurn(change *viewstate.Change) {
	if c.ctx != nil {
		_ = c.turns.Take(c.ctx, scheduler.SelectStreamClass(change == nil || change.Time < c.startTime, scheduler.Live))
	}
}

// unlock ends a run of messages.
func (c *connection) unlock() {
	c.turns.Release()
	c.mutex.Unlock()
}

// deadlineWriter limits each write to stalledWriteTimeout.
type deadlineWriter struct{ conn net.Conn }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout)) // A failure shows in Write.
	return w.conn.Write(data)
}

// Write sends the buffered messages, and then frame, which is a whole control frame or empty.
func (c *connection) Write(frame []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeBytes(frame)
	return len(frame), c.writer.Flush()
}

// writeBytes leaves the reporting of an error to Flush.
func (c *connection) writeBytes(data []byte) { _, _ = c.writer.Write(data) }

// sendMessage buffers one text frame. A frame starts with its length, so encode is called twice for
// a message that exceeds the encoder's buffer.
func (c *connection) sendMessage(encode func(*jsonEncoder)) {
	sizeBytes := c.encoder.measureMessage(encode)
	_ = ws.WriteHeader(c.writer, ws.Header{Fin: true, OpCode: ws.OpText, Length: int64(sizeBytes)})
	if sizeBytes == len(c.encoder.buffer) {
		c.writeBytes(c.encoder.buffer)
	} else {
		c.encoder.encodeMessage(encode, c.writeBytes)
	}
}

// zstdEncoders use no dictionary. A decoder that has loaded one also reads such frames.
var zstdEncoders = sync.Pool{New: func() any {
	// These options are valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(bufferBytes))
	return encoder
}}

// sendCompressedMessage buffers one binary frame, which holds one Zstandard frame.
func (c *connection) sendCompressedMessage(encode func(*jsonEncoder)) {
	var compressed bytes.Buffer // Writing to it cannot fail.
	compressor := zstdEncoders.Get().(*zstd.Encoder)
	compressor.ResetContentSize(&compressed, int64(c.encoder.measureMessage(encode)))
	c.encoder.encodeMessage(encode, func(data []byte) { _, _ = compressor.Write(data) })
	_ = compressor.Close()
	zstdEncoders.Put(compressor)
	_ = ws.WriteFrame(c.writer, ws.NewBinaryFrame(compressed.Bytes()))
}

// jsonEncoder appends to buffer, which it passes to flush and empties whenever it is full.
type jsonEncoder struct {
	buffer []byte
	flush  func([]byte)
}

// encodeMessage passes a message to flush in parts, the last of which stays in buffer.
func (e *jsonEncoder) encodeMessage(encode func(*jsonEncoder), flush func([]byte)) {
	e.buffer, e.flush = e.buffer[:0], flush
	encode(e)
	flush(e.buffer)
}

func (e *jsonEncoder) measureMessage(encode func(*jsonEncoder)) (sizeBytes int) {
	e.encodeMessage(encode, func(data []byte) { sizeBytes += len(data) })
	return sizeBytes
}

func (e *jsonEncoder) putSyntax(text string) {
	if e.buffer = append(e.buffer, text...); len(e.buffer) >= bufferBytes {
		e.flush(e.buffer)
		e.buffer = e.buffer[:0]
	}
}

// putString appends prefix, and text as a JSON string.
func (e *jsonEncoder) putString(prefix, text string) {
	e.putSyntax(prefix)
	e.buffer = dagcbor.AppendJSONString(e.buffer, text)
}

func (e *jsonEncoder) putInt(prefix string, value int64) {
	e.putSyntax(prefix)
	e.buffer = strconv.AppendInt(e.buffer, value, 10)
}

func (e *jsonEncoder) putBool(prefix string, value bool) {
	e.putSyntax(prefix)
	e.buffer = strconv.AppendBool(e.buffer, value)
}

// putRecord appends the member "record". A large value outside the data model is always opaque,
// because only that form can be written in chunks.
func (e *jsonEncoder) putRecord(value dagcbor.Value) {
	switch e.putSyntax(`,"record":`); {
	case dagcbor.Validate(value) == nil:
		e.putValue(value)
	case len(value) > 0 && len(value) <= bufferBytes:
		document, _ := value.MarshalJSON() // It never fails.
		e.buffer = append(e.buffer, document...)
	default:
		e.putSyntax(`{"opaque":`)
		e.putBytes(value)
		e.putSyntax("}")
	}
}

// putValue is dagcbor.AppendJSON in chunks, for a valid value.
func (e *jsonEncoder) putValue(value dagcbor.Value) {
	kind, separator := value.Kind(), ""
	switch isLarge := len(value) > maxChunkBytes; {
	case isLarge && kind == dagcbor.KindText:
		e.putText(value.TextBytes())
	case isLarge && kind == dagcbor.KindBytes:
		e.putBytes(value.Bytes())
	case isLarge && kind == dagcbor.KindArray:
		e.putSyntax("[")
		for item := range value.Items() {
			e.putSyntax(separator)
			e.putValue(item)
			separator = ","
		}
		e.putSyntax("]")
	case isLarge && kind == dagcbor.KindMap:
		e.putSyntax("{")
		for key, member := range value.Entries() {
			e.putSyntax(separator)
			e.putText(key)
			e.putSyntax(":")
			e.putValue(member)
			separator = ","
		}
		e.putSyntax("}")
	default:
		e.buffer, _ = dagcbor.AppendJSON(e.buffer, value)
	}
}

// putText may split a character between chunks, because only ASCII is escaped.
func (e *jsonEncoder) putText(text []byte) {
	e.putChunks(`"`, text, `"`, func(dst, chunk []byte) []byte {
		quoted := dagcbor.AppendJSONString(dst, chunk)
		return slices.Delete(quoted[:len(quoted)-1], len(dst), len(dst)+1)
	})
}

func (e *jsonEncoder) putBytes(data []byte) {
	e.putChunks(`{"$bytes":"`, data, `"}`, base64.RawStdEncoding.AppendEncode)
}

// putChunks converts data in chunks whose size is a multiple of 3, as base64 requires.
func (e *jsonEncoder) putChunks(prefix string, data []byte, suffix string, appendChunk func(dst, chunk []byte) []byte) {
	e.putSyntax(prefix)
	for chunk := range slices.Chunk(data, maxChunkBytes/3*3) {
		e.buffer = appendChunk(e.buffer, chunk)
		e.putSyntax("")
	}
	e.putSyntax(suffix)
}

// sendClose tells the subscriber why its stream ends. A failed write is ignored, because the connection is closed next.
func (c *connection) sendClose(reason error) {
	_, _ = c.Write(ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusPolicyViolation, reason.Error()))))
}
