package query

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	hostStatusTimeout = 500 * time.Millisecond
	// maxHostStatusRequests bounds the requests in progress. One host can have half of those that the others leave.
	maxHostStatusRequests = 256
)

// HostStatusFunc reports whether the host at hostURL says that the account did is active.
type HostStatusFunc func(ctx context.Context, hostURL string, did ids.DID) (isActive bool, err error)

// hostStatuses asks hosts about the accounts that are inactive at a minimum revision.
type hostStatuses struct {
	fetch    HostStatusFunc
	requests *scheduler.Budget
}

func newHostStatuses(fetch HostStatusFunc) *hostStatuses {
	if fetch == nil {
		return nil
	}
	return &hostStatuses{fetch, scheduler.NewBudget(maxHostStatusRequests)}
}

// mayBeActive is false if the host does not answer, because the stored status is then the latest that anyone has.
func (h *hostStatuses) mayBeActive(ctx context.Context, hostURL string, did ids.DID) bool {
	if !h.requests.TryAcquire(hostURL, 1) {
		return true
	}
	defer h.requests.Release(hostURL, 1)
	ctx, cancel := activetime.WithTimeout(ctx, hostStatusTimeout)
	defer cancel()
	isActive, err := h.fetch(ctx, hostURL, did)
	return isActive && err == nil
}

// askHostsForStatuses returns false if no minimum revision needs that.
func (x *exchange) askHostsForStatuses(ctx context.Context) (hasAsked bool) {
	var requests sync.WaitGroup
	for index := range x.minRevs {
		if requirement := &x.minRevs[index]; requirement.uncheckedHost != "" {
			hostURL := requirement.uncheckedHost
			hasAsked, requirement.hasAskedHost, requirement.uncheckedHost = true, true, ""
			requests.Go(func() { requirement.isActiveOnHost = x.server.hostStatuses.mayBeActive(ctx, hostURL, requirement.did) })
		}
	}
	requests.Wait()
	return hasAsked
}
