package command

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view"
)

func (u *movingUser) startView() *daemontest.Instance[*view.View] {
	return daemontest.Start(u.t, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: u.directory.BaseURL, CacheBytes: 32 << 20})
	})
}

// loseEverythingButTheKey stops the first host, and continues on a new device. It returns the file of the rotation key.
func (u *movingUser) loseEverythingButTheKey() string {
	keyPath := filepath.Join(u.t.TempDir(), "alice.key")
	requireNoError(u.t, os.WriteFile(keyPath, []byte(u.expect(0, "", "account", "export-key")), 0o600))
	requireNoError(u.t, u.hosts[0].Stop())
	u.configDirectory = u.t.TempDir()
	return keyPath
}

func TestMigrationFromViewsTakesTheHighestRevisionAndResumes(t *testing.T) {
	u := startMovingUser(t)
	lagging := u.startView()
	requireNoError(t, lagging.Stop())
	u.expect(0, "at://", "post", "second")
	current, keyPath := u.startView(), u.loseEverythingButTheKey()
	arguments := []string{"--to", u.hosts[1].URL, "--rotation-key-file", keyPath, "--from-view", current.URL, "--from-view", lagging.URL}
	u.expect(exitFailure, "--account", append([]string{"account", "migrate"}, arguments...)...)
	arguments = append(arguments, "--account", u.did)
	u.expect(exitFailure, lagging.URL, append([]string{"account", "migrate"}, arguments...)...)
	lagging.Start()
	lagging.WaitUntilReady()
	u.interruptMigration(beforeImport, arguments...)
	u.expect(0, "has no preferences", append([]string{"account", "migrate"}, arguments...)...)
	u.expectPosts(1, "first", "second")
}

func TestMigrationFromAnExportFile(t *testing.T) {
	u := startMovingUser(t)
	body, err := hostapi.NewClient(u.directory.HTTP, u.startView().URL).GetRepo(t.Context(), ids.DID(u.did))
	requireNoError(t, err)
	defer body.Close()
	export, err := io.ReadAll(body)
	requireNoError(t, err)
	path, keyPath := filepath.Join(t.TempDir(), "alice.car"), u.loseEverythingButTheKey()
	arguments := []string{"account", "migrate", "--to", u.hosts[1].URL, "--rotation-key-file", keyPath, "--from-backup", path}
	requireNoError(t, os.WriteFile(path, export[:len(export)-1], 0o600))
	u.expect(exitFailure, "valid export", arguments...)
	requireNoError(t, os.WriteFile(path, export, 0o600))
	u.expect(0, "is now", arguments...)
	u.expectPosts(1, "first")
}
