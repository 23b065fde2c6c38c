package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
)

// ErrNewerCopy means that a recovery would replace a newer repository on the new host, which may be the only copy.
var ErrNewerCopy = errors.New("the new host has a newer copy of the account than the backup")

// checkRetainedCopy keeps a recovery from overwriting what the new host has kept from an earlier stay.
func (m *migration) checkRetainedCopy(ctx context.Context) error {
	if m.Source != nil {
		return nil
	}
	head, err := backup.ReadHead(m.BackupDirectory)
	if err != nil {
		return err
	}
	var status accountStatus
	if err := m.destination.Query(ctx, checkAccountStatusNSID, nil, xrpc.RequireFields(&status, "activated")); err != nil {
		return err
	}
	if status.RepoRev == head.Commit.Rev {
		var stored struct{ Preferences []json.RawMessage }
		err := m.destination.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored)
		m.state.HasLaterPreferences = len(stored.Preferences) > 0
		return err
	}
	if status.RepoRev < head.Commit.Rev || status.IndexedRecords == 0 { // A new account has an empty commit.
		return nil
	}
	retained := m.openBackup()
	retained.Directory = m.RetainedCopyDirectory
	if _, err := retained.Update(ctx, m.destination); err != nil {
		return fmt.Errorf("the new host has the newer revision %s, which could not be saved: %w", status.RepoRev, err)
	}
	return fmt.Errorf("%w: revision %s against %s", ErrNewerCopy, status.RepoRev, head.Commit.Rev)
}
