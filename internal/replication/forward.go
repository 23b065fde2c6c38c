package replication

import (
	"context"
	"net/http"

	"mumble.social/mumble/internal/xrpc"
)

// ForwardToLeader returns a handler that runs handler on the leader, whichever member received the request. It waits
// through an election. If handler returns ErrNotLeader, the request runs again on the next leader, so handler must
// return that error only if it has had no effect and has written no response. The route must be on the node's router.
func (g *Group) ForwardToLeader(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel := context.WithTimeoutCause(r.Context(), g.getLeaderTimeout(), ErrNoLeader)
		defer cancel()
		if err := g.waitUntil(ctx, func() bool { return g.leadership != nil }); err != nil {
			return err
		}
		return handler(w, r)
	}
}
