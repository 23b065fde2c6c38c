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
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
)

// An export becomes a backup without preferences and blobs, in a working copy.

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
	account, err := m.findNamedAccount(ctx, head.Commit.DID)
	if err != nil {
		return "", err
	}
	history, err := m.getDirectory(account).FetchHistory(ctx, head.Commit.DID)
	repositoryBytes, isDeactivated, statusErr := backup.ReadExportStatus(file)
	if err := cmp.Or(err, statusErr); err != nil {
		return "", err
	}
	export := m.openWorkingCopy(account, m.locateExport(account))
	export.Keys = migration.ListSigningKeys(history)
	if err := export.StoreExport(head.Commit.DID, io.NewSectionReader(file, 0, repositoryBytes)); err != nil {
		return "", err
	}
	if stored, err := backup.ReadHead(export.Directory); err != nil || stored.CID != head.CID { // A later export stays, with its status.
		return export.Directory, err
	}
	return export.Directory, export.SetDeactivated(isDeactivated)
}

// viewRefusal is a view's refusal of an export, and the head that this view has.
type viewRefusal struct {
	err  error
	head hostapi.SignedHead
}

// downloadFromViews keeps the highest revision that is signed with the identity's current key. An old revision is
// validly signed too, so a view that does not answer fails the command.
func (m *Manager) downloadFromViews(ctx context.Context, account *credentials.Account, history plc.History, request MigrationRequest) (refusals []viewRefusal, err error) {
	did, export := ids.DID(account.DID), m.openWorkingCopy(account, m.locateExport(account))
	key, err := signing.ParseDIDKey(history.Head().Data.SigningKey())
	if err != nil {
		return nil, fmt.Errorf("the directory has no usable signing key of %s: %w", did, err)
	}
	export.Keys = []signing.PublicKey{key}
	var failures []error
	for _, viewURL := range request.ViewURLs {
		view := hostapi.NewClient(m.Network.HTTP(), viewURL)
		err := export.DownloadExport(ctx, view, did)
		if err == nil {
			continue
		}
		err = fmt.Errorf("download the repository of %s from the view %s: %w", did, viewURL, err)
		if response, isResponse := errors.AsType[*xrpc.Error](err); !isResponse || response.Status != http.StatusBadRequest {
			return nil, err
		}
		heads, headErr := view.GetHeads(ctx, []ids.DID{did})
		if headErr != nil {
			return nil, errors.Join(err, headErr)
		}
		failures, refusals = append(failures, err), append(refusals, viewRefusal{err, heads[0]})
	}
	if len(failures) == len(request.ViewURLs) && request.BackupDirectory == "" {
		return nil, errors.Join(failures...)
	}
	return refusals, nil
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
	if account, err = m.findNamedAccount(ctx, did); err != nil {
		return nil, fmt.Errorf("the account that %s names: %w", viewURL, err)
	}
	return account, nil
}
