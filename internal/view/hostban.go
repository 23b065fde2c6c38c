package view

import (
	"context"
	"encoding/json"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync"
)

// isHostBanned implements media.BanFunc. Only the partitions have the policies of hosts.
func (v *View) isHostBanned(ctx context.Context, did ids.DID) (bool, error) {
	partition, err := v.routing.Table().FindPartition(did)
	if err != nil {
		return false, err
	}
	status, err := partition.Status(ctx, did)
	if err != nil {
		return false, err
	}
	var ingestion reposync.RepoStatus
	err = json.Unmarshal(status.Ingestion, &ingestion)
	return ingestion.Restriction == hostpolicy.RestrictionBanned, err
}
