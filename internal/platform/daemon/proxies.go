package daemon

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// ParseTrustedProxy parses an address or a CIDR prefix, for Config.TrustedProxies.
func ParseTrustedProxy(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(text)
	prefix, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
	}
	if address := prefix.Addr(); err != nil || !address.IsPrivate() && !address.IsLoopback() {
		return prefix, fmt.Errorf("%q is not a private or loopback address or prefix, such as 10.0.0.5 or 10.0.0.0/24", text)
	}
	return prefix, nil
}

// proxyFilter removes X-Forwarded-For from the request of a peer that is no proxy, which could otherwise choose the address
// that its rate limits and its sign-ups are attributed to.
type proxyFilter struct {
	next     http.Handler
	prefixes []netip.Prefix
	logger   *slog.Logger
	warnings rate.Sometimes
}

func newProxyFilter(next http.Handler, prefixes []netip.Prefix, logger *slog.Logger) *proxyFilter {
	return &proxyFilter{next: next, prefixes: prefixes, logger: logger, warnings: rate.Sometimes{Interval: time.Hour}}
}

func (f *proxyFilter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header["X-Forwarded-For"] != nil {
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // A peer without an IP address is no proxy.
		if address := peer.Addr().Unmap(); !f.isProxy(address) {
			delete(r.Header, "X-Forwarded-For")
			if address.IsPrivate() {
				f.warnings.Do(func() {
					f.logger.Warn("X-Forwarded-For of a private peer is ignored; if that is your proxy, name it with --trusted-proxy, or its clients share one rate limit", "peer", address)
				})
			}
		}
	}
	f.next.ServeHTTP(w, r)
}

func (f *proxyFilter) isProxy(address netip.Addr) bool {
	return address.IsLoopback() || slices.ContainsFunc(f.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
