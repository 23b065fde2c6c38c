// Package nodejs runs the JavaScript parts of tests.
package nodejs

import (
	"os"
	"os/exec"
	"testing"

	"mumble.social/mumble/internal/testing/sourcetree"
)

// NewCommand returns a command that runs in packageDirectory, which is
// relative to the repository's root, after installing its npm packages.
func NewCommand(t testing.TB, packageDirectory string, args ...string) *exec.Cmd {
	script := sourcetree.GetPath("scripts", "with-node")
	command := exec.CommandContext(t.Context(), script, append([]string{packageDirectory}, args...)...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	return command
}

// RunTest runs a node:test file, named relative to test/, against the network in manifestPath.
func RunTest(t testing.TB, file, manifestPath string) {
	t.Helper()
	command := NewCommand(t, "test", "node", "--test", "--test-reporter=spec", "--test-force-exit", file)
	command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+manifestPath)
	if err := command.Run(); err != nil {
		t.Fatalf("%s: %v", file, err)
	}
}
