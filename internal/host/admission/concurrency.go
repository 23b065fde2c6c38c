// Package admission bounds what one client can take of a host: its rate of requests, its concurrent requests, and the
// time for which a stalled transfer holds resources. Everything in it is safe for concurrent use.
package admission

import (
	"context"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// LimitConcurrency returns a wrapper under which at most limit requests of one client address run, across all the
// handlers that it wraps, and twice as many in all. A client's share shrinks as others take theirs, and further requests
// are refused with Retry-After. A client that has none running displaces a request of the one that has the most.
func LimitConcurrency(name string, limit int) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	return limitConcurrency(name, limit, func(r *http.Request) []string { return []string{ratelimit.GetClientKey(r)} })
}

// LimitConcurrencyPerAccount is LimitConcurrency that also counts the requests of one account, from any address, together.
func LimitConcurrencyPerAccount(authenticator *auth.Authenticator, name string, limit int) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	return limitConcurrency(name, limit, func(r *http.Request) []string {
		if claims := authenticator.FindClaims(r); claims != nil {
			return []string{ratelimit.GetClientKey(r), string(claims.Subject)}
		}
		return []string{ratelimit.GetClientKey(r)}
	})
}

func limitConcurrency(name string, limit int, listHolders func(*http.Request) []string) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	running := &slotPool{capacity: 2 * limit, holders: make(map[string]*holder)}
	return func(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) error {
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			response := &abortableResponse{ResponseWriter: w}
			slot := running.tryAcquire(func() {
				cancel()
				response.abort()
			}, listHolders(r)...)
			if slot == nil {
				return xrpc.Unavailable("this client has its share of the %s in progress, which is at most %d", name, limit)
			}
			defer running.release(slot)
			return handler(response, r.WithContext(ctx))
		}
	}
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
