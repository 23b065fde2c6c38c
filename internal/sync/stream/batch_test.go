package stream

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
)

// pipeServer runs the sessions of a Server over pipes.
type pipeServer struct {
	*Server
	t        *testing.T
	frames   [][]byte // frames[i] has the sequence number i+1.
	sessions sync.WaitGroup
}

func newPipeServer(t *testing.T, memoryBytes int64, frameSizes ...int) *pipeServer {
	log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log", TailBytes: 1 << 20, SegmentBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	node := &daemon.Node{Metrics: prometheus.NewRegistry(), Memory: scheduler.NewBudget(memoryBytes)}
	p := &pipeServer{t: t, Server: NewServer(node, Config{Log: log, ExtractFrame: func(payload []byte) []byte { return payload[1:] }})}
	t.Cleanup(func() {
		p.sessions.Wait()
		if usedBytes := node.Memory.Used(); log.Close() != nil || usedBytes != 0 {
			t.Errorf("%d bytes of the budget are still used, or the log did not close", usedBytes)
		}
	})
	random := rand.NewChaCha8([32]byte{})
	for index, sizeBytes := range frameSizes {
		payload := make([]byte, 1+sizeBytes)
		_, _ = random.Read(payload)
		if p.frames = append(p.frames, payload[1:]); log.Append(eventlog.Event{Seq: int64(index + 1), Payload: payload}) != nil || log.Commit() != nil {
			t.Fatal("the log has failed")
		}
	}
	return p
}

// subscribe starts at cursor 0.
func (p *pipeServer) subscribe() net.Conn {
	client, server := net.Pipe()
	subscription := &session{server: p.Server, slots: ids.AllSlots}
	p.sessions.Go(func() {
		subscription.run(p.t.Context(), serializedConn{server, make(chan struct{}, 1)}, Window{LastSeq: int64(len(p.frames))})
	})
	return client
}

func TestFramesAreIntactWithAnyMemoryBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sizes := []int{1, 125, 126, 65535, 65536, unreservedBytes - maxWebSocketHeaderBytes, unreservedBytes}
	for range 200 {
		sizes = append(sizes, 1+random.IntN(1<<(1+random.IntN(20))))
	}
	for _, memoryBytes := range []int64{0, 2 * maxWriteBytes, 4 * maxWriteBytes, 1 << 30} {
		p := newPipeServer(t, memoryBytes, sizes...)
		client := newSubscription(p.subscribe(), nil, standardIdleTimeout)
		for index := 0; index < len(sizes); {
			frame, err := client.readFrame()
			if err != nil || frame != nil && !bytes.Equal(frame, p.frames[index]) {
				t.Fatalf("budget=%d: frame %d has %d bytes that differ from the %d published, error = %v", memoryBytes, index, len(frame), sizes[index], err)
			}
			if frame != nil {
				index++
			}
		}
	}
}

func TestStalledSubscribersStayWithinTheMemoryBudget(t *testing.T) {
	const subscriberCount, memoryBytes = 200, 8 << 20
	measureHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second one empties the pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for _, frameBytes := range []int{3000, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			sizes := make([]int, 4<<20/frameBytes)
			for index := range sizes {
				sizes[index] = frameBytes
			}
			p := newPipeServer(t, memoryBytes, sizes...)
			initialBytes := measureHeap()
			for range subscriberCount {
				p.subscribe()
			}
			synctest.Wait()
			if growth, limit := measureHeap()-initialBytes, memoryBytes+subscriberCount*unreservedBytes; growth > limit {
				t.Errorf("frames of %d bytes: the heap grew by %d bytes, expected at most %d", frameBytes, growth, limit)
			}
		})
	}
}
