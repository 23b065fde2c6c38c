package netclient

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
)

// LoopbackNetwork is a Resolver and a dialer that send nothing off the machine.
type LoopbackNetwork struct{}

// Dial connects to an address on loopback, and refuses any other.
func (LoopbackNetwork) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !isLoopbackName(host) {
		return nil, fmt.Errorf("%s is not dialed, because --loopback-only is set", address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// IsLoopbackURL reports whether a normalized URL names this machine by a loopback name or address.
func IsLoopbackURL(serviceURL string) bool {
	parsed, err := url.Parse(serviceURL)
	return err == nil && isLoopbackName(parsed.Hostname())
}

// LookupNetIP reports every name as not found.
func (LoopbackNetwork) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return nil, newDisabledLookupError(host)
}

// LookupTXT reports every name as not found.
func (LoopbackNetwork) LookupTXT(_ context.Context, name string) ([]string, error) {
	return nil, newDisabledLookupError(name)
}

func newDisabledLookupError(name string) error {
	return &net.DNSError{Err: "DNS is not used, because --loopback-only is set", Name: name, IsNotFound: true}
}
