package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

var errDamaged = errors.New("the content has another CID")

const (
	maxFetchAttempts = 3
	fetchRetryDelay  = 200 * time.Millisecond
)

// mayBeDamaged reports whether a failure that persists means that the source has no intact copy.
func mayBeDamaged(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return errors.Is(err, errDamaged) || errors.Is(err, io.ErrUnexpectedEOF) || isResponse && response.Status == http.StatusInternalServerError
}

// FetchMissingBlobs copies from source the blobs that the account's records refer to and that this host lacks. It leaves
// out one that source hides, has lost or has damaged, or that this host would refuse, and listMissingBlobs goes on naming that.
func FetchMissingBlobs(ctx context.Context, b *backend.Backend, did ids.DID, source xrpc.Client) error {
	s, reader, storage := newService(b), b.Store.Group.Reader(), b.Store.GetRepo(did).Storage
	var missing []cid.CID
	err := references{reader: reader, storage: storage}.scan(ctx, cid.CID{}, func(blob cid.CID, _ string) (bool, error) {
		uploaded, err := isUploaded(reader, did, blob)
		if !uploaded {
			missing = append(missing, blob)
		}
		return true, err
	})
	if err != nil {
		return err
	}
	for _, blob := range missing {
		err := s.fetchBlob(ctx, did, storage, blob, source)
		for attempt := 1; attempt < maxFetchAttempts && mayBeDamaged(err); attempt++ {
			time.Sleep(fetchRetryDelay)
			err = s.fetchBlob(ctx, did, storage, blob, source)
		}
		status := xrpc.ToError(err).Status
		if mayBeDamaged(err) || status == http.StatusBadRequest || status == http.StatusNotFound || status == http.StatusRequestEntityTooLarge {
			b.Logger.Warn("an incoming account's blob is left out", "did", did, "cid", blob, "error", err)
		} else if err != nil {
			return fmt.Errorf("blob %s: %w", blob, err)
		}
	}
	return nil
}

func (s service) fetchBlob(ctx context.Context, did ids.DID, storage state.StorageID, blob cid.CID, source xrpc.Client) error {
	reference, err := s.openReferences(s.Store.Group.Reader(), storage).find(ctx, blob)
	if err != nil {
		return err
	}
	params := url.Values{"did": {string(did)}, "cid": {blob.String()}}
	if !reference.CID.Defined() {
		params.Set("unreferenced", "true")
	}
	response, err := source.Send(ctx, xrpc.Request{NSID: "com.atproto.sync.getBlob", Params: params})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if !reference.CID.Defined() {
		reference.MimeType = response.Header.Get("Content-Type")
	}
	if response.ContentLength > s.MaxBlobBytes {
		return &http.MaxBytesError{Limit: s.MaxBlobBytes}
	}
	_, _, err = s.storeBlob(ctx, upload{
		did: did, principal: mutation.ByHost(did),
		body: http.MaxBytesReader(nil, response.Body, s.MaxBlobBytes), declaredType: reference.MimeType, declaredBytes: response.ContentLength,
		accept: func(received cid.CID, _ string) error {
			if received != blob {
				return errDamaged
			}
			return nil
		},
	})
	return err
}
