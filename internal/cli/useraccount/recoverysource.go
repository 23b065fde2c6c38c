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

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/sync/identity"
)

// A recovery gives up whatever its source lacks. So it acts only on the account that the user has named, takes the most that
// this device and the named views have, and asks again in every run until it has changed the identity. From then on a run
// trusts an earlier one only for the views that it has read, and reads every other source. See journal/decisions/what-a-resumed-recovery-trusts.md.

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

// recoverySource is the copy from which a recovery continues.
type recoverySource struct {
	backup.Backup
	head repo.Head
	// isDeactivated is set if any source of that revision reports a deactivation. A status has no revision, so nothing
	// orders two that disagree, and only a publication cannot be undone.
	isDeactivated bool
}

// prepareRecoverySource reads the sources of request. previous is the account as the earlier run has left it. namesSource is
// false if this run has taken its sources from that.
func (m *Manager) prepareRecoverySource(ctx context.Context, previous *credentials.Account, request MigrationRequest, namesSource bool) (source recoverySource, err error) {
	history, err := m.getDirectory(previous).FetchHistory(ctx, ids.DID(previous.DID))
	if err != nil {
		return source, err
	}
	keys, hasChangedIdentity, err := m.listSourceKeys(previous, history)
	if err != nil {
		return source, err
	}
	directories := []string{request.BackupDirectory, m.locateMigrationData(previous)}
	var refusals []viewRefusal
	if len(request.ViewURLs) > 0 {
		viewURLs := request.ViewURLs
		_, exportErr := backup.ReadHead(m.locateExport(previous))
		hasCopy := exportErr == nil || request.BackupDirectory != ""
		saved, identityData := previous.Migration, history.Head().Data
		if hasChangedIdentity && hasCopy && saved != nil && (saved.HasRevokedSource(identityData) || identityData.Host() == saved.Destination.Host) {
			// These were read before this recovery's change, after which they accept nothing more and can withhold the account. Options
			// are saved only once their sources have been read.
			viewURLs = slices.DeleteFunc(slices.Clone(viewURLs), func(viewURL string) bool { return slices.Contains(previous.MigrationOptions.ViewURLs, viewURL) })
		}
		interimKey, err := m.findInterimKey(previous, identityData, request.DestinationURL)
		if err != nil {
			return source, err
		}
		if refusals, err = m.downloadFromViews(ctx, previous, viewURLs, keys, hasChangedIdentity, interimKey); err != nil {
			return source, err
		}
		if len(refusals) == len(request.ViewURLs) && request.BackupDirectory == "" {
			for _, refusal := range refusals {
				err = errors.Join(err, refusal.err)
			}
			return source, err
		}
		directories = append(directories, m.locateExport(previous))
	}
	if source, err = m.combineCopies(previous, directories); err != nil {
		return source, err
	}
	rev := source.head.Commit.Rev
	for _, refusal := range refusals {
		if refusal.head.Rev > rev {
			return source, fmt.Errorf("%w\nthat view has revision %s, and the latest that could be downloaded is %s; ask its operator, or omit the view to give up the later writes",
				refusal.err, refusal.head.Rev, rev)
		}
		source.isDeactivated = source.isDeactivated || refusal.head.Rev == rev && refusal.head.Status == hostapi.StatusDeactivated
	}
	if hostURL := history.Head().Data.Host(); !namesSource && !hasChangedIdentity && hostURL != request.DestinationURL {
		err = m.checkHostHasNothingMore(ctx, hostURL, source.Backup, source.head)
	}
	return source, err
}

// findInterimKey returns an undefined key unless the identity has the interim key of a recovery to a host that this run knows.
func (m *Manager) findInterimKey(account *credentials.Account, identityData plc.Data, destinationURL string) (signing.PrivateKey, error) {
	hostURLs := []string{destinationURL, identityData.Host()}
	if account.Migration != nil {
		hostURLs = append(hostURLs, account.Migration.Destination.Host)
	}
	rotationKeys, err := m.Store.ReadRotationKeys()
	return migration.FindInterimKey(ids.DID(account.DID), identityData, rotationKeys, hostURLs), err
}

// listSourceKeys returns the keys that can have signed the account's latest commit: the current one, and those that only the
// operations of an unfinished recovery have replaced. hasChangedIdentity is set if the head is such an operation.
func (m *Manager) listSourceKeys(account *credentials.Account, history plc.History) (keys []signing.PublicKey, hasChangedIdentity bool, _ error) {
	rotationKeys, err := m.Store.ReadRotationKeys()
	if err != nil {
		return nil, false, err
	}
	rotationKey, _ := migration.SelectRotationKey(history, rotationKeys)
	saved := account.Migration
	isUnfinished := func(operation plc.AcceptedOperation) bool {
		// A state of the first release has no Move.
		isMove := saved != nil && saved.HasPublished() && operation.Data.Host() == saved.Destination.Host &&
			(operation.Prev == saved.Move.Prev || !saved.Move.Prev.Defined())
		return isMove || migration.IsInterim(history.DID, operation.Data, rotationKey, saved)
	}
	for _, operation := range slices.Backward(history.Operations) {
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil {
			keys = append(keys, key)
		}
		if !isUnfinished(operation) {
			break
		}
	}
	return keys, isUnfinished(history.Head()), nil
}

// combineCopies returns the backup of directories with the highest revision. If that is a working copy, it receives
// the blobs and the later preferences of the others. The first directory, if not empty, must have a backup.
func (m *Manager) combineCopies(account *credentials.Account, directories []string) (newest recoverySource, _ error) {
	var copies []backup.Backup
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
		if len(copies) == 0 || head.Commit.Rev > newest.head.Commit.Rev {
			newest = recoverySource{candidate, head, candidate.IsDeactivated()}
		} else if head.Commit.Rev == newest.head.Commit.Rev {
			if newest.isDeactivated = newest.isDeactivated || candidate.IsDeactivated(); candidate.HasLaterPreferences(newest.Backup) {
				newest.Backup, newest.head = candidate, head
			}
		}
		copies = append(copies, candidate)
	}
	if newest.Directory == m.locateMigrationData(account) && len(copies) > 1 {
		m.ReportProgress("Using the copy that an interrupted move has downloaded, at revision " + newest.head.Commit.Rev.String())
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
