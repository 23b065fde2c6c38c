package stalecommits

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	cbg "github.com/whyrusleeping/cbor-gen"
)

// Stream is a relay that verifies nothing. Views under test name it with --relay.
type Stream struct {
	mutex    sync.Mutex
	frames   [][]byte      // The frame at index i has sequence number i+1.
	appended chan struct{} // Closed and replaced when frames grows.
}

// NewStream returns a stream without events.
func NewStream() *Stream { return &Stream{appended: make(chan struct{})} }

// publishCommit sends a #commit, or a #sync if parent is nil.
func (s *Stream) publishCommit(next, parent *commit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seq := int64(len(s.frames) + 1)
	frameType, event := "#sync", cbg.CBORMarshaler(next.buildSyncEvent(seq))
	if parent != nil {
		frameType, event = "#commit", next.buildCommitEvent(seq, parent)
	}
	payload := bytes.NewBuffer(requireValue(atdata.MarshalCBOR(map[string]any{"op": int64(1), "t": frameType})))
	requireSuccess(event.MarshalCBOR(payload))
	s.frames = append(s.frames, ws.MustCompileFrame(ws.NewBinaryFrame(payload.Bytes())))
	close(s.appended)
	s.appended = make(chan struct{})
}

func (s *Stream) listFramesAfter(cursor uint64) ([][]byte, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.frames[min(cursor, uint64(len(s.frames))):], s.appended
}

func (s *Stream) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/xrpc/com.atproto.sync.subscribeRepos" {
		http.NotFound(writer, request)
		return
	}
	cursor, _ := strconv.ParseUint(request.FormValue("cursor"), 10, 64) // Without a cursor, the stream starts at 0.
	connection, _, _, err := ws.UpgradeHTTP(request, writer)
	if err != nil {
		return
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(request.Context())
	go func() {
		defer cancel()
		for {
			messages, err := wsutil.ReadClientMessage(connection, nil)
			if err != nil || messages[0].OpCode != ws.OpPing {
				return
			}
			// One Write for each frame keeps the two writers from interleaving. If it fails, so does the next read.
			_, _ = connection.Write(ws.MustCompileFrame(ws.NewPongFrame(messages[0].Payload)))
		}
	}()
	for ctx.Err() == nil {
		frames, appended := s.listFramesAfter(cursor)
		if _, err := connection.Write(bytes.Join(frames, nil)); err != nil {
			return
		}
		cursor += uint64(len(frames))
		select {
		case <-appended:
		case <-ctx.Done():
		}
	}
}
