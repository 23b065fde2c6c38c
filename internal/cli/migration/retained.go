package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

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
	status, err := fetchStatus(ctx, m.destination)
	if err != nil || status.IndexedRecords == 0 { // A new account has an empty commit, or none.
		return err
	}
	latest, err := backup.FetchLatestCommit(ctx, m.destination)
	if err != nil {
		return err
	}
	if latest.CID == head.CID {
		var stored struct{ Preferences []json.RawMessage }
		err := m.destination.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored)
		m.state.HasLaterPreferences = len(stored.Preferences) > 0
		return err
	}
	if latest.Rev <= head.Commit.Rev {
		return nil
	}
	retained := m.openBackup()
	retained.Directory = m.OtherCopyDirectory
	summary, err := retained.Update(ctx, m.destination)
	if err != nil {
		return fmt.Errorf("the new host has the newer revision %s, which could not be saved: %w", latest.Rev, err)
	}
	if summary.Rev <= head.Commit.Rev { // The reference PDS reports the time of an import as its revision.
		return nil
	}
	return fmt.Errorf("%w: revision %s against %s", ErrNewerCopy, summary.Rev, head.Commit.Rev)
}
