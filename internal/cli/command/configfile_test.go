package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/urfave/cli/v3"
)

// runHostWithConfig returns what `mumble host` prints if its action only prints some of its flags.
func runHostWithConfig(t *testing.T, content string, args ...string) (status int, output string) {
	path := filepath.Join(t.TempDir(), "host.yaml")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	var printed strings.Builder
	root := newRootCommand()
	root.Writer, root.ErrWriter = &printed, &printed
	root.Command("host").Action = func(_ context.Context, command *cli.Command) error {
		_, err := fmt.Fprintln(&printed, command.String("data-dir"), command.String("listen"), getURLs(command, "relay"), command.Bool("open-signup"))
		return err
	}
	status = run(t.Context(), root, append([]string{"mumble", "host", "--config", path}, args...))
	return status, printed.String()
}

const hostConfig = "data-dir: 007\nlisten: 4101\ndirectory: localhost:4000\nopen-signup: true\nrelay:\n  - localhost:4200\n  - localhost:4201/\n"

func TestConfigFileSetsFlags(t *testing.T) {
	const expected = "007 4101 [http://localhost:4200 http://localhost:4201] true\n"
	for name, content := range map[string]string{"plain": hostConfig, "Windows": "\ufeff" + strings.ReplaceAll(hostConfig, "\n", "\r\n")} {
		if status, output := runHostWithConfig(t, content); status != 0 || output != expected {
			t.Errorf("%s: status %d and output %q, expected %q", name, status, output, expected)
		}
	}
}

func TestCommandLineAndEnvironmentOverrideTheConfigFile(t *testing.T) {
	t.Setenv("MUMBLE_LISTEN", "4102")
	const expected = "007 4102 [http://localhost:4202] false\n"
	if status, output := runHostWithConfig(t, hostConfig, "--relay", "localhost:4202", "--open-signup=false"); status != 0 || output != expected {
		t.Errorf("status %d and output %q, expected %q", status, output, expected)
	}
}

func TestInvalidConfigFileIsUsageError(t *testing.T) {
	for content, expected := range map[string]string{
		hostConfig + "cache-byte: 1GiB\n":  "line 8: cache-byte: `mumble host` has no such setting; the most similar is --cache-bytes",
		hostConfig + "config: other\n":     "no such setting",
		hostConfig + "listen: 4102\n":      "already defined",
		hostConfig + "view: [a, b]\n":      "got a list",
		hostConfig + "view:\n":             "expected a string",
		hostConfig + "view: {a: b}\n":      "expected a string",
		hostConfig + "view: ftp://a\n":     "line 8: view: ",
		hostConfig + "retention-age: 3d\n": "line 8: retention-age: ",
		hostConfig + "witness-dir: ~/a\n":  "no shell expands",
		hostConfig + "no-archive: yes\n":   "expected true or false",
		hostConfig + "cache-bytes: lots\n": "expected a size",
		hostConfig + "---\nview: a\n":      "more than one YAML document",
		"- data-dir\n":                     "line 1",
		"# empty\n":                        "data-dir",
	} {
		if status, output := runHostWithConfig(t, content); status != exitUsage || !strings.Contains(output, expected) {
			t.Errorf("%q: status %d and output %q, expected %q", content, status, output, expected)
		}
	}
}
