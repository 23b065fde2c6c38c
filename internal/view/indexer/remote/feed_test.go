package remote

import (
	"bytes"
	"testing"
)

func TestFrameKeepsTheFlagsOfItsBatch(t *testing.T) {
	for flags := range 4 {
		sent := FeedBatch{HasUnknownAccounts: flags&1 != 0, HasPartialCounts: flags&2 != 0}
		frame, err := readFrame(bytes.NewReader(sent.AppendFrame(nil)), new(bytes.Buffer))
		if err != nil {
			t.Fatal(err)
		}
		if received, err := frame.Decode(nil); err != nil || received.HasUnknownAccounts != sent.HasUnknownAccounts || received.HasPartialCounts != sent.HasPartialCounts {
			t.Errorf("batch = %+v, error = %v; expected the flags of %+v", received, err, sent)
		}
	}
}
