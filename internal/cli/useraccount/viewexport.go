package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
)

// An export becomes a backup without preferences and blobs, in a directory that the end of the move deletes.

func (m *Manager) locateExport(account *credentials.Account) string {
	return m.locateMigrationData(account) + "-export"
}

// resolveBackupDirectory returns the directory from which a request recovers, or "" for a move from the old host.
func (m *Manager) resolveBackupDirectory(ctx context.Context, request MigrationRequest) (string, error) {
	if len(request.ViewURLs) > 0 {
		return m.downloadFromViews(ctx, request)
	}
	if info, err := os.Stat(request.BackupDirectory); err == nil && info.Mode().IsRegular() {
		directory, err := m.copyExportFile(ctx, request.BackupDirectory)
		if err != nil {
			return "", fmt.Errorf("--from-backup %s is neither a directory of `mumble account backup` nor a valid export: %w", request.BackupDirectory, err)
		}
		return directory, nil
	}
	return request.BackupDirectory, nil
}

func (m *Manager) copyExportFile(ctx context.Context, path string) (directory string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	head, err := backup.ReadExportHead(file)
	if err != nil {
		return "", err
	}
	account, err := m.findOrDescribeAccount(head.Commit.DID)
	if err != nil {
		return "", err
	}
	history, err := m.getDirectory(account).FetchHistory(ctx, head.Commit.DID)
	if _, seekErr := file.Seek(0, io.SeekStart); err != nil || seekErr != nil {
		return "", cmp.Or(err, seekErr)
	}
	export := backup.Backup{Directory: m.locateExport(account), Keys: migration.ListSigningKeys(history)}
	return export.Directory, export.StoreExport(head.Commit.DID, file)
}

// downloadFromViews keeps the highest revision that is signed with the identity's current key. An old revision is
// validly signed too, so a view that does not answer fails the command.
func (m *Manager) downloadFromViews(ctx context.Context, request MigrationRequest) (directory string, err error) {
	account, err := m.findAccountAtView(ctx, request.ViewURLs[0])
	if err != nil {
		return "", err
	}
	did, export := ids.DID(account.DID), backup.Backup{Directory: m.locateExport(account), ReportProgress: m.ReportProgress}
	head, err := m.getDirectory(account).FetchHead(ctx, did)
	if err != nil {
		return "", err
	}
	// Once the recovery has changed the identity, views withhold the account.
	isPublished := head.Data.Host() == request.DestinationURL || account.Migration != nil && head.Data.Host() == account.Migration.Destination.Host
	if _, err := backup.ReadHead(export.Directory); err == nil && isPublished {
		return export.Directory, nil
	}
	key, err := signing.ParseDIDKey(head.Data.SigningKey())
	if err != nil {
		return "", fmt.Errorf("the directory has no usable signing key of %s: %w", did, err)
	}
	export.Keys = []signing.PublicKey{key}
	var refusals []error
	for _, viewURL := range request.ViewURLs {
		err := export.DownloadExport(ctx, hostapi.NewClient(m.Network.HTTP(), viewURL), did)
		if err == nil {
			continue
		}
		err = fmt.Errorf("download the repository of %s from the view %s: %w", did, viewURL, err)
		if response, isResponse := errors.AsType[*xrpc.Error](err); !isResponse || response.Status != http.StatusBadRequest {
			return "", err
		}
		refusals = append(refusals, err)
	}
	if len(refusals) == len(request.ViewURLs) {
		return "", errors.Join(refusals...)
	}
	return export.Directory, nil
}

// findAccountAtView also accepts an account that the credentials file lacks, by its DID or by a handle that the view knows.
func (m *Manager) findAccountAtView(ctx context.Context, viewURL string) (*credentials.Account, error) {
	name := NormalizeName(m.AccountName)
	account, err := m.findAccount()
	if err == nil {
		return account, nil
	} else if name == "" {
		return nil, errors.New("name the account with --account, by its DID or its handle")
	}
	did, err := ids.ParseDID(name)
	if err != nil {
		var output struct {
			DID ids.DID `json:"did"`
		}
		view := xrpc.Client{HTTP: m.Network.HTTP(), BaseURL: viewURL}
		if err := view.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {name}}, &output); err != nil {
			return nil, fmt.Errorf("resolve %.300q at %s, or name the account by its DID: %w", name, viewURL, err)
		}
		if did, err = ids.ParseDID(string(output.DID)); err != nil {
			return nil, err
		}
	}
	return m.findOrDescribeAccount(did)
}

// findOrDescribeAccount returns an account that is not stored if the credentials file lacks did.
func (m *Manager) findOrDescribeAccount(did ids.DID) (*credentials.Account, error) {
	file, err := m.Store.Read()
	if err != nil {
		return nil, err
	}
	return file.EnsureAccount(string(did)), nil
}
