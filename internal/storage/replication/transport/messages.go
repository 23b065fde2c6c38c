package transport

import (
	"bufio"
	"encoding/binary"
	"net"
	"sync"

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
