package backend

import (
	"context"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

type ticketKey struct{}

// ScheduleRead is Store.ServeRepoRead for a handler that reads many rows and calls no peer. It runs in its client's turn,
// and its response is sent afterwards.
func (b *Backend) ScheduleRead(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return b.Store.ServeRepoRead(BufferResponse(func(w http.ResponseWriter, r *http.Request) error {
		ticket, err := b.Scheduler.Admit(r.Context(), scheduler.Key{Class: scheduler.Read, Tenant: ratelimit.GetClientKey(r)})
		if err != nil {
			return xrpc.Unavailable("%v", err)
		}
		defer ticket.Release()
		return handler(w, r.WithContext(context.WithValue(r.Context(), ticketKey{}, &ticket)))
	}))
}

// YieldTurn lets other work run between the steps of a long handler of ScheduleRead. It fails once ctx has ended.
func YieldTurn(ctx context.Context) error {
	if ticket, isScheduled := ctx.Value(ticketKey{}).(*scheduler.Ticket); isScheduled && ctx.Err() == nil {
		return ticket.Yield(ctx)
	}
	return ctx.Err()
}

// BufferResponse sends the response of handler after it has returned, so that a client that does not read holds
// no snapshot, which would delay the erasure of deleted accounts.
func BufferResponse(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		buffered := &bufferedResponse{ResponseWriter: w}
		if err := handler(buffered, r); err != nil {
			return err
		}
		_, _ = w.Write(buffered.body) // A failure means that the client has disconnected.
		return nil
	}
}

type bufferedResponse struct {
	http.ResponseWriter
	body []byte
}

func (w *bufferedResponse) Write(data []byte) (int, error) {
	w.body = append(w.body, data...)
	return len(data), nil
}
