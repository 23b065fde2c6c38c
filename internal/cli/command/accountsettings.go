package command

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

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
	deletion, err := manager.Delete(ctx, getURL(command, "host"), command.String("code"))
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("Deleted the account's data on %s.", deletion.HostURL)}
	if deletion.CurrentHost != "" {
		lines = append(lines, fmt.Sprintf("That was a copy. The account stays on %s.", deletion.CurrentHost))
	}
	for _, hostURL := range deletion.FormerHosts {
		lines = append(lines, fmt.Sprintf("The former host %s may keep a copy. To erase it, run `mumble account delete %s --host %[1]s`.", hostURL, deletion.DID))
	}
	if deletion.AreHostsUnknown {
		lines = append(lines, "If the account has ever moved, its former hosts may keep a copy. To erase one, name it with --host.")
	}
	return printResult(command, deletion, "%s", strings.Join(lines, "\n"))
}
