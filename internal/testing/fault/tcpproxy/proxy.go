// Package tcpproxy forwards TCP connections, and can delay or suspend them.
//
// A suspended connection stays open and loses nothing, as in a network partition that heals before TCP gives up.
// Each connection has four goroutines, which end with it or with Serve.
package tcpproxy

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxQueuedChunks bounds the data in flight in one direction of a connection.
	maxQueuedChunks = 128
	pollInterval    = 5 * time.Millisecond
)

// Connection identifies an accepted connection.
type Connection struct {
	ClientPort int
	Accepted   time.Time
}

// Condition is what happens to data in both directions of a connection.
type Condition struct {
	Suspended bool
	Delay     time.Duration
}

// Proxy forwards every connection to one address.
type Proxy struct {
	Backend string
	// GetCondition is called concurrently, for every chunk of data, and repeatedly while that is suspended.
	GetCondition func(Connection) Condition
}

// Serve forwards the listener's connections until ctx ends, and then closes the listener and all of them.
func (p Proxy) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() { p.forward(ctx, client) })
	}
}

func (p Proxy) forward(ctx context.Context, client net.Conn) {
	defer client.Close()
	connection := Connection{ClientPort: client.RemoteAddr().(*net.TCPAddr).Port, Accepted: time.Now()}
	backend, err := new(net.Dialer).DialContext(ctx, "tcp", p.Backend)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _, _ = client.Close(), backend.Close() })

	var directions sync.WaitGroup
	for _, ends := range [][2]net.Conn{{client, backend}, {backend, client}} {
		queue := make(chan chunk, maxQueuedChunks)
		directions.Go(func() { readChunks(ctx, ends[0], queue) })
		directions.Go(func() {
			p.writeChunks(ctx, connection, queue, ends[1])
			cancel()
		})
	}
	directions.Wait()
}

// chunk is data and the time at which it was read. A chunk without data is the end of the stream, which is delayed
// and suspended like the rest.
type chunk struct {
	data     []byte
	received time.Time
}

func readChunks(ctx context.Context, source net.Conn, queue chan<- chunk) {
	buffer := make([]byte, chunkBytes)
	for {
		byteCount, _ := source.Read(buffer) // A TCP read returns either data or an error.
		select {
		case queue <- chunk{data: append([]byte(nil), buffer[:byteCount]...), received: time.Now()}:
		case <-ctx.Done():
			return
		}
		if byteCount == 0 {
			return
		}
	}
}

func (p Proxy) writeChunks(ctx context.Context, connection Connection, queue <-chan chunk, destination net.Conn) {
	for {
		var next chunk
		select {
		case next = <-queue:
		case <-ctx.Done():
			return
		}
		condition := p.GetCondition(connection)
		for ; condition.Suspended && ctx.Err() == nil; condition = p.GetCondition(connection) {
			time.Sleep(pollInterval)
		}
		select {
		case <-time.After(time.Until(next.received.Add(condition.Delay))):
		case <-ctx.Done():
			return
		}
		if _, err := destination.Write(next.data); err != nil || len(next.data) == 0 {
			return
		}
	}
}
