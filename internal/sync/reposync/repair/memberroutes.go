package repair

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/audit"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// While the member at a replicated host's URL is down, package hostmembers uses a signed list of the others only if its key
// speaks for every identity that names the host, and anyone can create such an identity. A view then still fetches each
// account that has the key as a rotation key from those members. They are not listed, and confirm no other account.

// routeIntervals audit intervals separate two searches for routes.
const routeIntervals = 2

const maxConcurrentRouteRequests = 16

// memberRoute is a signed list of a host's members, apart from the one at its URL.
type memberRoute struct {
	key        signing.PublicKey
	memberURLs []string
	// identitySeqs has the accounts with the rotation key, each with the Seq of the identity that had it.
	identitySeqs map[ids.DID]int64
	failureCount int // It selects the member. The engine's mutex guards it.
}

// findRoute returns the route for an entry's requests, or nil for the host's URL.
func (h *hostQueues) findRoute(entry *repotable.Entry) *memberRoute {
	for _, route := range h.routes {
		if route.coversEntry(entry) && h.Audit.LastError != nil {
			return route
		}
	}
	return nil
}

func (r *memberRoute) coversEntry(entry *repotable.Entry) bool {
	seq, found := r.identitySeqs[entry.DID]
	return found && seq == entry.Identity.Seq
}

func (p *Repairer) runRouteDiscovery(ctx context.Context) error {
	for delay := time.Duration(0); syncutil.Sleep(ctx, max(delay, routeIntervals*p.env.AuditInterval), nil) == nil; {
		routes := p.fetchRoutes(ctx)
		startedAt := time.Now()
		if err := p.selectRoutedAccounts(ctx, routes); err != nil {
			return err
		}
		delay = audit.OmissionScanPauseFactor * time.Since(startedAt)
		p.env.WithLock(func() {
			for _, h := range p.hosts {
				h.routes = routes[h.URL]
			}
		})
		for _, route := range slices.Concat(slices.Collect(maps.Values(routes))...) {
			err := p.Repos.Update(slices.Collect(maps.Keys(route.identitySeqs)), func(_ int, entry *repotable.Entry, now time.Time) {
				if !entry.Head.Exists() && !entry.IsRepairRequired() {
					entry.RequestCheck(now, true)
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// fetchRoutes asks the relays about each host that fails and whose members are unknown. The result is keyed by host URL.
func (p *Repairer) fetchRoutes(ctx context.Context) map[string][]*memberRoute {
	var hostURLs []string
	p.env.WithLock(func() {
		for _, h := range p.Peers.ByURL {
			if h.Audit.LastError != nil && h.AccountCount > 0 && !h.Policy.Banned && !h.Audit.HasAnswered {
				hostURLs = append(hostURLs, h.URL)
			}
		}
	})
	hostURLs = slices.DeleteFunc(hostURLs, func(hostURL string) bool {
		_, memberCount := p.env.Network.SelectMember(hostURL)
		return memberCount > 1
	})
	rand.Shuffle(len(hostURLs), func(i, j int) { hostURLs[i], hostURLs[j] = hostURLs[j], hostURLs[i] })
	routes := make(map[string][]*memberRoute)
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRouteRequests)
	const maxRoutedHosts = 64
	for _, hostURL := range hostURLs[:min(len(hostURLs), maxRoutedHosts)] {
		for _, relayURL := range p.env.Relays {
			requests.Go(func() error {
				members, key, err := hostmembers.FetchMembers(ctx, p.env.Network, relayURL, hostURL)
				route := &memberRoute{key: key, identitySeqs: make(map[ids.DID]int64)}
				for _, member := range members {
					if memberURL := identity.NormalizeHostURL(member); memberURL != "" && memberURL != hostURL {
						route.memberURLs = append(route.memberURLs, memberURL)
					}
				}
				if err == nil && len(route.memberURLs) > 0 {
					route.failureCount = rand.IntN(len(route.memberURLs))
					p.env.WithLock(func() { routes[hostURL] = append(routes[hostURL], route) })
				}
				return nil
			})
		}
	}
	_ = requests.Wait() // No request returns an error.
	return routes
}

// selectRoutedAccounts fills the identitySeqs of routes that are not in use yet.
func (p *Repairer) selectRoutedAccounts(ctx context.Context, routes map[string][]*memberRoute) error {
	for seq, hasMore := int64(0), len(routes) > 0; hasMore && ctx.Err() == nil; {
		identities, nextSeq, err := p.env.Identities.ChangesSince(seq, env.IdentityPageSize)
		if err != nil {
			return fmt.Errorf("read identities after seq=%d: %w", seq, err)
		}
		seq, hasMore = nextSeq, len(identities) == env.IdentityPageSize
		for _, id := range identities {
			for _, route := range routes[id.Host] {
				if p.env.Identities.HasRotationKey(id.DID, route.key) { // If the identity has changed since the page, its Seq matches no entry.
					route.identitySeqs[id.DID] = id.Seq
				}
			}
		}
	}
	return ctx.Err()
}
