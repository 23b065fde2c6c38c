package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/sync/identity"
)

// MigrationRequest holds the arguments of one run of a migration. When resuming, each that is empty keeps its value.
type MigrationRequest struct {
	DestinationURL string
	// BackupDirectory, if set, also selects the account.
	credentials.MigrationOptions
	InviteCode, PLCToken string
	LateWrites           migration.LateWritePolicy
}

func (r MigrationRequest) isRecovery() bool { return r.BackupDirectory != "" || len(r.ViewURLs) > 0 }

// mergeOptions returns saved with the options that the request sets.
func (r MigrationRequest) mergeOptions(saved credentials.MigrationOptions) credentials.MigrationOptions {
	if len(r.KeptRotationKeys) > 0 {
		saved.KeptRotationKeys = r.KeptRotationKeys
	}
	if r.isRecovery() {
		saved.BackupDirectory, saved.ViewURLs = r.BackupDirectory, r.ViewURLs
	}
	saved.Handle, saved.Email = cmp.Or(r.Handle, saved.Handle), cmp.Or(r.Email, saved.Email)
	saved.SkipOversizedBlobs = saved.SkipOversizedBlobs || r.SkipOversizedBlobs
	return saved
}

// MigrationResult describes a completed migration.
type MigrationResult struct {
	Description
	FormerHost          string    `json:"formerHost,omitempty"` // It keeps a deactivated copy.
	MissingBlobs        []cid.CID `json:"missingBlobs,omitempty"`
	RemovedRotationKeys []string  `json:"removedRotationKeys,omitempty"`
	Warnings            []string  `json:"warnings,omitempty"`
	// UnmovedCopy is the directory of a backup with writes that the old host signed too late to be moved.
	UnmovedCopy string `json:"unmovedCopy,omitempty"`
}

