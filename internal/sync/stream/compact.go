package stream

import (
	"encoding/binary"
	"fmt"
	"math"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
)

// A compact announcement has the fields of an #announcement in 83 bytes instead of 153. Integers are big-endian.
//
//	0   compactPrefix, a reserved CBOR code, with which no frame can start
//	1   seq
//	9   rev
//	17  size
//	21  ops, at most 65,535
//	23  repo, without "did:plc:"
//	47  commit, in binary
const (
	compactPrefix = 0xfe
	plcPrefix     = "did:plc:"

	compactRevOffset, compactSizeOffset, compactOpsOffset, compactDIDOffset, compactCommitOffset = 9, 17, 21, 23, 47
	compactBytes                                                                                 = 83
)

// encodeCompact takes a commit that peekAnnounceable has accepted.
func encodeCompact(commit firehose.Summary, sizeBytes int) []byte {
	encoded := append(make([]byte, 0, compactBytes), compactPrefix)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(commit.Seq))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(commit.Rev))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(sizeBytes))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(min(commit.OpCount, math.MaxUint16)))
	return commit.Commit.Append(append(encoded, commit.DID[len(plcPrefix):]...))
}

func peekCompact(frame []byte) (summary firehose.Summary, sizeBytes int, err error) {
	if len(frame) != compactBytes {
		return summary, 0, fmt.Errorf("%w: a compact announcement has %d bytes, expected %d", firehose.ErrInvalidFrame, len(frame), compactBytes)
	}
	summary = firehose.Summary{
		Type: firehose.TypeCommit, Seq: int64(binary.BigEndian.Uint64(frame[1:])), Rev: ids.TID(binary.BigEndian.Uint64(frame[compactRevOffset:])),
		OpCount: int(binary.BigEndian.Uint16(frame[compactOpsOffset:])),
	}
	size := int64(binary.BigEndian.Uint32(frame[compactSizeOffset:]))
	if err = checkAnnouncedRange(summary.Seq, size); err == nil {
		summary.DID, err = ids.ParseDID(plcPrefix + string(frame[compactDIDOffset:compactCommitOffset]))
	}
	if err == nil {
		summary.Commit, err = cid.FromBytes(frame[compactCommitOffset:])
	}
	if err != nil {
		return firehose.Summary{}, 0, fmt.Errorf("%w: compact announcement: %w", firehose.ErrInvalidFrame, err)
	}
	return summary, int(size), nil
}

func checkAnnouncedRange(seq, sizeBytes int64) error {
	if seq < 1 || seq > firehose.MaxSeq || sizeBytes < 1 || sizeBytes > firehose.MaxFrameSize {
		return fmt.Errorf("seq=%d or size=%d is out of range", seq, sizeBytes)
	}
	return nil
}
