package query

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mumble.social/mumble/internal/atproto/xrpc"
)

type metrics struct {
	durations *prometheus.HistogramVec
	failures  *prometheus.CounterVec
	refusals  *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "query_request_duration_seconds",
			Help:    "Time to produce the response to a read, failures and waits for a revision included.",
			Buckets: prometheus.ExponentialBuckets((25 * time.Microsecond).Seconds(), 4, 10),
		}, []string{"method"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "query_request_failures_total",
			Help: "Reads that were answered with an error.",
		}, []string{"method", "status"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "query_refusals_total",
			Help: "Reads that were refused at one of the node's limits.",
		}, []string{"limit"}),
	}
}

func (m *metrics) listFailureCounters(nsid string, response *xrpc.Error) []prometheus.Counter {
	counters := []prometheus.Counter{m.failures.WithLabelValues(nsid, strconv.Itoa(response.Status))}
	if limit, isRefusal := refusalCauses[response]; isRefusal {
		counters = append(counters, m.refusals.WithLabelValues(limit))
	}
	return counters
}

func (m *metrics) countFailure(nsid string, response *xrpc.Error) {
	for _, counter := range m.listFailureCounters(nsid, response) {
		counter.Inc()
	}
}
