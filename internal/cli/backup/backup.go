// Package backup copies an account between a host and a local directory,
// through standard endpoints only:
//
//	repo.car          the signed repository
//	preferences.json  the private preferences
//	blobs/CID         each blob, with its MIME type in blobs/CID.type
//
// Every file is verified before it atomically replaces the last, so an
// interrupted backup stays usable. One process at a time may write a directory.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	repoFileName        = "repo.car"
	preferencesFileName = "preferences.json"
	blobDirectoryName   = "blobs"
)

// Backup is the directory that holds one account's backup.
type Backup struct {
	Directory string
	// Keys are those that may have signed the repository.
	Keys []signing.PublicKey
	// ReportProgress, which is required, receives a line of status from one goroutine at a time.
	ReportProgress func(status string)
}

// Summary describes a backup.
type Summary struct {
	Repository
	BlobCount int `json:"blobs"`
	// MissingBlobs are listed by the host, which cannot deliver them intact.
	MissingBlobs []cid.CID `json:"missingBlobs,omitempty"`
}

// Update downloads whatever has changed on the host since the last Update.
func (b Backup) Update(ctx context.Context, host *client.Client) (summary Summary, err error) {
	if err := os.MkdirAll(filepath.Join(b.Directory, blobDirectoryName), 0o700); err != nil {
		return summary, err
	}
	if summary.Repository, err = b.updateRepository(ctx, host); err != nil {
		return summary, err
	}
	var preferences json.RawMessage
	if err := host.Query(ctx, "app.bsky.actor.getPreferences", nil, xrpc.RequireFields(&preferences, "preferences")); err != nil {
		return summary, err
	}
	if err := renameio.WriteFile(filepath.Join(b.Directory, preferencesFileName), preferences, 0o600); err != nil {
		return summary, err
	}
	listPage := func(params url.Values) ([]cid.CID, string, error) {
		var page struct {
			CIDs   []cid.CID `json:"cids"`
			Cursor string    `json:"cursor"`
		}
		params.Set("did", host.Session().DID)
		err := host.Query(ctx, "com.atproto.sync.listBlobs", params, xrpc.RequireFields(&page, "cids"))
		return page.CIDs, page.Cursor, err
	}
	summary.BlobCount, summary.MissingBlobs, err = b.transferBlobs("Downloading", listPage, func(blob cid.CID) error {
		return b.downloadBlob(ctx, host, blob)
	})
	return summary, err
}

// Inspect verifies the backup's repository.
func (b Backup) Inspect() (Repository, error) {
	file, err := os.Open(b.locateRepository())
	if err != nil {
		return Repository{}, err
	}
	defer file.Close()
	return verifyRepository(file, b.Keys)
}

func (b Backup) updateRepository(ctx context.Context, host *client.Client) (Repository, error) {
	session := host.Session()
	stored, err := ReadHead(b.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return DownloadRepository(ctx, host, b.locateRepository(), b.Keys, b.ReportProgress)
	}
	if err != nil {
		return Repository{}, err
	}
	if string(stored.Commit.DID) != session.DID {
		return Repository{}, fmt.Errorf("%s holds a backup of %s, not of %s; use another directory", b.Directory, stored.Commit.DID, session.DID)
	}
	var latest hostapi.LatestCommit
	if err := host.Query(ctx, "com.atproto.sync.getLatestCommit", url.Values{"did": {session.DID}}, xrpc.RequireFields(&latest, "cid", "rev")); err != nil {
		return Repository{}, err
	}
	if latest.Rev < stored.Commit.Rev {
		return Repository{}, fmt.Errorf("%s is at revision %s, which is older than revision %s in %s; keep that backup, and use another directory",
			session.Host, latest.Rev, stored.Commit.Rev, b.Directory)
	}
	if latest.CID == stored.CID {
		if repository, err := b.Inspect(); err == nil {
			return repository, nil
		}
	}
	return DownloadRepository(ctx, host, b.locateRepository(), b.Keys, b.ReportProgress)
}

// ImportRepository uploads the repository to an inactive account.
func (b Backup) ImportRepository(ctx context.Context, host *client.Client) error {
	b.ReportProgress("Uploading the repository")
	return uploadFile(ctx, host, "com.atproto.repo.importRepo", "application/vnd.ipld.car", b.locateRepository())
}

// RestoreAttachments uploads the preferences, and the blobs that the host's
// records refer to and the host lacks. It returns those that the backup lacks too, or that are skipped.
func (b Backup) RestoreAttachments(ctx context.Context, host *client.Client, skippedBlobs ...cid.CID) (missingBlobs []cid.CID, err error) {
	err = uploadFile(ctx, host, "app.bsky.actor.putPreferences", "application/json", filepath.Join(b.Directory, preferencesFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listPage := func(params url.Values) (blobs []cid.CID, cursor string, err error) {
		var page struct {
			Blobs []struct {
				CID cid.CID `json:"cid"`
			} `json:"blobs"`
			Cursor string `json:"cursor"`
		}
		err = host.Query(ctx, "com.atproto.repo.listMissingBlobs", params, xrpc.RequireFields(&page, "blobs"))
		for _, blob := range page.Blobs {
			blobs = append(blobs, blob.CID)
		}
		return blobs, page.Cursor, err
	}
	_, missingBlobs, err = b.transferBlobs("Uploading", listPage, func(blob cid.CID) error {
		if slices.Contains(skippedBlobs, blob) {
			return errBlobUnavailable
		}
		return b.uploadBlob(ctx, host, blob)
	})
	return missingBlobs, err
}

func (b Backup) locateRepository() string {
	return filepath.Join(b.Directory, repoFileName)
}

func uploadFile(ctx context.Context, host *client.Client, nsid, contentType, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	response, err := host.Send(ctx, client.Request{NSID: nsid, IsProcedure: true, ContentType: contentType, Body: io.NewSectionReader(file, 0, info.Size())})
	if err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	return response.Body.Close()
}

// downloadFile replaces path with body, if verify accepts it. verify need not read to the end.
func downloadFile(path string, body io.Reader, verify func(io.Reader) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	body = io.TeeReader(body, file)
	if err := verify(body); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
