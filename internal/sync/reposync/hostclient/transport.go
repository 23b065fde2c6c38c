// Package hostclient makes the engine's requests to hosts and relays: it ends those that stall, counts their bytes, and
// interprets refusals.
package hostclient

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
	// A response may keep us waiting for StallTimeout, and earns that time back at
	// minResponseBytesPerSecond. So a large download has no deadline, and a trickle is cut off.
	StallTimeout              = 10 * time.Second
	minResponseBytesPerSecond = 16 << 10
)

var errStalled = fmt.Errorf("the host sent less than %d bytes/s for %s", minResponseBytesPerSecond, StallTimeout)

// Transport ends responses that stall, counts their bytes, and frees the caller's processor
// while it waits for the network. One goroutine uses it at a time.
type Transport struct {
	base        http.RoundTripper
	ByteCount   prometheus.Counter
	SharedCount *atomic.Int64 // If set, it counts the bytes too.
	// HeaderTimeout, if it is above StallTimeout, replaces that until the response's header has arrived.
	HeaderTimeout time.Duration
	// AcquireProcessor, if set, renews the permit that the calling goroutine holds.
	AcquireProcessor func() scheduler.Ticket
	Permit           scheduler.Ticket
}

// New returns a client whose requests go through transport.
func New(network *netclient.Client, transport *Transport) *http.Client {
	client := *network.HTTP()
	transport.base, client.Transport = client.Transport, transport
	return &client
}

// WithoutProcessor calls wait, which blocks without using a processor.
func (t *Transport) WithoutProcessor(wait func()) {
	t.Permit.Release()
	wait()
	if t.AcquireProcessor != nil {
		t.Permit = t.AcquireProcessor()
	}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := &meteredBody{transport: t, cancel: cancel, allowance: StallTimeout}
	body.timer = activetime.NewTimer(func() { cancel(errStalled) })
	body.timer.Reset(max(StallTimeout, t.HeaderTimeout))
	t.WithoutProcessor(func() {
		request = request.Clone(ctx)
		netclient.MarkRepeatable(request) // The engine only reads from hosts.
		response, err = t.base.RoundTrip(request)
		body.timer.Stop()
	})
	if err != nil {
		cancel(nil)
		return nil, err
	}
	body.ReadCloser, response.Body = response.Body, body
	return response, nil
}

type meteredBody struct {
	io.ReadCloser
	transport *Transport
	cancel    context.CancelCauseFunc
	timer     *activetime.Timer
	allowance time.Duration
}

func (b *meteredBody) Read(buffer []byte) (count int, err error) {
	const maxCountedBytes = 32 << 10
	if b.transport.SharedCount != nil { // A read of a chunked body returns only once it has filled the buffer.
		buffer = buffer[:min(len(buffer), maxCountedBytes)]
	}
	b.transport.WithoutProcessor(func() {
		startedAt := time.Now()
		b.timer.Reset(b.allowance)
		count, err = b.ReadCloser.Read(buffer)
		b.timer.Stop()
		earned := time.Duration(count) * time.Second / minResponseBytesPerSecond
		if waitTime := time.Since(startedAt); waitTime < b.allowance { // Otherwise this process was paused, or the read has failed.
			b.allowance = min(StallTimeout, b.allowance-waitTime+earned)
		}
	})
	b.transport.ByteCount.Add(float64(count))
	if b.transport.SharedCount != nil {
		b.transport.SharedCount.Add(int64(count))
	}
	return count, err
}

func (b *meteredBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
