package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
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
	if latest.CID == head.CID && m.wasSignedByDestination(head) {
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

// wasSignedByDestination tells a copy from an earlier stay on the new host from one that an abandoned move has left.
func (m *migration) wasSignedByDestination(head repo.Head) bool {
	return slices.ContainsFunc(m.observation.History.Operations, func(operation plc.AcceptedOperation) bool {
		key, err := signing.ParseDIDKey(operation.Data.SigningKey())
		return err == nil && isHost(operation.Data, m.state.Destination.Host) && head.Commit.Verify(key) == nil
	})
}
