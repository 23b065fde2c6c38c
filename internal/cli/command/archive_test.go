package command

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPublicServiceMustChooseAnArchive(t *testing.T) {
	shell, shortKey := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(shortKey, []byte("only twenty letters."), 0o600); err != nil {
		t.Fatal(err)
	}
	directory := func(flags ...string) []string {
		return append([]string{"directory", "--data-dir", t.TempDir(), "--public-url", "https://plc.test"}, flags...)
	}
	shell.expect(exitUsage, "needs --archive URL and --archive-key-file", directory()...)
	shell.expect(exitUsage, "--no-archive excludes", directory("--no-archive", "--archive", "file:///archive")...)
	shell.expect(exitUsage, "requires --archive-key-file", directory("--archive", "file:///archive")...)
	shell.expect(exitUsage, "absolute path", directory("--archive", "file://archive")...)
	shell.expect(exitFailure, "at least 32", directory("--archive", "file:///archive", "--archive-key-file", shortKey)...)
}

func TestMisspelledVariableIsRefused(t *testing.T) {
	for variable, expected := range map[string]string{
		"MUMBLE_PUBLIC_ULR": "MUMBLE_PUBLIC_URL", "MUMBLE_RELEY": "MUMBLE_RELAY", "MUMBLE_RELYA": "MUMBLE_RELAY",
		"MUMBLE_ARCHIVE_URL": "MUMBLE_ARCHIVE", "MUMBLE_ARCHIVE_KEY": "MUMBLE_ARCHIVE_KEY_FILE", "MUMBLE_public_url": "MUMBLE_PUBLIC_URL",
	} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "value")
			userShell{t, t.TempDir()}.expect(exitUsage, "the most similar is "+expected, "directory", "--data-dir", t.TempDir(), "--log-level", "invalid")
		})
	}
	for _, variable := range []string{"MUMBLE_PORT", "MUMBLE_HOST_SERVICE_PORT", "MUMBLE_PASSWORD"} {
		t.Setenv(variable, "value")
	}
	userShell{t, t.TempDir()}.expect(exitUsage, "--log-level", "relay", "--data-dir", t.TempDir(), "--directory", "localhost:1", "--log-level", "invalid")
}

func TestVariableOfAnotherCommandIsNotIgnoredSilently(t *testing.T) {
	shell := userShell{t, t.TempDir()}
	host := []string{"host", "--data-dir", t.TempDir(), "--directory", "localhost:1", "--log-level", "invalid"}
	t.Setenv("MUMBLE_RELAYS", "3")
	shell.expect(exitUsage, "the most similar is MUMBLE_RELAY\n", host...)
	shell.expect(exitUsage, "\"MUMBLE_RELAYS\" sets no flag of `mumble host`, and is ignored", append(host, "--relay", "localhost:1")...)
	t.Setenv("MUMBLE_RELAY", "localhost:1")
	t.Setenv("MUMBLE_INDEXER", "localhost:1")
	shell.expect(exitUsage, "\"MUMBLE_INDEXER\" sets no flag of `mumble host`, and is ignored", host...)
	t.Setenv("MUMBLE_HOSTS", "3")
	shell.expect(exitUsage, "and is ignored; the most similar is MUMBLE_HOST\n", "account", "create")
}

func TestNoArchiveOverridesAnArchiveOnlyFromTheCommandLine(t *testing.T) {
	shell, configPath := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(configPath, []byte("no-archive: true\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	directory := []string{"directory", "--data-dir", filepath.Join(configPath, "not-a-directory")}
	t.Setenv("MUMBLE_ARCHIVE", "file:///archive")
	shell.expect(exitUsage, "--no-archive excludes", append(directory, "--config", configPath)...)
	shell.expect(exitFailure, "--no-archive overrides MUMBLE_ARCHIVE", append(directory, "--no-archive")...)
	t.Setenv("MUMBLE_NO_ARCHIVE", "true")
	shell.expect(exitUsage, "--no-archive excludes", directory...)
}
