package view

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/inspection"
)

// TraceRepo implements inspection.Subject.
func (v *View) TraceRepo(ctx context.Context, did ids.DID) (inspection.RepoState, error) {
	partition, err := v.routing.Table().FindPartition(did)
	if err != nil {
		return inspection.RepoState{}, err
	}
	status, err := partition.Status(ctx, did)
	account := status.Account
	return inspection.RepoState{
		Found: status.Found, Rev: account.Rev, Active: account.Active, Status: account.Status, SyncState: account.SyncState.String(),
		IdentityAgeMs: status.IdentityAge.Milliseconds(), Ingestion: status.Ingestion, SelectedCollections: v.collections.Selected,
	}, err
}

// RequestRepair implements inspection.Subject.
func (v *View) RequestRepair(ctx context.Context, did ids.DID) error {
	partition, err := v.routing.Table().FindPartition(did)
	if err != nil {
		return err
	}
	return partition.RequestRepair(ctx, did)
}
