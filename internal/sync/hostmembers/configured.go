package hostmembers

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
)

// maxRelaysPerAttempt bounds the requests to relays, which anyone may be able to register, and those to announced members.
const maxRelaysPerAttempt = 4

// DiscoverConfiguredHosts is Discover for a relay, which knows the others from the directory's list of copies, and a host's
// members from its announcement. It returns once isAwaited is false for all hostURLs, or they have answered, or ctx is canceled.
func DiscoverConfiguredHosts(ctx context.Context, node *daemon.Node, replica *identity.Replica, directoryURL string, hostURLs []string, isAwaited func(hostURL string) bool) error {
	d := &discovery{node: node, replica: replica}
	var tasks sync.WaitGroup
	for _, hostURL := range hostURLs {
		tasks.Go(func() {
			for delay := 2 * checkInterval; ; delay = min(2*delay, maxRetryDelay) {
				select {
				case <-ctx.Done():
					return
				case <-time.After(delay):
				}
				_, memberCount := node.Network.SelectMember(hostURL)
				if memberCount > 1 || !isAwaited(hostURL) || node.Network.ConfirmMembers(ctx, hostURL) == nil || d.useListOfAnySource(ctx, directoryURL, hostURL) {
					return
				}
			}
		})
	}
	tasks.Wait()
	return nil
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
