package relay

import (
	"encoding/binary"
	"errors"
)

// The payload of an event in a relay's log is
//
//	uvarint(len(update)) update frame
//
// The last event of each batch carries the batch's store update, and the
// others an empty one. One fsync of the log therefore makes the frames, the
// heads and the cursors durable together.

var errTruncatedPayload = errors.New("the payload of a stored event is truncated")

func appendUpdate(payload, update []byte) []byte {
	return append(binary.AppendUvarint(payload, uint64(len(update))), update...)
}

func splitPayload(payload []byte) (update, frame []byte, err error) {
	length, size := binary.Uvarint(payload)
	if size <= 0 || length > uint64(len(payload)-size) {
		return nil, nil, errTruncatedPayload
	}
	return payload[size : size+int(length)], payload[size+int(length):], nil
}

// extractFrame cannot fail for an event that passed the log's checksum.
func extractFrame(payload []byte) []byte {
	_, frame, _ := splitPayload(payload)
	return frame
}
