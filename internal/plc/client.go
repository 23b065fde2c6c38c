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
	"strconv"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/xrpc"
)

// HeadSeqHeader marks a linearizable /export response. Its value is the
// sequence number of the directory's last operation at some instant between
// the request and the response.
const HeadSeqHeader = "Mumble-Directory-Seq"

// Largest pages of /export: the standard one, and one that ExportRequest.Slots allows.
const (
	MaxExportCount     = 1000
	MaxSlotExportCount = 10000
)

// maxResponseBytes admits a full page of the largest operations.
const maxResponseBytes = 32 << 20

// ErrNotFound reports a DID that does not exist.
var ErrNotFound = errors.New("DID not found")

// Client calls a directory. Timeouts come from the context of each call, and
// an unsuccessful response is returned as an *xrpc.Error.
type Client struct {
	HTTP    *http.Client
	BaseURL string
}

// Submit publishes an operation. A Mumble directory also acknowledges an
// operation that is already the identity's latest, so a retry is safe.
func (c Client) Submit(ctx context.Context, did ids.DID, operation *Operation) error {
	body, err := operation.MarshalJSON()
	if err != nil {
		return err
	}
	_, _, err = c.send(ctx, http.MethodPost, "/"+url.PathEscape(string(did)), body)
	return err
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

// ExportRequest selects a page of the directory's log.
type ExportRequest struct {
	After int64 // Exclusive.
	Count int
	// Slots, if set, allows the directory to omit entries of other slots,
	// except the first and the last of the page.
	Slots *ids.SlotRange
}

// ExportPage is a response of /export.
type ExportPage struct {
	Lines        [][]byte // One JSON Entry each.
	Linearizable bool
	HeadSeq      int64 // Set only if Linearizable.
}

// Export returns a page of operations in sequence order.
func (c Client) Export(ctx context.Context, request ExportRequest) (ExportPage, error) {
	path := fmt.Sprintf("/export?after=%d&count=%d", request.After, request.Count)
	if request.Slots != nil {
		path += "&slots=" + request.Slots.String()
	}
	body, header, err := c.send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return ExportPage{}, err
	}
	var page ExportPage
	for line := range bytes.Lines(body) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			page.Lines = append(page.Lines, line)
		}
		if len(page.Lines) > request.Count {
			return ExportPage{}, fmt.Errorf("%s/export returned more than count=%d entries", c.BaseURL, request.Count)
		}
	}
	if text := header.Get(HeadSeqHeader); text != "" {
		page.Linearizable = true
		if page.HeadSeq, err = strconv.ParseInt(text, 10, 64); err != nil {
			return ExportPage{}, fmt.Errorf("header %s of %s: %w", HeadSeqHeader, c.BaseURL, err)
		}
	}
	return page, nil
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
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("directory %s: %w", c.BaseURL, xrpc.ReadError(response))
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	if err != nil {
		return nil, nil, fmt.Errorf("read %s%s: %w", c.BaseURL, path, err)
	}
	return content, response.Header, nil
}

func isStatusNotFound(err error) bool {
	failure, ok := errors.AsType[*xrpc.Error](err)
	return ok && failure.Status == http.StatusNotFound
}
