package view

import (
	"context"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/trace"
)

// TraceRepo implements trace.Subject.
func (v *View) TraceRepo(ctx context.Context, did ids.DID) (trace.RepoState, error) {
	partition, err := v.routing.Table().FindPartition(did)
	if err != nil {
		return trace.RepoState{}, err
	}
	status, err := partition.Status(ctx, did)
	account := status.Account
	return trace.RepoState{
		Found: status.Found, Rev: account.Rev, Active: account.Active, Status: account.Status, SyncState: account.SyncState.String(),
		IdentityAgeMs: status.IdentityAge.Milliseconds(), Ingestion: status.Ingestion,
	}, err
}

// RequestRepair implements trace.Subject.
func (v *View) RequestRepair(ctx context.Context, did ids.DID) error {
	partition, err := v.routing.Table().FindPartition(did)
	if err != nil {
		return err
	}
	return partition.RequestRepair(ctx, did)
}
