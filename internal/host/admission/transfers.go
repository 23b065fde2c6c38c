package admission

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// StallTimeout ends a transfer whose peer makes no progress, because it holds a snapshot or staged rows.
const StallTimeout = time.Minute

// StreamResponse sends what write produces. If write fails, the connection is closed, so that the
// client cannot take a partial body for a whole one.
func StreamResponse(w http.ResponseWriter, logger *slog.Logger, contentType string, write func(io.Writer) error) error {
	w.Header().Set("Content-Type", contentType)
	output := &stallWriter{output: w, controller: http.NewResponseController(w)}
	if err := write(output); err != nil {
		if !output.failed && !errors.Is(err, context.Canceled) {
			logger.Warn("a response ended early", "error", err)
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

// DiscardUpload reads the rest of a refused body, for at most two seconds. Many clients read no response before they have sent
// their request, and would otherwise report a broken connection instead of the reason.
func DiscardUpload(r *http.Request) {
	const timeout, stepBytes = 2 * time.Second, 32 << 10
	for start := time.Now(); r.Header.Get("Expect") == "" && time.Since(start) < timeout; {
		if _, err := io.CopyN(io.Discard, r.Body, stepBytes); err != nil {
			return
		}
	}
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
