package identity

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// DefaultRequestsPerMinute is 60% of the public directory's reported limit, 500 requests in 5 minutes.
	DefaultRequestsPerMinute = 60
	DefaultMaxLag            = 30 * time.Second

	// maxExportDelay is how long the directory may take to export a sign-up that it has acknowledged.
	maxExportDelay = time.Second
)

// StandardOptions makes a replica follow a rate-limited directory without barriers. An input then passes while the
// replica has everything that the directory had exported MaxLag ago.
type StandardOptions struct {
	RequestsPerMinute int
	MaxLag            time.Duration
}

// standardFollower polls /export with half of its budget, which bounds the lag, and subscribes to /export/stream,
// which usually makes it much smaller.
type standardFollower struct {
	StandardOptions
	replica *Replica
	network *netclient.Client
	limiter *rate.Limiter
}

func newStandardFollower(replica *Replica, network *netclient.Client, options StandardOptions) *standardFollower {
	follower := &standardFollower{options, replica, network, rate.NewLimiter(rate.Limit(options.RequestsPerMinute)/60, 1)}
	replica.resolver.directory.HTTP = &http.Client{Transport: follower}
	return follower
}

// RoundTrip sends a request to the directory within the budget.
func (f *standardFollower) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := f.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	return f.network.HTTP().Transport.RoundTrip(request)
}

// poll stands in for scheduleReads.
func (f *standardFollower) poll(ctx context.Context) {
	m := f.replica
	for f.limiter.Wait(ctx) == nil {
		number, start := m.barrier.beginRead(), time.Now()
		page, err := m.mergeNextPage(ctx, m.upstream.backlog)
		if err != nil {
			m.recordFailedRead(ctx, number, err)
		} else if page.reachesHead {
			m.barrier.completeRead(number, start, false)
		} else {
			continue
		}
		f.pause(ctx, err)
	}
}

// pause waits for the poll interval, or for the Retry-After of err.
func (f *standardFollower) pause(ctx context.Context, err error) {
	_ = syncutil.Sleep(ctx, max(f.getPollInterval(), getRetryAfter(err)), nil)
}

// getPollInterval returns two requests' share of the budget.
func (f *standardFollower) getPollInterval() time.Duration {
	return 2 * time.Minute / time.Duration(f.RequestsPerMinute)
}

func getRetryAfter(err error) time.Duration {
	if failure, ok := errors.AsType[*xrpc.Error](err); ok {
		return failure.RetryAfter
	}
	return 0
}

func (m *Replica) mergeNextPage(ctx context.Context, from *source) (logPage, error) {
	page, err := from.readPage(ctx, m.database.getAnchor(), plc.ExportRequest{Count: plc.MaxExportCount})
	if err != nil {
		return page, err
	}
	return page, m.mergePage(ctx, page)
}

// mergeLines merges consecutive lines of the log, of which one must be the replica's last entry.
func (m *Replica) mergeLines(ctx context.Context, lines [][]byte) (lastSeq int64, err error) {
	page, err := parsePage(plc.ExportPage{Lines: lines}, plc.ExportRequest{Count: plc.MaxExportCount}, anchor{})
	if err != nil {
		return 0, err
	}
	return page.last.Seq, m.mergePage(ctx, page)
}

// waitWithinLag stands in for the barrier of ticket.
func (f *standardFollower) waitWithinLag(ctx context.Context, ticket Ticket, dids []ids.DID) error {
	m := f.replica
	_, err := m.barrier.waitUntil(ctx, func(status barrierStatus) bool {
		return status.completed > 0 && status.divergence == nil && ticket.issuedAt.Sub(status.completedStart) < f.MaxLag
	})
	isUnknown := func(did ids.DID) bool {
		_, found := m.Lookup(did)
		return !found && did.IsPLC()
	}
	// The input of an unknown DID is discarded, so only a poll that would have had its sign-up ends the wait, and no timer.
	for err == nil {
		status, changed := m.barrier.getStatus(), m.Changed()
		if status.completedStart.Sub(ticket.issuedAt) > maxExportDelay || !slices.ContainsFunc(dids, isUnknown) {
			break
		}
		select {
		case <-changed:
		case <-status.advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}
