package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// Lanes are opened once a connection has carried minWindowBytes in each round trip of a laneSampleInterval, while the
	// subscriber mostly waited for it. Linux stops at two to three times that by default.
	minWindowBytes     = 1 << 20
	laneSampleInterval = time.Second / 2
	// A proxy can send a lane to another member, which refuses it.
	maxLaneAttempts = 8
	laneRetryDelay  = 100 * time.Millisecond
	// laneBatchTimeout is how long a batch may follow its marker.
	laneBatchTimeout = 10 * time.Second
)

// laneReceiver has the lanes of one subscription. Its methods belong to the goroutine that reads that.
type laneReceiver struct {
	request   Request
	network   *netclient.Client
	member    string
	token     string
	roundTrip time.Duration

	sampledAt time.Time
	byteCount int           // Since sampledAt.
	busyTime  time.Duration // In the handler, since then.

	tasks   sync.WaitGroup
	queues  []chan []byte // Empty until the lanes are opened. The end of a lane closes its queue.
	pending bytes.Reader  // The unread frames of the current batch.
	batch   []byte
}

// observeBatch takes what the handler has just been given. It accepts a nil receiver.
func (l *laneReceiver) observeBatch(ctx context.Context, byteCount int, startedAt time.Time) {
	if l == nil || len(l.queues) > 0 {
		return
	}
	now := time.Now()
	l.byteCount, l.busyTime = l.byteCount+byteCount, l.busyTime+now.Sub(startedAt)
	elapsed := now.Sub(l.sampledAt)
	if elapsed < laneSampleInterval {
		return
	}
	isWindowLimited := float64(l.byteCount)*l.roundTrip.Seconds() >= minWindowBytes*elapsed.Seconds() && l.busyTime < elapsed/2
	if l.sampledAt, l.byteCount, l.busyTime = now, 0, 0; !isWindowLimited || !l.request.Lanes.TryAcquire(l.request.URL, MaxLanes) {
		return
	}
	for index := range MaxLanes {
		queue := make(chan []byte, laneQueueLength)
		l.queues = append(l.queues, queue)
		l.tasks.Go(func() {
			defer l.request.Lanes.Release(l.request.URL, 1)
			defer close(queue)
			l.runLane(ctx, index, queue)
		})
	}
}

// wait follows the end of the context of observeBatch. It accepts a nil receiver.
func (l *laneReceiver) wait() {
	if l != nil {
		l.tasks.Wait()
	}
}

// runLane reads ahead, because the kernel enlarges the window of a connection only as far as it is read.
func (l *laneReceiver) runLane(ctx context.Context, index int, queue chan<- []byte) {
	request := Request{URL: l.request.URL, Params: url.Values{laneTokenParameter: {l.token}, laneIndexParameter: {strconv.Itoa(index)}}}
	lane, err := connect(ctx, l.network, request, l.member)
	for attempt := 1; err != nil && attempt < maxLaneAttempts && syncutil.Sleep(ctx, laneRetryDelay, nil) == nil; attempt++ {
		lane, err = connect(ctx, l.network, request, l.member)
	}
	if err != nil {
		return
	}
	defer lane.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = lane.conn.Close() })()
	for lane.source.timeout = standardIdleTimeout; ; {
		batch, err := lane.readMessage()
		if err != nil || len(batch) > maxLaneBatchBytes {
			return
		}
		if batch != nil {
			select {
			case queue <- batch:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (l *laneReceiver) isMarker(message []byte) bool {
	return l != nil && len(message) == 2 && message[0] == lanePrefix
}

func (l *laneReceiver) hasFrames() bool { return l != nil && l.pending.Len() > 0 }

// waitForBatch makes the batch of a marker the current one.
func (l *laneReceiver) waitForBatch(marker []byte) error {
	index := int(marker[1])
	if index >= len(l.queues) {
		return fmt.Errorf("the stream continues on lane %d, but %d are open", index, len(l.queues))
	}
	ctx, cancel := activetime.WithTimeout(context.Background(), laneBatchTimeout) // The end of the subscription closes the queue.
	defer cancel()
	RecycleFrame(l.batch)
	select {
	case l.batch = <-l.queues[index]:
	case <-ctx.Done():
		l.batch = nil
	}
	if l.pending.Reset(l.batch); l.batch == nil {
		return fmt.Errorf("lane %d has ended, or has not delivered its batch within %s", index, laneBatchTimeout)
	}
	return nil
}

// readMessage returns the next message of the current batch.
func (l *laneReceiver) readMessage() ([]byte, error) {
	header, err := ws.ReadHeader(&l.pending)
	if err != nil || header.OpCode != ws.OpBinary || !header.Fin || header.Masked || header.Length > int64(l.pending.Len()) {
		return nil, errors.New("a lane's batch is malformed: expected whole, unmasked binary frames")
	}
	message := AllocateFrame(int(header.Length))
	_, err = io.ReadFull(&l.pending, message)
	return message, err
}
