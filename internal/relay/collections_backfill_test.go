package relay_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestEmptyRelayEndsNoListingBeforeItHasTheAccounts(t *testing.T) {
	t.Parallel()
	n := &network{t: t, directory: identitytest.Start(t)}
	var isListingAllowed atomic.Bool
	host, hostURL := hosttest.StartBehindProxy(t, n.directory.URL, func(r *http.Request) int {
		if isListingAllowed.Load() || strings.HasSuffix(r.URL.Path, hostapi.MethodListReposByCollection) || strings.HasSuffix(r.URL.Path, "describeServer") {
			return 0
		}
		return http.StatusServiceUnavailable
	})
	holder := host.CreateAccount("holder")
	if _, err := holder.Write(t.Context(), "putRecord", map[string]any{"collection": itemCollection, "rkey": "a", "record": map[string]any{"$type": itemCollection}}); err != nil {
		t.Fatal(err)
	}
	n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: n.directory.URL})
	})
	expectRefusal := func(stage string) {
		t.Helper()
		if dids, _, err := listHolders(t, n.getAPI(), "", 10); !xrpc.HasErrorName(err, xrpc.Unavailable("").Name) {
			t.Errorf("%s, the listing is %v with error = %v, expected 503", stage, dids, err)
		}
	}
	expectRefusal("before the request for a crawl")
	if err := n.requestCrawl(netclient.Hostname(hostURL)); err != nil {
		t.Fatal(err)
	}
	expectRefusal("before the backfill")
	isListingAllowed.Store(true)
	daemontest.WaitUntil(t, "the listing succeeds", func() error {
		dids, _, err := listHolders(t, n.getAPI(), "", 10)
		if err == nil && !slices.Equal(dids, []ids.DID{holder.DID}) {
			t.Errorf("the listing is %v, expected %s", dids, holder.DID)
		} else if err != nil {
			return fmt.Errorf("listing: %w", err)
		}
		return nil
	})
}
