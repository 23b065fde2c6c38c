package multiplex

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication/transport"
)

const (
	readBufferBytes = 64 << 10
	// maxIdleDuration is how long a connection without requests stays open.
	maxIdleDuration = time.Minute
)

var (
	// ErrNotHandled means that the server has not called its handler, and will not.
	ErrNotHandled = errors.New("the request has not reached a handler")
	errNoResponse = errors.New("the handler or the connection has ended without a response")
	errIdle       = errors.New("the connection is idle")
)

// Client is the sending end of one connection.
type Client struct {
	conn   net.Conn
	writer *frameWriter

	mutex   sync.Mutex
	lastID  int64
	pending map[int64]chan<- result // Nil once the connection has ended.
}

type result struct {
	Response
	err error
}

// NewClient returns a Client that works while Run runs.
func NewClient(conn net.Conn) *Client {
	return &Client{conn: conn, writer: newFrameWriter(), pending: make(map[int64]chan<- result)}
}

// Run closes the connection when it fails, when it has long been idle, or when ctx ends. It sends a ping at every
// pingInterval, so that a read timeout of the connection detects a silent server.
func (c *Client) Run(ctx context.Context, pingInterval time.Duration) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(c.readResponses)
	tasks.Go(func() error { return c.writer.run(ctx, c.conn) })
	tasks.Go(func() error { return c.sendPings(ctx, pingInterval) })
	<-ctx.Done()
	c.mutex.Lock()
	for _, results := range c.pending {
		results <- result{err: errNoResponse}
	}
	c.pending = nil
	c.mutex.Unlock()
	_ = c.conn.Close() // The error of the tasks says more.
	return tasks.Wait()
}

func (c *Client) sendPings(ctx context.Context, interval time.Duration) error {
	for previousID, usedAt, ticks := int64(0), time.Now(), time.Tick(interval); ; c.writer.addControlFrame(kindPing, 0) {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		c.mutex.Lock()
		if c.lastID != previousID || len(c.pending) > 0 {
			previousID, usedAt = c.lastID, time.Now()
		}
		isIdle := time.Since(usedAt) > maxIdleDuration
		if isIdle {
			c.pending = nil
		}
		if c.mutex.Unlock(); isIdle {
			return errIdle
		}
	}
}

func (c *Client) readResponses() error {
	for input := bufio.NewReaderSize(c.conn, readBufferBytes); ; {
		frame, err := transport.ReadFrame(input, nil)
		if err != nil {
			return err
		}
		var received result
		switch reader := newFrameReader(frame); reader.kind {
		case kindResponse:
			if received.Response, err = reader.readResponse(); err != nil {
				return err
			}
			c.deliver(reader.id, received)
		case kindAbort:
			c.deliver(reader.id, result{err: errNoResponse})
		case kindRefusal:
			c.deliver(reader.id, result{err: ErrNotHandled})
		case kindPing:
		default:
			return fmt.Errorf("a server has sent a frame of kind %d", reader.kind)
		}
	}
}

func (c *Client) deliver(id int64, received result) {
	c.mutex.Lock()
	results := c.pending[id]
	delete(c.pending, id)
	if c.mutex.Unlock(); results != nil {
		results <- received
	}
}

// CountPending returns the number of requests that the server has not answered, canceled ones included.
func (c *Client) CountPending() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending)
}

// clientCheckInterval is how soon the server learns that the client of a waiting request has left, which the context of a frequent
// method does not show. It exceeds the time of an ordinary write, which so costs no system call.
const clientCheckInterval = 200 * time.Millisecond

// Post sends r with body, and waits for the response until the client of r leaves or routeCtx ends. After an error other than
// ErrNotHandled, the handler may have run.
func (c *Client) Post(routeCtx context.Context, r *http.Request, body []byte) (Response, error) {
	results := make(chan result, 1)
	c.mutex.Lock()
	c.lastID++
	id, isOpen := c.lastID, c.pending != nil && routeCtx.Err() == nil
	if isOpen {
		c.pending[id] = results
	}
	if c.mutex.Unlock(); !isOpen {
		return Response{}, ErrNotHandled
	}
	c.writer.addFrame(func(dst []byte) []byte { return appendRequest(dst, id, r, body) })
	checks := time.NewTicker(clientCheckInterval)
	defer checks.Stop()
	for isAwaited := true; isAwaited; {
		select {
		case received := <-results:
			return received.Response, received.err
		case <-checks.C:
			isAwaited = !daemon.HasClientDisconnected(r.Context())
		case <-r.Context().Done():
			isAwaited = false
		case <-routeCtx.Done():
			isAwaited = false
		}
	}
	c.writer.addControlFrame(kindCancel, id)
	return Response{}, context.Canceled
}
