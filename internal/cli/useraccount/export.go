package useraccount

import (
	"context"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/sync/identity"
)

// Export writes the repository to a CAR file, after verifying it.
func (m *Manager) Export(ctx context.Context, path string) (repository backup.Repository, err error) {
	err = m.useWithBackup(ctx, func(session *client.Client, target backup.Backup) (err error) {
		target.IncludesStatus = true
		repository, err = target.DownloadRepository(ctx, session, path)
		return err
	})
	return repository, err
}

// UpdateBackup creates or updates a backup of the repository, its blobs and the preferences.
func (m *Manager) UpdateBackup(ctx context.Context, directory string, reportWarning func(warning string)) (summary backup.Summary, err error) {
	err = m.useWithBackup(ctx, func(session *client.Client, target backup.Backup) (err error) {
		target.Directory, target.IncludesStatus, target.ReportWarning = directory, true, reportWarning
		summary, err = target.Update(ctx, session)
		return err
	})
	return summary, err
}

// useWithBackup takes the key from the directory, so that the host does not vouch for itself.
func (m *Manager) useWithBackup(ctx context.Context, action func(*client.Client, backup.Backup) error) error {
	account, err := m.findAccount()
	if err != nil {
		return err
	}
	did, directory := ids.DID(account.DID), m.getDirectory(account)
	resolved, err := identity.NewResolver(m.Network, directory.BaseURL).Resolve(ctx, did)
	if err != nil {
		return err
	}
	target := backup.Backup{Keys: []signing.PublicKey{resolved.SigningKey}, ReportProgress: m.ReportProgress, HTTP: m.Network.HTTP()}
	if did.IsPLC() {
		if target.History, err = directory.FetchHistory(ctx, did); err != nil {
			return err
		}
	}
	return m.Use(func(session *client.Client) error { return action(session, target) })
}
