package xrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
)

const jsonContentType = "application/json; charset=utf-8"

// maxPreallocatedBodyBytes bounds the memory that a Content-Length header
// alone can reserve.
const maxPreallocatedBodyBytes = 64 << 10

// ReadBody returns the request body, or a 413 error if it exceeds maxBytes.
func ReadBody(r *http.Request, maxBytes int64) ([]byte, error) {
	if r.ContentLength > maxBytes {
		return nil, ToError(&http.MaxBytesError{Limit: maxBytes})
	}
	body, err := readWholeBody(r, maxBytes)
	if err == nil {
		return body, nil
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, ToError(err)
	}
	return nil, InvalidRequest("reading the request body: %v", err)
}

func readWholeBody(r *http.Request, maxBytes int64) ([]byte, error) {
	if r.ContentLength > 0 && r.ContentLength <= maxPreallocatedBodyBytes {
		body := make([]byte, r.ContentLength)
		_, err := io.ReadFull(r.Body, body)
		return body, err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxPreallocatedBodyBytes)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(nil, r.Body, maxBytes))
	return body.Bytes(), err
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

// DiscardBody drains and closes a short response body, so that its
// connection can be reused.
func DiscardBody(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes)
	_ = response.Body.Close()
}
