package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
)

const (
	mimeTypeSuffix         = ".type"
	maxBlobBytes           = 2 << 30
	maxConcurrentTransfers = 4
	blobPageSize           = "1000"
	defaultMimeType        = "application/octet-stream"
	blobIdleTimeout        = 30 * time.Second
	maxRateLimitDelay      = 15 * time.Second
	rateLimitTimeout       = 6 * time.Minute // The reference PDS counts requests in windows of 5 minutes.
)

// errBlobUnavailable marks a blob that a retry would not deliver, and that therefore does not fail a transfer.
var errBlobUnavailable = errors.New("blob is missing or damaged")

// errBlobIncomplete marks a response whose body failed or stalled.
var errBlobIncomplete = errors.New("the response ended early")

type blobLister func(params url.Values) (blobs []cid.CID, cursor string, err error)

// transferBlobs calls transfer once for each of blobs.
func (b Backup) transferBlobs(verb string, blobs []cid.CID, transfer func(cid.CID) error) (count int, missing []cid.CID, err error) {
	var mutex sync.Mutex
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentTransfers)
	for _, blob := range blobs {
		if failure.Err() != nil {
			break
		}
		group.Go(func() error {
			err := transfer(blob)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, errBlobUnavailable) {
				missing, err = append(missing, blob), nil
			} else if err == nil {
				count++
			}
			b.ReportProgress(fmt.Sprintf("%s blobs: %d of %d", verb, count+len(missing), len(blobs)))
			return err
		})
	}
	err = group.Wait()
	return count, missing, err
}

func listAllBlobs(listPage blobLister) (blobs []cid.CID, err error) {
	isListed := make(map[cid.CID]bool)
	params := url.Values{"limit": {blobPageSize}}
	for {
		page, cursor, err := listPage(params)
		if err != nil {
			return nil, err
		}
		for _, blob := range page {
			if !isListed[blob] {
				isListed[blob], blobs = true, append(blobs, blob)
			}
		}
		if cursor == "" || cursor == params.Get("cursor") {
			return blobs, nil
		}
		params.Set("cursor", cursor)
	}
}

// locateBlob is safe from path traversal, because a parsed CID formats as base32.
func (b Backup) locateBlob(blob cid.CID) string {
	return filepath.Join(b.Directory, blobDirectoryName, blob.String())
}

// downloadBlob keeps an intact file. A response that twice ends early at the same offset comes from a truncated
// file of the host, and not from the network.
func (b Backup) downloadBlob(ctx context.Context, host *client.Client, blob cid.CID) error {
	mimeType, err := b.checkStoredBlob(blob)
	if err == nil && mimeType != "" || err != nil && !errors.Is(err, errBlobUnavailable) {
		return err
	}
	if _, isTruncated := b.TruncatedBlobs.Load(blob); isTruncated {
		return errBlobUnavailable
	}
	firstLength, err := b.fetchBlob(ctx, host, blob)
	if !errors.Is(err, errBlobIncomplete) {
		return err
	}
	length, err := b.fetchBlob(ctx, host, blob)
	if errors.Is(err, errBlobIncomplete) && length == firstLength && length > 0 {
		b.TruncatedBlobs.Store(blob, true)
		return errBlobUnavailable
	}
	return err
}

// fetchBlob returns the number of bytes that it received.
func (b Backup) fetchBlob(parent context.Context, host *client.Client, blob cid.CID) (length int64, err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	response, err := b.requestBlob(ctx, host, blob)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	path, mimeType := b.locateBlob(blob), cmp.Or(response.Header.Get("Content-Type"), defaultMimeType)
	if err := renameio.WriteFile(path+mimeTypeSuffix, []byte(mimeType), 0o600); err != nil {
		return 0, err
	}
	body := &blobReader{body: http.MaxBytesReader(nil, response.Body, maxBlobBytes), idleTimer: time.AfterFunc(blobIdleTimeout, cancel)}
	defer body.idleTimer.Stop()
	err = downloadFile(path, body, func(content io.Reader) error { return verifyBlob(blob, content) })
	return body.length, cmp.Or(parent.Err(), err)
}

