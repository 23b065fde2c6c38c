package xrpc

import (
	"context"
	"net/http"
)

// BodyTransfer accounts for the memory of one body while it arrives.
type BodyTransfer interface {
	Update(heldBytes, readBytes int64)
	End()
}

type bodyTrackerKey struct{}

type bodyTracker struct {
	begin      func(abort func()) BodyTransfer
	controller *http.ResponseController
}

// TrackBodies makes ReadBody report each large body to a transfer from begin. If that calls abort, ReadBody fails.
func (router *Router) TrackBodies(begin func(abort func()) BodyTransfer) {
	router.beginBody = begin
}

func (router *Router) addBodyTracker(w http.ResponseWriter, r *http.Request) *http.Request {
	if router.beginBody == nil || r.ContentLength >= 0 && r.ContentLength <= maxPreallocatedBodyBytes {
		return r
	}
	return r.WithContext(context.WithValue(r.Context(), bodyTrackerKey{}, bodyTracker{router.beginBody, http.NewResponseController(w)}))
}
