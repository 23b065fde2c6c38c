package command

import (
	"bytes"
	"errors"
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
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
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
