package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// StoreExport verifies an export of did, and makes it the backup's repository unless that has a later revision under the same Keys.
func (b Backup) StoreExport(did ids.DID, export io.Reader, lostRevs []hostapi.RevRange) error {
	return b.storeExport(did, export, "the export", func() ([]hostapi.RevRange, error) { return lostRevs, nil })
}

// DownloadExport is StoreExport for the export that a view serves.
func (b Backup) DownloadExport(ctx context.Context, view hostapi.Client, did ids.DID) error {
	export, err := view.GetRepo(ctx, did)
	if err != nil {
		return err
	}
	defer export.Close()
	body := io.TeeReader(http.MaxBytesReader(nil, export, maxRepositoryBytes), &progressWriter{report: b.ReportProgress})
	return b.storeExport(did, body, view.XRPC.BaseURL, func() ([]hostapi.RevRange, error) { return b.FetchLostRevs(ctx, view.XRPC.BaseURL, did) })
}

func (b Backup) storeExport(did ids.DID, export io.Reader, sourceName string, fetchLostRevs func() ([]hostapi.RevRange, error)) error {
	if err := os.MkdirAll(b.Directory, 0o700); err != nil {
		return err
	}
	verified, _ := b.Inspect() // A missing or damaged one is replaced.
	var isOutdated, isLater bool
	err := downloadFile(b.locateRepository(), export, func(archive io.Reader) error {
		repository, err := verifyRepository(archive, b.Keys)
		if err != nil {
			return err
		}
		if repository.DID != did {
			return fmt.Errorf("it belongs to %s, not to %s", repository.DID, did)
		}
		if isOutdated = repository.Rev < verified.Rev; isOutdated {
			return os.ErrExist
		}
		isLater = repository.Rev > verified.Rev
		lostRevs, err := fetchLostRevs()
		if err != nil {
			return err
		}
		if stored, err := ReadHead(b.Directory); err == nil {
			if err := b.protectStored(stored, repository.getCommit(), lostRevs, sourceName); err != nil {
				return err
			}
		}
		knownRevs, _ := b.ReadLostRevs() // A damaged file is replaced.
		return b.writeLostRevs(hostapi.MergeRevRanges(knownRevs, lostRevs))
	})
	if isOutdated {
		return nil
	}
	if err == nil && isLater { // The status was that of the replaced revision.
		err = b.SetDeactivated(false)
	}
	return err
}
