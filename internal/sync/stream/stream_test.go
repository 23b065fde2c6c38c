package stream_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

// publisher serves a log whose payloads are a zero byte, their sequence number and padding.
type publisher struct {
	*eventlog.Log
	server   *stream.Server
	isCutOff atomic.Bool
	url      string
}

func (p *publisher) Run(ctx context.Context) error { <-ctx.Done(); return nil }

func (p *publisher) Ready() error {
	if p.isCutOff.Load() {
		return errors.New("cut off")
	}
	return nil
}

func startPublisher(t *testing.T, retentionBytes int64) *publisher {
	return daemontest.Start(t, "test", func(node *daemon.Node) (*publisher, error) {
		log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log", RetentionBytes: retentionBytes, TailBytes: 64 << 10})
		p := &publisher{Log: log, url: node.PublicURL}
		p.server = stream.NewServer(node, stream.Config{Log: log, Ready: p.Ready, AnnouncesFrames: true})
		node.Router.AddResponseHeaders(func(header http.Header) { header.Set(netclient.MembersHeader, node.PublicURL) })
		node.Router.Query(stream.NSID, p.server.Serve)
		return p, err
	}).Service
}

func (p *publisher) publish(t *testing.T, count, frameBytes int) {
	t.Helper()
	for range count {
		seq := p.AppendedSeq() + 1
		payload := make([]byte, frameBytes)
		binary.BigEndian.PutUint64(payload[1:], uint64(seq))
		if err := p.Append(eventlog.Event{Seq: seq, Tag: uint16(seq % ids.SlotCount), Payload: payload}); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.Commit(); err != nil {
		t.Fatal(err)
	}
}

// subscriber reads only as fast as the test takes frames.
type subscriber struct {
	t      *testing.T
	frames chan []byte
	err    error // Set before frames is closed.
}

func subscribe(t *testing.T, request stream.Request) *subscriber {
	s := &subscriber{t: t, frames: make(chan []byte)}
	connected, exited := make(chan struct{}), make(chan struct{})
	request.OnConnect = func(*stream.Window) { close(connected) }
	go func() {
		defer close(exited)
		defer close(s.frames)
		s.err = stream.Subscribe(t.Context(), netclient.NewUnguarded(), request, func(frames [][]byte) error {
			for _, frame := range frames {
				select {
				case s.frames <- frame:
				case <-t.Context().Done():
				}
			}
			return t.Context().Err()
		})
	}()
	t.Cleanup(func() { <-exited })
	select {
	case <-connected:
	case <-exited:
	}
	return s
}

func parseSeq(frame []byte) int64 {
	if len(frame) == 0 || frame[0] != 0 {
		return -1
	}
	return int64(binary.BigEndian.Uint64(frame[1:]))
}

func (s *subscriber) expectRange(first, last int64) {
	s.t.Helper()
	for expected := first; expected <= last; expected++ {
		if frame := <-s.frames; parseSeq(frame) != expected {
			s.t.Fatalf("received seq=%d (%.80q), expected %d", parseSeq(frame), frame, expected)
		}
	}
}

func (s *subscriber) expectNotice(frame []byte, expectedName string) {
	s.t.Helper()
	if name := decodeNoticeName(frame); name != expectedName {
		s.t.Fatalf("received %.120q, expected %s", frame, expectedName)
	}
}

func decodeNoticeName(frame []byte) string {
	switch event, _ := firehose.Decode(frame); notice := event.(type) {
	case *firehose.Info:
		return notice.Name
	case *firehose.Error:
		return notice.Name
	}
	return ""
}

func (s *subscriber) expectEnd() {
	s.t.Helper()
	if frame, isOpen := <-s.frames; isOpen {
		s.t.Fatalf("received %.80q, expected the end of the stream", frame)
	}
}

func TestCursorRules(t *testing.T) {
	p := startPublisher(t, 64<<10)
	for range 9 {
		p.publish(t, 100, 200)
	}
	trimmedSeq := p.TrimmedSeq()
	if trimmedSeq < 100 {
		t.Fatalf("TrimmedSeq = %d, expected retention to have removed at least 100 events", trimmedSeq)
	}
	at := func(cursor int64) *subscriber { return subscribe(t, stream.Request{URL: p.url, Cursor: &cursor}) }

	at(0).expectRange(trimmedSeq+1, 900)
	at(trimmedSeq).expectRange(trimmedSeq+1, 900)
	outdated := at(trimmedSeq - 1)
	outdated.expectNotice(<-outdated.frames, "OutdatedCursor")
	outdated.expectRange(trimmedSeq+1, 900)
	future := at(901)
	future.expectNotice(<-future.frames, "FutureCursor")
	future.expectEnd()

	atHead, live := at(900), subscribe(t, stream.Request{URL: p.url})
	p.publish(t, 2, 200)
	atHead.expectRange(901, 902)
	live.expectRange(901, 902)
}

func TestSlotFilter(t *testing.T) {
	p := startPublisher(t, 0)
	p.publish(t, 2*ids.SlotCount, 20)
	s := subscribe(t, stream.Request{URL: p.url, Cursor: new(int64), Slots: &ids.SlotRange{First: 10, Last: 12}})
	s.expectRange(10, 12)
	s.expectRange(ids.SlotCount+10, ids.SlotCount+12)
}

func TestBacklogThatEndsInOtherSlotsEndsWithProgress(t *testing.T) {
	p := startPublisher(t, 0)
	p.publish(t, 20, 20)
	for _, request := range []stream.Request{{AcceptsAnnouncements: true}, {}} {
		endSeq := p.LastSeq()
		request.URL, request.Cursor, request.Slots = p.url, new(endSeq-10), &ids.SlotRange{First: int(endSeq + 1), Last: int(endSeq + 1)}
		s := subscribe(t, request)
		if request.AcceptsAnnouncements {
			select {
			case frame := <-s.frames:
				if expected := firehose.AppendProgress(nil, endSeq); !bytes.Equal(frame, expected) {
					t.Fatalf("received %q, expected %q", frame, expected)
				}
			case <-time.After(time.Minute):
				t.Fatalf("no frame has seq=%d", endSeq)
			}
		}
		p.publish(t, 1, 20)
		s.expectRange(endSeq+1, endSeq+1)
	}
}

// The stalled subscriber is far more behind than socket buffers and the log's tail hold.
func TestStalledSubscriberDelaysNoOtherAndLosesNothing(t *testing.T) {
	p := startPublisher(t, 0)
	stalled, live := subscribe(t, stream.Request{URL: p.url}), subscribe(t, stream.Request{URL: p.url})
	for round := range int64(100) {
		p.publish(t, 100, 5000)
		live.expectRange(round*100+1, round*100+100)
	}
	if subscribers := p.server.ListSubscribers(); len(subscribers) != 2 || max(subscribers[0].Lag, subscribers[1].Lag) < 1000 {
		t.Errorf("subscribers = %+v, expected two, one of them far behind", subscribers)
	}
	for round := range int64(110) { // It catches up while events keep arriving.
		p.publish(t, 10, 5000)
		stalled.expectRange(round*100+1, round*100+100)
	}
}

func TestSubscriberThatLeavesRetentionGetsAnError(t *testing.T) {
	p := startPublisher(t, 1<<20)
	s := subscribe(t, stream.Request{URL: p.url})
	for range 100 {
		p.publish(t, 100, 5000)
	}
	frame := <-s.frames
	for expected := int64(1); parseSeq(frame) == expected; expected++ {
		frame = <-s.frames
	}
	s.expectNotice(frame, "ConsumerTooSlow")
	s.expectEnd()
}

func TestFrameSizeLimit(t *testing.T) {
	p := startPublisher(t, 0)
	s := subscribe(t, stream.Request{URL: p.url})
	p.publish(t, 1, firehose.MaxFrameSize)
	p.publish(t, 1, firehose.MaxFrameSize+1)
	p.publish(t, 1, 100)
	s.expectRange(1, 1)
	s.expectRange(3, 3)
}

func TestMemberThatIsCutOffEndsItsStreams(t *testing.T) {
	p := startPublisher(t, 0)
	s := subscribe(t, stream.Request{URL: p.url})
	p.isCutOff.Store(true)
	s.expectEnd()
	refused := subscribe(t, stream.Request{URL: p.url})
	if !xrpc.HasErrorName(refused.err, "ServiceUnavailable") {
		t.Fatalf("subscription error = %v, expected ServiceUnavailable", refused.err)
	}
}

func TestBadRequestsGetHTTPErrors(t *testing.T) {
	p := startPublisher(t, 0)
	if err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: p.url}).Query(t.Context(), stream.NSID, nil, nil); !xrpc.HasErrorName(err, "UpgradeRequired") {
		t.Errorf("plain GET: error = %v, expected UpgradeRequired", err)
	}
	for _, params := range []map[string][]string{{"cursor": {"-1"}}, {"cursor": {"x"}}, {"cursor": {"9007199254740992"}}, {"slots": {"5-2"}}} {
		if s := subscribe(t, stream.Request{URL: p.url, Params: params}); !xrpc.HasErrorName(s.err, "InvalidRequest") {
			t.Errorf("%v: error = %v, expected InvalidRequest", params, s.err)
		}
	}
}

