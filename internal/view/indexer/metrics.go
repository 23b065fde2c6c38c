package indexer

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/view/viewstate"
)

type metrics struct {
	logger          *slog.Logger
	panicLogs       rate.Sometimes
	panics          *prometheus.CounterVec
	rejectionLogs   rate.Sometimes
	rejections      *prometheus.CounterVec
	buildingIndexes prometheus.Gauge
	indexSteps      prometheus.Counter
	updates         prometheus.Counter
	records         prometheus.Counter
	stagedRecords   prometheus.Counter
	jobSteps        prometheus.Counter
	batchDuration   prometheus.Histogram
	fillQueries     prometheus.Counter
	storeQueries    prometheus.Counter
	fillDuration    prometheus.Histogram
	feedReaders     prometheus.Gauge
	refusals        *prometheus.CounterVec
}

func newMetrics(node *daemon.Node) *metrics {
	factory := promauto.With(node.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(50e-6, 2, 17)})
	}
	return &metrics{
		logger: node.Logger, panicLogs: rate.Sometimes{Interval: time.Second}, rejectionLogs: rate.Sometimes{Interval: time.Second},
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "indexer_invalid_records_total", Help: "Times that an app's index skipped a record that violates its lexicon, also when the record was replaced or deleted.",
		}, []string{"index", "collection"}),
		panics: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "indexer_extract_panics_total", Help: "Panics of an index's Extract function. The record then has no entry in that index.",
		}, []string{"index"}),
		buildingIndexes: factory.NewGauge(prometheus.GaugeOpts{Name: "indexer_building_indexes", Help: "Indexes that this member cannot read yet."}),
		indexSteps:      newCounter("indexer_index_steps_total", "Steps of building new indexes and of removing dropped ones."),
		updates:         newCounter("indexer_updates_total", "Commits, snapshots and account changes applied as the leader."),
		records:         newCounter("indexer_records_total", "Record writes and deletes applied as the leader, without staged ones."),
		stagedRecords:   newCounter("indexer_staged_records_total", "Record writes and deletes of large snapshots that were staged."),
		jobSteps:        newCounter("indexer_job_steps_total", "Commands that worked on large snapshots or status changes."),
		batchDuration:   newDuration("indexer_batch_duration_seconds", "Time from proposing a batch until it is applied."),
		fillQueries:     newCounter("indexer_fill_queries_total", "Queries answered."),
		storeQueries:    newCounter("indexer_fill_store_queries_total", "Queries answered from the store, not from cached results."),
		fillDuration:    newDuration("indexer_fill_duration_seconds", "Time to answer one batch of queries."),
		feedReaders:     factory.NewGauge(prometheus.GaugeOpts{Name: "indexer_feed_readers", Help: "Readers that follow the change feed."}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "indexer_refused_requests_total", Help: "Requests of the internal protocol that were refused.",
		}, []string{"reason"}),
	}
}

func (m *metrics) observeBatch(updateCount, recordCount int, duration time.Duration) {
	m.updates.Add(float64(updateCount))
	m.records.Add(float64(recordCount))
	m.batchDuration.Observe(duration.Seconds())
}

func (m *metrics) observeFill(queryCount int, start time.Time) {
	m.fillQueries.Add(float64(queryCount))
	m.fillDuration.Observe(time.Since(start).Seconds())
}

// reportExtractFailure implements repostore.FailureFunc.
func (m *metrics) reportExtractFailure(indexName string, record viewstate.Record, cause any, isPanic bool) {
	if !isPanic {
		m.rejections.WithLabelValues(indexName, record.Collection()).Inc()
		m.rejectionLogs.Do(func() {
			m.logger.Warn("record violates its lexicon, and is not indexed", "index", indexName, "did", record.DID, "path", record.Path, "error", fmt.Sprintf("%.300v", cause))
		})
		return
	}
	m.panics.WithLabelValues(indexName).Inc()
	m.panicLogs.Do(func() {
		m.logger.Error("index function panicked", "index", indexName, "did", record.DID, "path", record.Path, "error", cause, "stack", string(debug.Stack()))
	})
}
