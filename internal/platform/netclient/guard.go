package netclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// ErrForbiddenAddress reports a refusal to dial an address learned from the network.
var ErrForbiddenAddress = errors.New("only public addresses with TLS are dialed without --allow-private-network")

// reservedPrefixes are the special-purpose ranges that netip counts as global
// unicast. They include the IPv6 ranges that embed an IPv4 address.
var reservedPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("192.88.99.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("198.51.100.0/24"),
	netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("2001::/23"),
	netip.MustParsePrefix("2001:db8::/32"),
	netip.MustParsePrefix("2002::/16"),
}

var globalIPv6Prefix = netip.MustParsePrefix("2000::/3")

func isPublicAddress(address netip.Addr) bool {
	address = address.Unmap()
	if !address.IsGlobalUnicast() || address.IsPrivate() || address.Is6() && !globalIPv6Prefix.Contains(address) {
		return false
	}
	return !slices.ContainsFunc(reservedPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// dialPublic resolves the name once and dials only the addresses that it
// checked, so a second DNS answer cannot substitute a private one.
func (c *Client) dialPublic(ctx context.Context, network, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := c.resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, &dialError{err}
	}
	err = &dialError{fmt.Errorf("%s resolves to %v: %w", host, addresses, ErrForbiddenAddress)}
	for _, address := range addresses {
		if !isPublicAddress(address) {
			continue
		}
		var conn net.Conn
		if conn, err = c.dialAny(ctx, network, net.JoinHostPort(address.Unmap().String(), port)); err == nil {
			return conn, nil
		}
	}
	return nil, err
}
