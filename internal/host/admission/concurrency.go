// Package admission bounds what one client can take of a host: its rate of requests, its concurrent requests, and the
// time for which a stalled transfer holds resources. Everything in it is safe for concurrent use.
package admission

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// LimitConcurrency returns a wrapper under which at most limit requests of one client address run, across all the
// handlers that it wraps, and twice as many in all. A client's share shrinks as others take theirs, and further requests
// are refused with Retry-After. A client that has none running displaces a request of the one that has the most.
func LimitConcurrency(name string, limit int) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	return clientlimit.LimitConcurrency(name, limit, clientlimit.ListAddress)
}

// LimitConcurrencyPerAccount is LimitConcurrency that also counts the requests of one account, from any address, together.
func LimitConcurrencyPerAccount(authenticator *auth.Authenticator, name string, limit int) func(xrpc.HandlerFunc) xrpc.HandlerFunc {
	return clientlimit.LimitConcurrency(name, limit, func(r *http.Request) []string {
		if claims := authenticator.FindClaims(r); claims != nil {
			return []string{ratelimit.GetClientKey(r), string(claims.Subject)}
		}
		return []string{ratelimit.GetClientKey(r)}
	})
}
