package command

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/urfave/cli/v3"
)

const variablePrefix = "MUMBLE_"

func formatVariable(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// hasVariable exempts the archive of a command that starts a whole network. A daemon's archive in the environment
// would make every such network continue the same services.
func hasVariable(command *cli.Command, flagName string) bool {
	startsNetwork := slices.ContainsFunc(command.Flags, func(flag cli.Flag) bool { return flag.Names()[0] == "machines" })
	return !startsNetwork || !strings.Contains(flagName, "archive")
}

// listVariables returns the variables of command and, if isRecursive, of the commands below it.
func listVariables(command *cli.Command, isRecursive bool) (variables []string) {
	for _, flag := range command.Flags {
		variables = append(variables, formatVariable(flag.Names()[0]))
	}
	for _, subcommand := range command.Commands {
		if isRecursive {
			variables = append(variables, listVariables(subcommand, true)...)
		}
	}
	return variables
}

// rejectMisspelledVariables refuses a variable that no command has, and that resembles one of this command. It cannot
// refuse every unknown one, because Kubernetes defines some, such as MUMBLE_PORT, for a service with that name.
func rejectMisspelledVariables(ctx context.Context, command *cli.Command) (context.Context, error) {
	known := listVariables(command.Root(), true)
	for _, definition := range os.Environ() {
		variable, _, _ := strings.Cut(definition, "=")
		if !strings.HasPrefix(variable, variablePrefix) || slices.Contains(known, variable) {
			continue
		}
		for _, expected := range listVariables(command, false) {
			if isMisspelling(variable[len(variablePrefix):], expected[len(variablePrefix):]) {
				return ctx, newUsageError("the environment variable %s sets no flag; the most similar is %s", variable, expected)
			}
		}
		if command.String("listen") != "" {
			fmt.Fprintf(command.Root().ErrWriter, "mumble: the environment variable %q sets no flag, and is ignored\n", variable)
		}
	}
	return ctx, nil
}

// isMisspelling reports whether name is expected with a few edits, with its letters in another order, or with a common
// suffix added or left out.
func isMisspelling(name, expected string) bool {
	const charactersPerEdit, maxEditCount = 4, 2
	name = strings.ToUpper(name)
	for _, suffix := range []string{"_URL", "_URLS", "_FILE", "_PATH"} {
		if name == expected+suffix || name+suffix == expected {
			return true
		}
	}
	return levenshtein.ComputeDistance(name, expected) <= min(len(expected)/charactersPerEdit, maxEditCount) ||
		slices.Equal(slices.Sorted(slices.Values([]byte(name))), slices.Sorted(slices.Values([]byte(expected))))
}
