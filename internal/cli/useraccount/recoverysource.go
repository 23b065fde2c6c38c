package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/sync/identity"
)

// A recovery gives up whatever its source lacks. So it acts only on the account that the user has named, takes the most that
// this device and the named views have, and asks again in every run until it has changed the identity.

// findMigratingAccount also makes request.BackupDirectory the absolute path of a backup directory.
func (m *Manager) findMigratingAccount(ctx context.Context, request *MigrationRequest) (account *credentials.Account, err error) {
	path := request.BackupDirectory
	if path == "" && len(request.ViewURLs) > 0 {
		return m.findAccountAtView(ctx, request.ViewURLs[0])
	} else if path == "" {
		return m.findAccount()
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if backup.IsRepositoryOfBackup(path) {
			path = filepath.Dir(path)
		} else if path, err = m.copyExportFile(ctx, path); err != nil {
			return nil, fmt.Errorf("--from-backup %s is neither a directory of `mumble account backup` nor a valid export of the account: %w", request.BackupDirectory, err)
		}
	}
	if request.BackupDirectory, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	head, err := backup.ReadHead(path)
	if err != nil {
		return nil, fmt.Errorf("--from-backup must name a directory written by `mumble account backup`: %w", err)
	}
	if account, err = m.findNamedAccount(ctx, head.Commit.DID); err != nil {
		return nil, fmt.Errorf("--from-backup %s: %w", path, err)
	}
	return account, nil
}

// findNamedAccount returns the account of did, which the credentials file may lack. It fails if AccountName names another.
func (m *Manager) findNamedAccount(ctx context.Context, did ids.DID) (*credentials.Account, error) {
	file, err := m.Store.Read()
	if err != nil {
		return nil, err
	}
	name := NormalizeName(m.AccountName)
	storedMatches := file.ListMatches(name)
	account := file.EnsureAccount(string(did))
	if name == "" || name == account.DID {
		return account, nil
	}
	mismatch := fmt.Errorf("it is %s, which --account %.300q does not name; check both, and name the account by its DID", did, name)
	if strings.HasPrefix(name, "did:") {
		return nil, mismatch
	}
	if stored, err := m.FindStoredAccount(name); err != nil || stored != nil && stored.DID != account.DID || stored == nil && len(storedMatches) > 0 {
		return nil, cmp.Or(err, mismatch)
	} else if stored != nil {
		return account, nil
	}
	resolved, err := identity.NewResolver(m.Network, m.getDirectory(account).BaseURL).Resolve(ctx, did)
	if label, _, _ := strings.Cut(resolved.Handle, "."); err != nil || name != resolved.Handle && name != label {
		return nil, cmp.Or(err, mismatch)
	}
	return account, nil
}

// prepareRecoverySource returns the directory from which a recovery continues. saved is the unfinished migration, or nil.
// namesSource is false if the run has taken its source from that.
func (m *Manager) prepareRecoverySource(ctx context.Context, account *credentials.Account, saved *migration.State, request MigrationRequest, namesSource bool) (string, error) {
	history, err := m.getDirectory(account).FetchHistory(ctx, ids.DID(account.DID))
	if err != nil {
		return "", err
	}
	identityData := history.Head().Data
	exported, exportErr := backup.ReadHead(m.locateExport(account))
	// Without SourceHost, the directory named the destination before the recovery began.
	isPublished := saved != nil && identityData.Host() == saved.Destination.Host &&
		(saved.SourceHost != "" || saved.Step != handover.StepCreate || identityData.KeptRev() >= exported.Commit.Rev && exportErr == nil) ||
		saved != nil && saved.HasRevokedSource(identityData)
	directories := []string{request.BackupDirectory, m.locateMigrationData(account)}
	var refusals []viewRefusal
	if len(request.ViewURLs) > 0 {
		// Once the recovery has changed the identity, views withhold the account.
		if !isPublished || exportErr != nil && request.BackupDirectory == "" {
			if refusals, err = m.downloadFromViews(ctx, account, history, request); err != nil {
				return "", err
			}
		}
		directories = append(directories, m.locateExport(account))
	}
	source, err := m.combineCopies(account, directories)
	if err != nil {
		return "", err
	}
	head, err := backup.ReadHead(source.Directory)
	if err != nil {
		return "", err
	}
	for _, refusal := range refusals {
		if refusal.head.Rev > head.Commit.Rev {
			return "", fmt.Errorf("%w\nthat view has revision %s, and the latest that could be downloaded is %s; ask its operator, or omit the view to give up the later writes",
				refusal.err, refusal.head.Rev, head.Commit.Rev)
		}
		if refusal.head.Rev == head.Commit.Rev && refusal.head.Status == hostapi.StatusDeactivated && m.isWorkingCopy(account, source.Directory) {
			if err := source.SetDeactivated(true); err != nil {
				return "", err
			}
		}
	}
	if !namesSource && !isPublished && identityData.Host() != request.DestinationURL {
		err = m.checkHostHasNothingMore(ctx, identityData.Host(), source, head)
	}
	return source.Directory, err
}

// combineCopies returns the backup of directories with the highest revision. If that is a working copy, it receives
// the blobs and the later preferences of the others. The first directory, if not empty, must have a backup.
func (m *Manager) combineCopies(account *credentials.Account, directories []string) (newest backup.Backup, _ error) {
	var copies []backup.Backup
	var newestRev ids.TID
	for index, directory := range directories {
		if directory == "" || slices.Contains(directories[:index], directory) {
			continue
		}
		head, err := backup.ReadHead(directory)
		if errors.Is(err, fs.ErrNotExist) && index > 0 {
			continue
		} else if err != nil {
			return newest, err
		}
		candidate := backup.Backup{Directory: directory}
		if rev := head.Commit.Rev; len(copies) == 0 || rev > newestRev || rev == newestRev && candidate.HasLaterPreferences(newest) {
			newest, newestRev = candidate, rev
		}
		copies = append(copies, candidate)
	}
	if newest.Directory == m.locateMigrationData(account) && len(copies) > 1 {
		m.ReportProgress("Using the copy that an interrupted move has downloaded, at revision " + newestRev.String())
	}
	for _, other := range copies {
		if other.Directory != newest.Directory && m.isWorkingCopy(account, newest.Directory) {
			if err := newest.AddFiles(other); err != nil {
				return newest, err
			}
		}
	}
	return newest, nil
}

// checkHostHasNothingMore fails if the account's host has returned since a recovery began, and has what source lacks.
func (m *Manager) checkHostHasNothingMore(ctx context.Context, hostURL string, source backup.Backup, head repo.Head) error {
	requestContext, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	status, err := hostapi.NewClient(m.Network.HTTP(), hostURL).GetRepoStatus(requestContext, head.Commit.DID)
	if err != nil || status.Status == hostapi.StatusDeleted {
		return ctx.Err()
	}
	surplus := "its blobs and preferences"
	if status.Rev > head.Commit.Rev {
		surplus = fmt.Sprintf("its writes from revision %s to %s", head.Commit.Rev, status.Rev)
	} else if source.HasPreferences() {
		return nil
	}
	return fmt.Errorf("the unfinished move is a recovery without %s, but that host answers, and the recovery would give up %s\n"+
		"to move from that host, run `mumble account migrate --abort` first; to recover anyway, repeat --from-backup or --from-view", hostURL, surplus)
}
