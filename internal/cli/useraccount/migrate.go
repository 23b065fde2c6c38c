package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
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
)

// MigrationRequest holds the arguments of one run of a migration.
type MigrationRequest struct {
	DestinationURL string // May be empty when resuming.
	// BackupDirectory, if set, replaces the old host as the source, and selects the account.
	BackupDirectory    string
	Account            client.SignUpInput
	KeptRotationKeys   []signing.PublicKey
	PLCToken           string
	SkipOversizedBlobs bool
}

// MigrationResult describes a completed migration.
type MigrationResult struct {
	Description
	FormerHost          string    `json:"formerHost,omitempty"` // It keeps a deactivated copy.
	MissingBlobs        []cid.CID `json:"missingBlobs,omitempty"`
	RemovedRotationKeys []string  `json:"removedRotationKeys,omitempty"`
	Warnings            []string  `json:"warnings,omitempty"`
}

// Migrate starts or resumes the move of an account. An account that is already
// on the destination is a success, so the command can be repeated until it succeeds.
func (m *Manager) Migrate(ctx context.Context, request MigrationRequest) (MigrationResult, error) {
	lock, err := m.Store.LockIdentity()
	if err != nil {
		return MigrationResult{}, err
	}
	defer lock.Close()
	account, source, err := m.openMigrationSource(request.BackupDirectory)
	if err != nil {
		return MigrationResult{}, err
	}
	if saved := account.Migration; saved != nil && source == nil {
		request.DestinationURL = cmp.Or(request.DestinationURL, saved.Destination.Host)
		canStartOver, err := migration.CanStartOver(ctx, m.getDirectory(account), ids.DID(account.DID), *saved, request.DestinationURL)
		if err != nil {
			return MigrationResult{}, err
		}
		if canStartOver {
			account.Migration = nil
		}
	}
	state, err := selectMigrationState(account, request.DestinationURL)
	if err != nil {
		return MigrationResult{}, err
	}
	if account.Migration == nil && account.Host == request.DestinationURL {
		if result, err := m.confirmAlreadyMoved(ctx, account); err == nil || source != nil {
			return result, err
		}
	}
	config, err := m.configureMigration(ctx, account, source, request, state)
	if err != nil {
		return MigrationResult{}, err
	}
	if state, err = migration.Run(ctx, config, state); err != nil {
		return MigrationResult{}, addMigrationAdvice(err, state, config)
	}
	if err := os.RemoveAll(m.locateMigrationData(account)); err != nil {
		return MigrationResult{}, err
	}
	result := MigrationResult{FormerHost: account.Host, MissingBlobs: state.MissingBlobs, RemovedRotationKeys: state.RemovedRotationKeys, Warnings: state.Warnings}
	err = m.Store.Update(func(file *credentials.File) {
		moved := file.EnsureAccount(account.DID)
		moved.Session, moved.Migration, moved.PendingRotationKey = state.Destination, nil, ""
		file.CurrentDID = cmp.Or(file.CurrentDID, account.DID)
		result.Description = describeAccount(file, moved)
	})
	return result, err
}

// AbortMigration abandons a migration that has not changed the directory, and lets the old host accept writes.
func (m *Manager) AbortMigration(ctx context.Context) error {
	lock, err := m.Store.LockIdentity()
	if err != nil {
		return err
	}
	defer lock.Close()
	account, source, err := m.openSession()
	if err != nil {
		return err
	}
	config := migration.Config{DID: ids.DID(account.DID), Directory: m.getDirectory(account), Source: source}
	if account.Migration == nil {
		// A move that was begun elsewhere may have fenced the account, which then is still active.
		status, err := hostapi.NewClient(m.Network.HTTP(), account.Host).GetRepoStatus(ctx, config.DID)
		if err != nil || !status.Active {
			return cmp.Or(err, fmt.Errorf("%s has no unfinished migration", account.Handle))
		}
		account.Migration = &migration.State{Client: handover.Client{Step: handover.StepSwitch}}
	}
	if config.RotationKey, err = m.chooseAbortKey(ctx, account); err != nil {
		return err
	}
	if err := migration.Abort(ctx, config, *account.Migration); err != nil {
		return err
	}
	if err := os.RemoveAll(m.locateMigrationData(account)); err != nil {
		return err
	}
	return m.Store.Update(func(file *credentials.File) { file.EnsureAccount(account.DID).Migration = nil })
}

