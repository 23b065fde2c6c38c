package stream

import (
	"bytes"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/storage/eventlog"
)

func TestPackedFrameThatExceedsTheMemoryBudgetIsSentFromTheLog(t *testing.T) {
	p, author := newPipeServer(t, 0), repotest.NewNamed("author")
	p.node.Now = func() time.Time { return time.Time{} }
	var frames [][]byte
	for index, textBytes := range []int{minWriteBytes - 1500, MaxLiveFrameBytes - 1200} {
		event := author.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("a", textBytes)}))
		event.Seq = int64(index + 1)
		frames = append(frames, event.Append(nil))
		if err := errors.Join(p.config.Log.Append(eventlog.Event{Seq: event.Seq, Payload: append([]byte{0}, frames[index]...)}), p.config.Log.Commit()); err != nil {
			t.Fatal(err)
		}
	}
	client, server := net.Pipe()
	subscription := &session{server: p.Server, slots: ids.AllSlots, isAnnouncing: true, acceptsPackedProofs: true}
	p.sessions.Go(func() {
		subscription.run(t.Context(), serializedConn{server, make(chan struct{}, 1)}, Window{LastSeq: 2})
	})

	frames[0], _ = repo.AppendPackedFrame(nil, frames[0])
	for reader := newSubscription(client, nil, time.Hour); len(frames) > 0; {
		frame, err := reader.readFrame()
		if err != nil || frame != nil && !bytes.Equal(frame, frames[0]) {
			t.Fatalf("received %d bytes that differ from the expected %d, error = %v", len(frame), len(frames[0]), err)
		}
		if frame != nil {
			frames = frames[1:]
		}
	}
}
