// Package auditgateway lets the partitions of a view share one listing of each host's changed heads,
// so that the requests to a host do not grow with the partition count.
//
// One partition runs a Gateway, which follows each host that it is asked about and keeps the recent
// pages. Every other runs a Client, which asks for all hosts in one request and gets only its own
// slots. Cursors are the host's own, so a partition lists directly whenever the gateway is down or
// does not have its cursor, and nothing depends on the gateway but the cost.
//
// Both are safe for concurrent use, and their goroutines belong to their Run methods.
package auditgateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// NSID is the procedure that Gateway.Serve implements. The caller must authenticate it, because it
// makes the node send requests to the hosts that it names.
const NSID = "social.mumble.indexer.listChangedRepos"

const (
	// A page is kept, and a host followed, for this many intervals after it was last needed.
	retainedIntervals = 15
	// A listing that has not succeeded for staleIntervals is not served.
	staleIntervals   = 3
	maxRetainedHeads = 100_000 // For each host.
	maxResponseHeads = 20_000
	maxRequestHosts  = 2000
	maxRequestBytes  = 4 << 20
	listTimeout      = 10 * time.Second
)

type request struct {
	Slots ids.SlotRange `json:"slots"`
	Hosts []position    `json:"hosts"`
}

// position is a cursor at which a partition has reached the end of a host's listing.
type position struct {
	Host   string `json:"host"`
	Cursor string `json:"cursor"`
}

type response struct {
	Hosts []answer `json:"hosts"` // In the order of the request.
}

// answer continues a position. If Unknown is set the caller must list directly, and Cursor, if any, is
// the gateway's latest.
type answer struct {
	Unknown bool           `json:"unknown,omitempty"`
	Repos   []hostapi.Head `json:"repos,omitempty"`
	Cursor  string         `json:"cursor,omitempty"`
}

// page holds the heads of all slots that changed after a cursor.
type page struct {
	after    string
	heads    []hostapi.Head
	listedAt time.Time
}

// listing is an unbroken run of one host's pages.
type listing struct {
	pages     []page
	headCount int
	cursor    string // After the last page.
	listedAt  time.Time
	askedAt   time.Time
	isListing bool
}

// Gateway follows hosts on behalf of other partitions.
type Gateway struct {
	http     *http.Client
	interval time.Duration

	mu       sync.Mutex
	listings map[string]*listing // By host URL.
}

// NewGateway returns a gateway that asks each host once in each interval.
func NewGateway(httpClient *http.Client, interval time.Duration) *Gateway {
	return &Gateway{http: httpClient, interval: interval, listings: make(map[string]*listing)}
}

// Run follows the hosts until ctx is canceled.
func (g *Gateway) Run(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ticker := time.NewTicker(g.interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		g.mu.Lock()
		for hostURL, l := range g.listings {
			if time.Since(l.askedAt) > retainedIntervals*g.interval {
				delete(g.listings, hostURL)
			} else if !l.isListing {
				l.isListing = true
				requests.Go(func() { g.extend(ctx, hostURL, l) })
			}
		}
		g.mu.Unlock()
	}
}

// extend appends the host's new pages. After a failure or a restore of the host the listing is
// dropped, so that each partition finds out for itself.
func (g *Gateway) extend(ctx context.Context, hostURL string, l *listing) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for hasMore := true; hasMore; {
		listed, err := hostapi.NewClient(g.http, hostURL).ListChangedRepos(ctx, l.cursor, hostapi.MaxListLimit, ids.AllSlots)
		g.mu.Lock()
		if err != nil || listed.Reset {
			delete(g.listings, hostURL)
			hasMore = false
		} else {
			l.add(listed, g.interval)
			hasMore = listed.More
		}
		l.isListing = hasMore
		g.mu.Unlock()
	}
}

func (l *listing) add(listed hostapi.ChangedRepos, interval time.Duration) {
	l.listedAt = time.Now()
	if listed.Cursor != l.cursor {
		l.pages = append(l.pages, page{l.cursor, listed.Repos, l.listedAt})
		l.cursor, l.headCount = listed.Cursor, l.headCount+len(listed.Repos)
	}
	// The last page stays however old it is: a partition may not have asked since.
	for len(l.pages) > 1 && (l.headCount > maxRetainedHeads || time.Since(l.pages[0].listedAt) > retainedIntervals*interval) {
		l.headCount -= len(l.pages[0].heads)
		l.pages = slices.Delete(l.pages, 0, 1)
	}
}

// Serve answers one partition from memory. It is an xrpc.HandlerFunc.
func (g *Gateway) Serve(w http.ResponseWriter, r *http.Request) error {
	var input request
	if err := xrpc.ReadJSON(r, maxRequestBytes, &input); err != nil {
		return err
	}
	if len(input.Hosts) > maxRequestHosts {
		return xrpc.InvalidRequest("hosts has %d entries, more than the limit of %d", len(input.Hosts), maxRequestHosts)
	}
	output := response{Hosts: make([]answer, len(input.Hosts))}
	headCount := 0
	for i, asked := range input.Hosts {
		output.Hosts[i] = g.continueListing(asked, input.Slots, maxResponseHeads-headCount)
		headCount += len(output.Hosts[i].Repos)
	}
	return xrpc.WriteJSON(w, output)
}

// continueListing returns whole pages after a position until it has maxHeads heads of slots.
func (g *Gateway) continueListing(asked position, slots ids.SlotRange, maxHeads int) answer {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.listings[asked.Host]
	if l == nil {
		// The caller lists directly once more, so that a host that fails here is never taken for idle.
		g.listings[asked.Host] = &listing{cursor: asked.Cursor, askedAt: time.Now()}
		return answer{Unknown: true, Cursor: asked.Cursor}
	}
	l.askedAt = time.Now()
	index := slices.IndexFunc(l.pages, func(p page) bool { return p.after == asked.Cursor })
	switch {
	case time.Since(l.listedAt) > staleIntervals*g.interval || index < 0 && asked.Cursor != l.cursor:
		return answer{Unknown: true, Cursor: l.cursor}
	case index < 0:
		return answer{Cursor: l.cursor}
	}
	result := answer{Cursor: l.cursor}
	for _, p := range l.pages[index:] {
		if len(result.Repos) >= maxHeads {
			result.Cursor = p.after
			break
		}
		for _, head := range p.heads {
			if slots.Contains(head.DID.Slot()) {
				result.Repos = append(result.Repos, head)
			}
		}
	}
	return result
}
