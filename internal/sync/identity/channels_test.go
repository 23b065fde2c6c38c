package identity_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestBarriersUseAChannelIfTheProxyPassesIt(t *testing.T) {
	for _, passesChannels := range []bool{true, false} {
		directory := identitytest.Start(t)
		account := directory.CreateAccount("alice.test", firstHost)
		target, _ := url.Parse(directory.URL)
		forwarder := httputil.NewSingleHostReverseProxy(target)
		var requestCount atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requestCount.Add(1); plc.IsChannelRequest(r) && !passesChannels {
				r.Header.Del("Upgrade")
			}
			forwarder.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL}).Service
		for range 2 {
			daemontest.WaitUntil(t, "barriers take the expected route", func() error {
				const barrierCount = 20
				initialCount := requestCount.Load()
				for range barrierCount {
					waitForBarrier(t, replica)
				}
				if count := requestCount.Load() - initialCount; count < barrierCount/2 != passesChannels {
					return fmt.Errorf("passesChannels=%t: %d barriers took %d requests", passesChannels, barrierCount, count)
				}
				return nil
			})
			requireRotationsBehindBarriers(t, directory, account, replica)
			directory.Restart()
		}
	}
}
