package command

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer"
)

// backupNode names a node for `mumble backup`.
type backupNode struct{ url, tokenPath string }

func startBackupNode[S daemon.Service](t *testing.T, role string, isReady bool, open func(*daemon.Node) (S, error)) backupNode {
	instance := daemontest.New(t, role, open)
	if instance.Start(); isReady {
		instance.WaitUntilReady()
	}
	return describeBackupNode(instance)
}

func describeBackupNode[S daemon.Service](instance *daemontest.Instance[S]) backupNode {
	return backupNode{instance.URL, filepath.Join(instance.Config.DataDir, daemon.AdminTokenFileName)}
}

func startBackupDirectory(t *testing.T, isReady bool, config directory.Config) backupNode {
	return startBackupNode(t, "directory", isReady, func(node *daemon.Node) (*directory.Directory, error) { return directory.Open(node, config) })
}

func startBackupIndexer(t *testing.T, isReady bool, directoryURL string) backupNode {
	return startBackupNode(t, "indexer", isReady, func(node *daemon.Node) (*indexer.Indexer, error) {
		return indexer.Open(node, indexer.Config{DirectoryURL: directoryURL, Slots: ids.AllSlots, CacheBytes: 32 << 20})
	})
}

func (n backupNode) expectBackup(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	userShell{t, t.TempDir()}.expect(expectedStatus, expectedText, "backup", path, "--node", n.url, "--admin-token-file", n.tokenPath)
}

func TestBackupOfANodeThatIsBeingRebuiltIsRefused(t *testing.T) {
	failingPeer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(failingPeer.Close)
	key, err := plc.NewCheckpointSigner(plc.GenerateCheckpointSeed())
	requireNoError(t, err)
	for role, node := range map[string]backupNode{
		"directory": startBackupDirectory(t, false, directory.Config{RebuildKey: key, RelayURLs: []string{failingPeer.URL}}),
		"indexer":   startBackupIndexer(t, false, failingPeer.URL),
	} {
		t.Run(role, func(t *testing.T) {
			shell, path := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "backup")
			daemontest.WaitUntil(t, "the group has started, and the role refuses", func() error {
				status, _, stderr := shell.runCommand("backup", path, "--node", node.url, "--admin-token-file", node.tokenPath)
				if status != 1 {
					t.Fatalf("status = %d, expected 1", status)
				}
				if !strings.Contains(stderr, "no complete state") {
					return errors.New(stderr)
				}
				return nil
			})
		})
	}
}

func TestBackupDoesNotReplaceOneOfAnUnrelatedState(t *testing.T) {
	directoryURL := startBackupDirectory(t, true, directory.Config{}).url
	for role, startEmptyNode := range map[string]func(*testing.T) backupNode{
		"directory": func(t *testing.T) backupNode { return startBackupDirectory(t, true, directory.Config{}) },
		"host":      func(t *testing.T) backupNode { return describeBackupNode(hosttest.Start(t, directoryURL).Instance) },
		"indexer":   func(t *testing.T) backupNode { return startBackupIndexer(t, true, directoryURL) },
	} {
		t.Run(role, func(t *testing.T) {
			original, path := startEmptyNode(t), filepath.Join(t.TempDir(), "backup")
			requireNoError(t, os.WriteFile(path, nil, 0o600))
			original.expectBackup(t, path, 0, "Wrote and verified")
			original.expectBackup(t, path, 0, "Wrote and verified")
			expected, err := os.ReadFile(path)
			requireNoError(t, err)
			startEmptyNode(t).expectBackup(t, path, 1, "unrelated state")
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("the backup has changed (error = %v)", err)
			}
		})
	}
}

func TestBackupReplacesTheTargetOfASymbolicLink(t *testing.T) {
	targetPath, linkPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "link")
	requireNoError(t, errors.Join(os.WriteFile(targetPath, nil, 0o600), os.Symlink(targetPath, linkPath)))
	node := startBackupDirectory(t, true, directory.Config{})
	node.expectBackup(t, linkPath, 0, "Wrote and verified")
	if content, err := os.ReadFile(targetPath); len(content) == 0 {
		t.Errorf("the link's target is empty (error = %v)", err)
	}
	requireNoError(t, os.Remove(targetPath))
	node.expectBackup(t, linkPath, 1, "no such file")
}

// startArchivedDirectory returns a directory with an archive, and the flags that name that.
func startArchivedDirectory(t *testing.T) (_ *daemontest.Instance[*directory.Directory], archiveURL, keyPath string) {
	root, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	requireNoError(t, createKeyFile(keyPath))
	key, err := readKeyFile(keyPath)
	requireNoError(t, err)
	instance := daemontest.Start(t, "directory", func(node *daemon.Node) (*directory.Directory, error) { return directory.Open(node, directory.Config{}) },
		func(config *daemon.Config) { config.Archive = archive.NewLocation(objectstore.NewDirectory(root), key) })
	return instance, "file://" + root, keyPath
}

