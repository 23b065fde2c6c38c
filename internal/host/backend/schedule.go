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
		return b.RunInTurn(r.Context(), ratelimit.GetClientKey(r), func(ctx context.Context) error { return handler(w, r.WithContext(ctx)) })
	}))
}

// RunInTurn runs a part of a request that reads many rows in the turns of client. read must not wait, except in YieldTurn.
func (b *Backend) RunInTurn(ctx context.Context, client string, read func(context.Context) error) error {
	ticket, err := b.Scheduler.Admit(ctx, scheduler.Key{Class: scheduler.Read, Tenant: client})
	if err != nil {
		return xrpc.Unavailable("%v", err)
	}
	defer ticket.Release()
	return read(context.WithValue(ctx, ticketKey{}, &ticket))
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
