package plc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	maxResponseBytes     = 32 << 20 // Admits a full page of the largest operations.
	submitAttemptTimeout = 5 * time.Second
	// requestIDHeader tells a transport that knows the directory's members not to wait for one that has stopped responding.
	requestIDHeader = "Mumble-Request-Id"
	firstRetryDelay = 50 * time.Millisecond
	lastRetryDelay  = 800 * time.Millisecond
)

// ErrNotFound reports a DID that does not exist.
var ErrNotFound = errors.New("DID not found")

// Client calls a directory. Timeouts come from the context of each call, and
// an unsuccessful response is returned as an *xrpc.Error.
type Client struct {
	HTTP    *http.Client
	BaseURL string
}

// Submit publishes an operation, and succeeds only on evidence that the directory has it. It repeats an attempt
// whose outcome is unknown, for long enough to outlast the election of a leader.
func (c Client) Submit(ctx context.Context, did ids.DID, operation *Operation) error {
	body, err := operation.MarshalJSON()
	if err != nil {
		return err
	}
	for retryDelay := firstRetryDelay; ; retryDelay *= 2 {
		err := c.submitOnce(ctx, did, operation, body, retryDelay > firstRetryDelay)
		if err == nil || isRefusal(err) || retryDelay > lastRetryDelay {
			return err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return err
		}
	}
}

// submitOnce reads the log unless the response is conclusive. A misrouted request can get an empty 200, and a standard
// directory refuses an operation that an earlier attempt has published. A Mumble directory names the operation in ETag.
func (c Client) submitOnce(ctx context.Context, did ids.DID, operation *Operation, body []byte, isRepeated bool) error {
	ctx, cancel := context.WithTimeout(ctx, submitAttemptTimeout)
	defer cancel()
	_, header, submitErr := c.send(ctx, http.MethodPost, "/"+url.PathEscape(string(did)), body)
	if submitErr == nil && header.Get("ETag") == strconv.Quote(operation.CID.String()) {
		return nil
	}
	if submitErr != nil && !(isRepeated && isRefusal(submitErr)) {
		return submitErr
	}
	isPublished, err := c.containsOperation(ctx, did, operation)
	switch {
	case isPublished:
		return nil
	case err != nil && !errors.Is(err, ErrNotFound):
		return fmt.Errorf("operation %s of %s may or may not be published: %v", operation.CID, did, err) // Not a refusal.
	case submitErr != nil:
		return submitErr
	}
	return fmt.Errorf("%s returned status 200 for operation %s of %s, but its log lacks the operation", c.BaseURL, operation.CID, did)
}

func (c Client) containsOperation(ctx context.Context, did ids.DID, operation *Operation) (bool, error) {
	chain, err := c.VisitOperations(ctx, did, func(AcceptedOperation) {})
	return chain.findLink(operation.CID) >= 0, err
}

func isRefusal(err error) bool {
	failure, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && failure.Status < http.StatusInternalServerError
}

// FetchLastOperation returns the operation that the directory reports as the latest, unverified.
func (c Client) FetchLastOperation(ctx context.Context, did ids.DID) (*Operation, error) {
	body, _, err := c.send(ctx, http.MethodGet, "/"+url.PathEscape(string(did))+"/log/last", nil)
	if err != nil {
		return nil, c.convertNotFound(did, err)
	}
	return ParseOperation(body)
}

// FetchHead returns the operation in force, after validating the identity's whole history.
func (c Client) FetchHead(ctx context.Context, did ids.DID) (head *Operation, err error) {
	if _, err := c.VisitOperations(ctx, did, func(accepted AcceptedOperation) { head = accepted.Operation }); err != nil {
		return nil, err
	}
	return head, nil
}

func (c Client) convertNotFound(did ids.DID, err error) error {
	if isStatusNotFound(err) {
		return fmt.Errorf("%w: %s is not registered at %s", ErrNotFound, did, c.BaseURL)
	}
	return err
}

// openResponse returns a response with status 200, whose body the caller closes.
func (c Client) openResponse(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.BaseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(requestIDHeader, cid.SumRaw(body).String())
	}
	if strings.HasPrefix(path, "/export?") {
		request.Header.Set("Accept-Encoding", contentEncoding)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("directory %s: %w", c.BaseURL, xrpc.ReadError(response))
	}
	return response, nil
}

func (c Client) send(ctx context.Context, method, path string, body []byte) ([]byte, http.Header, error) {
	response, err := c.openResponse(ctx, method, path, body)
	if err != nil {
		return nil, nil, err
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
