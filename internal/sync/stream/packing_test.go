package stream_test

import (
	"bytes"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/stream"
)

func (s *subscriber) expectFrame(event *firehose.Commit, seq int64, isPacked bool) {
	s.t.Helper()
	expected, _ := firehose.AppendWithSeq(nil, event.Append(nil), seq)
	if isPacked {
		expected, _ = repo.AppendPackedFrame(nil, expected)
	}
	if frame := <-s.frames; !bytes.Equal(frame, expected) {
		s.t.Fatalf("received %d bytes, expected the %d of rev=%s with seq=%d and isPacked=%t", len(frame), len(expected), event.Rev, seq, isPacked)
	}
}

func TestProofsArePackedOnlyOnRequest(t *testing.T) {
	p := startCommitPublisher(t)
	request := stream.Request{URL: p.url, AcceptsAnnouncements: true, AcceptsProvisional: true, AcceptsPackedProofs: true}
	views := []*subscriber{subscribe(t, request), subscribe(t, request)}
	request.AcceptsProvisional = false
	logReader := subscribe(t, request)
	others := []*subscriber{subscribe(t, stream.Request{URL: p.url}), subscribe(t, stream.Request{URL: p.url, AcceptsAnnouncements: true})}

	first := p.logCommit(p.createCommit())
	for _, view := range views {
		view.expectFrame(first, 1, true)
	}
	second := p.forwardCommit()
	for _, view := range views {
		view.expectFrame(second, 1, true)
	}
	p.logCommit(second)
	for _, event := range []*firehose.Commit{first, second} {
		logReader.expectFrame(event, event.Seq, true)
		for _, other := range others {
			other.expectFrame(event, event.Seq, false)
		}
	}
}
