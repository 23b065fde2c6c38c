package command

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAuditWithOnlyAViewUsesTheStoredDirectory(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, filepath.Join(t.TempDir(), "mumble")}
	shell.expect(0, "", "account", "create", "alice", "--host", host.URL)
	viewURL := os.Getenv("MUMBLE_VIEW")
	for _, name := range []string{"MUMBLE_DIRECTORY", "MUMBLE_VIEW"} {
		if err := os.Unsetenv(name); err != nil {
			t.Fatal(err)
		}
	}
	for _, actor := range []string{"alice", "@" + host.FormatHandle("alice")} {
		shell.waitForOutput("matches", "audit", actor, "--view", viewURL)
	}
	userShell{t, t.TempDir()}.expect(exitUsage, "--directory", "audit", host.FormatHandle("alice"), "--view", viewURL)
}
