package backend

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

// StallTimeout ends a transfer whose peer makes no progress, because it holds a snapshot or staged rows.
const StallTimeout = time.Minute

// LimitConcurrency returns a wrapper under which at most limit requests of one client address run, across all the
// handlers that it wraps, and twice as many in all. A client's share shrinks as others take theirs, so a few clients
// cannot exclude the next. Further requests are refused with Retry-After.
func LimitConcurrency(name string, limit int) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	running := scheduler.NewBudget(2 * int64(limit))
	return func(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) error {
			client := ratelimit.GetClientKey(r)
			if !running.TryAcquire(client, 1) {
				return xrpc.Unavailable("this client has its share of the %s in progress, which is at most %d", name, limit)
			}
			defer running.Release(client, 1)
			return handler(w, r)
		}
	}
}

// StreamResponse sends what write produces. If write fails, the connection is closed, so that the
// client cannot take a partial body for a whole one.
func (b *Backend) StreamResponse(w http.ResponseWriter, contentType string, write func(io.Writer) error) error {
	w.Header().Set("Content-Type", contentType)
	output := &stallWriter{output: w, controller: http.NewResponseController(w)}
	if err := write(output); err != nil {
		if !output.failed && !errors.Is(err, context.Canceled) {
			b.Logger.Warn("a response ended early", "error", err)
		}
		xrpc.AbortResponse()
	}
	return nil
}

type stallWriter struct {
	output     io.Writer
	controller *http.ResponseController
	failed     bool
}

func (w *stallWriter) Write(data []byte) (int, error) {
	_ = w.controller.SetWriteDeadline(time.Now().Add(StallTimeout)) // If the connection has failed, Write does too.
	count, err := w.output.Write(data)
	w.failed = err != nil
	return count, err
}

// OpenUpload returns the request's body, which may take any time while it makes progress.
func OpenUpload(w http.ResponseWriter, r *http.Request, maxBytes int64) (io.Reader, error) {
	if r.ContentLength > maxBytes {
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	return stallReader{http.MaxBytesReader(nil, r.Body, maxBytes), http.NewResponseController(w)}, nil
}

type stallReader struct {
	input      io.Reader
	controller *http.ResponseController
}

func (r stallReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(StallTimeout)) // If the connection has failed, Read does too.
	count, err := r.input.Read(buffer)
	if _, isTooLarge := err.(*http.MaxBytesError); err != nil && err != io.EOF && !isTooLarge {
		err = xrpc.InvalidRequest("reading the request body: %v", err)
	}
	return count, err
}
