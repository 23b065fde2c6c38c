package xrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
)

const jsonContentType = "application/json; charset=utf-8"

// maxPreallocatedBodyBytes bounds the memory that a Content-Length header
// alone can reserve.
const maxPreallocatedBodyBytes = 64 << 10

// ReadBody returns the request body, or a 413 error if it exceeds maxBytes. See also Router.TrackBodies.
func ReadBody(r *http.Request, maxBytes int64) ([]byte, error) {
	if buffered, isBuffered := r.Body.(bufferedBody); isBuffered && buffered.Size() <= maxBytes {
		return buffered.content, nil
	}
	tracker, isTracked := r.Context().Value(bodyTrackerKey{}).(trackedBody)
	if !isTracked {
		return ReadReservedBody(r, maxBytes)
	}
	var isAborted atomic.Bool
	transfer := tracker.BeginTransfer(func() {
		isAborted.Store(true)
		_ = tracker.controller.SetReadDeadline(time.Now()) // If the connection has failed, so does the read.
	})
	body, err := readBody(r, maxBytes, transfer.Update)
	if transfer.End(); isAborted.Load() {
		return nil, Unavailable("the body arrived too slowly while memory was short; the request had no effect")
	}
	if len(body) > maxPreallocatedBodyBytes { // The limit of connections accounts for a smaller one.
		if err := tracker.Reserve(int64(cap(body))); err != nil {
			return nil, err
		}
	}
	return body, err
}

// ReadReservedBody is ReadBody for a caller that has reserved the memory from a budget of its own.
func ReadReservedBody(r *http.Request, maxBytes int64) ([]byte, error) {
	return readBody(r, maxBytes, func(_, _ int64) {})
}

func readBody(r *http.Request, maxBytes int64, report func(heldBytes, readBytes int64)) ([]byte, error) {
	if r.ContentLength > maxBytes {
		return nil, ToError(&http.MaxBytesError{Limit: maxBytes})
	}
	body, err := readWholeBody(r, maxBytes, report)
	if err == nil {
		return body, nil
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, ToError(err)
	}
	return nil, InvalidRequest("reading the request body: %v", err)
}

// readWholeBody doubles its buffer as the bytes arrive, but not beyond what the body can need.
func readWholeBody(r *http.Request, maxBytes int64, report func(heldBytes, readBytes int64)) ([]byte, error) {
	if r.ContentLength > 0 && r.ContentLength <= maxPreallocatedBodyBytes {
		body := make([]byte, r.ContentLength)
		_, err := io.ReadFull(r.Body, body)
		return body, err
	}
	source, maxCapacity := http.MaxBytesReader(nil, r.Body, maxBytes), maxBytes+1
	if r.ContentLength > 0 {
		maxCapacity = r.ContentLength + 1
	}
	for body := make([]byte, 0, bytes.MinRead); ; {
		if length := int64(len(body)); len(body) == cap(body) {
			body = append(make([]byte, 0, max(length+1, min(2*length, maxCapacity))), body...)
		}
		count, err := source.Read(body[len(body):cap(body)])
		if body = body[:len(body)+count]; err == io.EOF {
			return body, nil
		} else if err != nil {
			return nil, err
		}
		report(int64(cap(body)), int64(len(body)))
	}
}

// ReadJSON decodes a request body of at most maxBytes into value.
func ReadJSON(r *http.Request, maxBytes int64, value any) error {
	body, err := ReadBody(r, maxBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, value); err != nil {
		return InvalidRequest("request body is not the expected JSON: %v", err)
	}
	return nil
}

// WriteJSON sends value with status 200. It fails only if value cannot be encoded.
func WriteJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	WriteEncodedJSON(w, body)
	return nil
}

// MarshalUnescaped is json.Marshal without the escapes for HTML, which would take a value past a limit that it meets.
func MarshalUnescaped(value any) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSpace(encoded.Bytes()), err
}

// WriteEncodedJSON sends body, which is already JSON, with status 200.
func WriteEncodedJSON(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", jsonContentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // A failure means that the client has disconnected.
}

// ParseLimit returns the "limit" parameter, which must be in [1, maxLimit].
func ParseLimit(query url.Values, defaultLimit, maxLimit int) (int, error) {
	limit, err := ParseInteger("limit", query.Get("limit"), int64(defaultLimit), 1, int64(maxLimit))
	return int(limit), err
}

// ParseInteger parses the text of the named parameter, which must be in
// [minimum, maximum]. Empty text gives defaultValue.
func ParseInteger(name, text string, defaultValue, minimum, maximum int64) (int64, error) {
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, InvalidRequest("%s=%.40q is not an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}

// ParseTime returns the named parameter, which is in the format of RFC 3339, or the zero time if it is absent.
func ParseTime(query url.Values, name string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, query.Get(name))
	if (err != nil || parsed.IsZero()) && query.Has(name) {
		return time.Time{}, InvalidRequest("%s=%.40q is not a time such as 2026-01-31T12:00:00Z", name, query.Get(name))
	}
	return parsed, nil
}

// DiscardBody drains and closes a short response body, so that its
// connection can be reused.
func DiscardBody(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes)
	_ = response.Body.Close()
}
