package identity

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// DefaultRequestsPerMinute is 60% of the public directory's reported limit, 500 requests in 5 minutes.
	DefaultRequestsPerMinute = 60
	DefaultMaxLag            = 30 * time.Second

	// maxSignUpWait is how long an input of an unknown DID waits for the directory to export its sign-up.
	maxSignUpWait = time.Second
	maxLineBytes  = 1 << 20
)

// StandardOptions makes a mirror follow a rate-limited directory without barriers. An input then passes while the
// mirror has everything that the directory had exported MaxLag ago.
type StandardOptions struct {
	RequestsPerMinute int
	MaxLag            time.Duration
	// Bootstrap, if set, is a copy of the log to read first: the normalized URL of a server with /export, or a file of
	// its lines. It is trusted to omit nothing.
	Bootstrap string
}

// standardFollower polls /export with half of its budget, which bounds the lag, and subscribes to /export/stream,
// which usually makes it much smaller.
type standardFollower struct {
	StandardOptions
	mirror  *Mirror
	network *netclient.Client
	limiter *rate.Limiter
}

func newStandardFollower(mirror *Mirror, network *netclient.Client, options StandardOptions) *standardFollower {
	follower := &standardFollower{options, mirror, network, rate.NewLimiter(rate.Limit(options.RequestsPerMinute)/60, 1)}
	mirror.resolver.directory.HTTP = &http.Client{Transport: follower}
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
	m := f.mirror
	if err := f.readBootstrap(ctx); err != nil && ctx.Err() == nil {
		m.logger.Warn("the bootstrap copy is unusable from here on; reading the directory instead", "seq", m.Seq(), "error", err)
	}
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

// pause waits for two requests' share of the budget, or for the Retry-After of err.
func (f *standardFollower) pause(ctx context.Context, err error) {
	delay := 2 * time.Minute / time.Duration(f.RequestsPerMinute)
	if failure, ok := errors.AsType[*xrpc.Error](err); ok {
		delay = max(delay, failure.RetryAfter)
	}
	sleep(ctx, delay)
}

func (m *Mirror) mergeNextPage(ctx context.Context, from *source) (logPage, error) {
	page, err := from.readPage(ctx, m.database.getAnchor(), plc.ExportRequest{Count: plc.MaxExportCount})
	if err != nil {
		return page, err
	}
	return page, m.mergePage(ctx, page)
}

// mergeLines merges consecutive lines of the log, of which one must be the mirror's last entry.
func (m *Mirror) mergeLines(ctx context.Context, lines [][]byte) (lastSeq int64, err error) {
	page, err := parsePage(plc.ExportPage{Lines: lines}, plc.ExportRequest{Count: plc.MaxExportCount}, anchor{})
	if err != nil {
		return 0, err
	}
	return page.last.Seq, m.mergePage(ctx, page)
}

func (f *standardFollower) readBootstrap(ctx context.Context) error {
	if f.Bootstrap == "" {
		return nil
	}
	if !strings.Contains(f.Bootstrap, "://") {
		return f.readBootstrapFile(ctx)
	}
	f.network.Trust(f.Bootstrap)
	client := plc.Client{HTTP: f.network.HTTP(), BaseURL: f.Bootstrap}
	bootstrap := newSource("bootstrap", client.Export, f.mirror.metrics, minBacklogTimeout, maxBacklogTimeout)
	const maxFailureCount = 5
	for failureCount := 0; ctx.Err() == nil; {
		page, err := f.mirror.mergeNextPage(ctx, bootstrap)
		if err == nil && !page.reachesHead {
			failureCount = 0
			continue
		}
		if failureCount++; err == nil || errors.Is(err, ErrDiverged) || failureCount == maxFailureCount {
			return err
		}
		f.pause(ctx, err)
	}
	return ctx.Err()
}

func (f *standardFollower) readBootstrapFile(ctx context.Context) error {
	file, err := os.Open(f.Bootstrap)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLineBytes)
	var lines [][]byte
	for scanner.Scan() && ctx.Err() == nil {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			lines = append(lines, bytes.Clone(line))
		}
		if len(lines) == plc.MaxSlotExportCount {
			if _, err := f.mirror.mergeLines(ctx, lines); err != nil {
				return err
			}
			lines = lines[len(lines)-1:]
		}
	}
	_, err = f.mirror.mergeLines(ctx, lines)
	return errors.Join(scanner.Err(), err)
}

// waitWithinLag stands in for the barrier of ticket.
func (f *standardFollower) waitWithinLag(ctx context.Context, ticket Ticket, dids []ids.DID) error {
	m := f.mirror
	_, err := m.barrier.waitUntil(ctx, func(status barrierStatus) bool {
		return status.completed > 0 && status.divergence == nil && ticket.issuedAt.Sub(status.completedStart) < f.MaxLag
	})
	isUnknown := func(did ids.DID) bool {
		_, found := m.Lookup(did)
		return !found && did.IsPLC()
	}
	for changed := m.Changed(); err == nil && slices.ContainsFunc(dids, isUnknown); changed = m.Changed() {
		select {
		case <-changed:
		case <-time.After(time.Until(ticket.issuedAt.Add(maxSignUpWait))):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}
