package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
)

// ListUnreferencedBlobs returns the recent uploads at a Mumble host that no record refers to yet. An earlier release lists none.
func ListUnreferencedBlobs(ctx context.Context, host *client.Client) ([]cid.CID, error) {
	return listAllBlobs(func(params url.Values) ([]cid.CID, string, error) {
		var page struct {
			Unreferenced []cid.CID `json:"unreferenced"`
			Cursor       string    `json:"cursor"`
		}
		params.Set("did", host.Session().DID)
		params.Set("unreferenced", "true")
		if err := host.Query(ctx, "com.atproto.sync.listBlobs", params, &page); err != nil || page.Unreferenced == nil {
			return nil, "", err
		}
		return page.Unreferenced, page.Cursor, nil
	})
}

// CopyUnreferencedBlobs copies the result of ListUnreferencedBlobs, except for skippedBlobs, through the backup's directory. No record
// needs such a blob yet, so one that is damaged, or that destination refuses for its size or its content, is only reported.
// maxBytes is the upload limit of destination, or 0.
func (b Backup) CopyUnreferencedBlobs(ctx context.Context, source, destination *client.Client, skippedBlobs []cid.CID, maxBytes int64) error {
	blobs, err := ListUnreferencedBlobs(ctx, source)
	if err != nil {
		return err
	}
	b.selectsUnreferenced, b.TruncatedBlobs = true, new(sync.Map)
	blobs = slices.DeleteFunc(blobs, func(blob cid.CID) bool { return slices.Contains(skippedBlobs, blob) })
	_, missingBlobs, err := b.transferBlobs("Copying unreferenced", blobs, func(blob cid.CID) error {
		if err := b.downloadBlob(ctx, source, blob); err != nil {
			return err
		}
		// A host can close the connection of an oversized upload without a response.
		if info, err := os.Stat(b.locateBlob(blob)); err == nil && maxBytes > 0 && info.Size() > maxBytes {
			return errBlobUnavailable
		}
		err := b.uploadBlob(ctx, destination, blob)
		refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType}
		if failure, ok := errors.AsType[*client.Error](err); ok && slices.Contains(refusals, failure.Status) {
			return errBlobUnavailable
		}
		return err
	})
	for _, blob := range missingBlobs {
		b.ReportWarning(fmt.Sprintf("the upload %s, which no record refers to yet, could not be moved", blob))
	}
	return err
}
