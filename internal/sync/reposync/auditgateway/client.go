package auditgateway

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// batchesPerInterval is how many requests a partition sends to the gateway in one audit interval.
	batchesPerInterval = 8
	gatewayTimeout     = 2 * time.Second
)

// query is one host's part of the next request.
type query struct {
	position
	result chan answer // Has room for the answer.
}

// Client is one partition's connection to a Gateway.
type Client struct {
	gateway  xrpc.Client
	slots    ids.SlotRange
	interval time.Duration
	queries  chan query
}

// NewClient returns a client for a partition that audits each host once in each interval.
func NewClient(gateway xrpc.Client, slots ids.SlotRange, interval time.Duration) *Client {
	return &Client{gateway: gateway, slots: slots, interval: interval, queries: make(chan query, maxRequestHosts)}
}

// Run sends the queries of all Listers in batches until ctx is canceled.
func (c *Client) Run(ctx context.Context) error {
	ticker := time.NewTicker(c.interval / batchesPerInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if len(c.queries) > 0 {
				c.sendBatch(ctx)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *Client) sendBatch(ctx context.Context) {
	queries := make([]query, len(c.queries))
	input := request{Slots: c.slots}
	for i := range queries {
		queries[i] = <-c.queries
		input.Hosts = append(input.Hosts, queries[i].position)
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	var output response
	err := c.gateway.Procedure(ctx, NSID, input, &output)
	for i, q := range queries {
		if err != nil || len(output.Hosts) != len(queries) {
			q.result <- answer{Unknown: true}
		} else {
			q.result <- output.Hosts[i]
		}
	}
}

func (c *Client) ask(ctx context.Context, asked position) answer {
	q := query{asked, make(chan answer, 1)}
	select {
	case c.queries <- q:
	case <-ctx.Done():
	}
	select {
	case result := <-q.result:
		return result
	case <-ctx.Done():
		return answer{Unknown: true}
	}
}

// Lister lists one host's changed heads. It is not safe for concurrent use.
type Lister struct {
	Gateway *Client // Nil always lists directly.
	Host    hostapi.Client
	Slots   ids.SlotRange

	isAtEnd bool // The last page was the end of a listing.
}

// List returns the page after cursor. It asks the gateway only once the host itself has been listed
// to the end, so the first complete listing is as recent as the call.
func (l *Lister) List(ctx context.Context, cursor string) (hostapi.ChangedRepos, error) {
	var shared answer
	if l.Gateway != nil && l.isAtEnd && cursor != "" {
		if shared = l.Gateway.ask(ctx, position{l.Host.XRPC.BaseURL, cursor}); !shared.Unknown {
			return hostapi.ChangedRepos{Repos: shared.Repos, Cursor: shared.Cursor}, nil
		}
	}
	listed, err := l.Host.ListChangedRepos(ctx, cursor, hostapi.MaxListLimit, l.Slots)
	l.isAtEnd = err == nil && !listed.More
	if l.isAtEnd && shared.Cursor != "" && !listed.Reset {
		// The gateway's cursor was issued before this request, so no change lies between this page
		// and it. Continuing from there joins the shared listing.
		listed.Cursor = shared.Cursor
	}
	return listed, err
}
