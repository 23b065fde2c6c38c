package query

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
)

// A view of selected collections lacks the lists of an account that it does not track. So a read that needs such a list
// for a block or a mute makes the view track its owner, and is marked as incomplete until that account is stored.

const (
	// ownerRequestInterval is the least time between two requests for one owner, unless the first has failed.
	ownerRequestInterval = time.Minute
	ownerRequestTimeout  = time.Second
	maxRequestedOwners   = 10_000
)

// ownerRequest is the result of a request to track an account.
type ownerRequest struct {
	requestTime time.Time
	// isAbsent means that the DID does not exist, so that its lists are known to be empty.
	isAbsent bool
}

func newOwnerRequests() *otter.Cache[ids.DID, ownerRequest] {
	return otter.Must(&otter.Options[ids.DID, ownerRequest]{MaximumSize: maxRequestedOwners})
}

// trackListOwners follows a successful assembly.
func (x *exchange) trackListOwners(ctx context.Context) error {
	requests := x.server.ownerRequests
	if requests == nil || len(x.call.AbsentListOwners) == 0 {
		return nil
	}
	ctx, cancel := activetime.WithTimeout(ctx, ownerRequestTimeout)
	defer cancel()
	for _, owner := range x.call.AbsentListOwners {
		request, _ := requests.GetIfPresent(owner)
		if time.Since(request.requestTime) >= ownerRequestInterval && ctx.Err() == nil {
			if err := x.beginWaiting(); err != nil {
				return err
			}
			partition, err := x.server.routing.Table().FindPartition(owner)
			if err == nil {
				err = partition.RequestRepair(ctx, owner)
			}
			if isAbsent := xrpc.HasErrorName(err, "RepoNotFound"); err == nil || isAbsent {
				request = ownerRequest{time.Now(), isAbsent}
				requests.Set(owner, request)
			}
		}
		x.call.OmitsRecords = x.call.OmitsRecords || !request.isAbsent
	}
	return nil
}
