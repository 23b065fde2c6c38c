package changestream

import (
	"bufio"
	"encoding/base64"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/dagcbor"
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
}

func newConnection(conn net.Conn) *connection {
	return &connection{writer: bufio.NewWriterSize(deadlineWriter{conn}, bufferBytes)}
}

// deadlineWriter limits each write to stalledWriteTimeout.
type deadlineWriter struct{ conn net.Conn }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout)) // A failure shows in Write.
	return w.conn.Write(data)
}

// Write sends one whole control frame between two messages.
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
	encoder, flushedBytes := &c.encoder, 0
	encoder.buffer, encoder.flush = encoder.buffer[:0], func(data []byte) { flushedBytes += len(data) }
	encode(encoder)
	_ = ws.WriteHeader(c.writer, ws.Header{Fin: true, OpCode: ws.OpText, Length: int64(flushedBytes + len(encoder.buffer))})
	if flushedBytes > 0 {
		encoder.buffer, encoder.flush = encoder.buffer[:0], c.writeBytes
		encode(encoder)
	}
	c.writeBytes(encoder.buffer)
}

// jsonEncoder appends to buffer, which it passes to flush and empties whenever it is full.
type jsonEncoder struct {
	buffer []byte
	flush  func([]byte)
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

// putRecord appends the member "record", or "recordBytes" for a value outside the data model.
func (e *jsonEncoder) putRecord(value []byte) {
	if dagcbor.Validate(value) != nil {
		e.putSyntax(`,"recordBytes":`)
		e.putBytes(value)
		return
	}
	e.putSyntax(`,"record":`)
	e.putValue(value)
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
