package clientlimit

import (
	"context"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

type turnsKey struct{}

// WithTurns lets handler call TakeTurn, from its own goroutine. A turn ends at ReleaseTurn, at a write of the response, and when
// handler returns. A response that is built within one turn therefore takes memory only for as many requests as there are processors.
func WithTurns(processors *scheduler.Scheduler, handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		response := &releasingResponse{ResponseWriter: w, turns: processors.NewTurns(ratelimit.GetClientKey(r))}
		defer response.turns.Release()
		return handler(response, r.WithContext(context.WithValue(r.Context(), turnsKey{}, &response.turns)))
	}
}

// InTurn is WithTurns for a handler that waits for nothing before its response, and so runs in a turn of class from its start.
func InTurn(processors *scheduler.Scheduler, class scheduler.Class, handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return WithTurns(processors, func(w http.ResponseWriter, r *http.Request) error {
		if err := TakeTurn(r.Context(), class); err != nil {
			return err
		}
		return handler(w, r)
	})
}

// TakeTurn is scheduler.Turns.Take for the request of ctx. It fails once the client has left. Outside WithTurns, that is all it does.
func TakeTurn(ctx context.Context, class scheduler.Class) error {
	err := ctx.Err()
	if turns, isScheduled := ctx.Value(turnsKey{}).(*scheduler.Turns); isScheduled {
		err = turns.Take(ctx, class)
	}
	if err != nil {
		return xrpc.Unavailable("the request ended while it waited for a processor: %v", err)
	}
	return nil
}

// ReleaseTurn must precede any wait of a handler that has called TakeTurn, except that for a write of its response.
func ReleaseTurn(ctx context.Context) {
	if turns, isScheduled := ctx.Value(turnsKey{}).(*scheduler.Turns); isScheduled {
		turns.Release()
	}
}

type releasingResponse struct {
	http.ResponseWriter
	turns scheduler.Turns
}

func (w *releasingResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *releasingResponse) Write(data []byte) (int, error) {
	w.turns.Release()
	return w.ResponseWriter.Write(data)
}
