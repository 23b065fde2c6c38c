package transport

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"mumble.social/mumble/internal/storage/eventlog"
)

// Streams between members, and backups, are sequences of frames: a uvarint length and that many bytes.
const (
	maxFrameBytes     = eventlog.MaxPayloadBytes
	StreamBufferBytes = 16 << 10
	// StreamIdleTimeout bounds each read and write of a request between members.
	StreamIdleTimeout = 10 * time.Second
)

// WriteFrame leaves errors to the writer's Flush, or to the next write, which repeat them.
func WriteFrame(writer *bufio.Writer, frame []byte) error {
	_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(frame))))
	_, err := writer.Write(frame)
	return err
}

// ReadFrame reuses buffer if it is large enough.
func ReadFrame(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > maxFrameBytes {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}

// SendJSON writes value as one frame, and flushes.
func SendJSON(writer *bufio.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_ = WriteFrame(writer, encoded)
	return writer.Flush()
}

// ReceiveJSON decodes one frame.
func ReceiveJSON(reader *bufio.Reader, value any) error {
	encoded, err := ReadFrame(reader, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

// IdleTimeoutConn fails a read or a write that makes no progress for StreamIdleTimeout.
type IdleTimeoutConn struct {
	net.Conn
}

func (c IdleTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c IdleTimeoutConn) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// BufferConn buffers an IdleTimeoutConn.
func BufferConn(conn net.Conn) (*bufio.Reader, *bufio.Writer) {
	return bufio.NewReaderSize(IdleTimeoutConn{conn}, StreamBufferBytes), bufio.NewWriterSize(IdleTimeoutConn{conn}, StreamBufferBytes)
}

// hasBufferedFrame reports whether ReadFrame would return without blocking.
func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	length, prefixBytes := binary.Uvarint(buffered)
	return prefixBytes > 0 && length <= uint64(len(buffered)-prefixBytes)
}