// Migrate starts or resumes the move of an account. An account that is already
// on the destination is a success, so the command can be repeated until it succeeds.
func (m *Manager) Migrate(ctx context.Context, request MigrationRequest) (MigrationResult, error) {
	lock, err := m.Store.LockIdentity()
	if err != nil {
		return MigrationResult{}, err
	}
	defer lock.Close()
	account, err := m.findMigratingAccount(ctx, &request)
	if err != nil {
		return MigrationResult{}, err
	}
	previous, saved, namesSource := *account, account.Migration, request.isRecovery()
	if saved != nil {
		request.DestinationURL = cmp.Or(request.DestinationURL, saved.Destination.Host)
	}
	isDeactivated := false // A recovery that starts over keeps the status, unless the account has moved elsewhere.
	if saved != nil && namesSource {
		if saved.IsDeactivated {
			head, err := m.getDirectory(account).FetchHead(ctx, ids.DID(account.DID))
			if err != nil {
				return MigrationResult{}, err
			}
			isDeactivated = head.Data.Host() == saved.SourceHost || head.Data.Host() == saved.Destination.Host
		}
		canStartOver, err := migration.CanStartOver(ctx, m.getDirectory(account), ids.DID(account.DID), *saved, request.DestinationURL)
		if err != nil {
			return MigrationResult{}, err
		}
		if canStartOver {
			account.Migration = nil
			// The earlier move may have kept keys, and a recovery that follows it must not remove them unasked.
			request.MigrationOptions = request.mergeOptions(credentials.MigrationOptions{KeptRotationKeys: account.MigrationOptions.KeptRotationKeys})
		}
	}
	state, err := selectMigrationState(account, request.DestinationURL)
	if err != nil {
		return MigrationResult{}, err
	}
	state.IsDeactivated = state.IsDeactivated || isDeactivated
	if account.Migration != nil && account.Migration.Destination.Host == request.DestinationURL {
		request.MigrationOptions = request.mergeOptions(account.MigrationOptions)
	}
	var source *client.Client
	if !request.isRecovery() {
		if source, err = m.resumeSession(account); err != nil && !m.isPublished(ctx, account) {
			return MigrationResult{}, err
		}
	}
	if account.Migration == nil && account.Host == request.DestinationURL {
		if result, err := m.confirmAlreadyMoved(ctx, account, saved); source != nil {
			return result, err
		} else if err == nil {
			result.Warnings = []string{"the account was on that host already, so the backup was not imported"}
			return result, m.checkNothingToRecover(ctx, account)
		}
	}
	if request.isRecovery() {
		prepared, err := m.prepareRecoverySource(ctx, &previous, request, namesSource)
		if err != nil {
			return MigrationResult{}, err
		}
		request.BackupDirectory, state.IsDeactivated = prepared.Directory, state.IsDeactivated || prepared.isDeactivated
	}
	config, err := m.configureMigration(ctx, account, source, request, state)
	if err != nil {
		return MigrationResult{}, err
	}
	if state, err = migration.Run(ctx, config, state); err != nil {
		return MigrationResult{}, addMigrationAdvice(err, state, config)
	}
	if request.BackupDirectory != "" {
		state.Warnings = append(state.Warnings, fmt.Sprintf("the account was recovered at revision %s; any later write on the old host is lost", state.ImportedRev))
	} else if source == nil {
		state.Warnings = append(state.Warnings, "you are signed out of the old host, so its copy was neither compared nor deactivated")
	}
	if preferences, err := (backup.Backup{Directory: config.BackupDirectory}).ReadPreferences(); err == nil && preferences.Items == nil && source == nil && request.BackupDirectory != "" {
		state.Warnings = append(state.Warnings, "the copy has no preferences, so settings, mutes, bookmarks and drafts were not recovered")
		if len(request.ViewURLs) == 0 && !state.IsDeactivated {
			state.Warnings = append(state.Warnings, "the export records no deactivation, so the account is active now")
		}
	}
	result := MigrationResult{FormerHost: account.Host, MissingBlobs: state.MissingBlobs, RemovedRotationKeys: state.RemovedRotationKeys, Warnings: state.Warnings}
	if state.UnmovedRev != 0 {
		result.UnmovedCopy = config.OtherCopyDirectory
	}
	err = m.Store.Update(func(file *credentials.File) {
		moved := file.EnsureAccount(account.DID)
		state.Destination.UnconfirmedWrites = moved.UnconfirmedWrites
		moved.Session, moved.Migration, moved.MigrationOptions, moved.PendingRotationKey = state.Destination, nil, credentials.MigrationOptions{}, ""
		file.CurrentDID = cmp.Or(file.CurrentDID, account.DID)
		result.Description = describeAccount(file, moved)
	})
	if err != nil {
		return result, err
	}
	if err := m.discardWorkingCopies(account, backup.Backup{Directory: config.BackupDirectory}, state); err != nil {
		m.addWarning(fmt.Sprintf("the move's files in %s were not deleted: %v", filepath.Dir(m.locateMigrationData(account)), err))
	}
	result.Warnings = append(result.Warnings, m.warnings...)
	return result, nil
}

// isPublished reports whether an unfinished migration has changed the directory, and so can end without the old host.
func (m *Manager) isPublished(ctx context.Context, account *credentials.Account) bool {
	hostURL, _, err := m.locateAccount(ctx, account, account.DID)
	return err == nil && account.Migration != nil && hostURL == account.Migration.Destination.Host && account.Migration.HasPublished()
}

func selectMigrationState(account *credentials.Account, destinationURL string) (migration.State, error) {
	saved := account.Migration
	switch {
	case saved != nil && (destinationURL == "" || destinationURL == saved.Destination.Host):
		return *saved, nil
	case destinationURL == "":
		return migration.State{}, errors.New("there is no migration to resume; name the new host with --to URL")
	case saved != nil && saved.Step != handover.StepCreate:
		return migration.State{}, fmt.Errorf("a move to %s is unfinished; run `mumble account migrate` to complete it, or add --abort", saved.Destination.Host)
	}
	return migration.NewState(destinationURL), nil
}

func (m *Manager) confirmAlreadyMoved(ctx context.Context, account *credentials.Account, saved *migration.State) (MigrationResult, error) {
	hostURL, _, err := m.locateAccount(ctx, account, account.DID)
	if err != nil {
		return MigrationResult{}, err
	}
	if hostURL != account.Host {
		return MigrationResult{}, fmt.Errorf("the account has moved to %s; run `mumble account login %s` first", hostURL, account.DID)
	}
	if did := ids.DID(account.DID); did.IsPLC() {
		head, err := m.getDirectory(account).FetchHead(ctx, did)
		if err != nil {
			return MigrationResult{}, err
		}
		if migration.IsInterim(did, head.Data, signing.PrivateKey{}, saved) {
			return MigrationResult{}, fmt.Errorf("an unfinished recovery has replaced the signing key of %s; add --from-backup or --from-view", hostURL)
		}
	}
	status, err := hostapi.NewClient(m.Network.HTTP(), hostURL).GetRepoStatus(ctx, ids.DID(account.DID))
	if err != nil || status.Status == hostapi.StatusDeleted {
		return MigrationResult{}, cmp.Or(err, fmt.Errorf("%s has deleted the account; add --from-backup", hostURL))
	}
	file, err := m.Store.Read()
	if err != nil {
		return MigrationResult{}, err
	}
	return MigrationResult{Description: describeAccount(file, account)}, nil
}