func (b Backup) requestBlob(ctx context.Context, host *client.Client, blob cid.CID) (*http.Response, error) {
	params := url.Values{"did": {host.Session().DID}, "cid": {blob.String()}}
	if b.selectsUnreferenced {
		params.Set("unreferenced", "true")
	}
	response, err := host.Send(ctx, client.Request{NSID: "com.atproto.sync.getBlob", Params: params})
	if isBlobNotFound(err) {
		return nil, errBlobUnavailable
	}
	return response, err
}

// requestBlobWithBackoff retries after status 429, for at most rateLimitTimeout.
func (b Backup) requestBlobWithBackoff(ctx context.Context, host *client.Client, blob cid.CID) (*http.Response, error) {
	deadline := time.Now().Add(rateLimitTimeout)
	for delay := time.Second; ; delay = min(2*delay, maxRateLimitDelay) {
		response, err := b.requestBlob(ctx, host, blob)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Status != http.StatusTooManyRequests || time.Now().After(deadline) {
			return response, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// appendUnservedBlobs appends to missingBlobs the repository's other blobs that the host does not serve. The reference
// PDS neither serves nor lists as missing a blob that was uploaded while no record referred to it.
func (b Backup) appendUnservedBlobs(ctx context.Context, host *client.Client, missingBlobs []cid.CID) ([]cid.CID, error) {
	repository, err := b.Inspect()
	if err != nil {
		return nil, err
	}
	for _, blob := range missingBlobs {
		delete(repository.recordPathByBlob, blob)
	}
	_, unservedBlobs, err := b.transferBlobs("Checking", repository.listBlobs(), func(blob cid.CID) error {
		if _, isConfirmed := b.ConfirmedBlobs.Load(blob); isConfirmed {
			return nil
		}
		response, err := b.requestBlobWithBackoff(ctx, host, blob)
		if err != nil {
			return err
		}
		b.ConfirmedBlobs.Store(blob, true)
		return response.Body.Close()
	})
	return append(missingBlobs, unservedBlobs...), err
}

// blobReader counts the bytes of a response, restarts idleTimer with each, and marks its failure as errBlobIncomplete.
type blobReader struct {
	body      io.Reader
	idleTimer *time.Timer
	length    int64
}

func (r *blobReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	r.length += int64(count)
	r.idleTimer.Reset(blobIdleTimeout)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w after %d bytes: %w", errBlobIncomplete, r.length, err)
	}
	return count, err
}

// isBlobNotFound also recognizes the reference PDS, which has no error name for the case.
func isBlobNotFound(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && (failure.Name == "BlobNotFound" || failure.Name == "BlobTakendown" || failure.Message == "Blob not found")
}

func verifyBlob(blob cid.CID, content io.Reader) error {
	hash := sha256.New()
	if _, err := io.Copy(hash, content); err != nil {
		return fmt.Errorf("read blob %s: %w", blob, err)
	}
	if [sha256.Size]byte(hash.Sum(nil)) != blob.Digest() {
		return errBlobUnavailable
	}
	return nil
}

// checkStoredBlob verifies the file of a blob. mimeType is empty if the backup lacks it.
func (b Backup) checkStoredBlob(blob cid.CID) (mimeType string, err error) {
	path := b.locateBlob(blob)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", errBlobUnavailable
	}
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := os.ReadFile(path + mimeTypeSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return string(content), verifyBlob(blob, file)
}

func (b Backup) uploadBlob(ctx context.Context, host *client.Client, blob cid.CID) error {
	mimeType, err := b.checkStoredBlob(blob)
	if err != nil {
		return err
	}
	return uploadFile(b.locateBlob(blob), func(body *io.SectionReader) error {
		_, err := host.UploadBlob(ctx, cmp.Or(mimeType, defaultMimeType), body)
		if failure, ok := errors.AsType[*client.Error](err); ok && (failure.Name == "BlobTakendown" || failure.Message == "Blob has been takendown, cannot re-upload") {
			return errBlobUnavailable // The reference PDS has no error name for the case.
		}
		return err
	})
}

// HasAnyBlob reports whether the backup has a file for one of blobs.
func (b Backup) HasAnyBlob(blobs []cid.CID) bool {
	return slices.ContainsFunc(blobs, func(blob cid.CID) bool {
		_, err := os.Stat(b.locateBlob(blob))
		return err == nil
	})
}
