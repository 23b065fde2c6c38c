package transport

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// writeBatchBytes is about the size of one write.
const writeBatchBytes = 1 << 20

var messageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// WriteMessages writes one frame per message, in writes of about writeBatchBytes.
func WriteMessages(conn net.Conn, messages []*raftpb.Message) (err error) {
	pooled := messageBufferPool.Get().(*[]byte)
	defer messageBufferPool.Put(pooled)
	buffer := (*pooled)[:0]
	for index, message := range messages {
		buffer = binary.AppendUvarint(buffer, uint64(proto.Size(message)))
		if buffer, err = (proto.MarshalOptions{}).MarshalAppend(buffer, message); err != nil {
			return err
		}
		if len(buffer) >= writeBatchBytes || index == len(messages)-1 {
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	if cap(buffer) <= 4*writeBatchBytes {
		*pooled = buffer
	}
	return nil
}

// ReadMessages passes each batch of messages to deliver, which must not retain the slice, until either fails.
func ReadMessages(reader *bufio.Reader, deliver func([]*raftpb.Message) error) error {
	var frame []byte
	var messages []*raftpb.Message
	for {
		var err error
		if frame, err = ReadFrame(reader, frame); err != nil {
			return err
		}
		message := new(raftpb.Message)
		if err := proto.Unmarshal(frame, message); err != nil {
			return err
		}
		if messages = append(messages, message); hasBufferedFrame(reader) {
			continue
		}
		if err := deliver(messages); err != nil {
			return err
		}
		clear(messages)
		messages = messages[:0]
		if cap(frame) > 2*writeBatchBytes {
			frame = nil
		}
	}
}

// ProgressReader reports that a message is slow to arrive. It is not safe for concurrent use.
type ProgressReader struct {
	io.Reader
	Interval time.Duration
	// OnProgress, if set, is called by each Read that ends Interval after the previous call, or after the first Read
	// since Reset.
	OnProgress func()

	reportedAt time.Time
}

func (r *ProgressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.reportedAt.IsZero() {
		r.reportedAt = time.Now()
	} else if count > 0 && r.OnProgress != nil && time.Since(r.reportedAt) >= r.Interval {
		r.reportedAt = time.Now()
		r.OnProgress()
	}
	return count, err
}

// Reset marks the end of a message.
func (r *ProgressReader) Reset() {
	r.reportedAt = time.Time{}
}
