package stream_test

import (
	"bytes"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/stream"
)

func FuzzDecodeHead(f *testing.F) {
	summary, _ := firehose.Peek(repotest.NewNamed("alice").Apply().Append(nil))
	frame := stream.AppendHead(nil, summary)
	if decoded, err := stream.DecodeHead(frame); decoded != summary || err != nil || !stream.IsHead(frame) {
		f.Fatalf("DecodeHead() = %+v, %v, expected %+v", decoded, err, summary)
	}
	if event, err := firehose.Decode(frame); event != nil || err != nil {
		f.Fatalf("firehose.Decode(#head) = %v, %v, expected a well-formed frame of an unknown type", event, err)
	}
	f.Add(frame)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if decoded, err := stream.DecodeHead(frame); err == nil && !bytes.Equal(stream.AppendHead(nil, decoded), frame) {
			t.Errorf("DecodeHead(%x) = %+v, which encodes differently", frame, decoded)
		}
	})
}
