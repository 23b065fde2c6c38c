package daemon

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

// limitBodies bounds the memory of the large bodies that xrpc.ReadBody has read: in part, or whole and for a handler that
// is still running. The latter may have half of bufferBytes, and those of one client a quarter.
func limitBodies(router *xrpc.Router, bufferBytes int64) {
	arriving, held := scheduler.NewStallPool(maxArrivingBodyBytes), clientlimit.NewPool(bufferBytes/2)
	router.TrackBodies(func(w http.ResponseWriter, r *http.Request) (xrpc.BodyTracker, http.ResponseWriter, *http.Request) {
		request := held.Begin(w, r)
		return bodyTracker{request, arriving}, request.Response, request.Request
	})
}

type bodyTracker struct {
	*clientlimit.Request
	arriving *scheduler.StallPool
}

func (t bodyTracker) BeginTransfer(abort func()) xrpc.BodyTransfer { return t.arriving.Begin(abort) }

func (t bodyTracker) Reserve(byteCount int64) error {
	if !t.TryAcquire(byteCount, ratelimit.GetClientKey(t.Request.Request)) {
		return xrpc.Unavailable("the large requests that this client has in progress hold its share of --buffer-bytes; this one had no effect")
	}
	return nil
}
