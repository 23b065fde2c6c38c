// Package transport is the load generator's HTTP client: cheap per request, spread over the members of a service,
// and precise about whether a failed request may have taken effect.
//
// Network and Service are safe for concurrent use. An Exchange belongs to one goroutine.
package transport

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// suspensionPeriod is how long other members are preferred after one failed.
	suspensionPeriod = time.Second
	// affinityMargin is how many more requests in flight than its neighbor a preferred member may have.
	affinityMargin = 16
	retryDelay     = 50 * time.Millisecond
)

// MinRevHeader makes a view wait for revisions.
const MinRevHeader = "Mumble-Min-Rev"

// Service is a set of nodes of which any accepts any request.
type Service struct {
	Name    string
	Members []*Member
	// WriteLock is held for reading from the send of a write to a host until the model has its result. A fault holds it
	// for writing to delay further writes.
	WriteLock sync.RWMutex

	timeout time.Duration
	next    atomic.Uint64

	prefersLeader bool
	leader        atomic.Pointer[Member] // As the latest response named it, if prefersLeader is set.
}

// IsSuspended reports whether every member has just failed to answer.
func (s *Service) IsSuspended() bool {
	now := time.Now().UnixNano()
	return !slices.ContainsFunc(s.Members, func(member *Member) bool { return member.suspendedUntil.Load() <= now })
}

// SelectSite returns the service with only its members in site, or nil if it has none there.
func (s *Service) SelectSite(site string) *Service {
	members := slices.DeleteFunc(slices.Clone(s.Members), func(member *Member) bool { return member.Site != site })
	if len(members) == 0 {
		return nil
	}
	return &Service{Name: s.Name, Members: members, timeout: s.timeout}
}

// pickMember balances as a proxy does: of the next two members in rotation that are not suspended, it returns the one
// with fewer requests in flight, so that a silent member gets few. A member whose suspension has expired gets one
// trial request per period. If all are suspended, it returns any. A nonzero affinity replaces the rotation, and its
// member is left only for one with far fewer requests. Without an affinity, a known leader that responds comes first.
func (s *Service) pickMember(now time.Time, affinity uint64) *Member {
	if leader := s.leader.Load(); leader != nil && affinity == 0 && leader.suspendedUntil.Load() == 0 {
		return leader
	}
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
// unless it was the first attempt, so that retries do not multiply an overload. A lost connection is retried once
// in either case, because a server closes one that is idle or whose first request is late.
func (s *Service) Do(exchange *Exchange) {
	exchange.Sent = time.Now()
	persistent := len(s.Members) > 1 && exchange.request.Header.IsPost()
	for attempts := 0; ; {
		member := s.pickMember(exchange.Sent, exchange.Affinity)
		exchange.Affinity = 0 // A retry goes elsewhere.
		s.attempt(exchange, member)
		if exchange.Err == nil && exchange.Status() < 500 || exchange.Received.Sub(exchange.Sent) >= s.timeout {
			return
		}
		if exchange.Err == nil && !persistent && attempts > 0 {
			return
		}
		if isConnectionLost(exchange.Err) && attempts == 0 && !exchange.Retried {
			member.closeIdleConnections()
		} else if attempts++; attempts >= len(s.Members) {
			if !persistent {
				return
			}
			time.Sleep(retryDelay)
		}
		exchange.Retried = exchange.Retried || exchange.wasSent()
	}
}

// isConnectionLost reports whether the server closed the connection. A request of several writes notices that as it sends.
func isConnectionLost(err error) bool {
	return errors.Is(err, fasthttp.ErrConnectionClosed) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// attempt sends the request to one member. While another member could answer it, it watches for silence.
func (s *Service) attempt(exchange *Exchange, member *Member) {
	if len(s.Members) > 1 {
		var isFinished atomic.Bool
		watchdog := time.AfterFunc(silencePeriod, func() {
			isAlternative := func(other *Member) bool { return other != member && other.suspendedUntil.Load() == 0 }
			for ; !isFinished.Load() && slices.ContainsFunc(s.Members, isAlternative); time.Sleep(silencePeriod) {
				member.abortIfSilent()
			}
		})
		defer func() { watchdog.Stop(); isFinished.Store(true) }()
	}
	exchange.attempt(member)
	member.recordAttempt(exchange.Received, exchange.Err)
	if s.prefersLeader {
		s.leader.Store(s.findLeader(exchange))
	}
}

// findLeader returns the member that a response names as the leader. After a failure it returns nil, so that the
// next attempt goes elsewhere.
func (s *Service) findLeader(exchange *Exchange) *Member {
	if exchange.Err != nil || exchange.Status() >= 500 {
		return nil
	}
	leaderURL := exchange.Header(netclient.LeaderHeader)
	for _, member := range s.Members {
		if member.URL == string(leaderURL) {
			return member
		}
	}
	return nil
}
