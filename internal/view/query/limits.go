package query

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/admission"
)

// See journal/read-overload.md for how these values were chosen.
const (
	// queueTimeout is how long a read waits for its turn before an overloaded node refuses it.
	queueTimeout = 250 * time.Millisecond
	// maxQueuedReads bounds the reads that wait for a processor, and those that wait to fill.
	maxQueuedReads = 16384
	// The reads that wait for the indexers must fit in the cache together, or they evict each
	// other's cells and none completes. A timeline needs about a tenth of cacheBytesPerFillingRead.
	cacheBytesPerFillingRead = 2 << 20
	minFillingReads          = 8
	maxFillingReads          = 512
	// maxWaitingReads bounds the reads that wait for a revision or an identity barrier.
	maxWaitingReads = 8192
	// maxSendingBytes bounds the responses that are being sent, which slow clients can hold for up to
	// sendTimeout.
	maxSendingBytes = 128 << 20
	sendTimeout     = 30 * time.Second
	// Above shrinkThresholdBytes of unsent responses, a small one is copied out of its buffer. Otherwise
	// the buffers of the maxWaitingReads that one commit can release would exceed maxSendingBytes.
	shrinkThresholdBytes = maxSendingBytes / 4
)

// limits bounds the resources that reads use.
type limits struct {
	running, filling *admission.Gate
	waiting          *semaphore.Weighted
	// sendingBytes has no mutex, because responses that queued for one to release their bytes would fill the limit.
	sendingBytes *atomic.Int64
}

func newLimits(backlog *admission.BacklogProbe, cacheBytes int64) limits {
	fillingReads := int(min(max(cacheBytes/cacheBytesPerFillingRead, minFillingReads), maxFillingReads))
	return limits{
		running: admission.NewGate(admission.Config{
			// A read keeps its turn while it writes the response, and then another can use its processor.
			Concurrency: 2 * runtime.GOMAXPROCS(0),
			MaxWaiters:  maxQueuedReads, Timeout: queueTimeout, ForgetsSlowHolders: true, IsPaused: backlog.IsBacklogged,
		}),
		filling:      admission.NewGate(admission.Config{Concurrency: fillingReads, MaxWaiters: maxQueuedReads, Timeout: queueTimeout}),
		waiting:      semaphore.NewWeighted(maxWaitingReads),
		sendingBytes: new(atomic.Int64),
	}
}

var (
	errOverloaded         = xrpc.Unavailable("this node is overloaded")
	errTooManyFills       = xrpc.Unavailable("too many reads are waiting for the indexers")
	errTooManyWaits       = xrpc.Unavailable("%d reads are already waiting for a revision or an identity", maxWaitingReads)
	errTooManySlowClients = xrpc.Unavailable("%d bytes of responses are already waiting to be received", maxSendingBytes)
)

// refusalCauses are the values of the label of query_refusals_total.
var refusalCauses = map[*xrpc.Error]string{errOverloaded: "processors", errTooManyFills: "fills", errTooManyWaits: "waits", errTooManySlowClients: "sending"}

// permits is what one exchange holds of the limits. A read takes one turn on a processor. If it has
// to wait, it gives up the turn, and later finishes without one, because its work is mostly done.
type permits struct {
	limits           *limits
	running, filling admission.Ticket
	isWaiting        bool
	sendingBytes     int64
}

func (p *permits) beginRunning() error {
	if p.running = p.limits.running.Enter(); !p.running.IsHeld() {
		return errOverloaded
	}
	return nil
}

func (p *permits) beginFilling() error {
	p.running.Release()
	if !p.filling.IsHeld() {
		if p.filling = p.limits.filling.Enter(); !p.filling.IsHeld() {
			return errTooManyFills
		}
	}
	return nil
}

func (p *permits) beginWaiting() error {
	p.running.Release()
	if p.isWaiting = p.isWaiting || p.limits.waiting.TryAcquire(1); !p.isWaiting {
		return errTooManyWaits
	}
	return nil
}

func (p *permits) beginSending(byteCount int) error {
	if p.limits.sendingBytes.Add(int64(byteCount)) > maxSendingBytes {
		p.limits.sendingBytes.Add(-int64(byteCount))
		return errTooManySlowClients
	}
	p.sendingBytes = int64(byteCount)
	return nil
}

func (p *permits) releaseAll() {
	p.limits.sendingBytes.Add(-p.sendingBytes) // The other releases can block.
	p.running.Release()
	p.filling.Release()
	if p.isWaiting {
		p.limits.waiting.Release(1)
	}
	*p = permits{}
}
