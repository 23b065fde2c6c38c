package stream

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// One TCP connection carries at most the kernel's send buffer in each round trip. A distant subscriber may therefore attach
// further connections, the lanes. A session with a backlog sends whole batches on them, and on its own connection a marker
// in place of each, so there is still one order and one cursor. See journal/decisions/stream-lanes.md.
const (
	// lanesParameter, set to true, asks for laneTokenHeader.
	lanesParameter  = "lanes"
	laneTokenHeader = "Mumble-Lane-Token"
	// A lane is a subscription with only these parameters. Each of its messages has the WebSocket frames of one batch.
	laneTokenParameter, laneIndexParameter = "laneToken", "laneIndex"
	// lanePrefix, followed by an index, is the marker. It is reserved in CBOR, so no frame starts with it.
	lanePrefix = 0xfd

	// MaxLanes is the number of lanes of one subscription.
	MaxLanes          = 6
	maxLaneBatchBytes = 1 << 20
	laneQueueLength   = 2
	// An idle lane is slow at first, so lanes take batches only after this many full ones in a row, and then until
	// laneHoldTime has passed without one.
	minBacklogBatches     = 8
	laneHoldTime          = 2 * time.Second
	laneKeepaliveInterval = standardIdleTimeout / 3
)

// laneSender has the lanes of one session.
type laneSender struct {
	token   string
	ctx     context.Context // Ends with the session.
	endRun  context.CancelFunc
	release func(byteCount int)

	mutex  sync.Mutex
	queues [MaxLanes]chan []byte // Nil unless that lane is attached. An index is never used twice.

	// These belong to the goroutine that sends events.
	fullBatchCount int
	activeUntil    time.Time
	nextIndex      int // MaxLanes stands for the session's own connection.
}

func (s *session) newLaneSender(ctx context.Context, endRun context.CancelFunc) *laneSender {
	return &laneSender{token: rand.Text(), ctx: ctx, endRun: endRun, release: func(byteCount int) { s.server.memory.Release(s.client, int64(byteCount)) }}
}

// observeBatch reports whether the lanes are in use.
func (l *laneSender) observeBatch(isFull bool, now time.Time) bool {
	if l.fullBatchCount++; !isFull {
		l.fullBatchCount = 0
	} else if l.fullBatchCount >= minBacklogBatches || now.Before(l.activeUntil) {
		l.activeUntil = now.Add(laneHoldTime)
	}
	return now.Before(l.activeUntil)
}

// trySendOnLane gives frames to the next lane with room, and returns their marker. It returns nil if it is the turn of the
// session's own connection, whose writes pace the session.
func (s *session) trySendOnLane(frames []byte) (marker []byte) {
	l := s.lanes
	if l == nil || !l.observeBatch(!s.isCaughtUp, time.Now()) || len(frames) > maxLaneBatchBytes {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.nextIndex < MaxLanes && l.ctx.Err() == nil; l.nextIndex++ {
		queue, sizeBytes := l.queues[l.nextIndex], maxWebSocketHeaderBytes+len(frames)
		if queue == nil || len(queue) == cap(queue) {
			continue
		}
		message := appendWebSocketFrame(AllocateFrame(sizeBytes)[:0], ws.OpBinary, true, frames)
		if !s.server.memory.TryAcquire(s.client, int64(len(message))) {
			break
		}
		queue <- message
		l.nextIndex++
		return appendWebSocketFrame(nil, ws.OpBinary, true, []byte{lanePrefix, byte(l.nextIndex - 1)})
	}
	l.nextIndex = 0
	return nil
}

// attach returns nil if the lane is taken or the session has ended. Otherwise detach must follow.
func (l *laneSender) attach(index int) chan []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues[index] != nil || l.ctx.Err() != nil {
		return nil
	}
	l.queues[index] = make(chan []byte, laneQueueLength)
	return l.queues[index]
}

// detach ends the session, whose subscriber may be waiting for a batch of that lane.
func (l *laneSender) detach(queue chan []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.endRun(); len(queue) > 0; {
		l.release(len(<-queue))
	}
}

// serveLane handles a request with laneTokenParameter until its session ends.
func (s *Server) serveLane(w http.ResponseWriter, r *http.Request) error {
	index, err := xrpc.ParseInteger(laneIndexParameter, r.URL.Query().Get(laneIndexParameter), 0, 0, MaxLanes-1)
	if err != nil {
		return err
	}
	release, err := s.admitClient(r, noCursor)
	if err != nil {
		return err
	}
	defer release()
	s.mutex.Lock()
	lanes := s.lanes[r.URL.Query().Get(laneTokenParameter)]
	s.mutex.Unlock()
	if lanes == nil {
		return xrpc.InvalidRequest("%s is not that of an open subscription of this process", laneTokenParameter)
	}
	conn, _, _, err := ws.HTTPUpgrader{Header: w.Header()}.Upgrade(r, w)
	if conn != nil {
		defer conn.Close()
	}
	if err != nil {
		return nil // The upgrader has answered.
	}
	if queue := lanes.attach(int(index)); queue != nil {
		selectCubic(conn)
		lanes.runLane(conn, queue)
	}
	return nil
}

func (l *laneSender) runLane(conn net.Conn, queue chan []byte) {
	var reader sync.WaitGroup
	defer reader.Wait()
	defer l.detach(queue)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	reader.Go(func() {
		_, _ = io.Copy(io.Discard, conn)
		l.endRun()
	})
	keepalives := time.Tick(laneKeepaliveInterval)
	for err := error(nil); err == nil; {
		select {
		case <-l.ctx.Done():
			return
		case <-keepalives:
			err = writeFrames(conn, ws.CompiledPong)
		case message := <-queue:
			err = writeFrames(conn, message)
			l.release(len(message))
			RecycleFrame(message)
		}
	}
}
