package backend

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

// ScheduleRead is Store.ServeRead for a handler that reads many rows and calls no peer. It runs in its client's turn.
func (b *Backend) ScheduleRead(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return b.Store.ServeRead(func(w http.ResponseWriter, r *http.Request) error {
		ticket, err := b.Scheduler.Admit(r.Context(), scheduler.Key{Class: scheduler.Read, Tenant: ratelimit.GetClientKey(r)})
		if err != nil {
			return xrpc.Unavailable("%v", err)
		}
		defer ticket.Release()
		return handler(w, r)
	})
}
