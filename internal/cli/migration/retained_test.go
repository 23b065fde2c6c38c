package migration_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

func TestMoveFromAHostThatWentBackDoesNotOverwriteANewerCopy(t *testing.T) {
	t.Parallel()
	n, ctx := startNetwork(t), t.Context()
	u := n.createUser(t, returningUser, true)
	u.updateBackup()
	outdated := backup.Backup{Directory: u.config.BackupDirectory, ReportProgress: func(string) {}}
	requireNoError(t, u.writeRecordWithBlob(ctx))
	u.config.BackupDirectory = t.TempDir()
	state, err := migration.Run(ctx, u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	moved := u.resumeOnNewHost(state)
	// The import has the effect of a restore whose loss the host does not report.
	requireNoError(t, moved.Procedure(ctx, deactivateAccount, struct{}{}, nil))
	requireNoError(t, outdated.ImportRepository(ctx, moved))
	n.returnWithSavedCopy(u)
}

// returnWithSavedCopy expects ErrNewerCopy from a move to n.oldHost, and then recovers from the copy that it has saved.
func (n *network) returnWithSavedCopy(u *user) {
	t, ctx := u.t, u.t.Context()
	u.config.BackupDirectory = t.TempDir()
	state, err := migration.Run(ctx, u.config, migration.NewState(n.oldHost.URL))
	if !errors.Is(err, migration.ErrNewerCopy) {
		t.Fatalf("Run error = %v, expected %v", err, migration.ErrNewerCopy)
	}
	u.config.Source, u.config.BackupDirectory, u.config.OtherCopyDirectory = nil, u.config.OtherCopyDirectory, t.TempDir()
	state, err = migration.Run(ctx, u.config, state)
	requireNoError(t, err)
	requireNoError(t, u.resumeOnNewHost(state).Procedure(ctx, "com.atproto.server.activateAccount", nil, nil))
	u.checkMoved(state)
}

func TestRefusedMoveFromAHostWithoutTheImportSavesTheFormerHostsCopy(t *testing.T) {
	t.Parallel()
	n, ctx := startNetwork(t), t.Context()
	u := n.createUser(t, returningUser, true)
	moved := u.resumeOnNewHost(n.runUntilStep(u, handover.StepCopy))
	var data plc.Data
	requireNoError(t, moved.Query(ctx, "com.atproto.identity.getRecommendedDidCredentials", nil, &data))
	last, err := u.config.Directory.FetchHead(ctx, u.config.DID)
	requireNoError(t, err)
	move, err := plc.NewUpdate(last.CID, data.WithRotationKeys(u.config.RotationKey.Public()), u.config.RotationKey)
	requireNoError(t, errors.Join(err, u.config.Directory.Submit(ctx, u.config.DID, move)))
	n.returnWithSavedCopy(u)
}
