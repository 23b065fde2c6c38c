package reposync

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	memberDiscoveryInterval = time.Second
	// Members are asked for again after memberRefreshInterval, and after a failure with a backoff up to that.
	memberRefreshInterval = 10 * time.Minute
)

// memberDiscovery is when one service is next asked for its members.
type memberDiscovery struct {
	dueAt        time.Time
	failureCount int
}

// LearnSourceMembers keeps the members of the relays and of the directory replica's hosts known until ctx is
// canceled. A replica that runs no Engine yet needs them: the failure that makes it the leader may
// also have stopped the member at a service's URL, and only that member can name the others.
func LearnSourceMembers(ctx context.Context, network *netclient.Client, replica *identity.Replica, relays []string) error {
	return LearnMembers(ctx, network, func() ([]string, error) { return slices.Concat(relays, replica.Hosts()), nil })
}

// LearnMembers is LearnSourceMembers for the URLs of listServices, whose error it returns.
func LearnMembers(ctx context.Context, network *netclient.Client, listServices func() ([]string, error)) error {
	discoveries := make(map[string]*memberDiscovery)
	for {
		services, err := listServices()
		if err != nil {
			return err
		}
		var requests errgroup.Group
		requests.SetLimit(maxConcurrentDiscoveries)
		for _, service := range slices.Compact(slices.Sorted(slices.Values(services))) { // A host can be a relay too.
			discovery := discoveries[service]
			if discovery == nil {
				discovery = &memberDiscovery{}
				discoveries[service] = discovery
			}
			if now := time.Now(); !now.Before(discovery.dueAt) {
				discovery.dueAt = now.Add(memberRefreshInterval)
				requests.Go(func() error {
					if network.LearnMembers(ctx, service) != nil {
						discovery.dueAt = now.Add(syncutil.ComputeRetryDelay(discovery.failureCount, memberRefreshInterval))
						discovery.failureCount++
					}
					return nil
				})
			}
		}
		_ = requests.Wait() // No request returns an error.
		if syncutil.Sleep(ctx, memberDiscoveryInterval, nil) != nil {
			return nil
		}
	}
}

const maxConcurrentDiscoveries = 16
