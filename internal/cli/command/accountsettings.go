package command

import (
	"bufio"
	"context"
	"os"

	"github.com/urfave/cli/v3"
	"golang.org/x/term"

	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/cli/useraccount"
)

func newChangePasswordCommand() *cli.Command {
	return newUserCommand(&cli.Command{
		Name: "change-password", Usage: "replace the password, and end the other sessions",
		Flags: []cli.Flag{newPasswordFlag(), &cli.StringFlag{Name: "new-password", Usage: "new `PASSWORD` (default: a prompt, or the next line of standard input)"}},
	}, 0, changePassword)
}

func changePassword(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	root := command.Root()
	if file, isFile := root.Reader.(*os.File); !isFile || !term.IsTerminal(int(file.Fd())) {
		root.Reader = bufio.NewReader(root.Reader) // Both reads must share one buffer.
	}
	err := manager.ChangePassword(ctx, func() (string, error) {
		if password := command.String("new-password"); password != "" {
			return password, nil
		}
		return terminal.ReadPassword(ctx, root.Reader, root.ErrWriter, "New password: ")
	})
	if err != nil {
		return err
	}
	return printResult(command, map[string]bool{"changed": true}, "Changed the password, and ended the other sessions.")
}

func newDeleteAccountCommand() *cli.Command {
	return newUserCommand(&cli.Command{
		Name: "delete", ArgsUsage: "HANDLE", Usage: "permanently delete a stored account's data on its host, or on a former host",
		Flags: []cli.Flag{
			newPasswordFlag(), newURLFlag("host", "`URL` of the host (default: the current one)", false),
			&cli.StringFlag{Name: "code", Usage: "`CODE` from the email of a standard host"},
		},
	}, 1, deleteOwnAccount)
}

func deleteOwnAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	if manager.AccountName = useraccount.NormalizeName(command.Args().First()); manager.AccountName == "" {
		return newUsageError("HANDLE is empty")
	}
	hostURL, err := manager.Delete(ctx, getURL(command, "host"), command.String("code"))
	if err != nil {
		return err
	}
	return printResult(command, map[string]string{"deletedOn": hostURL}, "Deleted the account's data on %s.", hostURL)
}
