package command

import "testing"

func TestEmptyRestoreTimeIsRefused(t *testing.T) {
	userShell{t, t.TempDir()}.expect(exitUsage, "--at is empty", "restore", "--archive", "file://"+t.TempDir(), "--role", "host",
		"--public-url", "https://host.test", "--data-dir", t.TempDir(), "--at", "")
}
