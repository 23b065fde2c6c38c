// Package xrpc implements the HTTP conventions of AT Protocol: routing by
// NSID, JSON bodies and named errors, for servers and clients.
//
// Routers must be fully populated before they serve; everything else is safe
// for concurrent use.
package xrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"
)

// Error is an XRPC error response.
type Error struct {
	Status  int    // HTTP status code.
	Name    string // Machine-readable name, such as "InvalidRequest".
	Message string
	// RetryAfter, if positive, is sent as the Retry-After header, rounded up to seconds.
	RetryAfter time.Duration
	// Fields holds the members of the JSON body other than "error" and "message".
	Fields map[string]any
	// Challenge, if not empty, is sent as the WWW-Authenticate header.
	Challenge string
	// Header holds further headers of the response.
	Header http.Header
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: %s (HTTP %d)", e.Name, e.Message, e.Status)
}

// MarshalJSON returns the response body.
func (e *Error) MarshalJSON() ([]byte, error) {
	body := map[string]any{"error": e.Name, "message": e.Message}
	maps.Copy(body, e.Fields)
	return json.Marshal(body)
}

// RetryAfterHeader returns the value of the Retry-After header, or "" for none. Status 429 and 503 always have one.
func (e *Error) RetryAfterHeader() string {
	if e.RetryAfter <= 0 && e.Status != http.StatusTooManyRequests && e.Status != http.StatusServiceUnavailable {
		return ""
	}
	return strconv.FormatInt(max(1, int64((e.RetryAfter+time.Second-1)/time.Second)), 10)
}

// NewError returns an error with a formatted message.
func NewError(status int, name, format string, args ...any) *Error {
	return &Error{Status: status, Name: name, Message: fmt.Sprintf(format, args...)}
}

// InvalidRequest returns the generic 400 error.
func InvalidRequest(format string, args ...any) *Error {
	return NewError(http.StatusBadRequest, "InvalidRequest", format, args...)
}

// Unavailable returns a 503 error that asks the client to retry in a second.
func Unavailable(format string, args ...any) *Error {
	err := NewError(http.StatusServiceUnavailable, "ServiceUnavailable", format, args...)
	err.RetryAfter = time.Second
	return err
}

// HasErrorName reports whether err wraps an Error with one of the names.
func HasErrorName(err error, names ...string) bool {
	if xrpcError, ok := errors.AsType[*Error](err); ok {
		for _, name := range names {
			if xrpcError.Name == name {
				return true
			}
		}
	}
	return false
}

// ToError maps any error to its response. The text of an unclassified error
// is not sent, because it can name files and internal addresses.
func ToError(err error) *Error {
	if xrpcError, ok := errors.AsType[*Error](err); ok {
		return xrpcError
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return NewError(http.StatusRequestEntityTooLarge, "PayloadTooLarge",
			"request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return Unavailable("the request was canceled or timed out before it completed")
	}
	return NewError(http.StatusInternalServerError, "InternalServerError", "internal error; the server's log has the cause")
}

// WriteError sends err as an XRPC error response.
func WriteError(w http.ResponseWriter, err error) {
	response := ToError(err)
	if retryAfter := response.RetryAfterHeader(); retryAfter != "" {
		w.Header().Set("Retry-After", retryAfter)
	}
	if response.Challenge != "" {
		w.Header().Set("WWW-Authenticate", response.Challenge)
	}
	maps.Copy(w.Header(), response.Header)
	w.Header().Set("Content-Type", jsonContentType)
	w.WriteHeader(response.Status)
	_ = json.NewEncoder(w).Encode(response) // A failure means that the client has disconnected.
}