func (m *Manager) openMigrationSource(backupDirectory string) (*credentials.Account, *client.Client, error) {
	if backupDirectory == "" {
		return m.openSession()
	}
	head, err := backup.ReadHead(backupDirectory)
	if err != nil {
		return nil, nil, fmt.Errorf("--from-backup must name a directory written by `mumble account backup`: %w", err)
	}
	file, err := m.Store.Read()
	if err != nil {
		return nil, nil, err
	}
	return file.EnsureAccount(string(head.Commit.DID)), nil, nil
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

func (m *Manager) confirmAlreadyMoved(ctx context.Context, account *credentials.Account) (MigrationResult, error) {
	hostURL, _, err := m.locateAccount(ctx, account, account.DID)
	if err != nil {
		return MigrationResult{}, err
	}
	if hostURL != account.Host {
		return MigrationResult{}, fmt.Errorf("the account has moved to %s; run `mumble account login %s` first", hostURL, account.DID)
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

func (m *Manager) configureMigration(
	ctx context.Context, account *credentials.Account, source *client.Client, request MigrationRequest, state migration.State,
) (config migration.Config, err error) {
	config = migration.Config{
		DID: ids.DID(account.DID), Directory: m.getDirectory(account), HTTP: m.Network.HTTP(), Source: source,
		BackupDirectory:  cmp.Or(request.BackupDirectory, m.locateMigrationData(account)),
		KeptRotationKeys: request.KeptRotationKeys, PLCToken: request.PLCToken, Account: request.Account, ReportProgress: m.ReportProgress,
		SkipOversizedBlobs: request.SkipOversizedBlobs,
		SaveState: func(state migration.State) error {
			return m.Store.Update(func(file *credentials.File) {
				stored := file.EnsureAccount(account.DID)
				stored.Migration, stored.DirectoryURL = &state, m.getDirectory(account).BaseURL
			})
		},
	}
	if config.RotationKey, err = m.chooseMigrationKey(ctx, account, source != nil); err != nil {
		return config, err
	}
	config.ReadSourcePassword = func() (string, error) {
		password, err := m.ReadPassword("Password at " + account.Host + ": ")
		if err != nil && ctx.Err() == nil && config.Account.Password != "" { // Standard input held one password.
			return config.Account.Password, nil
		}
		return password, err
	}
	if state.Step == handover.StepCreate {
		config.Account.Password, err = m.ReadPassword("Password for " + state.Destination.Host + ": ")
	}
	return config, err
}

// chooseMigrationKey gives an identity that lists none of the user's keys a
// new one, which a resumed run must find again.
func (m *Manager) chooseMigrationKey(ctx context.Context, account *credentials.Account, hasSource bool) (signing.PrivateKey, error) {
	key, found, err := m.selectRotationKey(ctx, account)
	switch {
	case err != nil || found:
		return key, err
	case !hasSource:
		return key, fmt.Errorf("%s has no rotation key of %s; pass one with --rotation-key-file", m.Store.Path(), account.DID)
	case account.PendingRotationKey != "":
		return signing.ParsePrivateMultibase(account.PendingRotationKey)
	}
	key = signing.GenerateK256()
	return key, m.Store.Update(func(file *credentials.File) {
		file.RotationKeys = append(file.RotationKeys, key.Multibase())
		file.EnsureAccount(account.DID).PendingRotationKey = key.Multibase()
	})
}

// chooseAbortKey prefers the key that signed the move, which the user may have replaced since.
func (m *Manager) chooseAbortKey(ctx context.Context, account *credentials.Account) (signing.PrivateKey, error) {
	keys, err := m.Store.ReadRotationKeys()
	if err != nil {
		return signing.PrivateKey{}, err
	}
	for _, key := range keys {
		if key.Public().DIDKey() == account.Migration.Move.Signer {
			return key, nil
		}
	}
	return m.chooseMigrationKey(ctx, account, true)
}

func (m *Manager) locateMigrationData(account *credentials.Account) string {
	return filepath.Join(m.Store.Directory, "migrations", url.QueryEscape(account.DID)+".backup")
}

func addMigrationAdvice(err error, state migration.State, config migration.Config) error {
	hasSource := config.Source != nil
	switch {
	case errors.Is(err, migration.ErrTokenRequired):
		return addTokenAdvice(err)
	case errors.Is(err, migration.ErrAlreadyThere):
		return fmt.Errorf("%w; sign in with `mumble account login`", err)
	case errors.Is(err, migration.ErrOversizedBlob):
		return fmt.Errorf("%w\nchoose another host, delete those records, or save the blobs with `mumble account backup` and add --skip-oversized-blobs", err)
	case errors.Is(err, migration.ErrHandleTaken):
		return fmt.Errorf("%w; choose another with --handle", err)
	case (state.Step == handover.StepCreate || state.Step == handover.StepCopy) && hasSource:
		return fmt.Errorf("%w\nthe account has not moved; run the same command to continue, or add --from-backup if its host is gone", err)
	case state.Step == handover.StepSwitch && hasSource:
		return fmt.Errorf("%w\nwrites may be stopped; run the same command to continue, add --abort to stay, or, if a host is gone or has lost the account, add --from-backup %s",
			err, config.BackupDirectory)
	}
	return fmt.Errorf("%w\nrun the same command again to continue or, if the new host has lost the account, with --from-backup %s", err, config.BackupDirectory)
}
