// Package backup copies an account between a host and a local directory,
// through standard endpoints only:
//
//	repo.car             the signed repository
//	preferences.json     the private preferences
//	lost-revisions.json  the revisions that restores and recoveries have lost, if any
//	deactivated          empty, and present only for a deactivated account
//	blobs/CID            each blob, with its MIME type in blobs/CID.type
//
// Every file is verified before it atomically replaces the last, so an
// interrupted backup stays usable. One process at a time may write a directory.
package backup

import (
	"cmp"
	"context"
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

	"github.com/google/renameio/v2"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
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
	// TruncatedBlobs, if set, collects the CIDs of the blobs that the host delivers only in part, so that a later
	// Update does not wait for them again.
	TruncatedBlobs *sync.Map
	// ConfirmedBlobs, if set, makes RestoreBlobs request every blob that the host does not list as missing. It
	// collects the CIDs of those that the host serves, so that a later call does not request them again.
	ConfirmedBlobs *sync.Map
	// CheckUpload, if set, can refuse an upload of the repository or the preferences. It is called after the host's
	// migrationVersion has been read, so a Mumble host refuses the upload if an import or activation follows the check.
	CheckUpload func() error
	// KeepsLaterRevision makes Update keep a repository whose revision is above the host's, instead of failing.
	KeepsLaterRevision bool
	// IncludesStatus makes Update and DownloadRepository record a deactivation. A migration does not, because it deactivates copies itself.
	IncludesStatus bool
	// HTTP sends the requests without a session. It is required with IncludesStatus, and to learn of lost revisions.
	HTTP *http.Client
	// History, if known, shows which revisions a move to a standard host has lost.
	History plc.History
	// RetainedDirectory, if set, receives what Update would otherwise refuse to replace.
	RetainedDirectory string
	// RetainsEveryRevision makes Update retain any repository that it replaces.
	RetainsEveryRevision bool
	// ReportWarning is told of each retained copy. It is required to update an existing backup.
	ReportWarning func(warning string)

	// selectsUnreferenced requests blobs that no record refers to.
	selectsUnreferenced bool
}

// Summary describes a backup.
type Summary struct {
	Repository
	BlobCount int `json:"blobs"`
	// MissingBlobs are those of the records that the host cannot deliver intact.
	MissingBlobs []cid.CID `json:"missingBlobs,omitempty"`
}

// maxUpdateCount bounds the repetitions of an update whose account keeps replacing its blobs.
const maxUpdateCount = 3

// Update downloads whatever has changed on the host since the last Update, and whatever is damaged in the directory.
func (b Backup) Update(ctx context.Context, host *client.Client) (summary Summary, err error) {
	if err := os.MkdirAll(filepath.Join(b.Directory, blobDirectoryName), 0o700); err != nil {
		return summary, err
	}
	b.TruncatedBlobs = cmp.Or(b.TruncatedBlobs, new(sync.Map))
	for range maxUpdateCount {
		previous, _ := ReadHead(b.Directory) // updateRepository reports any failure.
		repository, lostRevs, err := b.updateRepository(ctx, host)
		if err != nil || repository.Commit == summary.Commit {
			return summary, err
		}
		summary.Repository = repository
		if b.IncludesStatus {
			if err := b.updateStatus(ctx, host); err != nil {
				return summary, err
			}
		}
		knownRevs, _ := b.ReadLostRevs() // A damaged file is replaced.
		followsLoss := !slices.Equal(hostapi.MergeRevRanges(knownRevs, lostRevs), knownRevs) && !b.isOnlyReactivated(ctx, host.Session().Host, previous)
		if err := b.updatePreferences(ctx, host, followsLoss); err != nil {
			return summary, err
		}
		if err := b.writeLostRevs(lostRevs); err != nil {
			return summary, err
		}
		summary.BlobCount, summary.MissingBlobs, err = b.transferBlobs("Downloading", repository.listBlobs(), func(blob cid.CID) error {
			return b.downloadBlob(ctx, host, blob)
		})
		// A blob may be missing only because a write since the export has removed its record.
		if err != nil || len(summary.MissingBlobs) == 0 {
			return summary, err
		}
	}
	return summary, nil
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

// updateRepository also returns the revisions that the host has lost.
func (b Backup) updateRepository(ctx context.Context, host *client.Client) (Repository, []hostapi.RevRange, error) {
	session := host.Session()
	stored, err := ReadHead(b.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return b.replaceRepository(ctx, host, b.locateRepository(), nil, nil)
	}
	if err != nil {
		return Repository{}, nil, err
	}
	if string(stored.Commit.DID) != session.DID {
		return Repository{}, nil, fmt.Errorf("%s holds a backup of %s, not of %s; use another directory", b.Directory, stored.Commit.DID, session.DID)
	}
	latest, err := FetchLatestCommit(ctx, host)
	if err != nil {
		return Repository{}, nil, err
	}
	if latest.Rev < stored.Commit.Rev && b.KeepsLaterRevision || latest.CID == stored.CID {
		if repository, err := b.Inspect(); err == nil {
			lostRevs, err := b.FetchLostRevs(ctx, session.Host, ids.DID(session.DID))
			return repository, lostRevs, err
		}
	}
	return b.replaceRepository(ctx, host, b.locateRepository(), &stored, nil)
}

// ListMissingBlobs returns the blobs that the host's records refer to and the host lacks.
func ListMissingBlobs(ctx context.Context, host *client.Client) ([]cid.CID, error) {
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
	return listAllBlobs(listPage)
}

// RestoreBlobs uploads the result of ListMissingBlobs. It returns those that the backup lacks too, or that are skipped.
func (b Backup) RestoreBlobs(ctx context.Context, host *client.Client, skippedBlobs ...cid.CID) (missingBlobs []cid.CID, err error) {
	blobs, err := ListMissingBlobs(ctx, host)
	if err != nil {
		return nil, err
	}
	if b.ConfirmedBlobs != nil {
		if blobs, err = b.appendUnservedBlobs(ctx, host, blobs); err != nil {
			return nil, err
		}
	}
	_, missingBlobs, err = b.transferBlobs("Uploading", blobs, func(blob cid.CID) error {
		if slices.Contains(skippedBlobs, blob) {
			return errBlobUnavailable
		}
		err := b.uploadBlob(ctx, host, blob)
		if err == nil && b.ConfirmedBlobs != nil { // A record refers to the blob, so the host stores it permanently.
			b.ConfirmedBlobs.Store(blob, true)
		}
		return err
	})
	return missingBlobs, err
}

func (b Backup) locateRepository() string {
	return filepath.Join(b.Directory, repoFileName)
}

// uploadFile passes the content of path to upload.
func uploadFile(path string, upload func(body *io.SectionReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := upload(io.NewSectionReader(file, 0, info.Size())); err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	return nil
}

// downloadFile replaces path with body, if verify accepts it. verify need not read to the end.
func downloadFile(path string, body io.Reader, verify func(io.Reader) error) error {
	return downloadFileWithSuffix(path, body, http.NoBody, verify)
}

// downloadFileWithSuffix also appends suffix, which it reads after verify has returned.
func downloadFileWithSuffix(path string, body, suffix io.Reader, verify func(io.Reader) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	body = io.TeeReader(body, file)
	if err := verify(body); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, io.MultiReader(body, io.TeeReader(suffix, file))); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