func TestCompressedSubscriptionDeliversTheSameFrames(t *testing.T) {
	p := startPublisher(t, 0)
	s := subscribe(t, stream.Request{URL: p.url, AcceptsCompression: true})
	var payload []byte
	for number := range uint64(10_000) {
		payload = binary.BigEndian.AppendUint64(payload, number)
	}
	if err := errors.Join(p.Append(eventlog.Event{Seq: 1, Payload: payload}), p.Commit()); err != nil {
		t.Fatal(err)
	}
	if frame := <-s.frames; !bytes.Equal(frame, payload) {
		t.Errorf("received %d bytes that differ from the %d published", len(frame), len(payload))
	}
}

func TestCursorThatWasNeverIssuedIsOutdated(t *testing.T) {
	p := startPublisher(t, 0)
	p.publish(t, 10, 20)
	if err := p.Append(eventlog.Event{Seq: 100, Payload: binary.BigEndian.AppendUint64([]byte{0}, 100)}); err != nil {
		t.Fatal(err)
	}
	p.publish(t, 1, 20)
	subscribe(t, stream.Request{URL: p.url, Cursor: new(int64(10))}).expectRange(100, 101)
	foreign := subscribe(t, stream.Request{URL: p.url, Cursor: new(int64(50))})
	foreign.expectNotice(<-foreign.frames, "OutdatedCursor")
	foreign.expectRange(100, 101)
}
