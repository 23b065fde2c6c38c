package migration

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/cli/backup"
)

// keepLaterPreferences sets State.HasLaterPreferences if the new host may have received other preferences after the
// backup's were downloaded. That compares two clocks, so the backup's may still be later, and are saved.
func (m *migration) keepLaterPreferences(ctx context.Context, status accountStatus) error {
	storedAt, err := status.parsePreferencesTime()
	if err != nil || m.openBackup().HasPreferencesSince(storedAt) {
		return nil // saveReplacedPreferences applies.
	}
	stored, local, err := m.readBothPreferences(ctx)
	if err != nil || len(stored.Items) == 0 || stored.Contains(local) && local.Contains(stored) {
		return err
	}
	if local.Items != nil {
		path, err := backup.WritePreferencesCopy(m.OtherCopyDirectory, local)
		if err != nil {
			return err
		}
		m.addWarning("the new host keeps its preferences and drafts, because a move to it ran after the backup; to use the backup's, which may be later, send %s to putPreferences", path)
	}
	m.state.HasLaterPreferences = true
	return nil
}

// revisitLaterPreferences precedes an import of head. State.HasLaterPreferences holds only for the commit that the new host had,
// and a later run can name a newer backup. saveReplacedPreferences then applies.
func (m *migration) revisitLaterPreferences(ctx context.Context, head repo.Head) error {
	if !m.state.HasLaterPreferences {
		return nil
	}
	status, err := fetchStatus(ctx, m.destination)
	if err != nil || status.RepoCommit == head.CID.String() {
		return err
	}
	m.state.HasLaterPreferences = false
	return m.SaveState(m.state)
}

// parsePreferencesTime returns the time of the last putPreferences or importRepo if an earlier release stored the preferences.
func (s accountStatus) parsePreferencesTime() (time.Time, error) {
	if s.PreferencesTime != "" {
		return time.Parse(time.RFC3339, s.PreferencesTime)
	}
	version, err := ids.ParseTID(s.MigrationVersion)
	return version.Time(), err
}

// saveReplacedPreferences writes the new host's preferences to Config.OtherCopyDirectory if the backup lacks any of them.
func (m *migration) saveReplacedPreferences(ctx context.Context) error {
	stored, local, err := m.readBothPreferences(ctx)
	if err != nil || local.Items == nil || local.Contains(stored) {
		return err
	}
	path, err := backup.WritePreferencesCopy(m.OtherCopyDirectory, stored)
	if err != nil {
		return err
	}
	m.addWarning("the backup replaced other preferences and drafts on the new host, which may be later; to restore them, send %s to putPreferences", path)
	return m.SaveState(m.state)
}

// readBothPreferences returns the preferences of the new host and those of the backup.
func (m *migration) readBothPreferences(ctx context.Context) (stored, local backup.Preferences, err error) {
	if local, err = m.openBackup().ReadPreferences(); err == nil {
		err = m.destination.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored)
	}
	return stored, local, err
}

// saveOmittedPreferences keeps the backup's preferences, since the end of the migration deletes its download.
func (m *migration) saveOmittedPreferences(omittedTypes []string) error {
	local, err := m.openBackup().ReadPreferences()
	if err != nil {
		return err
	}
	path, err := backup.WritePreferencesCopy(m.OtherCopyDirectory, local)
	if err == nil {
		m.addWarning("the new host accepts only preferences of app.bsky, so those of the types %.300q were not moved; they are saved in %s", omittedTypes, path)
	}
	return err
}
