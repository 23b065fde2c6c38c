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
	err = m.useWithSigningKey(ctx, func(session *client.Client, keys []signing.PublicKey) (err error) {
		repository, err = backup.DownloadRepository(ctx, session, path, keys, m.ReportProgress)
		return err
	})
	return repository, err
}

// UpdateBackup creates or updates a backup of the repository, its blobs and the preferences.
func (m *Manager) UpdateBackup(ctx context.Context, directory string) (summary backup.Summary, err error) {
	err = m.useWithSigningKey(ctx, func(session *client.Client, keys []signing.PublicKey) (err error) {
		summary, err = backup.Backup{Directory: directory, Keys: keys, ReportProgress: m.ReportProgress, IncludesStatus: true, HTTP: m.Network.HTTP()}.Update(ctx, session)
		return err
	})
	return summary, err
}

// useWithSigningKey takes the key from the directory, so that the host does not vouch for itself.
func (m *Manager) useWithSigningKey(ctx context.Context, action func(*client.Client, []signing.PublicKey) error) error {
	account, err := m.findAccount()
	if err != nil {
		return err
	}
	resolved, err := identity.NewResolver(m.Network, m.getDirectory(account).BaseURL).Resolve(ctx, ids.DID(account.DID))
	if err != nil {
		return err
	}
	return m.Use(func(session *client.Client) error { return action(session, []signing.PublicKey{resolved.SigningKey}) })
}
