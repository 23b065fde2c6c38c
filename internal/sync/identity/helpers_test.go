package identity_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
)

// sumCounter returns the total of a counter's series that have all of labelValues.
func sumCounter(t testing.TB, node *daemon.Node, name string, labelValues ...string) (sum float64) {
	t.Helper()
	families, err := node.Metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.GetMetric() {
				matchCount := 0
				for _, label := range metric.GetLabel() {
					if slices.Contains(labelValues, label.GetValue()) {
						matchCount++
					}
				}
				if matchCount == len(labelValues) {
					sum += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return sum
}

// interceptor may delay or alter the directory's response.
type interceptor func(r *http.Request, response *httptest.ResponseRecorder)

// directoryProxy stands between a replica and a directory.
type directoryProxy struct {
	*httptest.Server
	target    atomic.Pointer[url.URL]
	intercept atomic.Pointer[interceptor]
}

func startProxy(t testing.TB, targetURL string) *directoryProxy {
	proxy := new(directoryProxy)
	proxy.setTarget(t, targetURL)
	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(proxy.target.Load())
			request.Out.Header.Del("Accept-Encoding") // Interceptors read the body.
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		intercept, response := *proxy.intercept.Load(), httptest.NewRecorder()
		forwarder.ServeHTTP(response, r)
		intercept(r, response)
		w.Header()[plc.HeadSeqHeader] = response.Header()[plc.HeadSeqHeader]
		w.Header()[plc.CheckpointHeader] = response.Header()[plc.CheckpointHeader]
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

func (p *directoryProxy) setTarget(t testing.TB, targetURL string) {
	target, err := url.Parse(targetURL)
	if err != nil {
		t.Fatal(err)
	}
	p.target.Store(target)
}

func (p *directoryProxy) setInterceptor(intercept interceptor) {
	p.intercept.Store(&intercept)
}
