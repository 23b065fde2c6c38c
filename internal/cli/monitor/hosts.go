package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
)

// addHostStaleness makes each node stale that cannot reach a host which is ready, and may thus be accepting writes.
// The host's own outage does not count, because it accepted none then.
func (p *Poller) addHostStaleness(ctx context.Context, statuses []NodeStatus) {
	if !slices.ContainsFunc(statuses, func(status NodeStatus) bool { return len(status.hostStaleness) > 0 }) {
		return
	}
	uptimes := p.measureHostUptimes(ctx, statuses)
	for index := range statuses {
		for hostURL, seconds := range statuses[index].hostStaleness {
			if uptime, isReady := uptimes[netclient.WebDID(hostURL)]; isReady {
				statuses[index].raiseStaleness(1000*min(seconds, uptime.Seconds()), "hosts", hostURL)
			}
		}
	}
}

// measureHostUptimes returns, by the DID of each ready host, an upper bound of how long any of its members has been ready.
func (p *Poller) measureHostUptimes(ctx context.Context, statuses []NodeStatus) map[string]time.Duration {
	now, hostDIDs := time.Now(), make([]string, len(statuses))
	var requests errgroup.Group
	requests.SetLimit(pollConcurrency)
	for index, status := range statuses {
		if status.Role == cluster.RoleHost && status.Ready {
			requests.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, pollTimeout)
				defer cancel()
				// The node's URL may be its own address, while its DID is that of its public URL.
				description, _ := hostapi.NewClient(p.client, status.URL).DescribeServer(ctx)
				hostDIDs[index] = cmp.Or(description.DID, status.DID)
				return nil
			})
		}
	}
	_ = requests.Wait() // No request returns an error.
	uptimes := make(map[string]time.Duration)
	for index, did := range hostDIDs {
		if did != "" {
			uptimes[did] = max(uptimes[did], min(now.Sub(statuses[index].StartTime), now.Sub(p.unreadyAt[index])))
		}
	}
	return uptimes
}
