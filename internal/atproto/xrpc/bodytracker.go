package xrpc

import (
	"bytes"
	"context"
	"net/http"
)

// BodyTransfer accounts for the memory of one body while it arrives.
type BodyTransfer interface {
	Update(heldBytes, readBytes int64)
	End()
}

// BodyTracker accounts for the memory of one request's body, if that may be large.
type BodyTracker interface {
	// BeginTransfer is called before ReadBody reads. If the transfer calls abort, ReadBody fails.
	BeginTransfer(abort func()) BodyTransfer
	// Reserve is called with the size of a large body that has arrived. Its error is that of ReadBody.
	Reserve(byteCount int64) error
	// End is called after the handler has returned.
	End()
}

// BeginTrackingFunc returns the tracker of a request, and the arguments for its handler.
type BeginTrackingFunc func(http.ResponseWriter, *http.Request) (BodyTracker, http.ResponseWriter, *http.Request)

type bodyTrackerKey struct{}

type trackedBody struct {
	BodyTracker
	controller *http.ResponseController
}

// TrackBodies makes ReadBody report each large body to a tracker from begin.
func (router *Router) TrackBodies(begin BeginTrackingFunc) {
	router.beginTracking = begin
}

func (router *Router) dispatchWithBodyTracker(w http.ResponseWriter, r *http.Request) {
	if router.beginTracking == nil || r.ContentLength >= 0 && r.ContentLength <= maxPreallocatedBodyBytes {
		router.dispatch(w, r)
		return
	}
	tracker, w, r := router.beginTracking(w, r)
	defer tracker.End()
	router.dispatch(w, r.WithContext(context.WithValue(r.Context(), bodyTrackerKey{}, trackedBody{tracker, http.NewResponseController(w)})))
}

// bufferedBody is a body that ReadBody has read, and accounted for.
type bufferedBody struct {
	*bytes.Reader
	content []byte
}

func (bufferedBody) Close() error { return nil }

// BufferBody reads the body of r, and replaces it with a copy in memory, which ReadBody then returns without another copy.
func BufferBody(r *http.Request, maxBytes int64) error {
	if r.ContentLength == 0 {
		return nil
	}
	body, err := ReadBody(r, maxBytes)
	r.Body = bufferedBody{bytes.NewReader(body), body}
	return err
}
