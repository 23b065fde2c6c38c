package migration_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/migration"
)

// recoverOverStalePreferences recovers from a backup with "enabled":false to a host that has earlier preferences and a
// later import. It returns the host's preferences and those in Config.OtherCopyDirectory that a warning names.
func recoverOverStalePreferences(t *testing.T, hasPreferencesTime bool) (stored, saved json.RawMessage) {
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	n.runUntilFailure(u, getCredentials)
	requireNoError(t, u.session.Procedure(t.Context(), putPreferences, json.RawMessage(strings.Replace(preferences, "true", "false", 1)), nil))
	input := map[string]any{"repo": u.session.Session().DID, "collection": "test.mumble.item", "record": map[string]string{"$type": "test.mumble.item"}}
	requireNoError(t, u.session.Procedure(t.Context(), "com.atproto.repo.createRecord", input, nil))
	u.updateBackup()
	if !hasPreferencesTime {
		u.rewriteDestinationMessages(strings.NewReplacer(`"preferencesTime"`, `"unknownField"`))
	}
	recovery := u.config
	recovery.Source, u.config.BackupDirectory = nil, t.TempDir()
	n.runUntilFailure(u, putPreferences)
	state, err := migration.Run(t.Context(), recovery, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	requireNoError(t, u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.actor.getPreferences", nil, &stored))
	paths, _ := filepath.Glob(filepath.Join(recovery.OtherCopyDirectory, "preferences-*.json"))
	if len(paths) == 1 && strings.Contains(strings.Join(state.Warnings, " "), paths[0]) {
		saved, err = os.ReadFile(paths[0])
		requireNoError(t, err)
	}
	return stored, saved
}

func TestRecoverySavesThePreferencesThatItDoesNotUpload(t *testing.T) {
	t.Parallel()
	if stored, saved := recoverOverStalePreferences(t, false); !bytes.Contains(append(saved, stored...), []byte(`"enabled":false`)) {
		t.Errorf("stored = %s and saved = %s, expected the backup's preferences in one of them", stored, saved)
	}
}

func TestRecoveryReplacesEarlierPreferencesAfterALaterImport(t *testing.T) {
	t.Parallel()
	if stored, _ := recoverOverStalePreferences(t, true); !bytes.Contains(stored, []byte(`"enabled":false`)) {
		t.Errorf("preferences = %s, expected the backup's", stored)
	}
}

func TestRecoveryReplacesThePreferencesOfAnEarlierBackupThatWereUploadedLater(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.updateBackup()
	earlierDirectory, laterDirectory := u.config.BackupDirectory, t.TempDir()
	requireNoError(t, u.session.Procedure(t.Context(), putPreferences, json.RawMessage(strings.Replace(preferences, "true", "false", 1)), nil))
	u.config.BackupDirectory = laterDirectory
	u.updateBackup()
	u.config.Source, u.config.BackupDirectory = nil, earlierDirectory
	n.runUntilFailure(u, getCredentials)
	u.config.BackupDirectory = laterDirectory
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	var stored json.RawMessage
	requireNoError(t, u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.actor.getPreferences", nil, &stored))
	if !bytes.Contains(stored, []byte(`"enabled":false`)) {
		t.Errorf("preferences = %s, expected the later backup's", stored)
	}
}
