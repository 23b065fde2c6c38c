package stream_test

import (
	"bytes"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

func TestGetFramesOmitsOnlyFramesWithTheGivenDigest(t *testing.T) {
	p := startPublisher(t, 0)
	event := repotest.NewNamed("author").Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": "valid"}))
	event.Seq = firehose.MaxSeq
	otherCopy := event.Append(nil)
	event.Seq = 1
	frame := event.Append(nil)
	if err := errors.Join(p.Append(eventlog.Event{Seq: event.Seq, Payload: frame}), p.Commit()); err != nil {
		t.Fatal(err)
	}
	const repeatCount = stream.MaxRequestedFrames / 4
	digest, corruptDigest := stream.ComputeDigest(otherCopy), stream.ComputeDigest(bytes.Replace(otherCopy, []byte("valid"), []byte("wrong"), 1))
	request := stream.FrameRequest{
		Seqs:    slices.Repeat([]int64{firehose.MaxSeq, 1, 1, 1}, repeatCount),
		Digests: slices.Repeat([]string{digest, digest, corruptDigest, ""}, repeatCount),
	}
	var actual []stream.FrameResult
	err := stream.VisitFrames(t.Context(), http.DefaultClient, p.url, request, slices.Repeat([]int{len(frame)}, len(request.Seqs)), func(_ int, result stream.FrameResult) error {
		actual = append(actual, result)
		return nil
	})
	expected := []stream.FrameResult{{}, {MatchesDigest: true}, {Frame: frame}, {Frame: frame}}
	if err != nil || !reflect.DeepEqual(actual, slices.Repeat(expected, repeatCount)) {
		t.Errorf("VisitFrames() error = %v, and its results begin with %v, expected %v", err, actual[:min(len(actual), len(expected))], expected)
	}
}
