package replication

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
	streamBufferBytes = 16 << 10
	// streamIdleTimeout bounds each read and write of a request between members.
	streamIdleTimeout = 10 * time.Second
)

// writeFrame leaves errors to the writer's Flush, or to the next write, which repeat them.
func writeFrame(writer *bufio.Writer, frame []byte) error {
	_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(frame))))
	_, err := writer.Write(frame)
	return err
}

// readFrame reuses buffer if it is large enough.
func readFrame(reader *bufio.Reader, buffer []byte) ([]byte, error) {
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

// sendJSON writes value as one frame, and flushes.
func sendJSON(writer *bufio.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_ = writeFrame(writer, encoded)
	return writer.Flush()
}

func receiveJSON(reader *bufio.Reader, value any) error {
	encoded, err := readFrame(reader, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

// idleTimeoutConn fails a read or a write that makes no progress for streamIdleTimeout.
type idleTimeoutConn struct {
	net.Conn
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConn) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

func bufferConn(conn net.Conn) (*bufio.Reader, *bufio.Writer) {
	return bufio.NewReaderSize(idleTimeoutConn{conn}, streamBufferBytes), bufio.NewWriterSize(idleTimeoutConn{conn}, streamBufferBytes)
}

// hasBufferedFrame reports whether readFrame would return without blocking.
func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	length, prefixBytes := binary.Uvarint(buffered)
	return prefixBytes > 0 && length <= uint64(len(buffered)-prefixBytes)
}
