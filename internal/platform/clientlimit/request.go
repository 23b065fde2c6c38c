package clientlimit

import (
	"context"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// ListAddress returns the only holder of an anonymous request.
func ListAddress(r *http.Request) []string { return []string{ratelimit.GetClientKey(r)} }

// LimitConcurrency returns a wrapper under which at most limit requests of one holder run, across all the handlers that it
// wraps, and twice as many in all. Further requests are refused with Retry-After.
func LimitConcurrency(name string, limit int, listHolders func(*http.Request) []string) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	running := NewPool(2 * int64(limit))
	return func(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) error {
			request := running.Begin(w, r)
			defer request.End()
			if !request.TryAcquire(1, listHolders(r)...) {
				return xrpc.Unavailable("this client has its share of the %s in progress, which is at most %d", name, limit)
			}
			return handler(request.Response, request.Request)
		}
	}
}

// Request is a request that a Pool can preempt. That cancels its context, and fails its reads and writes. It belongs to the
// goroutine of its handler, which must use Response and Request in place of the originals.
type Request struct {
	Response http.ResponseWriter
	Request  *http.Request

	pool         *Pool
	cancel       context.CancelFunc
	response     abortableResponse
	reservations []*reservation
}

// Begin returns a Request that holds nothing yet. The caller must call End.
func (p *Pool) Begin(w http.ResponseWriter, r *http.Request) *Request {
	ctx, cancel := context.WithCancel(r.Context())
	request := &Request{Request: r.WithContext(ctx), pool: p, cancel: cancel, response: abortableResponse{ResponseWriter: w}}
	request.Response = &request.response
	return request
}

// TryAcquire takes amount until End, unless one of holders has its share.
func (r *Request) TryAcquire(amount int64, holders ...string) bool {
	acquired := r.pool.tryAcquire(amount, func() {
		r.cancel()
		r.response.abort()
	}, holders...)
	if acquired != nil {
		r.reservations = append(r.reservations, acquired)
	}
	return acquired != nil
}

// End releases all that the request holds.
func (r *Request) End() {
	for _, held := range r.reservations {
		r.pool.release(held)
	}
	r.cancel()
}

// abortableResponse lets another goroutine end a handler's reads and writes, whatever deadlines it sets afterwards.
type abortableResponse struct {
	http.ResponseWriter
	mutex     sync.Mutex
	isAborted bool
}

func (w *abortableResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *abortableResponse) abort() {
	w.mutex.Lock()
	w.isAborted = true
	w.mutex.Unlock()
	_, _ = w.SetReadDeadline(time.Time{}), w.SetWriteDeadline(time.Time{}) // They fail only if the connection has.
}

func (w *abortableResponse) SetReadDeadline(deadline time.Time) error {
	return w.setDeadline((*http.ResponseController).SetReadDeadline, deadline)
}

func (w *abortableResponse) SetWriteDeadline(deadline time.Time) error {
	return w.setDeadline((*http.ResponseController).SetWriteDeadline, deadline)
}

func (w *abortableResponse) setDeadline(set func(*http.ResponseController, time.Time) error, deadline time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isAborted {
		deadline = time.Unix(1, 0)
	}
	return set(http.NewResponseController(w.ResponseWriter), deadline)
}
