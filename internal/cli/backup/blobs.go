package backup

import (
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
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
)

const (
	mimeTypeSuffix         = ".type"
	maxBlobBytes           = 1 << 30
	maxConcurrentTransfers = 4
	blobPageSize           = "1000"
)

// errBlobUnavailable marks a blob that a retry would not deliver, and that therefore does not fail a transfer.
var errBlobUnavailable = errors.New("blob is missing or damaged")

type blobLister func(params url.Values) (blobs []cid.CID, cursor string, err error)

// transferBlobs calls transfer once for each listed blob.
func (b Backup) transferBlobs(verb string, listPage blobLister, transfer func(cid.CID) error) (count int, missing []cid.CID, err error) {
	blobs, err := listAllBlobs(listPage)
	if err != nil {
		return 0, nil, err
	}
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

func (b Backup) downloadBlob(ctx context.Context, host *client.Client, blob cid.CID) error {
	path := b.locateBlob(blob)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	params := url.Values{"did": {host.Session().DID}, "cid": {blob.String()}}
	response, err := host.Send(ctx, client.Request{NSID: "com.atproto.sync.getBlob", Params: params})
	if isBlobNotFound(err) {
		return errBlobUnavailable
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := renameio.WriteFile(path+mimeTypeSuffix, []byte(response.Header.Get("Content-Type")), 0o600); err != nil {
		return err
	}
	return downloadFile(path, http.MaxBytesReader(nil, response.Body, maxBlobBytes), func(content io.Reader) error {
		return verifyBlob(blob, content)
	})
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

func (b Backup) uploadBlob(ctx context.Context, host *client.Client, blob cid.CID) error {
	path := b.locateBlob(blob)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return errBlobUnavailable
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if err := verifyBlob(blob, file); err != nil {
		return err
	}
	mimeType, err := os.ReadFile(path + mimeTypeSuffix)
	if err != nil {
		return err
	}
	return uploadFile(ctx, host, "com.atproto.repo.uploadBlob", string(mimeType), path)
}
