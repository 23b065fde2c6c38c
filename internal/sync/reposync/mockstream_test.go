package reposync

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/stream"
)

// mockStream serves subscribeRepos from frames in memory, as a standard peer unless HasExtensions is set.
type mockStream struct {
	mu            sync.Mutex
	frames        [][]byte // frames[i] has the sequence number i+1.
	trimmedSeq    int64
	expiringSeq   int64
	hasExtensions bool
	announces     bool // It sends announcements.
	// alterFetched, if set, replaces each frame that getFrames returns. It runs without the mutex.
	alterFetched func(frame []byte) []byte
	isDown       bool
	resetCount   int // Changing it closes all connections.
	changed      chan struct{}
	cursors      []string // Of every subscription so far.
	stalledCount int      // This many of the first subscriptions get no more events.
	openCount    int
	sentBytes    atomic.Int64
}

// update calls change with the lock held, and wakes the subscribers.
func (s *mockStream) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *mockStream) publish(events ...firehose.Event) {
	for _, event := range events {
		s.publishFrame(event.Append(nil))
	}
}

// publishFrame renumbers frame, unless it is too malformed for that.
func (s *mockStream) publishFrame(frame []byte) {
	s.update(func() {
		if renumbered, err := firehose.AppendWithSeq(nil, frame, int64(len(s.frames)+1)); err == nil {
			frame = renumbered
		}
		s.frames = append(s.frames, frame)
	})
}

func (s *mockStream) setDown(isDown bool) {
	s.update(func() { s.isDown, s.resetCount = isDown, s.resetCount+1 })
}

func (s *mockStream) getLastSeq() (seq int64) {
	s.update(func() { seq = int64(len(s.frames)) })
	return seq
}

func (s *mockStream) checkSubscribed() (err error) {
	s.update(func() {
		if s.openCount == 0 {
			err = fmt.Errorf("no subscription is open after %d attempts", len(s.cursors))
		}
	})
	return err
}

func (s *mockStream) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var notice firehose.Event
	var resetCount, index int
	var isDown bool
	header := http.Header{}
	cursor, err := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
	s.update(func() {
		index = len(s.cursors)
		isDown, resetCount, s.cursors = s.isDown, s.resetCount, append(s.cursors, r.FormValue("cursor"))
		if s.hasExtensions {
			header.Set("Mumble-Stream-Window", stream.Window{TrimmedSeq: s.trimmedSeq, LastSeq: int64(len(s.frames))}.String())
		}
		switch {
		case err != nil:
			cursor = int64(len(s.frames))
		case cursor > int64(len(s.frames)):
			notice = &firehose.Error{Name: "FutureCursor"}
		case cursor < s.trimmedSeq:
			notice, cursor = &firehose.Info{Name: "OutdatedCursor"}, s.trimmedSeq
		}
	})
	if isDown {
		http.Error(w, "down", http.StatusServiceUnavailable)
		return
	}
	conn, _, _, err := ws.HTTPUpgrader{Header: header}.Upgrade(r, w)
	if err != nil {
		return
	}
	defer conn.Close()
	if notice != nil {
		_ = ws.WriteFrame(conn, ws.NewBinaryFrame(notice.Append(nil)))
		if _, isError := notice.(*firehose.Error); isError {
			return
		}
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _ = io.Copy(io.Discard, conn)
	}()
	s.update(func() { s.openCount++ })
	defer s.update(func() { s.openCount-- })
	s.sendFrames(bufio.NewWriterSize(conn, 256<<10), cursor, resetCount, index, closed)
}

func (s *mockStream) sendFrames(output *bufio.Writer, cursor int64, resetCount, index int, closed <-chan struct{}) {
	for {
		s.mu.Lock()
		if s.resetCount != resetCount {
			s.mu.Unlock()
			return
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		frames, changed := s.frames[cursor:], s.changed
		if index < s.stalledCount {
			frames = nil
			_, _ = output.Write(ws.CompiledPong)
		}
		announces := s.announces
		var keepalive <-chan time.Time
		if s.hasExtensions {
			keepalive = time.After(env.TickInterval)
		}
		s.mu.Unlock()
		for _, frame := range frames {
			if announces {
				frame = stream.Announce(frame, time.Now())
			}
			s.sentBytes.Add(int64(len(frame)))
			_ = ws.WriteFrame(output, ws.NewBinaryFrame(frame))
		}
		if cursor += int64(len(frames)); output.Flush() != nil {
			return
		}
		select {
		case <-changed:
		case <-keepalive:
			_, _ = output.Write(ws.CompiledPong)
		case <-closed:
			return
		}
	}
}

// mockRelay is a relay that publishes only what the test gives it.
type mockRelay struct {
	mockStream
	url             string
	hosts           []map[string]any     // The answer of listHosts.
	stateAgeSeconds *int64               // Optional.
	serveMembers    xrpc.HandlerFunc     // Optional.
	fetchDelay      atomic.Int64         // The time.Duration that each getFrames waits.
	failsFetch      func(seq int64) bool // Optional. A getFrames request for such a frame gets 502. It runs with the mutex.
}

func newMockRelay() (*mockRelay, http.Handler) {
	relay := &mockRelay{}
	routes := http.NewServeMux()
	routes.Handle("/", &relay.mockStream)
	routes.HandleFunc("/xrpc/com.atproto.sync.listHosts", func(w http.ResponseWriter, _ *http.Request) {
		relay.update(func() {
			_ = xrpc.WriteJSON(w, map[string]any{"hosts": relay.hosts, "stateAgeSeconds": relay.stateAgeSeconds})
		})
	})
	routes.HandleFunc(xrpc.PathPrefix+hostmembers.NSID, func(w http.ResponseWriter, r *http.Request) {
		if relay.serveMembers == nil || relay.serveMembers(w, r) != nil {
			http.NotFound(w, r)
		}
	})
	routes.HandleFunc(xrpc.PathPrefix+stream.MethodGetFrames, func(w http.ResponseWriter, r *http.Request) {
		var input stream.FrameRequest
		_ = xrpc.ReadJSON(r, 1<<20, &input)
		time.Sleep(time.Duration(relay.fetchDelay.Load()))
		relay.mu.Lock()
		frames, alter, trimmedSeq := relay.frames, relay.alterFetched, relay.trimmedSeq
		w.Header().Set(stream.ExpiringSeqHeader, strconv.FormatInt(relay.expiringSeq, 10))
		hasFailed := relay.failsFetch != nil && slices.ContainsFunc(input.Seqs, relay.failsFetch)
		if relay.mu.Unlock(); hasFailed {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		for index, seq := range input.Seqs {
			var frame []byte
			if seq > trimmedSeq {
				frame = frames[seq-1]
			}
			if frame != nil && alter != nil {
				frame = alter(frame)
			}
			frame = input.SelectMessage(index, frame)
			relay.sentBytes.Add(int64(len(frame)))
			_, _ = w.Write(append(binary.AppendUvarint(nil, uint64(len(frame))), frame...))
		}
	})
	return relay, routes
}

func startMockRelay(t testing.TB) *mockRelay {
	relay, routes := newMockRelay()
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	relay.url = server.URL
	return relay
}
