package records

import (
	"bufio"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// Limits of writes.
const (
	MaxWriteRequestBytes = 4 << 20
	MaxConcurrentWrites  = 4096
	// MaxLargeBodyBytesInFlight bounds the bodies of largeBodyBytes or more together. Smaller ones
	// do not count, so batches cannot keep single writes out.
	MaxLargeBodyBytesInFlight = 128 << 20

	largeBodyBytes = 16 << 10
)

// reserveMemory refuses a large request while budget has no room for its body.
func reserveMemory(budget *semaphore.Weighted, handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		size := min(r.ContentLength, MaxWriteRequestBytes)
		if size < 0 {
			body := bufio.NewReaderSize(r.Body, largeBodyBytes)
			if start, _ := body.Peek(largeBodyBytes); len(start) == largeBodyBytes { // The handler gets any read error again.
				size = MaxWriteRequestBytes
			}
			r.Body = io.NopCloser(body)
		}
		if size >= largeBodyBytes {
			if !budget.TryAcquire(size) {
				return xrpc.Unavailable("large writes in progress hold %d bytes, which is the limit", MaxLargeBodyBytesInFlight)
			}
			defer budget.Release(size)
		}
		return handler(w, r, account)
	}
}
