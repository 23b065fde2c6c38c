package stream_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/pipetest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	distantRoundTrip   = 500 * time.Millisecond
	distantPacketBytes = 64 << 10
	distantWindowBytes = 24 * distantPacketBytes
	distantFrameBytes  = 4 << 10
	distantFrameCount  = 16 << 10
	// singleConnectionTime is what one connection needs for the backlog.
	singleConnectionTime = distantFrameCount * distantFrameBytes / distantWindowBytes * distantRoundTrip
)

var (
	errBacklogReceived = errors.New("the whole backlog has arrived")
	errUnexpectedFrame = errors.New("unexpected frame")
)

// distantPublisher has a backlog, behind connections that each carry distantWindowBytes in a round trip.
type distantPublisher struct {
	publisher
	memory, lanes *scheduler.Budget
	network       *netclient.Client
	refusesLanes  bool

	mutex sync.Mutex
	conns []net.Conn // The server's ends.
}

func runWithDistantPublisher(t *testing.T, test func(*testing.T, *distantPublisher)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log"})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		p := &distantPublisher{publisher: publisher{Log: log}, memory: scheduler.NewBudget(daemon.DefaultBufferBytes), lanes: scheduler.NewBudget(2 * stream.MaxLanes)}
		p.publish(t, distantFrameCount, distantFrameBytes)
		node := &daemon.Node{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), Now: time.Now, Memory: p.memory}
		p.server = stream.NewServer(node, stream.Config{Log: log})
		listener, server := pipetest.NewListener(), &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if p.refusesLanes && r.FormValue("cursor") == "" || p.server.Serve(w, r) != nil {
				w.WriteHeader(http.StatusBadRequest)
			}
		})}
		go func() { _ = server.Serve(listener) }()
		p.network = netclient.New(netclient.Config{AllowPrivateNetwork: true, Dial: func(context.Context, string, string) (net.Conn, error) { return p.dial(listener), nil }})
		test(t, p)
		p.network.Close()
		_ = server.Close()
		time.Sleep(time.Minute)
		if p.memory.Used() > 0 || p.lanes.Used() > 0 || len(p.server.ListSubscribers()) > 0 {
			t.Errorf("%d bytes, %d lanes and %d subscriptions are still held", p.memory.Used(), p.lanes.Used(), len(p.server.ListSubscribers()))
		}
	})
}

func (p *distantPublisher) dial(listener *pipetest.Listener) net.Conn {
	client, link := net.Pipe()
	server := listener.Dial()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns = append(p.conns, server)
	go copyInWindows(server, link)
	go copyInWindows(link, server)
	return client
}

func (p *distantPublisher) listConnections() []net.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conns
}

func copyInWindows(destination, source net.Conn) {
	type packet struct {
		data      []byte
		arrivesAt time.Time
	}
	packets, window := make(chan packet, 1024), scheduler.NewBudget(2*distantWindowBytes) // One tenant gets half.
	go func() {
		defer close(packets)
		for buffer := make([]byte, distantPacketBytes); ; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			_ = window.Acquire(context.Background(), "", int64(byteCount))
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(distantRoundTrip)}
		}
	}()
	defer destination.Close()
	for next := range packets {
		time.Sleep(time.Until(next.arrivesAt))
		_, _ = destination.Write(next.data) // After a failure, the other direction closes source.
		window.Release("", int64(len(next.data)))
	}
}

// readBacklog checks the order of the frames after cursor, and returns the last seq. afterBatch may be nil.
func (p *distantPublisher) readBacklog(cursor int64, afterBatch func(lastSeq int64)) (lastSeq int64, err error) {
	lastSeq = cursor
	err = stream.Subscribe(context.Background(), p.network, stream.Request{URL: "http://localhost:1000", Cursor: &cursor, Lanes: p.lanes}, func(frames [][]byte) error {
		for _, frame := range frames {
			if lastSeq++; parseSeq(frame) != lastSeq || len(frame) != distantFrameBytes {
				return fmt.Errorf("%w: seq=%d of %d bytes, expected seq=%d", errUnexpectedFrame, parseSeq(frame), len(frame), lastSeq)
			}
		}
		if afterBatch != nil {
			afterBatch(lastSeq)
		}
		if lastSeq == distantFrameCount {
			return errBacklogReceived
		}
		return nil
	})
	return lastSeq, err
}

func (p *distantPublisher) expectBacklog(t *testing.T, cursor int64, afterBatch func(int64)) {
	t.Helper()
	if _, err := p.readBacklog(cursor, afterBatch); !errors.Is(err, errBacklogReceived) {
		t.Errorf("Subscribe() error = %v", err)
	}
}

func TestDistantBacklogIsNotLimitedByOneWindow(t *testing.T) {
	runWithDistantPublisher(t, func(t *testing.T, p *distantPublisher) {
		startedAt := time.Now()
		if p.expectBacklog(t, 0, nil); time.Since(startedAt) > singleConnectionTime/2 {
			t.Errorf("the backlog took %s of virtual time, expected at most half of %s", time.Since(startedAt), singleConnectionTime)
		}
	})
}

func TestSlowSubscriberOpensNoLane(t *testing.T) {
	runWithDistantPublisher(t, func(t *testing.T, p *distantPublisher) {
		previousSeq := int64(0)
		p.expectBacklog(t, 0, func(lastSeq int64) {
			time.Sleep(time.Duration(lastSeq-previousSeq) * singleConnectionTime / distantFrameCount)
			previousSeq = lastSeq
		})
		if count := len(p.listConnections()); count != 1 {
			t.Errorf("%d connections were opened, expected 1", count)
		}
	})
}

func TestStreamContinuesIfItsLanesAreRefused(t *testing.T) {
	runWithDistantPublisher(t, func(t *testing.T, p *distantPublisher) {
		p.refusesLanes = true
		p.expectBacklog(t, 0, nil)
	})
}

func TestBrokenLaneEndsTheStreamWithoutAGap(t *testing.T) {
	runWithDistantPublisher(t, func(t *testing.T, p *distantPublisher) {
		lastSeq, err := p.readBacklog(0, func(lastSeq int64) {
			if lastSeq > distantFrameCount/3 {
				_ = p.listConnections()[2].Close()
			}
		})
		if lastSeq == distantFrameCount || errors.Is(err, errUnexpectedFrame) {
			t.Fatalf("Subscribe() error = %v, expected the failure of a lane", err)
		}
		p.expectBacklog(t, lastSeq, nil)
	})
}
