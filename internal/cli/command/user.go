package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/netclient"
)

// requestTimeout bounds a user command that transfers no bulk data and prompts for nothing.
const requestTimeout = time.Minute

// membersFileName, beside the credentials file, caches the members of replicated
// services, so that a command succeeds while the member at the public URL is down.
const membersFileName = "members.json"

type userAction func(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error

// newUserCommand completes a command that uses the credentials file and takes argumentCount arguments.
func newUserCommand(command *cli.Command, argumentCount int, action userAction) *cli.Command {
	command.Flags = append(command.Flags,
		&cli.StringFlag{Name: "account", Usage: "`HANDLE` or DID of the stored account to use (default: the last one signed in to)"},
		newConfigDirectoryFlag(),
		newJSONFlag())
	command.Action = func(ctx context.Context, command *cli.Command) error {
		if err := checkArgumentCount(command, argumentCount); err != nil {
			return err
		}
		manager, err := newAccountManager(ctx, command)
		if err != nil {
			return err
		}
		defer manager.Network.Close()
		return action(ctx, command, manager)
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

// newConfigDirectoryFlag returns the flag that locates the credentials file. Read it with getCredentialsStore.
func newConfigDirectoryFlag() cli.Flag {
	return &cli.StringFlag{Name: "config-dir", Usage: "`DIRECTORY` of the credentials file (default: mumble in the user's configuration directory)"}
}

func getCredentialsStore(command *cli.Command) (credentials.Store, error) {
	if directory := command.String("config-dir"); directory != "" {
		return credentials.Store{Directory: directory}, nil
	}
	parent, err := os.UserConfigDir()
	if err != nil {
		return credentials.Store{}, newUsageError("%w; pass --config-dir", err)
	}
	return credentials.Store{Directory: filepath.Join(parent, "mumble")}, nil
}

// expandAccountName replaces the first label of a stored account's handle, such
// as "alice", with its DID. It returns a DID or a whole handle unchanged.
func expandAccountName(ctx context.Context, command *cli.Command, name string) (string, error) {
	if strings.ContainsAny(name, ".:") {
		return name, nil
	}
	manager, err := newAccountManager(ctx, command)
	if err != nil {
		return "", err
	}
	defer manager.Network.Close()
	account, err := manager.FindStoredAccount(name)
	if err != nil {
		return "", err
	}
	if account == nil {
		return "", newUsageError("%.300q is not a DID, a handle such as alice.example.com, or the name of exactly one account in `mumble account list`", name)
	}
	return account.DID, nil
}

func newAccountManager(ctx context.Context, command *cli.Command) (*useraccount.Manager, error) {
	credentialsStore, err := getCredentialsStore(command)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(vfs.Default, credentialsStore.Directory); err != nil {
		return nil, fmt.Errorf("--config-dir: %w", err)
	}
	return &useraccount.Manager{
		Store:           credentialsStore,
		Network:         netclient.New(netclient.Config{AllowPrivateNetwork: true, MembersFile: filepath.Join(credentialsStore.Directory, membersFileName)}),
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
