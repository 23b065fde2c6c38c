package relay

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
)

// CheckRejected fails unless the running engine has rejected an input of did.
func (r *Relay) CheckRejected(did ids.DID) error {
	status, err := r.session.Load().engine.GetRepoStatus(did)
	if err == nil && status.LastRejection == nil {
		return errors.New("the account has no rejection")
	}
	return err
}

// CheckWatermark fails unless the archive's watermark of a host has reached rev.
func (r *Relay) CheckWatermark(ctx context.Context, hostURL string, rev ids.TID) error {
	var revs map[repostate.HostID]ids.TID
	err := readJSONObject(ctx, r.session.Load().record.archive, publishedObjectName, &revs)
	if actual := revs[repostate.NewHostID(hostURL)]; err == nil && actual < rev {
		return fmt.Errorf("the watermark is %s, expected %s", actual, rev)
	}
	return err
}
