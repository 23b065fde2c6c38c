package reposync

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// A response may keep us waiting for stallTimeout, and earns that time back at
	// minResponseBytesPerSecond. So a large download has no deadline, and a trickle is cut off.
	stallTimeout              = 10 * time.Second
	minResponseBytesPerSecond = 16 << 10
)

var errStalled = fmt.Errorf("the host sent less than %d bytes/s for %s", minResponseBytesPerSecond, stallTimeout)

// meteredTransport ends responses that stall, counts their bytes, and frees the caller's processor
// slot while it waits for the network. One goroutine uses it at a time.
type meteredTransport struct {
	base      http.RoundTripper
	byteCount prometheus.Counter
	// cpuSlots, if set, is a semaphore of which the calling goroutine holds one slot.
	cpuSlots chan struct{}
}

// withoutSlot calls wait, which blocks without using a processor.
func (t *meteredTransport) withoutSlot(wait func()) {
	if t.cpuSlots != nil {
		<-t.cpuSlots
		defer func() { t.cpuSlots <- struct{}{} }()
	}
	wait()
}

// RoundTrip implements http.RoundTripper.
func (t *meteredTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := &meteredBody{transport: t, cancel: cancel, allowance: stallTimeout}
	body.timer = time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	t.withoutSlot(func() {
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
	transport *meteredTransport
	cancel    context.CancelCauseFunc
	timer     *time.Timer
	allowance time.Duration
}

func (b *meteredBody) Read(buffer []byte) (count int, err error) {
	b.transport.withoutSlot(func() {
		startedAt := time.Now()
		b.timer.Reset(b.allowance)
		count, err = b.ReadCloser.Read(buffer)
		b.timer.Stop()
		earned := time.Duration(count) * time.Second / minResponseBytesPerSecond
		b.allowance = min(stallTimeout, b.allowance-time.Since(startedAt)+earned)
	})
	b.transport.byteCount.Add(float64(count))
	return count, err
}

func (b *meteredBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
