package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/credentials"
	"mumble.social/mumble/internal/netclient"
	"mumble.social/mumble/internal/store"
	"mumble.social/mumble/internal/terminal"
	"mumble.social/mumble/internal/useraccount"
)

// requestTimeout bounds a user command that transfers no bulk data and prompts for nothing.
const requestTimeout = time.Minute

type userAction func(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error

// newUserCommand completes a command that uses the credentials file and takes argumentCount arguments.
func newUserCommand(command *cli.Command, argumentCount int, action userAction) *cli.Command {
	command.Flags = append(command.Flags,
		&cli.StringFlag{Name: "account", Usage: "`HANDLE` or DID of the stored account to use (default: the last one signed in to)"},
		&cli.StringFlag{Name: "config-dir", Usage: "`DIRECTORY` of the credentials file (default: mumble in the user's configuration directory)"},
		newJSONFlag())
	command.Action = func(ctx context.Context, command *cli.Command) error {
		if command.Args().Len() != argumentCount {
			return newUsageError("got %d arguments, expected %d: `%s %s`", command.Args().Len(), argumentCount, command.FullName(), command.ArgsUsage)
		}
		manager, err := newAccountManager(ctx, command)
		if err != nil {
			return err
		}
		defer manager.Network.Close()
		return useraccount.AddAdvice(action(ctx, command, manager))
	}
	return command
}

func withRequestTimeout(action userAction) userAction {
	return func(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return action(ctx, command, manager)
	}
}

func newAccountManager(ctx context.Context, command *cli.Command) (*useraccount.Manager, error) {
	directory := command.String("config-dir")
	if directory == "" {
		parent, err := os.UserConfigDir()
		if err != nil {
			return nil, newUsageError("%w; pass --config-dir", err)
		}
		directory = filepath.Join(parent, "mumble")
	}
	if err := store.CreateDirectory(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("--config-dir: %w", err)
	}
	// A later command needs the members of a replicated service while the one at its public URL is down.
	network := netclient.New(netclient.Config{AllowPrivateNetwork: true, MembersFile: filepath.Join(directory, "members.json")})
	return &useraccount.Manager{
		Store:           credentials.Store{Directory: directory},
		Network:         network,
		AccountName:     command.String("account"),
		DirectoryURL:    getURL(command, "directory"),
		ViewURL:         getURL(command, "view"),
		AllowStaleReads: command.Bool("allow-stale"),
		ReadPassword:    func(prompt string) (string, error) { return readPassword(ctx, command, prompt) },
		ReportProgress:  (&terminal.Progress{Output: command.Root().ErrWriter}).Report,
	}, nil
}

func readPassword(ctx context.Context, command *cli.Command, prompt string) (string, error) {
	if password := command.String("password"); password != "" {
		return password, nil
	}
	password, err := terminal.ReadPassword(ctx, command.Root().Reader, command.Root().ErrWriter, terminal.EscapeLine(prompt))
	if err == nil && password == "" {
		err = newUsageError("a password is required: type it at the prompt, pipe it in, or set MUMBLE_PASSWORD")
	}
	return password, err
}

// printResult prints value if --json is set, and otherwise a formatted line.
func printResult(command *cli.Command, value any, format string, args ...any) error {
	if command.Bool("json") {
		return printJSON(command, value)
	}
	_, err := fmt.Fprintln(command.Root().Writer, terminal.Escape(fmt.Sprintf(format, args...)))
	return err
}
