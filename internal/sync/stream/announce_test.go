package stream_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

func TestLargeCommitsAreAnnouncedAndCanBeFetched(t *testing.T) {
	p, author := startPublisher(t, 0), repotest.NewNamed("author")
	author.Now = func() time.Time { return time.Now().Add(time.Hour) } // No commit is late, however slowly the test runs.
	var frames [][]byte
	for index, textBytes := range []int{10, stream.MaxLiveFrameBytes} {
		event := author.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", textBytes)}))
		event.Seq = int64(index + 1)
		frames = append(frames, event.Append(nil))
		if err := errors.Join(p.Append(eventlog.Event{Seq: event.Seq, Payload: frames[index]}), p.Commit()); err != nil {
			t.Fatal(err)
		}
	}
	s := subscribe(t, stream.Request{URL: p.url, Cursor: new(int64(0)), AcceptsAnnouncements: true})
	if frame := <-s.frames; !bytes.Equal(frame, frames[0]) {
		t.Errorf("received %.80q, expected the small commit in full", frame)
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
		fetched, err := stream.GetFrames(t.Context(), http.DefaultClient, p.url, stream.FrameRequest{Seqs: slices.Repeat([]int64{test.seq}, test.count)}, slices.Repeat([]int{test.sizeBytes}, test.count))
		if (err == nil) != test.isValid || err == nil && !bytes.Equal(fetched[test.count-1], frames[1]) {
			t.Errorf("%s: GetFrames() = %d frames, %v, expected isValid=%t", name, len(fetched), err, test.isValid)
		}
	}
}

func TestOnlyBulkAndLateCommitsAreAnnounced(t *testing.T) {
	for name, test := range map[string]struct {
		opCount  int
		age      time.Duration
		expected bool
	}{
		"at both limits": {stream.MaxLiveOps, stream.MaxLiveAge, false},
		"bulk":           {stream.MaxLiveOps + 1, 0, true},
		"late":           {1, stream.MaxLiveAge + 1, true},
	} {
		var writes []repo.Write
		for index := range test.opCount {
			writes = append(writes, repotest.Put(fmt.Sprint("app.bsky.feed.post/", index), map[string]any{"text": "x"}))
		}
		event := repotest.NewNamed("author").Apply(writes...)
		event.Seq = 1
		summary, sizeBytes, err := stream.Peek(stream.Announce(event.Append(nil), event.Rev.Time().Add(test.age)))
		if err != nil || summary.OpCount != test.opCount || (sizeBytes > 0) != test.expected {
			t.Errorf("%s: Peek() = %+v, %d, %v, expected isAnnounced=%t", name, summary, sizeBytes, err, test.expected)
		}
	}
}

func TestGetFramesReportsWhatHasPassedHalfOfTheRetention(t *testing.T) {
	const retainedCount, frameBytes = 64, 64 << 10
	p := startPublisher(t, retainedCount*frameBytes)
	for lastSeq := int64(1); lastSeq <= 2*retainedCount; lastSeq++ {
		p.publish(t, 1, frameBytes)
		expiringSeq, err := stream.GetExpiringSeq(t.Context(), http.DefaultClient, p.url)
		if expected := max(0, lastSeq-retainedCount/2); err != nil || expiringSeq > expected || expiringSeq < expected-retainedCount/8 {
			t.Fatalf("GetExpiringSeq() = %d, %v at lastSeq=%d, expected at most one segment below %d", expiringSeq, err, lastSeq, expected)
		}
	}
}
