package stream

import (
	"bytes"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
)

func FuzzCompactAnnouncement(f *testing.F) {
	expected := firehose.Summary{Type: firehose.TypeCommit, Seq: firehose.MaxSeq, DID: "did:plc:ewvi7nxzyoun6zhxrhs64oiz", Rev: 1 << 60, Commit: cid.SumCBOR(nil), OpCount: 200}
	valid := encodeCompact(expected, firehose.MaxFrameSize)
	if summary, sizeBytes, err := Peek(valid); summary != expected || sizeBytes != firehose.MaxFrameSize {
		f.Fatalf("Peek() = %+v, %d, %v, expected %+v", summary, sizeBytes, err, expected)
	}
	for _, frame := range [][]byte{valid, valid[:len(valid)-1], encodeCompact(expected, 0), encodeCompact(expected, firehose.MaxFrameSize+1)} {
		f.Add(frame[1:])
	}
	f.Fuzz(func(t *testing.T, fields []byte) {
		frame := append([]byte{compactPrefix}, fields...)
		summary, sizeBytes, err := Peek(frame)
		if err == nil && (sizeBytes < 1 || sizeBytes > firehose.MaxFrameSize || !bytes.Equal(encodeCompact(summary, sizeBytes), frame)) {
			t.Errorf("Peek(%x) = %+v, %d, which is out of range or encodes differently", frame, summary, sizeBytes)
		}
	})
}
