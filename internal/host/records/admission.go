package records

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Limits of writes. Each concurrent limit is the share of one account; all accounts together have twice as much.
const (
	MaxWriteRequestBytes = 4 << 20
	// MaxArrivingWrites counts the requests whose body has not been read yet.
	MaxArrivingWrites = 4096
	// maxWaitingWrites counts all requests. It is about what two processors commit in commit.AdmissionTimeout, because a
	// request that waits costs no more memory than its connection, and one that is refused comes back.
	maxWaitingWrites = 32 << 10
	// MaxLargeBodyBytesInFlight bounds the bodies of largeBodyBytes or more together. Smaller ones
	// do not count, so batches cannot keep single writes out.
	MaxLargeBodyBytesInFlight = 128 << 20

	largeBodyBytes = 16 << 10
)

var (
	errTooManyWrites      = xrpc.Unavailable("the account has its share of the host's concurrent writes, which is at most %d", MaxArrivingWrites)
	errTooManyLargeWrites = xrpc.Unavailable("the account's large writes hold its share of the host's memory, which is at most %d bytes", MaxLargeBodyBytesInFlight)
)

// admission divides the memory of writes in progress among accounts.
type admission struct{ arriving, waiting, largeBodies *scheduler.Budget }

func newAdmission() admission {
	return admission{scheduler.NewBudget(2 * MaxArrivingWrites), scheduler.NewBudget(2 * maxWaitingWrites), scheduler.NewBudget(2 * MaxLargeBodyBytesInFlight)}
}

// reserveMemory refuses a request of an account that has its share.
func (a admission) reserveMemory(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		did := string(account.DID)
		if !a.waiting.TryAcquire(did, 1) {
			return delayRefusal(r.Context(), errTooManyWrites)
		}
		defer a.waiting.Release(did, 1)
		size := min(r.ContentLength, MaxWriteRequestBytes)
		if size < 0 {
			body := bufio.NewReaderSize(r.Body, largeBodyBytes)
			if start, _ := body.Peek(largeBodyBytes); len(start) == largeBodyBytes { // The handler gets any read error again.
				size = MaxWriteRequestBytes
			}
			r.Body = io.NopCloser(body)
		}
		if size >= largeBodyBytes {
			if !a.largeBodies.TryAcquire(did, size) {
				return delayRefusal(r.Context(), errTooManyLargeWrites)
			}
			defer a.largeBodies.Release(did, size)
		}
		return handler(w, r, account)
	}
}

// readBody refuses the request of an account that has its share of the arriving writes.
func (a admission) readBody(r *http.Request, account *state.Repo) ([]byte, error) {
	if !a.arriving.TryAcquire(string(account.DID), 1) {
		return nil, delayRefusal(r.Context(), errTooManyWrites)
	}
	defer a.arriving.Release(string(account.DID), 1)
	return xrpc.ReadReservedBody(r, MaxWriteRequestBytes)
}

// delayRefusal returns refusal after as long as the scheduler takes to refuse. An immediate one costs a fifth of a
// commit, so clients that retry at once would leave no time for any.
func delayRefusal(ctx context.Context, refusal error) error {
	select {
	case <-time.After(scheduler.RequestTimeout):
	case <-ctx.Done():
	}
	return refusal
}