// checkNothingToRecover fails if a recovery to the account's own host, which changes nothing, was to restore a key.
func (m *Manager) checkNothingToRecover(ctx context.Context, account *credentials.Account) error {
	if err := m.checkRotationKeys(ctx, account); err != nil {
		return fmt.Errorf("the account is on %s already, and a recovery needs another host: %w", account.Host, err)
	}
	return nil
}

func (m *Manager) configureMigration(
	ctx context.Context, account *credentials.Account, source *client.Client, request MigrationRequest, state migration.State,
) (config migration.Config, err error) {
	config = migration.Config{
		DID: ids.DID(account.DID), Directory: m.getDirectory(account), HTTP: m.Network.HTTP(), Source: source,
		Resolver:           identity.NewResolver(m.Network, m.getDirectory(account).BaseURL),
		BackupDirectory:    cmp.Or(request.BackupDirectory, m.locateMigrationData(account)),
		OtherCopyDirectory: m.locateOtherCopy(account), LateWrites: request.LateWrites,
		PLCToken: request.PLCToken, SkipOversizedBlobs: request.SkipOversizedBlobs, ReportProgress: m.ReportProgress,
		Account: client.SignUpInput{Handle: request.Handle, Email: request.Email, InviteCode: request.InviteCode},
		SaveState: func(state migration.State) error {
			return m.Store.Update(func(file *credentials.File) {
				stored := file.EnsureAccount(account.DID)
				stored.Migration, stored.MigrationOptions, stored.DirectoryURL = &state, request.MigrationOptions, m.getDirectory(account).BaseURL
				file.CurrentDID = cmp.Or(file.CurrentDID, account.DID)
			})
		},
	}
	for _, text := range request.KeptRotationKeys {
		key, err := signing.ParseDIDKey(text)
		if err != nil {
			return config, fmt.Errorf("kept rotation key %.100q: %w", text, err)
		}
		config.KeptRotationKeys = append(config.KeptRotationKeys, key)
	}
	if config.RotationKey, err = m.chooseMigrationKey(ctx, account, source != nil); err != nil {
		return config, err
	}
	var destinationPassword string
	config.ReadDestinationPassword = func() (_ string, err error) {
		destinationPassword, err = m.ReadPassword("Password for " + state.Destination.Host + ": ")
		return destinationPassword, err
	}
	config.ReadSourcePassword = func() (string, error) {
		password, err := m.ReadPassword("Password at " + account.Host + ": ")
		if err != nil && ctx.Err() == nil && destinationPassword != "" { // Standard input held one password.
			return destinationPassword, nil
		}
		return password, err
	}
	return config, nil
}

// chooseMigrationKey gives an identity that lists none of the user's keys a
// new one, which a resumed run must find again.
func (m *Manager) chooseMigrationKey(ctx context.Context, account *credentials.Account, hasSource bool) (signing.PrivateKey, error) {
	key, found, err := m.selectRotationKey(ctx, account)
	switch {
	case err != nil || found:
		return key, err
	case !hasSource:
		return key, fmt.Errorf("%s has no current rotation key of %s; pass one with --rotation-key-file. A key that was replaced, "+
			"or removed over 72 hours ago, cannot move the account", m.Store.Path(), account.DID)
	case account.PendingRotationKey != "" && account.Migration != nil:
		return signing.ParsePrivateMultibase(account.PendingRotationKey)
	}
	key = signing.GenerateK256()
	return key, m.Store.Update(func(file *credentials.File) {
		file.RotationKeys = append(file.RotationKeys, key.Multibase())
		file.EnsureAccount(account.DID).PendingRotationKey = key.Multibase()
	})
}
