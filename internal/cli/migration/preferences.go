package migration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
)

// derivedPreferenceType is computed by the reference PDS, and not stored.
const derivedPreferenceType = "app.bsky.actor.defs#declaredAgePref"

// keepLaterPreferences sets State.HasLaterPreferences if the new host may have received other preferences after the
// backup's were downloaded. That compares two clocks, so the backup's may still be later, and are saved.
func (m *migration) keepLaterPreferences(ctx context.Context, status accountStatus) error {
	storedAt, err := status.parsePreferencesTime()
	if err != nil || m.openBackup().HasPreferencesSince(storedAt) {
		return nil // saveReplacedPreferences applies.
	}
	stored, local, err := m.readBothPreferences(ctx)
	if err != nil || len(stored.Items) == 0 || maps.Equal(buildPreferenceSet(stored), buildPreferenceSet(local)) {
		return err
	}
	if local.Items != nil {
		path, err := m.writePreferencesCopy(local)
		if err != nil {
			return err
		}
		m.addWarning("the new host keeps its preferences and drafts, because a move to it ran after the backup; to use the backup's, which may be later, send %s to putPreferences", path)
	}
	m.state.HasLaterPreferences = true
	return nil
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
	if err != nil || local.Items == nil {
		return err
	}
	replacedItems, localItems := buildPreferenceSet(stored), buildPreferenceSet(local)
	if maps.DeleteFunc(replacedItems, func(item string, _ bool) bool { return localItems[item] }); len(replacedItems) == 0 {
		return nil
	}
	path, err := m.writePreferencesCopy(stored)
	if err != nil {
		return err
	}
	m.addWarning("the backup replaced other preferences and drafts on the new host, which may be later; to restore them, send %s to putPreferences", path)
	return m.SaveState(m.state)
}

// writePreferencesCopy writes preferences to a file in Config.OtherCopyDirectory, and returns its path.
func (m *migration) writePreferencesCopy(preferences backup.Preferences) (string, error) {
	content, err := xrpc.MarshalUnescaped(preferences)
	if err := errors.Join(err, os.MkdirAll(m.OtherCopyDirectory, 0o700)); err != nil {
		return "", err
	}
	path := filepath.Join(m.OtherCopyDirectory, fmt.Sprintf("preferences-%.8x.json", sha256.Sum256(content)))
	return path, renameio.WriteFile(path, content, 0o600)
}

// readBothPreferences returns the preferences of the new host and those of the backup.
func (m *migration) readBothPreferences(ctx context.Context) (stored, local backup.Preferences, err error) {
	if local, err = m.openBackup().ReadPreferences(); err == nil {
		err = m.destination.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored)
	}
	return stored, local, err
}

// buildPreferenceSet returns the JSON of each item, with sorted keys.
func buildPreferenceSet(preferences backup.Preferences) map[string]bool {
	items := make(map[string]bool)
	for _, item := range preferences.Items {
		var fields map[string]any
		if json.Unmarshal(item, &fields) == nil {
			item, _ = json.Marshal(fields) // Decoded JSON always encodes.
		}
		if fields["$type"] != derivedPreferenceType {
			items[string(item)] = true
		}
	}
	return items
}
