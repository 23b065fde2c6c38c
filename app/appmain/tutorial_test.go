package appmain_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/view/query/querytest"
)

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tutorial is the code blocks of that section of docs/apps.md, and a directory outside this module.
type tutorial struct {
	t                 *testing.T
	directory         string
	build, join, read string
}

func readTutorial(t *testing.T) tutorial {
	page, err := os.ReadFile("../../docs/apps.md")
	checkError(t, err)
	_, section, _ := strings.Cut(string(page), "## Tutorial")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(blocks) != 5 {
		t.Fatalf("the tutorial has %d code blocks, expected two Go files and three commands", len(blocks))
	}
	directory := t.TempDir()
	checkError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(blocks[0][1]), 0o600))
	checkError(t, os.WriteFile(filepath.Join(directory, "main_test.go"), []byte(blocks[1][1]), 0o600))
	return tutorial{t, directory, blocks[2][1], blocks[3][1], blocks[4][1]}
}

func (u tutorial) newCommand(script string, variables ...string) *exec.Cmd {
	command := exec.CommandContext(u.t.Context(), "sh", "-ec", script)
	command.Dir, command.Env, command.Stderr = u.directory, append(os.Environ(), variables...), u.t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// buildProgram also runs the tutorial's test.
func (u tutorial) buildProgram() string {
	checkout, err := filepath.Abs("../..")
	checkError(u.t, err)
	build := u.newCommand(u.build, "MUMBLE_CHECKOUT="+checkout, "GOFLAGS=")
	build.Stdout = u.t.Output()
	checkError(u.t, build.Run())
	return filepath.Join(u.directory, "bookmarks")
}

// joinNetwork starts a view, and returns its port.
func (u tutorial) joinNetwork(manifest cluster.Manifest) string {
	reservation, err := freeport.Reserve()
	checkError(u.t, err)
	u.t.Cleanup(reservation.Release)
	port := reservation.String()
	view := u.newCommand(u.join, "PORT="+port, "DIRECTORY="+manifest.SelectRole(cluster.RoleDirectory)[0].URL, "RELAY="+manifest.SelectRole(cluster.RoleRelay)[0].URL)
	checkError(u.t, view.Start())
	u.t.Cleanup(func() { _ = view.Wait() }) // It reports the cancellation of the test's context.
	return port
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
	steps := readTutorial(t)
	ctx, manifest := t.Context(), startNetwork(t, steps.buildProgram())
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

	port := steps.joinNetwork(manifest)
	daemontest.WaitUntil(t, "the second view has backfilled the bookmark", func() error {
		output, err := steps.newCommand(steps.read, "PORT="+port, "POST_URI="+post.URI).Output()
		if !strings.Contains(string(output), `"count":1`) {
			return fmt.Errorf("output %q, error %v", output, err)
		}
		return nil
	})
	generator, err := alice.Write(ctx, "createRecord", map[string]any{"collection": "app.bsky.feed.generator", "rkey": "bookmarks", "record": map[string]any{
		"$type": "app.bsky.feed.generator", "did": "did:web:localhost%3A" + port, "displayName": "Bookmarks", "createdAt": "2025-01-01T00:00:00Z",
	}})
	checkError(t, err)
	daemontest.WaitUntil(t, "the first view serves the feed of the second", func() error {
		var feed querytest.JSON
		if err := alice.Client.Query(ctx, "app.bsky.feed.getFeed", url.Values{"feed": {generator.URI}}, &feed.Value); err != nil || feed.Text("feed.0.post.uri") != post.URI {
			return fmt.Errorf("feed %v, error %v", feed.Value, err)
		}
		return nil
	})

	deleted, err := alice.Write(ctx, "deleteRecord", map[string]any{"collection": collection, "rkey": filepath.Base(created.URI)})
	checkError(t, err)
	expectState(deleted, "[ 0 []]")
}
