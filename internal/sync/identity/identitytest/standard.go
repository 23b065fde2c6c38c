package identitytest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// StandardProxy hides a directory's extensions, and allows 500 requests in 5 minutes.
type StandardProxy struct {
	*httptest.Server
	RequestCount atomic.Int64
	RefusesAll   atomic.Bool
}

// StartStandardProxy runs a proxy until the test ends. Its refusals have a Retry-After of 2 s.
func StartStandardProxy(t testing.TB, directoryURL string) *StandardProxy {
	target, err := url.Parse(directoryURL)
	if err != nil {
		t.Fatal(err)
	}
	proxy, forwarder := new(StandardProxy), httputil.NewSingleHostReverseProxy(target)
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header.Del(plc.HeadSeqHeader)
		response.Header.Del(plc.CheckpointHeader)
		response.Header.Del(plc.ChannelHeader)
		return nil
	}
	limiter := ratelimit.New(ratelimit.Policy{Name: "requests", Count: 500, Interval: 5 * time.Minute})
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if proxy.RequestCount.Add(1); !proxy.RefusesAll.Load() && limiter.Take("", 1) == nil {
			forwarder.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}
