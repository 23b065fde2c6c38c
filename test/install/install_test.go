// Package install tests Mumble as a user installs it, outside the checkout.
package install

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func run(t *testing.T, directory string, environment []string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestReleaseArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	archive := run(t, "../..", nil, "scripts/release", directory)
	run(t, directory, nil, "tar", "-xzf", archive, "--strip-components=1")
	pages, _ := filepath.Glob(filepath.Join(directory, "docs", "*.md")) // The pattern is valid.
	for _, page := range append(pages, filepath.Join(directory, "README.md")) {
		content, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, link := range regexp.MustCompile(`\]\(([\w./@-]+)[#)]`).FindAllSubmatch(content, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1]))); err != nil {
				t.Errorf("%s has a broken link: %v", filepath.Base(page), err)
			}
		}
	}
	runMainJob(t, filepath.Join(directory, "mumble"))
}

// Without cgo this is also the build of a machine that has nothing but Go. With -trimpath, the build cache applies in a new directory.
func TestCloneOfGitURL(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	run(t, directory, nil, "git", "clone", "--quiet", "file://"+run(t, ".", nil, "git", "rev-parse", "--show-toplevel"), "source")
	run(t, filepath.Join(directory, "source"), []string{"GOBIN=" + directory, "CGO_ENABLED=0"}, "go", "install", "-trimpath", "./cmd/mumble")
	runMainJob(t, filepath.Join(directory, "mumble"))
}

// runMainJob posts on a new network, and reads the post from every view.
func runMainJob(t *testing.T, binary string) {
	directory := t.TempDir()
	up := exec.Command(binary, "up", "--base-port", "0")
	up.Dir, up.Stdout, up.Stderr = directory, t.Output(), t.Output()
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	defer up.Wait()
	defer up.Process.Signal(syscall.SIGTERM)
	var manifest cluster.Manifest
	daemontest.WaitUntil(t, "the network is ready", func() (err error) {
		manifest, err = cluster.ReadManifest(filepath.Join(directory, "mumble-data", cluster.ManifestFileName))
		return err
	})
	environment := []string{"HOME=" + directory, "XDG_CONFIG_HOME=" + directory, "MUMBLE_PASSWORD=a long password"}
	host, directoryURL := manifest.SelectRole(cluster.RoleHost)[0].URL, manifest.SelectRole(cluster.RoleDirectory)[0].URL
	run(t, directory, environment, binary, "account", "create", "newcomer", "--host", host, "--directory", directoryURL)
	run(t, directory, environment, binary, "post", "installed and running")
	for _, view := range manifest.SelectRole(cluster.RoleView) {
		timeline := run(t, directory, environment, binary, "timeline", "--view", view.URL, "--json")
		if !json.Valid([]byte(timeline)) || !strings.Contains(timeline, "installed and running") {
			t.Errorf("the timeline from %s lacks the post:\n%s", view.Name, timeline)
		}
	}
}
