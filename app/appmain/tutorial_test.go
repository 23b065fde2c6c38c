package appmain_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildTutorial follows docs/apps.md in a directory outside this module, and returns the program.
func buildTutorial(t *testing.T) string {
	checkout, err := filepath.Abs("../..")
	checkError(t, err)
	page, err := os.ReadFile(filepath.Join(checkout, "docs", "apps.md"))
	checkError(t, err)
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```.*?```sh\n(.*?)```").FindSubmatch(page)
	if blocks == nil {
		t.Fatal("docs/apps.md has no Go block that is followed by a shell block")
	}
	directory := t.TempDir()
	checkError(t, os.WriteFile(filepath.Join(directory, "main.go"), blocks[1], 0o600))
	build := exec.CommandContext(t.Context(), "sh", "-ec", string(blocks[2]))
	build.Dir, build.Env = directory, append(os.Environ(), "MUMBLE_CHECKOUT="+checkout, "GOFLAGS=")
	build.Stdout, build.Stderr = t.Output(), t.Output()
	checkError(t, build.Run())
	return filepath.Join(directory, "bookmarks")
}

func startNetwork(t *testing.T, program string) (manifest cluster.Manifest) {
	directory := t.TempDir()
	up := exec.CommandContext(t.Context(), program, "up", "--data-dir", directory, "--base-port", "0", "--seed-accounts", "0",
		"--hosts", "1", "--relays", "1", "--views", "1", "--view-partitions", "2")
	up.Stdout, up.Stderr = t.Output(), t.Output()
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	checkError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() }) // It reports the cancellation of the test's context.
	daemontest.WaitUntil(t, "the network is ready", func() (err error) {
		manifest, err = cluster.ReadManifest(filepath.Join(directory, cluster.ManifestFileName))
		return err
	})
	return manifest
}

func TestTutorial(t *testing.T) {
	ctx, manifest := t.Context(), startNetwork(t, buildTutorial(t))
	host := xrpc.Client{HTTP: http.DefaultClient, BaseURL: manifest.SelectRole(cluster.RoleHost)[0].URL}
	var server struct{ AvailableUserDomains []string }
	checkError(t, host.Query(ctx, "com.atproto.server.describeServer", nil, &server))
	alice := &hosttest.Account{Client: host}
	checkError(t, host.Procedure(ctx, "com.atproto.server.createAccount", map[string]string{"handle": "alice" + server.AvailableUserDomains[0]}, alice))
	alice.Client.Token = alice.AccessToken
	post, err := alice.Post(ctx, "Worth keeping")
	checkError(t, err)

	// The host forwards each read to the view, with a service token and the minimum revision.
	expectState := func(write hosttest.WriteResult, expected string) {
		t.Helper()
		reader := alice.Client
		reader.Header = http.Header{
			"Mumble-Min-Rev":            {fmt.Sprintf("%s=%s", alice.DID, write.Commit.Rev)},
			"Mumble-Min-Rev-Timeout-Ms": {"5000"},
			"Atproto-Proxy":             {manifest.SelectRole(cluster.RoleView)[0].DID + "#bsky_appview"},
		}
		var feed, bookmarks querytest.JSON
		daemontest.WaitUntil(t, "the view has the write", func() error {
			return reader.Query(ctx, "app.bsky.feed.getFeed", url.Values{"feed": {"bookmarks"}}, &feed.Value)
		})
		checkError(t, reader.Query(ctx, "com.example.getBookmarks", url.Values{"post": {post.URI}}, &bookmarks.Value))
		if actual := fmt.Sprint([]string{feed.Text("feed.0.post.record.text"), bookmarks.Text("count"), bookmarks.Text("owners")}); actual != expected {
			t.Fatalf("first post, count and owners = %s, expected %s", actual, expected)
		}
	}
	const collection = "com.example.bookmark"
	created, err := alice.Write(ctx, "createRecord", map[string]any{"collection": collection, "record": map[string]any{"$type": collection, "post": post.URI}})
	checkError(t, err)
	expectState(created, fmt.Sprintf("[Worth keeping 1 [%s]]", alice.DID))
	deleted, err := alice.Write(ctx, "deleteRecord", map[string]any{"collection": collection, "rkey": filepath.Base(created.URI)})
	checkError(t, err)
	expectState(deleted, "[ 0 []]")
}
