package relay_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestHangingHostsDoNotBlockTheSealBackfillOfAnother(t *testing.T) {
	t.Parallel()
	const slotCount = 32
	directory := identitytest.Start(t)
	config := relay.Config{DirectoryURL: directory.URL}
	var requestCount atomic.Int64
	for range slotCount {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) {
				requestCount.Add(1)
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}
			_ = xrpc.WriteJSON(w, hostapi.ChangedRepos{Cursor: "1", Repos: []hostapi.Head{}})
		}))
		t.Cleanup(server.Close)
		config.HostURLs = append(config.HostURLs, server.URL)
	}
	n := &network{t: t, host: hosttest.Start(t, directory.URL)}
	n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) { return relay.Open(node, config) })
	daemontest.WaitUntil(t, "every slot is taken", func() error {
		if count := requestCount.Load(); count < slotCount {
			return fmt.Errorf("%d requests have arrived", count)
		}
		return nil
	})
	if err := n.requestCrawl(netclient.Hostname(n.host.URL)); err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the seals are copied", func() error {
		var status relay.HostStatus
		err := n.relay.Client().Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {netclient.Hostname(n.host.URL)}}, &status)
		if err == nil && status.PendingGaps > 0 {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
}
