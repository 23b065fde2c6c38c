package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	changes, waits, fillBatches, filledCells, failedCells, evictions, resets, barriers, restarts, preloadedCells prometheus.Counter
	refusedCalls, askedPartitions, skippedPartitions                                                             prometheus.Counter
	callDuration, feedWaitDuration                                                                               prometheus.Histogram
	stragglers                                                                                                   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, cache *Cache) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "query_cache_" + name + "_total", Help: help})
	}
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "query_cache_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(500e-6, 2, 12)})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "query_cache_used_bytes", Help: "Memory occupied by cached cells."},
		func() float64 { return float64(cache.UsedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "query_feed_index_bytes", Help: "Memory of the newest feed items of all accounts, in addition to the cache."},
		func() float64 { return float64(cache.current.Load().feedIndex.CountBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "query_list_filter_bytes", Help: "Memory of the partitions' filters of lists, in addition to the cache."},
		func() float64 { return float64(cache.current.Load().countFilterBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "query_identity_age_seconds", Help: "Age of the oldest partition's last identity barrier."},
		func() float64 { return cache.IdentityAge().Seconds() })
	return metrics{
		stragglers:        factory.NewGauge(prometheus.GaugeOpts{Name: "query_cache_slow_partitions", Help: "Partitions whose fills were much slower than the median, at the last batch."}),
		callDuration:      newDuration("fill_call", "Time until a partition answered a fill."),
		feedWaitDuration:  newDuration("fill_feed_wait", "Further time until the feed reached the position of that answer."),
		changes:           newCounter("changes", "Changes received from the feeds."),
		waits:             newCounter("waits", "Times that a read waited for its misses."),
		fillBatches:       newCounter("fill_batches", "Batches of misses sent to the indexers."),
		askedPartitions:   newCounter("asked_partitions", "Times that a partition was asked for a cell."),
		skippedPartitions: newCounter("skipped_partitions", "Times that its filter of lists answered instead."),
		refusedCalls:      newCounter("refused_calls", "Calls that an overloaded partition refused."),
		filledCells:       newCounter("filled_cells", "Cells loaded from the indexers."),
		preloadedCells:    newCounter("preloaded_cells", "Cells loaded for new posts, before a read missed them."),
		restarts:          newCounter("restarts", "Times that a read started again at a later snapshot."),
		failedCells:       newCounter("failed_cells", "Cells that could not be loaded."),
		evictions:         newCounter("evictions", "Cells evicted."),
		resets:            newCounter("resets", "Times that the cells of one partition, or all cells, were discarded."),
		barriers:          newCounter("barriers", "Identity barriers requested from the indexers."),
	}
}
