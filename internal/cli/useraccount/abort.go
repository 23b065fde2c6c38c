package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
)

// AbortMigration abandons a migration that has not changed the directory, and lets the old host accept writes.
// A standard host needs plcToken to cancel a move that it has signed. It returns the URL of the account's host.
func (m *Manager) AbortMigration(ctx context.Context, plcToken string, reportWarning func(warning string)) (string, error) {
	lock, err := m.Store.LockIdentity()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	account, err := m.findAccount()
	if err != nil {
		return "", err
	}
	config := migration.Config{DID: ids.DID(account.DID), Directory: m.getDirectory(account), HTTP: m.Network.HTTP(), PLCToken: plcToken, ReportAbortWarning: reportWarning}
	config.SaveState = func(state migration.State) error { // For a refreshed session of the new host.
		return m.Store.Update(func(file *credentials.File) { file.EnsureAccount(account.DID).Migration = &state })
	}
	// A recovery needs no session.
	if config.Source, err = m.resumeSession(account); err != nil && account.MigrationOptions.BackupDirectory == "" {
		return "", err
	}
	if account.Migration == nil {
		// A move that was begun elsewhere may have fenced the account, which its status does not show.
		status, err := hostapi.NewClient(m.Network.HTTP(), account.Host).GetRepoStatus(ctx, config.DID)
		if err != nil || !status.Active && status.Status != hostapi.StatusDeactivated {
			return "", cmp.Or(err, fmt.Errorf("%s has no unfinished migration", account.Handle))
		}
		account.Migration = &migration.State{Client: handover.Client{Step: handover.StepSwitch}}
	}
	if config.RotationKey, err = m.chooseAbortKey(ctx, account); err != nil {
		return "", err
	}
	if err := migration.Abort(ctx, config, *account.Migration); errors.Is(err, migration.ErrSourceIncomplete) {
		return "", fmt.Errorf("%w\nthe move's download may have them: `mumble account migrate --from-backup %s`", err, m.locateMigrationData(account))
	} else if err != nil {
		return "", addTokenAdvice(err)
	}
	hostURL, _, err := m.locateAccount(ctx, account, account.DID)
	if err != nil {
		return "", err
	}
	err = m.Store.Update(func(file *credentials.File) {
		stored := file.EnsureAccount(account.DID)
		stored.Migration, stored.MigrationOptions = nil, credentials.MigrationOptions{}
	})
	if err != nil {
		return "", err
	}
	if hostURL != account.Host {
		config.Source = nil // A former host erases its copy.
	}
	err = m.discardDownload(ctx, account, config.Source)
	for _, warning := range m.warnings {
		reportWarning(warning)
	}
	return hostURL, err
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
