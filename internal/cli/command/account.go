package command

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/useraccount"
)

func newAccountCommand() *cli.Command {
	return &cli.Command{Name: "account", Category: categoryAccount, Usage: "create, sign in to, back up or move an account", Commands: []*cli.Command{
		newUserCommand(&cli.Command{
			Name: "create", ArgsUsage: "NAME", Usage: "create an account, and a rotation key that outranks the host's",
			Flags: append(newSignUpFlags(), newURLFlag("host", "`URL` of the host (default: "+useraccount.DefaultHostURL+")", false)),
		}, 1, createAccount),
		newUserCommand(&cli.Command{
			Name: "login", ArgsUsage: "HANDLE", Usage: "sign in, and make the account the current one",
			Flags: []cli.Flag{newPasswordFlag(), newUserDirectoryFlag(), newURLFlag("host", "`URL` of the host (default: the one that the directory names)", false)},
		}, 1, loginToAccount),
		newUserCommand(&cli.Command{Name: "logout", Usage: "revoke the session; rotation keys are kept"}, 0, withRequestTimeout(logoutOfAccount)),
		newUserCommand(&cli.Command{Name: "list", Usage: "list the stored accounts"}, 0, listAccounts),
		newUserCommand(&cli.Command{
			Name: "export", ArgsUsage: "FILE", Usage: "download and verify the signed repository, as a CAR file", Flags: []cli.Flag{newUserDirectoryFlag()},
		}, 1, exportAccount),
		newUserCommand(&cli.Command{
			Name: "backup", ArgsUsage: "DIRECTORY", Usage: "create or update a backup of the repository, blobs and preferences", Flags: []cli.Flag{newUserDirectoryFlag()},
		}, 1, backUpAccount),
		newUserCommand(&cli.Command{
			Name: "export-key", Usage: "print your private rotation key, to keep somewhere safe", Flags: []cli.Flag{newUserDirectoryFlag()},
		}, 0, withRequestTimeout(exportRotationKey)),
		newUserCommand(&cli.Command{
			Name: "rotate-key", Usage: "replace the key that signs the repository, or your rotation key",
			Flags: []cli.Flag{&cli.BoolFlag{Name: "rotation-key", Usage: "replace or add your own rotation key instead"}, newPLCTokenFlag(), newPasswordFlag(), newUserDirectoryFlag()},
		}, 0, withRequestTimeout(rotateAccountKey)),
		newMigrateCommand(),
		newChangePasswordCommand(),
		newAppsCommand(),
		newDeleteAccountCommand(),
	}}
}

func newPasswordFlag() cli.Flag {
	return &cli.StringFlag{Name: "password", Usage: "`PASSWORD`, which other local users can see as a flag (default: a prompt, or a line of standard input)"}
}

func newUserDirectoryFlag() cli.Flag {
	return newURLFlag("directory", "`URL` of the directory (default: the one stored with the account, else "+useraccount.DefaultDirectoryURL+")", false)
}

func newPLCTokenFlag() cli.Flag {
	return &cli.StringFlag{Name: "plc-token", Usage: "`CODE` that the host sends by email, or its password, if you have no rotation key yet"}
}

func newSignUpFlags() []cli.Flag {
	return []cli.Flag{
		newPasswordFlag(), newUserDirectoryFlag(),
		&cli.StringFlag{Name: "email", Usage: "email `ADDRESS`, if the host requires one"},
		&cli.StringFlag{Name: "invite-code", Usage: "invitation `CODE`, if the host requires one"},
	}
}

func getSignUpInput(command *cli.Command, handle string) client.SignUpInput {
	return client.SignUpInput{Handle: handle, Email: command.String("email"), InviteCode: command.String("invite-code")}
}

func createAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	account, err := manager.Create(ctx, cmp.Or(getURL(command, "host"), useraccount.DefaultHostURL), getSignUpInput(command, command.Args().First()))
	if err != nil {
		return err
	}
	return printResult(command, account, "Created @%s (%s) on %s.\nIts rotation key is in %s; keep a copy (`mumble account export-key`).",
		account.Handle, account.DID, account.Host, manager.Store.Path())
}

func loginToAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	account, err := manager.Login(ctx, getURL(command, "host"), command.Args().First())
	if err != nil {
		return err
	}
	return printResult(command, account, "Signed in as @%s (%s).", account.Handle, account.DID)
}

func logoutOfAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	account, err := manager.Logout(ctx)
	if err != nil {
		return err
	}
	return printResult(command, account, "Signed out of @%s.", account.Handle)
}

func listAccounts(_ context.Context, command *cli.Command, manager *useraccount.Manager) error {
	accounts, err := manager.List()
	if err != nil {
		return err
	}
	var lines []string
	for _, account := range accounts {
		line := fmt.Sprintf("@%s  %s  %s", account.Handle, account.DID, account.Host)
		if account.IsCurrent {
			line += "  (current)"
		}
		if !account.SignedIn {
			line += "  (signed out)"
		}
		if account.MovingTo != "" {
			line += "  (moving to " + account.MovingTo + ")"
		}
		lines = append(lines, line)
	}
	return printResult(command, accounts, "%s", cmp.Or(strings.Join(lines, "\n"), "No accounts; run `mumble account create NAME`."))
}

func exportAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	path := command.Args().First()
	repository, err := manager.Export(ctx, path)
	if err != nil {
		return err
	}
	return printResult(command, repository, "Wrote %s: %d records at revision %s, verified.", path, repository.RecordCount, repository.Rev)
}

func backUpAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	directory := command.Args().First()
	summary, err := manager.UpdateBackup(ctx, directory, newWarningPrinter(command))
	if err != nil {
		return err
	}
	if err := printResult(command, summary, "%s holds %d records and %d blobs at revision %s, verified.", directory, summary.RecordCount, summary.BlobCount, summary.Rev); err != nil {
		return err
	}
	if len(summary.MissingBlobs) > 0 {
		return fmt.Errorf("the host could not deliver %d blobs intact, such as %s", len(summary.MissingBlobs), summary.MissingBlobs[0])
	}
	return nil
}

func exportRotationKey(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	key, err := manager.GetRotationKey(ctx)
	if err != nil {
		return err
	}
	return printResult(command, map[string]string{"privateKey": key.Multibase(), "publicKey": key.Public().DIDKey()}, "%s", key.Multibase())
}

func rotateAccountKey(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	if command.Bool("rotation-key") {
		key, err := manager.ReplaceRotationKey(ctx, command.String("plc-token"))
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"rotationKey": key}, "Your rotation key is now %s; keep a copy (`mumble account export-key`).", key)
	}
	key, err := manager.RotateSigningKey(ctx)
	if err != nil {
		return err
	}
	return printResult(command, map[string]string{"signingKey": key}, "The repository is now signed with %s.", key)
}
