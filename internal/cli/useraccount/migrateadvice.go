package useraccount

import (
	"errors"
	"fmt"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

func addMigrationAdvice(err error, state migration.State, config migration.Config) error {
	hasSource := config.Source != nil
	if errors.Is(err, client.ErrSessionEnded) {
		err = fmt.Errorf("%w\nif the session at the new host has ended, first run `mumble account login %s --host %s`", err, config.DID, state.Destination.Host)
	}
	switch {
	case errors.Is(err, migration.ErrTokenRequired):
		return addTokenAdvice(err)
	case errors.Is(err, migration.ErrAlreadyThere):
		return fmt.Errorf("%w; sign in with `mumble account login`", err)
	case errors.Is(err, migration.ErrLimitedSession):
		return fmt.Errorf("%w; first run `mumble account login %s` with the account's own password", err, config.DID)
	case errors.Is(err, migration.ErrOversizedBlob):
		return fmt.Errorf("%w\nchoose another host, delete those records, or save the blobs with `mumble account backup` and add --skip-oversized-blobs", err)
	case errors.Is(err, migration.ErrEmailRequired):
		return fmt.Errorf("%w; add --email", err)
	case errors.Is(err, migration.ErrHandleTaken):
		return fmt.Errorf("%w; choose another with --handle", err)
	case errors.Is(err, migration.ErrLateWrites):
		return fmt.Errorf("%w; %s has that copy\nthe account is inactive until you run the same command with --late-writes keep, if the writes are yours, or --late-writes discard",
			err, config.OtherCopyDirectory)
	case errors.Is(err, migration.ErrNewerCopy):
		return fmt.Errorf("%w\nto keep it, use --from-backup %s, where it is saved now; to give it up, first run `mumble account delete %s --host %s`",
			err, config.OtherCopyDirectory, config.DID, state.Destination.Host)
	case errors.Is(err, migration.ErrSourceIncomplete):
		if head, headErr := backup.ReadHead(config.BackupDirectory); headErr == nil {
			return fmt.Errorf("%w\nthe move's download, at revision %s, may have them: add --from-backup %s", err, head.Commit.Rev, config.BackupDirectory)
		}
		return err
	case errors.Is(err, migration.ErrHandleRefused), client.HasErrorName(err, "InvalidHandle", "UnsupportedDomain", "HandleNotAvailable"):
		return fmt.Errorf("%w\nrun the same command with --handle to choose another", err)
	case errors.Is(err, migration.ErrSuperseded):
		return fmt.Errorf("%w\ndiscard the migration with `mumble account migrate --abort`, and run `mumble account login %s`", err, config.DID)
	case errors.Is(err, migration.ErrSourceRevoked):
		return fmt.Errorf("%w\nif this is a recovery, add its --from-backup; otherwise run `mumble account migrate --abort`, and `mumble account login %s`", err, config.DID)
	case (state.Step == handover.StepCreate || state.Step == handover.StepCopy) && hasSource:
		return fmt.Errorf("%w\nthe account has not moved; run the same command to continue, or add --from-backup if its host is gone", err)
	case state.Step == handover.StepSwitch && hasSource:
		return fmt.Errorf("%w\nwrites may be stopped; run the same command to continue, or add --abort to stay\n"+
			"only if the old host is gone for good, add --from-backup %s, which loses its writes since the last copy", err, config.BackupDirectory)
	}
	return fmt.Errorf("%w\nrun the same command again to continue or, if the new host has lost the account, with --from-backup %s", err, config.BackupDirectory)
}
