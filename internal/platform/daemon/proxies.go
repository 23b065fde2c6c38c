package daemon

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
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
	// trustsPrivatePeers is the default for an https URL. The node serves only plain HTTP, so it then has a proxy, and
	// its own port is not meant for clients.
	trustsPrivatePeers bool
}

func newProxyFilter(next http.Handler, publicURL string, prefixes []netip.Prefix) *proxyFilter {
	return &proxyFilter{next, prefixes, len(prefixes) == 0 && strings.HasPrefix(publicURL, "https:")}
}

func (f *proxyFilter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header["X-Forwarded-For"] != nil && !f.isProxy(r.RemoteAddr) {
		delete(r.Header, "X-Forwarded-For")
	}
	f.next.ServeHTTP(w, r)
}

func (f *proxyFilter) isProxy(remoteAddress string) bool {
	peer, _ := netip.ParseAddrPort(remoteAddress) // A peer without an IP address is no proxy.
	address := peer.Addr().Unmap()
	return address.IsLoopback() || f.trustsPrivatePeers && address.IsPrivate() ||
		slices.ContainsFunc(f.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
