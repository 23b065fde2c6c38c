package daemon

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

type fixedStatus struct{ xrpc.HeaderRecorder }

func (fixedStatus) GetStatus() int { return http.StatusOK }

// BenchmarkRequestMetrics compares an empty handler with and without the metrics, on all processors at once.
func BenchmarkRequestMetrics(b *testing.B) {
	router, handle := xrpc.NewRouter(slog.Default()), func(http.ResponseWriter, *http.Request) error { return nil }
	router.FrequentQuery("app.bsky.feed.getTimeline", handle)
	router.FrequentProcedure("com.atproto.repo.createRecord", handle)
	for method, nsid := range map[string]string{http.MethodGet: "app.bsky.feed.getTimeline", http.MethodPost: "com.atproto.repo.createRecord"} {
		for name, handler := range map[string]http.Handler{"without": router, "with": newRequestMetrics(router)} {
			b.Run(method+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				b.RunParallel(func(iterations *testing.PB) {
					var response http.ResponseWriter = fixedStatus{xrpc.HeaderRecorder{}}
					for request := httptest.NewRequest(method, xrpc.PathPrefix+nsid, nil); iterations.Next(); {
						handler.ServeHTTP(response, request)
					}
				})
			})
		}
	}
}
