package command

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/terminal"
)

// usageError is a mistake on the command line, which gives exit status 2.
type usageError struct{ error }

func newUsageError(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// applyConventions gives every flag below command its environment variable,
// and makes every parsing failure a usageError.
func applyConventions(command *cli.Command) {
	command.OnUsageError = func(_ context.Context, failed *cli.Command, err error, _ bool) error {
		return newUsageError("%w; see `%s --help`", err, failed.FullName())
	}
	command.Before = func(ctx context.Context, command *cli.Command) (context.Context, error) {
		if err := applyConfigFile(command); err != nil {
			return ctx, err
		}
		if err := checkEmptyVariables(command); err != nil {
			return ctx, err
		}
		return checkVariables(ctx, command)
	}
	if command.Action == nil {
		command.Action = rejectUnknownSubcommand
	}
	command.HideHelpCommand = len(command.Commands) == 0 // Otherwise "help" and "h" are no arguments.
	for _, flag := range command.Flags {
		if !hasVariable(command, flag.Names()[0]) {
			continue
		}
		variable := formatVariable(flag.Names()[0])
		// Each flag type is an instance of the generic cli.FlagBase, which has no setter for Sources.
		reflect.ValueOf(flag).Elem().FieldByName("Sources").Set(reflect.ValueOf(cli.EnvVars(variable)))
	}
	for _, subcommand := range command.Commands {
		applyConventions(subcommand)
	}
}

// refuseRepeatedFlags makes it an error to repeat a flag of command, or of one below it, that takes a single value.
// Otherwise all values but the last would be ignored.
func refuseRepeatedFlags(command *cli.Command) {
	for _, flag := range command.Flags {
		if flag.(cli.DocGenerationFlag).TakesValue() && !flag.(cli.DocGenerationMultiValueFlag).IsMultiValueFlag() {
			reflect.ValueOf(flag).Elem().FieldByName("OnlyOnce").SetBool(true)
		}
	}
	for _, subcommand := range command.Commands {
		refuseRepeatedFlags(subcommand)
	}
}

func rejectUnknownSubcommand(_ context.Context, command *cli.Command) error {
	if command.Args().Present() {
		name := command.Args().First()
		return newUsageError("unknown command %q; the most similar is %q; see `%s --help`", name, cli.SuggestCommand(command.Commands, name), command.FullName())
	}
	if err := cli.ShowSubcommandHelp(command); err != nil {
		return err
	}
	return newUsageError("`%s` needs one of the commands above", command.FullName())
}

func checkArgumentCount(command *cli.Command, expectedCount int) error {
	if command.NArg() != expectedCount {
		return newUsageError("got %d arguments, expected %d: `%s`", command.NArg(), expectedCount, strings.TrimSpace(command.FullName()+" "+command.ArgsUsage))
	}
	return nil
}

// newJSONFlag returns the flag of every command that prints data.
func newJSONFlag() cli.Flag {
	return &cli.BoolFlag{Name: "json", Usage: "print JSON"}
}

// printJSON writes value to the command's standard output.
func printJSON(command *cli.Command, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(command.Root().Writer, terminal.Escape(string(encoded)))
	}
	return err
}
