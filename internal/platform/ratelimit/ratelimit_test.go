package ratelimit

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestGetClientKey(t *testing.T) {
	for _, test := range []struct{ peer, forwardedFor, expected string }{
		{"192.0.2.1:1", "198.51.100.1", "192.0.2.1"},
		{"127.0.0.1:1", "", "127.0.0.1"},
		{"127.0.0.1:1", "203.0.113.9, 198.51.100.1", "198.51.100.1"},
		{"127.0.0.1:1", "198.51.100.1, 10.0.0.1", "10.0.0.1"},
		{"127.0.0.1:1", "198.51.100.1, unix:", "127.0.0.1"},
		{"[2001:db8::1:2]:1", "", "2001:db8::/64"},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": {test.forwardedFor}}}
		if actual := GetClientKey(request); actual != test.expected {
			t.Errorf("peer %s, X-Forwarded-For %q: key = %s, expected %s", test.peer, test.forwardedFor, actual, test.expected)
		}
	}
}

func TestLimiterAllowsExactlyItsCount(t *testing.T) {
	limiter := New(Policy{Name: "requests", Count: 10, Interval: 1000 * time.Hour})
	if err := errors.Join(limiter.Take("a", 9), limiter.Take("a", 1), limiter.Take("b", 10)); err != nil {
		t.Fatal(err)
	}
	if err := limiter.Take("a", 1); !xrpc.HasErrorName(err, "RateLimitExceeded") {
		t.Errorf("error = %v, expected RateLimitExceeded", err)
	}
}
