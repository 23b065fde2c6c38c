package reposync

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// A response may keep us waiting for stallTimeout, and earns that time back at
	// minResponseBytesPerSecond. So a large download has no deadline, and a trickle is cut off.
	stallTimeout              = 10 * time.Second
	minResponseBytesPerSecond = 16 << 10
)

var errStalled = fmt.Errorf("the host sent less than %d bytes/s for %s", minResponseBytesPerSecond, stallTimeout)

// meteredTransport ends responses that stall, counts their bytes, and frees the caller's processor
// while it waits for the network. One goroutine uses it at a time.
type meteredTransport struct {
	base        http.RoundTripper
	byteCount   prometheus.Counter
	sharedCount *atomic.Int64 // If set, it counts the bytes too.
	// acquireProcessor, if set, renews the ticket that the calling goroutine holds.
	acquireProcessor func() scheduler.Ticket
	ticket           scheduler.Ticket
	rateLimit        rateLimit // Of the last response.
}

// newMeteredClient returns a client whose requests go through transport.
func (e *core) newMeteredClient(transport *meteredTransport) *http.Client {
	client := *e.network.HTTP()
	transport.base, client.Transport = client.Transport, transport
	return &client
}

// withoutProcessor calls wait, which blocks without using a processor.
func (t *meteredTransport) withoutProcessor(wait func()) {
	t.ticket.Release()
	wait()
	if t.acquireProcessor != nil {
		t.ticket = t.acquireProcessor()
	}
}

// RoundTrip implements http.RoundTripper.
func (t *meteredTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := &meteredBody{transport: t, cancel: cancel, allowance: stallTimeout}
	body.timer = activetime.NewTimer(func() { cancel(errStalled) })
	body.timer.Reset(stallTimeout)
	t.withoutProcessor(func() {
		request = request.Clone(ctx)
		netclient.MarkRepeatable(request) // The engine only reads from hosts.
		response, err = t.base.RoundTrip(request)
		body.timer.Stop()
	})
	if err != nil {
		cancel(nil)
		return nil, err
	}
	t.rateLimit = parseRateLimit(response.Header, time.Now())
	body.ReadCloser, response.Body = response.Body, body
	return response, nil
}

type meteredBody struct {
	io.ReadCloser
	transport *meteredTransport
	cancel    context.CancelCauseFunc
	timer     *activetime.Timer
	allowance time.Duration
}

func (b *meteredBody) Read(buffer []byte) (count int, err error) {
	const maxCountedBytes = 32 << 10
	if b.transport.sharedCount != nil { // A read of a chunked body returns only once it has filled the buffer.
		buffer = buffer[:min(len(buffer), maxCountedBytes)]
	}
	b.transport.withoutProcessor(func() {
		startedAt := time.Now()
		b.timer.Reset(b.allowance)
		count, err = b.ReadCloser.Read(buffer)
		b.timer.Stop()
		earned := time.Duration(count) * time.Second / minResponseBytesPerSecond
		if waitTime := time.Since(startedAt); waitTime < b.allowance { // Otherwise this process was paused, or the read has failed.
			b.allowance = min(stallTimeout, b.allowance-waitTime+earned)
		}
	})
	b.transport.byteCount.Add(float64(count))
	if b.transport.sharedCount != nil {
		b.transport.sharedCount.Add(int64(count))
	}
	return count, err
}

func (b *meteredBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
