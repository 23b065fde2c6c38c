package command

import (
	"cmp"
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

// hasVariableBelow reports whether variable sets a flag of command, or of a command below it.
func hasVariableBelow(command *cli.Command, variable string) bool {
	return slices.ContainsFunc(command.Flags, func(flag cli.Flag) bool { return formatVariable(flag.Names()[0]) == variable }) ||
		slices.ContainsFunc(command.Commands, func(subcommand *cli.Command) bool { return hasVariableBelow(subcommand, variable) })
}

// checkVariables handles each variable that sets no flag of command. One that resembles a flag of command is refused,
// unless it can be meant for another command. A daemon reports every other one. It cannot refuse those, because roles
// can share an environment, and Kubernetes defines some, such as MUMBLE_PORT, for a service with that name.
func checkVariables(ctx context.Context, command *cli.Command) (context.Context, error) {
	isDaemon := command.String("listen") != ""
	for _, definition := range os.Environ() {
		variable, _, _ := strings.Cut(definition, "=")
		if !strings.HasPrefix(variable, variablePrefix) ||
			slices.ContainsFunc(command.Lineage(), func(parent *cli.Command) bool { return hasOwnVariable(parent, variable) }) {
			continue
		}
		var similarFlag string
		for _, flag := range command.Flags {
			if name := flag.Names()[0]; hasVariable(command, name) && isMisspelling(variable[len(variablePrefix):], formatVariable(name)[len(variablePrefix):]) {
				similarFlag = cmp.Or(similarFlag, name)
			}
		}
		problem := fmt.Sprintf("the environment variable %q sets no flag of `%s`", variable, command.FullName())
		isSimilarUnset := similarFlag != "" && !command.IsSet(similarFlag)
		switch {
		case isSimilarUnset && isDaemon || similarFlag != "" && !hasVariableBelow(command.Root(), variable):
			return ctx, newUsageError("%s; the most similar is %s", problem, formatVariable(similarFlag))
		case isSimilarUnset:
			fmt.Fprintf(command.Root().ErrWriter, "mumble: %s, and is ignored; the most similar is %s\n", problem, formatVariable(similarFlag))
		case isDaemon:
			fmt.Fprintf(command.Root().ErrWriter, "mumble: %s, and is ignored\n", problem)
		}
	}
	return ctx, nil
}

// checkEmptyVariables refuses an empty variable for a flag of a subcommand of `mumble admin`. It comes from an unset shell
// variable, and ignoring it would drop a condition or --dry-run.
func checkEmptyVariables(command *cli.Command) error {
	if !strings.HasPrefix(command.FullName(), command.Root().Name+" admin ") {
		return nil
	}
	for _, flag := range command.Flags {
		variable := formatVariable(flag.Names()[0])
		if value, isDefined := os.LookupEnv(variable); isDefined && strings.TrimSpace(value) == "" {
			return newUsageError("the environment variable %s is empty; give it a value, or unset it", variable)
		}
	}
	return nil
}

func hasOwnVariable(command *cli.Command, variable string) bool {
	return slices.ContainsFunc(command.Flags, func(flag cli.Flag) bool {
		return formatVariable(flag.Names()[0]) == variable && hasVariable(command, flag.Names()[0])
	})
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
