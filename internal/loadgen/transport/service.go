// Package transport is the load generator's HTTP client: cheap per request, spread over the members of a service,
// and precise about whether a failed request may have taken effect.
//
// Network and Service are safe for concurrent use. An Exchange belongs to one goroutine.
package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/cluster"
)

const (
	maxConnectionsPerMember = 1024
	maxResponseBytes        = 1 << 30
	dialTimeout             = 2 * time.Second
	// suspensionPeriod is how long other members are preferred after one failed.
	suspensionPeriod = time.Second
	// affinityMargin is how many more requests in flight than its neighbor a preferred member may have.
	affinityMargin = 16
	retryDelay     = 50 * time.Millisecond
)

// MinRevHeader makes a view wait for revisions.
const MinRevHeader = "Mumble-Min-Rev"

// errNotSent marks a failure before any byte of the request was sent.
var errNotSent = errors.New("not sent")

// Member is one node of a service.
type Member struct {
	cluster.Node
	host   string
	scheme string
	client *fasthttp.HostClient
	// waitingClient sends the reads with a minimum revision. While a view lags they hold their connections for
	// seconds, and would otherwise leave none for the reads that it can answer.
	waitingClient  *fasthttp.HostClient
	suspendedUntil atomic.Int64 // Unix nanoseconds; zero while the member responds.
}

func newMember(node cluster.Node, timeout time.Duration) (*Member, error) {
	parsed, err := url.Parse(node.URL)
	if err != nil || parsed.Host == "" {
		return nil, fmt.Errorf("node %s has the invalid url %q", node.Name, node.URL)
	}
	return &Member{
		Node: node, host: parsed.Host, scheme: parsed.Scheme, client: newHostClient(parsed, timeout), waitingClient: newHostClient(parsed, timeout),
	}, nil
}

func newHostClient(parsed *url.URL, timeout time.Duration) *fasthttp.HostClient {
	return &fasthttp.HostClient{
		Addr:                      parsed.Host,
		IsTLS:                     parsed.Scheme == "https",
		Name:                      "mumble-bench",
		Dial:                      dial,
		MaxConns:                  maxConnectionsPerMember,
		MaxConnWaitTimeout:        timeout,
		ReadTimeout:               timeout,
		WriteTimeout:              timeout,
		ReadBufferSize:            16 << 10,
		MaxResponseBodySize:       maxResponseBytes,
		MaxIdemponentCallAttempts: 1,
		DisablePathNormalizing:    true,
	}
}

func (m *Member) countPendingRequests() int {
	return m.client.PendingRequests() + m.waitingClient.PendingRequests()
}

func dial(address string) (net.Conn, error) {
	connection, err := net.DialTimeout("tcp", address, dialTimeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	return connection, nil
}

// Service is a set of nodes of which any accepts any request.
type Service struct {
	Name    string
	Members []*Member
	timeout time.Duration
	next    atomic.Uint64
}

// pickMember balances as a proxy does: of the next two members in rotation that are not suspended, it returns the one
// with fewer requests in flight, so that a silent member gets few. A member whose suspension has expired gets one
// trial request per period. If all are suspended, it returns any. A nonzero affinity replaces the rotation, and its
// member is left only for one with far fewer requests.
func (s *Service) pickMember(now time.Time, affinity uint64) *Member {
	var first *Member
	start, margin := affinity, affinityMargin
	if affinity == 0 {
		start, margin = s.next.Add(1), 0
	}
	for offset := range uint64(len(s.Members)) {
		member := s.Members[(start+offset)%uint64(len(s.Members))]
		switch until := member.suspendedUntil.Load(); {
		case until != 0:
			if until <= now.UnixNano() && member.suspendedUntil.CompareAndSwap(until, now.Add(suspensionPeriod).UnixNano()) {
				return member
			}
		case first == nil:
			first = member
		case member.countPendingRequests()+margin < first.countPendingRequests():
			return member
		default:
			return first
		}
	}
	return cmp.Or(first, s.Members[start%uint64(len(s.Members))])
}

// Do sends the request, which must be safe to repeat, and stores the result in exchange.
//
// After a transport error or a 5xx status it tries the other members. A write to a replicated service is retried
// until the timeout, as an election takes time. A read is tried at most once per member, and a refusal ends it
// unless it was the first attempt, so that retries do not multiply an overload. A connection that the server closed
// while it was idle is retried in either case.
func (s *Service) Do(exchange *Exchange) {
	exchange.Sent = time.Now()
	persistent := len(s.Members) > 1 && exchange.request.Header.IsPost()
	for attempts := 0; ; {
		member := s.pickMember(exchange.Sent, exchange.Affinity)
		exchange.Affinity = 0 // A retry goes elsewhere.
		exchange.attempt(member)
		if exchange.Err != nil {
			member.suspendedUntil.Store(exchange.Received.Add(suspensionPeriod).UnixNano())
		} else if member.suspendedUntil.Load() != 0 {
			member.suspendedUntil.Store(0)
		}
		if exchange.Err == nil && exchange.Status() < 500 || exchange.Received.Sub(exchange.Sent) >= s.timeout {
			return
		}
		if exchange.Err == nil && !persistent && attempts > 0 {
			return
		}
		if errors.Is(exchange.Err, fasthttp.ErrConnectionClosed) && attempts == 0 && !exchange.Retried {
			member.client.CloseIdleConnections()
			member.waitingClient.CloseIdleConnections()
		} else if attempts++; attempts >= len(s.Members) {
			if !persistent {
				return
			}
			time.Sleep(retryDelay)
		}
		exchange.Retried = exchange.Retried || exchange.wasSent()
	}
}
