package identity_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	aliceDID ids.DID = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	bobDID   ids.DID = "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
)

// fakeDNS serves TXT records and no addresses. A nil list of records is a timeout.
type fakeDNS map[string][]string

func (fakeDNS) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return nil, &net.DNSError{IsNotFound: true}
}

func (f fakeDNS) LookupTXT(_ context.Context, name string) ([]string, error) {
	records, found := f[name]
	if records == nil {
		return nil, &net.DNSError{IsNotFound: !found, IsTimeout: found}
	}
	return records, nil
}

func TestVerifyHandlesWithDNS(t *testing.T) {
	network := netclient.New(netclient.Config{
		Resolver: fakeDNS{
			"_atproto.alice.example.com.":     {"v=spf1", "did=" + string(aliceDID)},
			"_atproto.bob.example.com.":       {"did=" + string(bobDID)},
			"_atproto.ambiguous.example.com.": {"did=" + string(aliceDID), "did=" + string(bobDID)},
			"_atproto.slow.example.com.":      nil,
			"_atproto.alice.test.":            {"did=" + string(aliceDID)},
			"_atproto.alice.local.":           {"did=" + string(aliceDID)},
		},
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, &net.DNSError{IsNotFound: true} },
	})
	resolver := identity.NewResolver(network, "https://directory.example")
	for _, handle := range []string{"alice.example.com", "bob.example.com", "ambiguous.example.com", "slow.example.com", "absent.example.com", "alice.test", "alice.local", ""} {
		result := resolver.VerifyHandles(t.Context(), []identity.Identity{{DID: aliceDID, Handle: handle}})[0]
		if result.Verified != (handle == "alice.example.com") || (result.Err != nil) != (handle == "slow.example.com") {
			t.Errorf("claim of %q: result = %+v", handle, result)
		}
	}
}

func TestVerifyHandlesWithHost(t *testing.T) {
	for _, hasExtension := range []bool{true, false} {
		t.Run(fmt.Sprint("extension=", hasExtension), func(t *testing.T) {
			didByHandle := map[string]ids.DID{"alice.test": aliceDID, "bob.test": bobDID}
			var requestCount atomic.Int64
			host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				requestCount.Add(1)
				var input identity.ResolveHandlesInput
				var output identity.ResolveHandlesOutput
				if did, found := didByHandle[r.URL.Query().Get("handle")]; found {
					_ = xrpc.WriteJSON(w, map[string]ids.DID{"did": did})
				} else if hasExtension && xrpc.ReadJSON(r, 1<<20, &input) == nil {
					for _, handle := range input.Handles {
						output.DIDs = append(output.DIDs, didByHandle[handle])
					}
					_ = xrpc.WriteJSON(w, output)
				} else {
					xrpc.WriteError(w, xrpc.InvalidRequest("unknown handle or method"))
				}
			}))
			defer host.Close()
			var claims []identity.Identity
			for _, handle := range []string{"alice.test", "bob.test", "absent.test"} {
				claims = append(claims, identity.Identity{DID: aliceDID, Handle: handle, Host: host.URL})
			}
			resolver := identity.NewResolver(netclient.NewUnguarded(), host.URL)
			for index, result := range resolver.VerifyHandles(t.Context(), claims) {
				if result != (identity.HandleResult{Verified: index == 0, IsReassigned: index == 1}) {
					t.Errorf("claim of %s: result = %+v", claims[index].Handle, result)
				}
			}
			if hasExtension && requestCount.Load() != 1 {
				t.Errorf("request count = %d, expected 1", requestCount.Load())
			}
		})
	}
}

func TestOnlyTheHostOfATestDomainVouches(t *testing.T) {
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]any{"did": aliceDID, "dids": []ids.DID{aliceDID}})
	}))
	defer host.Close()
	ownHandle, publicNetwork := "alice."+identity.DeriveHandleDomain(host.URL), netclient.New(netclient.Config{})
	for _, test := range []struct {
		network  *netclient.Client
		handle   string
		expected bool
	}{
		{netclient.NewUnguarded(), ownHandle, true},
		{netclient.NewUnguarded(), "alice.other-machine-4100.test", false},
		{publicNetwork, ownHandle, false},
		{publicNetwork, "alice.test", false},
	} {
		// The resolver trusts the directory's URL, so the guard does not keep it from the host.
		result := identity.NewResolver(test.network, host.URL).VerifyHandles(t.Context(), []identity.Identity{{DID: aliceDID, Handle: test.handle, Host: host.URL}})[0]
		if result != (identity.HandleResult{Verified: test.expected}) {
			t.Errorf("claim of %s with AllowsPrivateNetwork=%v: result = %+v", test.handle, test.network.AllowsPrivateNetwork(), result)
		}
	}
}
