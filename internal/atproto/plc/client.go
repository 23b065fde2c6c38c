package plc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	maxResponseBytes     = 32 << 20 // Admits a full page of the largest operations.
	submitAttemptTimeout = 5 * time.Second
	firstRetryDelay      = 50 * time.Millisecond
	lastRetryDelay       = 800 * time.Millisecond
)

// ErrNotFound reports a DID that does not exist.
var ErrNotFound = errors.New("DID not found")

// Client calls a directory. Timeouts come from the context of each call, and
// an unsuccessful response is returned as an *xrpc.Error.
type Client struct {
	HTTP    *http.Client
	BaseURL string
}

// Submit publishes an operation. A Mumble directory also acknowledges one that
// is already in force, so Submit repeats an attempt whose outcome is unknown,
// for long enough to outlast the election of a leader.
func (c Client) Submit(ctx context.Context, did ids.DID, operation *Operation) error {
	body, err := operation.MarshalJSON()
	if err != nil {
		return err
	}
	for retryDelay := firstRetryDelay; ; retryDelay *= 2 {
		attemptCtx, cancel := context.WithTimeout(ctx, submitAttemptTimeout)
		_, _, err := c.send(attemptCtx, http.MethodPost, "/"+url.PathEscape(string(did)), body)
		cancel()
		failure, isResponse := errors.AsType[*xrpc.Error](err)
		if err == nil || isResponse && failure.Status < http.StatusInternalServerError || retryDelay > lastRetryDelay {
			return err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return err
		}
	}
}

// FetchLastOperation returns the operation that the directory reports as the latest, unverified.
func (c Client) FetchLastOperation(ctx context.Context, did ids.DID) (*Operation, error) {
	body, err := c.fetchResource(ctx, did, "/log/last")
	if err != nil {
		return nil, err
	}
	return ParseOperation(body)
}

// FetchAuditLog returns every operation of an identity, unverified.
func (c Client) FetchAuditLog(ctx context.Context, did ids.DID) ([]Entry, error) {
	body, err := c.fetchResource(ctx, did, "/log/audit")
	if err != nil {
		return nil, err
	}
	var entries []Entry
	if err := json.Unmarshal(body, &entries); err != nil {
		return nil, fmt.Errorf("decode the audit log of %s: %w", did, err)
	}
	return entries, nil
}

// FetchHead returns the operation in force, after validating the identity's whole history.
func (c Client) FetchHead(ctx context.Context, did ids.DID) (*Operation, error) {
	entries, err := c.FetchAuditLog(ctx, did)
	if err != nil {
		return nil, err
	}
	operations, err := ValidateLog(did, entries)
	if err != nil {
		return nil, err
	}
	return operations[len(operations)-1], nil
}

func (c Client) fetchResource(ctx context.Context, did ids.DID, suffix string) ([]byte, error) {
	body, _, err := c.send(ctx, http.MethodGet, "/"+url.PathEscape(string(did))+suffix, nil)
	if isStatusNotFound(err) {
		return nil, fmt.Errorf("%w: %s is not registered at %s", ErrNotFound, did, c.BaseURL)
	}
	return body, err
}

func (c Client) send(ctx context.Context, method, path string, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.BaseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if strings.HasPrefix(path, "/export?") {
		request.Header.Set("Accept-Encoding", contentEncoding)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("directory %s: %w", c.BaseURL, xrpc.ReadError(response))
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	if err == nil {
		content, err = decodeBody(response.Header, content)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read %s%s: %w", c.BaseURL, path, err)
	}
	return content, response.Header, nil
}

func isStatusNotFound(err error) bool {
	failure, ok := errors.AsType[*xrpc.Error](err)
	return ok && failure.Status == http.StatusNotFound
}
