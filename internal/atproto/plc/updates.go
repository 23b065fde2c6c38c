package plc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// MoveDelay is how long a Mumble directory waits between committing a change of an identity's host and acknowledging it.
// So a complete read of the updates has every move that is acknowledged within MoveDelay of its start.
const MoveDelay = 500 * time.Millisecond

// UpdatePage is the response of /export/updates, an extension that lets a host
// notice changes to its accounts without reading every new identity.
type UpdatePage struct {
	DIDs []ids.DID `json:"dids"` // One per operation other than a genesis; unverified hints.
	Seq  int64     `json:"seq"`  // The cursor of the next page. It equals the request's at the end of the log.
	// AfterDigest and Digest identify the entries at the request's cursor and at Seq, if they exist. A restored directory can
	// have another entry at the same sequence number.
	AfterDigest string `json:"afterDigest,omitempty"`
	Digest      string `json:"digest,omitempty"`
	// IsFromExport is set if the directory lacks the extension.
	IsFromExport bool `json:"-"`
}

// ListUpdatedDIDs returns the identities updated after the sequence number
// afterSeq. It reads /export if the directory lacks the extension.
func (c Client) ListUpdatedDIDs(ctx context.Context, afterSeq int64) (UpdatePage, error) {
	page, err := c.fetchUpdatePage(ctx, afterSeq)
	if !errors.Is(err, ErrNotFound) {
		return page, err
	}
	export, err := c.Export(ctx, ExportRequest{After: afterSeq, Count: MaxExportCount})
	if err != nil {
		return UpdatePage{}, err
	}
	page = UpdatePage{Seq: afterSeq, IsFromExport: true}
	for _, line := range export.Lines {
		var entry Entry
		if err := json.Unmarshal(line, &entry); err != nil {
			return UpdatePage{}, fmt.Errorf("decode an entry of %s/export: %w", c.BaseURL, err)
		}
		if operation, _, err := entry.Parse(); err == nil && operation.Prev.Defined() {
			page.DIDs = append(page.DIDs, entry.DID)
		}
		page.Seq = entry.Seq
	}
	return page, nil
}

// FetchHeadSeq returns the directory's last sequence number, or 0 if it lacks the extension.
func (c Client) FetchHeadSeq(ctx context.Context) (int64, error) {
	page, err := c.fetchUpdatePage(ctx, math.MaxInt64)
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	}
	return page.Seq, err
}

func (c Client) fetchUpdatePage(ctx context.Context, afterSeq int64) (page UpdatePage, err error) {
	body, _, err := c.send(ctx, http.MethodGet, fmt.Sprintf("/export/updates?after=%d", afterSeq), nil)
	if isStatusNotFound(err) {
		return page, ErrNotFound
	}
	if err != nil {
		return page, err
	}
	err = json.Unmarshal(body, xrpc.RequireFields(&page, "dids", "seq"))
	return page, err
}
