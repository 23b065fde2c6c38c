package hostmembers

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
)

// maxRelaysPerAttempt bounds the requests to relays, which anyone may be able to register, and those to announced members.
const maxRelaysPerAttempt = 4

// maxRequestedHosts bounds the searches that requestCrawl, which needs no authentication, can have in progress.
const maxRequestedHosts = 256

// RelayDiscovery is Discover for a relay, which knows the others from the directory's list of copies, and a host's
// members from its announcement.
type RelayDiscovery struct {
	discovery
	directoryURL string
	requests     chan string
}

// NewRelayDiscovery returns a discovery that sends no request before Run.
func NewRelayDiscovery(node *daemon.Node, replica *identity.Replica, directoryURL string) *RelayDiscovery {
	return &RelayDiscovery{discovery: discovery{node: node, replica: replica}, directoryURL: directoryURL, requests: make(chan string, maxRequestedHosts)}
}

// RequestSearch makes one attempt for a host that has requested a crawl, but does not answer. It does not block.
func (d *RelayDiscovery) RequestSearch(hostURL string) {
	select {
	case d.requests <- hostURL:
	default: // The host repeats its request.
	}
}

// Run searches until ctx is canceled. It repeats the search for each of configuredURLs until that has answered, or isAwaited is false.
func (d *RelayDiscovery) Run(ctx context.Context, configuredURLs []string, isAwaited func(hostURL string) bool) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	isSettled := func(hostURL string) bool {
		_, memberCount := d.node.Network.SelectMember(hostURL)
		return memberCount > 1 || !isAwaited(hostURL) || d.node.Network.ConfirmMembers(ctx, hostURL) == nil || d.useListOfAnySource(ctx, d.directoryURL, hostURL)
	}
	for _, hostURL := range configuredURLs {
		tasks.Go(func() {
			for delay := 2 * checkInterval; syncutil.Sleep(ctx, delay, nil) == nil && !isSettled(hostURL); {
				delay = min(2*delay, maxRetryDelay)
			}
		})
	}
	var activeHosts sync.Map
	slots := semaphore.NewWeighted(maxRequestedHosts)
	for {
		select {
		case <-ctx.Done():
			return nil
		case hostURL := <-d.requests:
			if _, isActive := activeHosts.Load(hostURL); isActive || slices.Contains(configuredURLs, hostURL) || !slots.TryAcquire(1) {
				continue
			}
			activeHosts.Store(hostURL, true)
			tasks.Go(func() {
				defer slots.Release(1)
				defer activeHosts.Delete(hostURL)
				if d.hasAccounts(ctx, hostURL) && !isSettled(hostURL) {
					_ = syncutil.Sleep(ctx, requestTimeout, nil) // It spaces the scans of the replica for one host.
				}
			})
		}
	}
}

func (d *discovery) hasAccounts(ctx context.Context, hostURL string) bool {
	return d.replica.StartBarrier().Wait(ctx) == nil && slices.Contains(d.replica.Hosts(), hostURL)
}

// useListOfAnySource reports whether useListOfRelay has succeeded for one of a few registered relays, or of the announced members.
func (d *discovery) useListOfAnySource(ctx context.Context, directoryURL, hostURL string) bool {
	if d.replica.StartBarrier().Wait(ctx) != nil { // The key must be checked against every identity.
		return false
	}
	relayURLs := slices.DeleteFunc(d.replica.ListCopyURLs(), func(url string) bool { return url == d.node.PublicURL })
	rand.Shuffle(len(relayURLs), func(i, j int) { relayURLs[i], relayURLs[j] = relayURLs[j], relayURLs[i] })
	memberURLs := slices.DeleteFunc(d.listAnnouncedMembers(ctx, directoryURL, hostURL), func(url string) bool { return url == hostURL })
	for _, relayURL := range slices.Concat(relayURLs[:min(len(relayURLs), maxRelaysPerAttempt)], memberURLs[:min(len(memberURLs), maxRelaysPerAttempt)]) {
		err := d.useListOfRelay(ctx, relayURL, hostURL)
		if err == nil {
			return true
		}
		d.node.Logger.Debug("the members of an unreachable host are unknown", "host", hostURL, "relay", relayURL, "error", err)
	}
	return false
}
