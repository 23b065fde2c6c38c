package migration

import (
	"context"
	"errors"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
)

// ErrSourceIncomplete stops a move, and an abort, because the activation of the old host gives up the lost commits.
var ErrSourceIncomplete = errors.New("the old host lost the account's last commits in a restore; use a backup that has them, or give them up with activateAccount there")

// accountStatus is the output of checkAccountStatus.
type accountStatus struct {
	Activated, LacksCommits               bool
	IndexedRecords                        int64
	RepoCommit, RepoRev, MigrationVersion string
	PreferencesTime                       string
}

func fetchStatus(ctx context.Context, host *client.Client) (status accountStatus, err error) {
	err = host.Query(ctx, checkAccountStatusNSID, nil, xrpc.RequireFields(&status, "activated"))
	return status, err
}

func (m *migration) fetchSourceStatus(ctx context.Context) (accountStatus, error) {
	status, err := fetchStatus(ctx, m.Source)
	if backup.IsRefusedAfterTakedown(err) {
		return accountStatus{Activated: true}, nil
	}
	if err == nil && !status.Activated && !status.LacksCommits && status.MigrationVersion == "" && !m.state.IsDeactivated {
		status.Activated, err = backup.IsDeactivationHidden(ctx, m.HTTP, m.Source.Session())
	}
	return status, err
}

func (m *migration) checkSourceIsComplete(ctx context.Context) error {
	status, err := m.fetchSourceStatus(ctx)
	if status.LacksCommits {
		return ErrSourceIncomplete
	}
	if err == nil && !m.state.Move.Prev.Defined() { // A recovery may have to complete this migration.
		m.state.IsDeactivated = !status.Activated
	}
	return err
}

// recordLateDeactivation notices a deactivation since the fence by the old host's operator, or at a host of the previous
// release, which ignores FreezeStatus.
func (m *migration) recordLateDeactivation(ctx context.Context) error {
	if m.Source == nil || !m.state.IsFenced || m.state.IsDeactivated {
		return nil
	}
	return m.recordSourceStatus(ctx)
}

func (m *migration) recordSourceStatus(ctx context.Context) error {
	status, err := m.fetchSourceStatus(ctx)
	if err == nil {
		m.state.IsDeactivated = !status.Activated
	}
	return err
}
