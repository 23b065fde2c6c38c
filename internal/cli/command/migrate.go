package command

import (
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/cli/useraccount"
)

func newMigrateCommand() *cli.Command {
	return newUserCommand(&cli.Command{
		Name:        "migrate",
		Usage:       "move the account to another host",
		Description: "The command can be interrupted at any time. Run it again to continue, with the same options.",
		Flags: append([]cli.Flag{
			newURLFlag("to", "`URL` of the new host", false),
			&cli.StringFlag{Name: "handle", Usage: "`HANDLE` on the new host (default: your own domain, else the same name under the new host's)"},
			&cli.StringFlag{Name: "from-backup", Usage: "`PATH` of a backup directory or of an exported repository to restore, without contacting the old host"},
			newURLListFlag("from-view", "`URL` of a view whose export to restore, without contacting the old host; the highest revision counts", false),
			&cli.StringFlag{Name: "rotation-key-file", Usage: "`FILE` with your rotation key, if the credentials file lacks it"},
			&cli.StringSliceFlag{Name: "keep-rotation-key", Usage: "another `DID-KEY` of yours that stays a rotation key"},
			&cli.BoolFlag{Name: "abort", Usage: "abandon an unfinished move, and stay on the old host"},
			&cli.BoolFlag{Name: "skip-oversized-blobs", Usage: "move without the blobs that exceed the new host's limit"},
			&cli.StringFlag{Name: "late-writes", Usage: "`keep` or discard the writes that a standard host has signed since the last copy"},
			newPLCTokenFlag(),
		}, newSignUpFlags()...),
	}, 0, migrateAccount)
}

func newWarningPrinter(command *cli.Command) func(warning string) {
	return func(warning string) { fmt.Fprintln(command.Root().ErrWriter, "Warning: "+terminal.Escape(warning)) }
}

func migrateAccount(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
	if path := command.String("rotation-key-file"); path != "" {
		if err := manager.ImportRotationKey(path); err != nil {
			return err
		}
	}
	if command.Bool("abort") {
		hostURL, err := manager.AbortMigration(ctx, command.String("plc-token"), newWarningPrinter(command))
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"aborted": true, "host": hostURL}, "The account stays on %s.", hostURL)
	}
	request := useraccount.MigrationRequest{
		DestinationURL: getURL(command, "to"), InviteCode: command.String("invite-code"), PLCToken: command.String("plc-token"),
		LateWrites: migration.LateWritePolicy(command.String("late-writes")),
		MigrationOptions: credentials.MigrationOptions{
			BackupDirectory: command.String("from-backup"), ViewURLs: getURLs(command, "from-view"),
			Handle: command.String("handle"), Email: command.String("email"),
			KeptRotationKeys: command.StringSlice("keep-rotation-key"), SkipOversizedBlobs: command.Bool("skip-oversized-blobs"),
		},
	}
	if policy := request.LateWrites; policy != "" && policy != migration.LateWritesKeep && policy != migration.LateWritesDiscard {
		return newUsageError("--late-writes is %.100q, expected keep or discard", policy)
	}
	for _, text := range request.KeptRotationKeys {
		if _, err := signing.ParseDIDKey(text); err != nil {
			return newUsageError("--keep-rotation-key: %w", err)
		}
	}
	result, err := manager.Migrate(ctx, request)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("%s is now @%s on %s.", result.DID, result.Handle, result.Host)
	for _, key := range result.RemovedRotationKeys {
		text += "\nRemoved the rotation key " + key + "."
	}
	if result.FormerHost != "" && result.FormerHost != result.Host {
		text += "\nA Mumble host erases its old copy after 72 hours. To do that now: mumble account delete " + result.Handle + " --host " + result.FormerHost
	}
	for _, blob := range result.MissingBlobs {
		text += "\nWarning: blob " + blob.String() + " was not moved."
	}
	for _, warning := range result.Warnings {
		text += "\nWarning: " + warning
	}
	if result.UnmovedCopy != "" {
		text += "\nWarning: the old host signed writes after the last copy. They were not moved, and are saved in " + result.UnmovedCopy + "."
	}
	if err := printResult(command, result, "%s", text); err != nil || result.UnmovedCopy == "" || request.LateWrites == migration.LateWritesDiscard {
		return err
	}
	return errors.New("the account has moved, but without its last writes")
}
