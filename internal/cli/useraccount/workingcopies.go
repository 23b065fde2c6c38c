package useraccount

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
)

// A migration has two working copies: its download from the old host, and an export. Either can become the last copy of
// something, so only this file deletes them, and only if a host has all that they have.

func (m *Manager) locateMigrationData(account *credentials.Account) string {
	return filepath.Join(m.Store.Directory, "migrations", url.QueryEscape(account.DID)+".backup")
}

func (m *Manager) locateExport(account *credentials.Account) string {
	return m.locateMigrationData(account) + "-export"
}

// locateOtherCopy returns a directory that no command deletes.
func (m *Manager) locateOtherCopy(account *credentials.Account) string {
	return m.locateMigrationData(account) + "-retained"
}

func (m *Manager) isWorkingCopy(account *credentials.Account, directory string) bool {
	return directory == m.locateMigrationData(account) || directory == m.locateExport(account)
}

func (m *Manager) openWorkingCopy(account *credentials.Account, directory string) backup.Backup {
	return backup.Backup{
		Directory: directory, RetainedDirectory: m.locateOtherCopy(account), HTTP: m.Network.HTTP(), ReportProgress: m.ReportProgress, ReportWarning: m.addWarning,
	}
}

// discardWorkingCopies follows a migration that has moved source. It first retains a copy that has more than the new host.
func (m *Manager) discardWorkingCopies(account *credentials.Account, source backup.Backup, state migration.State) error {
	lostRevs, err := source.ReadLostRevs()
	if err != nil {
		return err
	}
	moved := hostapi.LatestCommit{CID: state.ImportedCommit, Rev: state.ImportedRev}
	if head, err := backup.ReadHead(source.Directory); err == nil && head.Commit.Rev == state.ImportedRev {
		moved.CID = head.CID // A repeated import clears ImportedCommit.
	}
	hasMovedPreferences := source.HasPreferences()
	for _, directory := range []string{m.locateMigrationData(account), m.locateExport(account)} {
		workingCopy := m.openWorkingCopy(account, directory)
		head, err := backup.ReadHead(directory)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = nil
		case err != nil:
		case workingCopy.IsLackedBy(head, moved, lostRevs):
			err = workingCopy.Retain("writes that were not moved")
		case workingCopy.HasAnyBlob(state.MissingBlobs):
			err = workingCopy.Retain("blobs that were not moved")
		case workingCopy.HasPreferences() && !hasMovedPreferences:
			err = workingCopy.Retain("preferences that were not moved")
		}
		if err != nil {
			return err
		}
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return nil
}

// discardDownload follows an abort. It leaves the download in place, for a later recovery, unless source confirms that it
// has the download's writes and blobs. source may be nil.
func (m *Manager) discardDownload(ctx context.Context, account *credentials.Account, source *client.Client) error {
	download := m.openWorkingCopy(account, m.locateMigrationData(account))
	head, err := backup.ReadHead(download.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(download.Directory)
	}
	ctx, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	if err == nil && source != nil {
		latest, latestErr := backup.FetchLatestCommit(ctx, source)
		lostRevs, lostErr := download.FetchLostRevs(ctx, source.Session().Host, ids.DID(account.DID))
		var missingBlobs []cid.CID
		missingBlobs, err = backup.ListMissingBlobs(ctx, source)
		if errors.Join(latestErr, lostErr, err) == nil && !download.IsLackedBy(head, latest, lostRevs) && !download.HasAnyBlob(missingBlobs) {
			return os.RemoveAll(download.Directory)
		}
	}
	m.addWarning("the backup " + download.Directory + " is kept, because the account's host has not confirmed that it has the same data")
	return nil
}