func TestBackupIsEncryptedWithTheArchivesKeyOrALocalOne(t *testing.T) {
	archived, _, archiveKeyPath := startArchivedDirectory(t)
	otherKeyPath := filepath.Join(t.TempDir(), "key")
	requireNoError(t, createKeyFile(otherKeyPath))
	shell := userShell{t, filepath.Join(t.TempDir(), "absent")}
	for keyPath, node := range map[string]backupNode{
		archiveKeyPath: describeBackupNode(archived),
		filepath.Join(shell.configDirectory, backupKeyFileName): startBackupDirectory(t, true, directory.Config{}),
	} {
		path, movedKeyPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
		shell.expect(0, keyPath, "backup", path, "--node", node.url, "--admin-token-file", node.tokenPath)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		if bytes.Contains(content, []byte("S2sTwO")) || bytes.Contains(content, []byte("nextSeq")) {
			t.Fatal("the backup has an unencrypted state file")
		}
		shell.expect(0, "mumble directory", "restore", path, "--data-dir", t.TempDir())
		requireNoError(t, os.Rename(keyPath, movedKeyPath))
		shell.expect(1, "pass --archive-key-file", "restore", path, "--data-dir", t.TempDir())
		shell.expect(1, "another key", "restore", path, "--data-dir", t.TempDir(), "--archive-key-file", otherKeyPath)
		shell.expect(0, "mumble directory", "restore", path, "--data-dir", t.TempDir(), "--archive-key-file", movedKeyPath)
		requireNoError(t, errors.Join(os.Rename(movedKeyPath, keyPath), os.WriteFile(path, content[:len(content)-1], 0o600)))
		shell.expect(1, "incomplete or damaged", "restore", path, "--data-dir", t.TempDir())
	}
}

func TestUnencryptedBackupStillRestores(t *testing.T) {
	instance, _, _ := startArchivedDirectory(t)
	var backup bytes.Buffer
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, instance.Service.Backup(t.Context(), &backup, replication.BackupOptions{}))
	requireNoError(t, os.WriteFile(path, backup.Bytes(), 0o600))
	userShell{t, t.TempDir()}.expect(0, "mumble directory", "restore", path, "--data-dir", t.TempDir())
}

func TestBackupRefusesNamesThatAreNoFiles(t *testing.T) {
	node, workingDirectory := startBackupDirectory(t, true, directory.Config{}), t.TempDir()
	t.Chdir(workingDirectory)
	for _, name := range []string{"-", "s3://bucket/backup", "file:///backup"} {
		node.expectBackup(t, name, 2, "is not the name of one")
	}
	if entries, err := os.ReadDir(workingDirectory); err != nil || len(entries) > 0 {
		t.Fatalf("the working directory has %v (error = %v)", entries, err)
	}
}

func TestRestoreFromAnArchive(t *testing.T) {
	instance, archiveURL, keyPath := startArchivedDirectory(t)
	requireNoError(t, instance.Stop())
	instance.Config.DataDir = filepath.Join(t.TempDir(), "restored")
	otherKeyPath := filepath.Join(t.TempDir(), "key")
	requireNoError(t, createKeyFile(otherKeyPath))
	for _, test := range []struct {
		expectedStatus int
		expectedText   string
		changes        map[string]string
	}{
		{2, "--public-url and --role", map[string]string{"role": ""}},
		{2, "neither host nor directory", map[string]string{"role": "relay"}},
		{2, "is not a time with a zone", map[string]string{"at": "2027-01-01 12:00"}},
		{2, "in the future", map[string]string{"at": "2999-01-01T00:00:00Z"}},
		{1, "its oldest is from", map[string]string{"at": "2020-01-01 00:00:00+02:00"}},
		{1, "has no log of that service", map[string]string{"public-url": "https://other.test"}},
		{1, "another key", map[string]string{"archive-key-file": otherKeyPath}},
		{0, "as incarnation 2", nil},
		{1, "already holds data", nil},
	} {
		flags := map[string]string{"archive": archiveURL, "archive-key-file": keyPath, "public-url": instance.URL + "/", "role": "directory"}
		maps.Copy(flags, test.changes)
		args := []string{"restore", "--data-dir", instance.Config.DataDir}
		for name, value := range flags {
			args = append(args, "--"+name, value)
		}
		userShell{t, t.TempDir()}.expect(test.expectedStatus, test.expectedText, args...)
	}
	instance.Start()
	instance.WaitUntilReady()
}
