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
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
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
	repositoryBytes, status, statusErr := backup.ReadExportStatus(file)
	if err := cmp.Or(err, statusErr); err != nil {
		return "", err
	}
	export := m.openWorkingCopy(account, m.locateExport(account))
	export.Keys = migration.ListSigningKeys(history)
	if err := export.StoreExport(head.Commit.DID, io.NewSectionReader(file, 0, repositoryBytes), status.LostRevs); err != nil {
		return "", err
	}
	if stored, err := backup.ReadHead(export.Directory); err != nil || stored.CID != head.CID { // A later export stays, with its status.
		return export.Directory, err
	}
	return export.Directory, export.SetDeactivated(status.IsDeactivated)
}

// viewRefusal is a view's refusal of an export, and the head that this view has.
type viewRefusal struct {
	err  error
	head hostapi.SignedHead
}

// downloadFromViews keeps the highest revision that is signed with one of keys. An old revision is validly signed too, so a
// view that does not answer fails the command. Once the recovery has changed the identity, a view that withholds the account
// counts as refusing, because it waits for that recovery. It makes an exception for a token of interimKey, which may be undefined.
func (m *Manager) downloadFromViews(
	ctx context.Context, account *credentials.Account, viewURLs []string, keys []signing.PublicKey, hasChangedIdentity bool, interimKey signing.PrivateKey,
) (refusals []viewRefusal, err error) {
	did, export := ids.DID(account.DID), m.openWorkingCopy(account, m.locateExport(account))
	export.Keys = keys
	for _, viewURL := range viewURLs {
		view := hostapi.NewClient(m.Network.HTTP(), viewURL)
		err := export.DownloadExport(ctx, view, did)
		if err == nil {
			continue
		}
		err = fmt.Errorf("download the repository of %s from the view %s: %w", did, viewURL, err)
		response, isResponse := errors.AsType[*xrpc.Error](err)
		mayBeWithheld := isResponse && hasChangedIdentity && response.Status == http.StatusServiceUnavailable
		if !mayBeWithheld && (!isResponse || response.Status != http.StatusBadRequest) {
			return nil, err
		}
		heads, headErr := view.GetHeads(ctx, []ids.DID{did})
		if headErr != nil || mayBeWithheld && heads[0].Status != hostapi.StatusDesynchronized {
			return nil, errors.Join(err, headErr)
		}
		if heads[0].StoredStatus != "" { // The view has rebooted, and no host can confirm that status any more.
			heads[0].Status = heads[0].StoredStatus
			err = fmt.Errorf("%w\nthe account's last status there is %q", err, heads[0].Status)
		} else if mayBeWithheld && interimKey.Defined() {
			// Only this status gets a token, since the export would hide a deactivation.
			if view.XRPC.Token, headErr = signExportToken(did, interimKey); headErr != nil {
				return nil, headErr
			}
			tokenErr := export.DownloadExport(ctx, view, did)
			if tokenErr == nil {
				continue
			}
			err = fmt.Errorf("download the repository of %s from the view %s with the interim key: %w", did, viewURL, tokenErr)
		} else if mayBeWithheld {
			err = fmt.Errorf("%w\nan earlier run has replaced the signing key, after which views withhold the account; if that run's host refused the account, name it with --to again", err)
		}
		refusals = append(refusals, viewRefusal{err, heads[0]})
	}
	return refusals, nil
}

func signExportToken(did ids.DID, key signing.PrivateKey) (string, error) {
	now := time.Now()
	return servicetoken.Sign(servicetoken.Claims{
		Issuer: did, Audience: string(did), Method: "com.atproto.sync.getRepo", IssuedAt: now.Unix(), ExpiresAt: now.Add(time.Minute).Unix(),
	}, key)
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
