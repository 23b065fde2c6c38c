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

// MoveDelay is how long a Mumble directory waits between committing a change that revokes an identity's host and acknowledging it.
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
	// IsFull is set if further updates may follow.
	IsFull bool `json:"-"`
}

// ListUpdatedDIDs returns the identities updated after the sequence number
// afterSeq. It reads /export if the directory lacks the extension.
func (c Client) ListUpdatedDIDs(ctx context.Context, afterSeq int64) (UpdatePage, error) {
	page, err := c.fetchUpdatePage(ctx, afterSeq)
	if !errors.Is(err, ErrNotFound) {
		return page, err
	}
	return c.ExportUpdatedDIDs(ctx, afterSeq)
}

// ExportUpdatedDIDs is ListUpdatedDIDs for a directory that is known to lack the extension.
func (c Client) ExportUpdatedDIDs(ctx context.Context, afterSeq int64) (UpdatePage, error) {
	export, err := c.Export(ctx, ExportRequest{After: afterSeq, Count: MaxExportCount})
	if err != nil {
		return UpdatePage{}, err
	}
	page := UpdatePage{Seq: afterSeq, IsFromExport: true, IsFull: len(export.Lines) == MaxExportCount}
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

// FindRecentSeq returns a sequence number, at least minSeq, that is less than one page below the end of the log.
// A standard directory does not report that end, so this searches /export: 22 requests for 100 million entries.
func (c Client) FindRecentSeq(ctx context.Context, minSeq int64) (int64, error) {
	// Invariant: the last entry is from low to high.
	low, high := minSeq, minSeq+1<<40
	for high-low >= MaxExportCount {
		probe := low + (high-low)/2
		if near, far := max(low-minSeq, MaxExportCount), high-minSeq; far > 4*near { // The geometric mean finds the magnitude first.
			probe = minSeq + int64(math.Sqrt(float64(near)*float64(far)))
		}
		export, err := c.Export(ctx, ExportRequest{After: probe, Count: 1})
		if err != nil {
			return 0, err
		}
		if len(export.Lines) == 0 {
			high = probe
		} else {
			low = probe
		}
	}
	return low, nil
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
	page.IsFull = len(page.DIDs) >= MaxExportCount
	return page, err
}
