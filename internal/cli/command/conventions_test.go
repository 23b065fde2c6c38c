package command

import (
	"testing"

	"github.com/urfave/cli/v3"
)

func TestEveryCommandAndFlagHasHelpText(t *testing.T) {
	var checkUsage func(command *cli.Command)
	checkUsage = func(command *cli.Command) {
		if command.Usage == "" {
			t.Errorf("command %s has no usage text", command.Name)
		}
		for _, flag := range command.Flags {
			if flag.(cli.DocGenerationFlag).GetUsage() == "" {
				t.Errorf("--%s of command %s has no usage text", flag.Names()[0], command.Name)
			}
		}
		for _, subcommand := range command.Commands {
			checkUsage(subcommand)
		}
	}
	for _, command := range newCommands() {
		if command.Category == "" {
			t.Errorf("command %s has no category", command.Name)
		}
		checkUsage(command)
	}
}

func TestMistypedCommandIsUsageError(t *testing.T) {
	shell := userShell{t, t.TempDir()}
	shell.expect(exitUsage, `most similar is "post"`, "psot", "text")
	shell.expect(exitUsage, `most similar is "create"`, "account", "crate", "alice")
	shell.expect(exitUsage, "psot", "help", "psot")
}

func TestMissingManifestNamesBothAlternatives(t *testing.T) {
	shell := userShell{t, t.TempDir()}
	shell.expect(exitFailure, "with --cluster\nfor standalone nodes, pass --directory", "status", "--data-dir", t.TempDir())
}
