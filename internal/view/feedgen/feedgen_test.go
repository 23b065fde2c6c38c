package feedgen

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// privateResolver gives every name a private address.
type privateResolver struct{ netclient.Resolver }

func (privateResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
}

func newTestClient(config netclient.Config) *Client {
	config.Resolver = privateResolver{}
	network := netclient.New(config)
	return NewClient(network, identity.NewResolver(network, ""))
}

func expectFailure(t *testing.T, client *Client, did ids.DID, name string) {
	t.Helper()
	if _, err := client.FetchSkeleton(t.Context(), did, Request{Limit: 1}); !xrpc.HasErrorName(err, name) {
		t.Errorf("FetchSkeleton(%s) = %v, expected %s", did, err, name)
	}
}

func TestPrivateAddressesAreNotDialed(t *testing.T) {
	client := newTestClient(netclient.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		t.Errorf("dialed %s", address)
		return nil, errors.ErrUnsupported
	}})
	client.urls.Set("did:web:private-service.test", resolvedURL{"https://service.test", time.Now()})
	client.urls.Set("did:web:plaintext-service.test", resolvedURL{"http://service.test", time.Now()})
	for _, did := range []ids.DID{"did:web:private-document.test", "did:web:private-service.test", "did:web:plaintext-service.test"} {
		expectFailure(t, client, did, "UpstreamFailure")
	}
}

func TestSilentGeneratorHoldsItsShareUntilTheTimeout(t *testing.T) {
	client := newTestClient(netclient.Config{AllowPrivateNetwork: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		connection, _ := net.Pipe()
		return connection, nil
	}})
	synctest.Test(t, func(t *testing.T) {
		var calls sync.WaitGroup
		for range MaxRequests / 2 {
			calls.Go(func() { expectFailure(t, client, "did:web:localhost%3A1", "UpstreamTimeout") })
		}
		synctest.Wait()
		expectFailure(t, client, "did:web:localhost%3A1", xrpc.Unavailable("").Name)
		expectFailure(t, client, "did:web:localhost%3A2", "UpstreamTimeout")
		if calls.Wait(); client.requests.Used() != 0 {
			t.Errorf("%d requests are counted after all have ended", client.requests.Used())
		}
	})
}
