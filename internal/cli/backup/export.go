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
func (b Backup) StoreExport(did ids.DID, export io.Reader) error {
	if err := os.MkdirAll(b.Directory, 0o700); err != nil {
		return err
	}
	stored, _ := b.Inspect() // A missing or damaged one is replaced.
	var isOutdated bool
	err := downloadFile(b.locateRepository(), export, func(archive io.Reader) error {
		repository, err := verifyRepository(archive, b.Keys)
		if err == nil && repository.DID != did {
			return fmt.Errorf("it belongs to %s, not to %s", repository.DID, did)
		}
		if isOutdated = err == nil && repository.Rev < stored.Rev; isOutdated {
			return os.ErrExist
		}
		return err
	})
	if isOutdated {
		return nil
	}
	return err
}

// DownloadExport is StoreExport for the export that a view serves.
func (b Backup) DownloadExport(ctx context.Context, view hostapi.Client, did ids.DID) error {
	export, err := view.GetRepo(ctx, did)
	if err != nil {
		return err
	}
	defer export.Close()
	return b.StoreExport(did, io.TeeReader(http.MaxBytesReader(nil, export, maxRepositoryBytes), &progressWriter{report: b.ReportProgress}))
}
