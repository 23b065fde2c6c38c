package stream_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

func TestOnlyLargeCommitsAreAnnouncedAndCanBeFetched(t *testing.T) {
	p, author := startPublisher(t, 0), repotest.NewNamed("author")
	var frames [][]byte
	for index, textBytes := range []int{10, 10_000} {
		event := author.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", textBytes)}))
		event.Seq = int64(index + 1)
		frames = append(frames, event.Append(nil))
		if err := errors.Join(p.Append(eventlog.Event{Seq: event.Seq, Payload: frames[index]}), p.Commit()); err != nil {
			t.Fatal(err)
		}
	}
	s := subscribe(t, stream.Request{URL: p.url, Cursor: new(int64(0)), AnnounceAbove: len(frames[0])})
	if frame := <-s.frames; !bytes.Equal(frame, frames[0]) {
		t.Errorf("received %.80q, expected the commit at the limit in full", frame)
	}
	announcement := <-s.frames
	expected, _ := firehose.Peek(frames[1])
	if summary, size, err := stream.Peek(announcement); summary != expected || size != len(frames[1]) || err != nil {
		t.Fatalf("Peek() = %+v, %d, %v, expected %+v and %d", summary, size, err, expected, len(frames[1]))
	}
	for _, invalid := range [][]byte{announcement[:len(announcement)-1], stream.AppendAnnouncement(nil, expected, firehose.MaxFrameSize+1)} {
		if _, _, err := stream.Peek(invalid); !errors.Is(err, firehose.ErrInvalidFrame) {
			t.Errorf("Peek(%q) error = %v, expected %v", invalid, err, firehose.ErrInvalidFrame)
		}
	}

	for name, test := range map[string]struct {
		seq              int64
		count, sizeBytes int
		isValid          bool
	}{
		"at the limit":    {2, stream.MaxRequestedFrames, len(frames[1]), true},
		"above the limit": {2, stream.MaxRequestedFrames + 1, len(frames[1]), false},
		"not retained":    {3, 1, len(frames[1]), false},
		"another size":    {1, 1, len(frames[1]), false},
	} {
		fetched, err := stream.GetFrames(t.Context(), http.DefaultClient, p.url, slices.Repeat([]int64{test.seq}, test.count), slices.Repeat([]int{test.sizeBytes}, test.count))
		if (err == nil) != test.isValid || err == nil && !bytes.Equal(fetched[test.count-1], frames[1]) {
			t.Errorf("%s: GetFrames() = %d frames, %v, expected isValid=%t", name, len(fetched), err, test.isValid)
		}
	}
}
