package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
)

// addHostStaleness makes each node stale that cannot reach a host which is ready, and may thus be accepting writes.
func (p *Poller) addHostStaleness(ctx context.Context, statuses []NodeStatus) {
	if !slices.ContainsFunc(statuses, func(status NodeStatus) bool { return len(status.hostStaleness) > 0 }) {
		return
	}
	var requests errgroup.Group
	requests.SetLimit(pollConcurrency)
	var readyDIDs sync.Map
	for _, status := range statuses {
		if status.Role == cluster.RoleHost && status.Ready {
			requests.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, pollTimeout)
				defer cancel()
				// The node's URL may be its own address, while its DID is that of its public URL.
				description, _ := hostapi.NewClient(p.client, status.URL).DescribeServer(ctx)
				readyDIDs.Store(cmp.Or(description.DID, status.DID), true)
				return nil
			})
		}
	}
	_ = requests.Wait() // No request returns an error.
	for index := range statuses {
		for hostURL, seconds := range statuses[index].hostStaleness {
			if _, isReady := readyDIDs.Load(netclient.WebDID(hostURL)); isReady {
				statuses[index].raiseStaleness(1000*seconds, "hosts")
			}
		}
	}
}
