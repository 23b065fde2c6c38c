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
	hosts := p.describeReadyHosts(ctx, statuses)
	for index := range statuses {
		for hostURL, seconds := range statuses[index].hostStaleness {
			if host, isReady := hosts[netclient.WebDID(hostURL)]; isReady {
				statuses[index].raiseStaleness(1000*min(seconds, host.uptime.Seconds()), "hosts", hostURL, host.memberNames)
			}
		}
	}
}

// readyHost describes the ready members of one host.
type readyHost struct {
	uptime      time.Duration // The longest time since a member's start, or since the poll that found it ready again.
	memberNames []string
}

// describeReadyHosts returns each ready host by its DID.
func (p *Poller) describeReadyHosts(ctx context.Context, statuses []NodeStatus) map[string]readyHost {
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
	hosts := make(map[string]readyHost)
	for index, did := range hostDIDs {
		if did != "" {
			uptime := min(now.Sub(statuses[index].StartTime), now.Sub(p.recoveredAt[index]))
			hosts[did] = readyHost{max(hosts[did].uptime, uptime), append(hosts[did].memberNames, statuses[index].Name)}
		}
	}
	return hosts
}
