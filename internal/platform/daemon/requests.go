package daemon

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// The values of the label "method" for the requests that match no route. A host proxies those of the first kind.
const (
	otherMethodLabel = xrpc.PathPrefix + "*"
	otherPathLabel   = "other"
)

// countedStatuses are the values of the label "status", most frequent first. Another status counts as the first of its class.
var countedStatuses = [...]int{200, 400, 401, 403, 404, 409, 412, 413, 429, 500, 501, 502, 503, 504, 507, 300, 304}

var durationBounds = [...]time.Duration{
	time.Millisecond, 4 * time.Millisecond, 16 * time.Millisecond, 64 * time.Millisecond, 250 * time.Millisecond, time.Second, 4 * time.Second, 16 * time.Second,
}

var (
	requestsDescription = prometheus.NewDesc("mumble_http_requests_total", "Completed requests, counted by the node that received them.", []string{"method", "status"}, nil)
	durationDescription = prometheus.NewDesc("mumble_http_request_duration_seconds", "Duration of requests, except a view's frequent reads.", []string{"method"}, nil)
)

// statusReporter is the http.ResponseWriter of an accepted connection. GetStatus returns 0 unless a status was set.
type statusReporter interface{ GetStatus() int }

type routeCounters struct {
	// isFrequent marks a view's read, which query_request_duration_seconds times, if the request is a GET.
	isFrequent    bool
	byStatus      [len(countedStatuses)]atomic.Uint64
	byDuration    [len(durationBounds) + 1]atomic.Uint64
	totalDuration atomic.Int64
}

// requestMetrics counts the requests of a router without a lock or an allocation. Its routes are fixed, so no client can add a series.
type requestMetrics struct {
	router  *xrpc.Router
	byRoute map[string]*routeCounters // By NSID or by pattern.
}

// newRequestMetrics requires that router has all of its routes.
func newRequestMetrics(router *xrpc.Router) *requestMetrics {
	m := &requestMetrics{router: router, byRoute: make(map[string]*routeCounters)}
	for _, route := range append(router.ListRoutes(), otherMethodLabel, otherPathLabel) {
		m.byRoute[route] = &routeCounters{isFrequent: slices.Contains(router.ListFrequentPaths(), xrpc.PathPrefix+route)}
	}
	return m
}

func (m *requestMetrics) findCounters(route, fallbackRoute string) *routeCounters {
	if counters := m.byRoute[route]; counters != nil {
		return counters
	}
	return m.byRoute[fallbackRoute]
}

func (m *requestMetrics) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var counters *routeCounters
	if nsid, isXRPC := strings.CutPrefix(r.URL.Path, xrpc.PathPrefix); isXRPC {
		counters = m.findCounters(nsid, otherMethodLabel)
	}
	if counters != nil && counters.isFrequent && r.Method == http.MethodGet {
		m.router.ServeHTTP(w, r)
	} else {
		startedAt := time.Now()
		if m.router.ServeHTTP(w, r); counters == nil {
			counters = m.findCounters(r.Pattern, otherPathLabel)
		}
		duration := time.Since(startedAt)
		bucket, _ := slices.BinarySearch(durationBounds[:], duration)
		counters.byDuration[bucket].Add(1)
		counters.totalDuration.Add(int64(duration))
	}
	index := 0
	if reporter, hasStatus := w.(statusReporter); hasStatus {
		status := reporter.GetStatus()
		if index = slices.Index(countedStatuses[:], status); index < 0 {
			index = max(slices.Index(countedStatuses[:], status/100*100), 0)
		}
	}
	counters.byStatus[index].Add(1)
}

// Describe implements prometheus.Collector.
func (m *requestMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- requestsDescription
	descriptions <- durationDescription
}

// Collect implements prometheus.Collector. It omits the series that are zero, except one that keeps the metric present.
func (m *requestMetrics) Collect(metrics chan<- prometheus.Metric) {
	for route, counters := range m.byRoute {
		for index, status := range countedStatuses {
			if count := counters.byStatus[index].Load(); count > 0 || route == otherPathLabel && index == 0 {
				metrics <- prometheus.MustNewConstMetric(requestsDescription, prometheus.CounterValue, float64(count), route, strconv.Itoa(status))
			}
		}
		var count uint64
		buckets := make(map[float64]uint64)
		for index := range counters.byDuration {
			if count += counters.byDuration[index].Load(); index < len(durationBounds) {
				buckets[durationBounds[index].Seconds()] = count
			}
		}
		if count > 0 {
			metrics <- prometheus.MustNewConstHistogram(durationDescription, count, time.Duration(counters.totalDuration.Load()).Seconds(), buckets, route)
		}
	}
}
