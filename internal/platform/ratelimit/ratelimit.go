// Package ratelimit limits requests per account or per client address with token buckets.
// A Limiter is safe for concurrent use, and its memory is bounded.
package ratelimit

import (
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxBucketCount bounds the keys of one Limiter. Eviction keeps the most frequently used ones.
const maxBucketCount = 100_000

// Policy allows Count units at once, and refills Count units per Interval.
type Policy struct {
	Name     string // What is counted, for error messages.
	Count    int
	Interval time.Duration
}

// Limiter applies one Policy to each key. A nil Limiter allows everything.
type Limiter struct {
	policy  Policy
	buckets *otter.Cache[string, *rate.Limiter]
}

// New returns a Limiter with full buckets.
func New(policy Policy) *Limiter {
	return &Limiter{policy: policy, buckets: otter.Must(&otter.Options[string, *rate.Limiter]{MaximumSize: maxBucketCount})}
}

// Take consumes count units of key, or consumes none and returns a 429 error with Retry-After.
func (l *Limiter) Take(key string, count int) error {
	if l == nil {
		return nil
	}
	bucket, _ := l.buckets.ComputeIfAbsent(key, func() (*rate.Limiter, bool) {
		return rate.NewLimiter(rate.Limit(float64(l.policy.Count)/l.policy.Interval.Seconds()), l.policy.Count), false
	})
	now := time.Now()
	if bucket.AllowN(now, count) {
		return nil
	}
	err := xrpc.NewError(http.StatusTooManyRequests, "RateLimitExceeded",
		"the limit is %d %s per %v", l.policy.Count, l.policy.Name, l.policy.Interval)
	err.RetryAfter = time.Duration((float64(count) - bucket.TokensAt(now)) / float64(bucket.Limit()) * float64(time.Second))
	return err
}

// GetClientKey returns the client's IPv4 address or IPv6 /64 prefix. If the peer has a loopback or
// private address, it is a TLS proxy, and the client is the last entry of X-Forwarded-For, which that
// proxy wrote. Every earlier entry is under the client's control.
func GetClientKey(r *http.Request) string {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // All peers without an IP address share one key.
	address := peer.Addr().Unmap()
	if values := r.Header["X-Forwarded-For"]; len(values) > 0 && (address.IsLoopback() || address.IsPrivate()) {
		entries := values[len(values)-1]
		if client, err := netip.ParseAddr(strings.TrimSpace(entries[strings.LastIndexByte(entries, ',')+1:])); err == nil {
			address = client.Unmap()
		}
	}
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}
