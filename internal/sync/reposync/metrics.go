package reposync

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mumble.social/mumble/internal/platform/daemon"
)

const metricPrefix = "sync_"

// Metrics are the metrics of a process's successive Engines, of which one runs at a time.
type Metrics struct {
	appliedCommits, duplicates, deferredCommits, epochChanges prometheus.Counter
	auditedHeads, hostResets, fetchedRecords, prefetchedBytes prometheus.Counter
	rejections, repairs, demotions, cursorLosses              *prometheus.CounterVec
	fetchedRepos, fetchedBytes                                *prometheus.CounterVec
	commitAge, batchChanges, signatureBatchSizes              prometheus.Histogram

	gauges *gaugeCollector
}

// NewMetrics registers the metrics. Call it once for each node.
func NewMetrics(node *daemon.Node) *Metrics {
	factory := promauto.With(node.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newCounters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
	}
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets})
	}
	metrics := &Metrics{
		appliedCommits:  newCounter("commits_total", "Commits applied from streams."),
		duplicates:      newCounter("duplicates_total", "Commits dropped as copies of applied ones."),
		deferredCommits: newCounter("deferred_commits_total", "Copies of commits that gave way to live ones."),
		prefetchedBytes: newCounter("prefetched_bytes_total", "Bytes of announced commits that were fetched from relays."),
		epochChanges:    newCounter("epoch_changes_total", "Stored accounts whose key or host changed."),
		auditedHeads:    newCounter("audited_heads_total", "Heads that hosts listed."),
		hostResets:      newCounter("host_resets_total", "Hosts that no longer knew our audit cursor."),
		fetchedRecords:  newCounter("fetched_records_total", "Records in verified snapshots."),
		rejections:      newCounters("rejections_total", "reason", "Inputs refused and repair steps failed."),
		repairs:         newCounters("repairs_total", "kind", "Changes applied from hosts' answers: backfill, commit, head, snapshot or purge."),
		demotions:       newCounters("demotions_total", "reason", "Sources demoted."),
		cursorLosses:    newCounters("cursor_losses_total", "reason", "Subscriptions that could not resume at their cursor."),
		fetchedRepos:    newCounters("fetched_repos_total", "kind", "Repositories whose head, commits or snapshot were fetched from a host."),
		fetchedBytes:    newCounters("fetched_bytes_total", "kind", "Response bytes from hosts, apart from streams."),
		commitAge: newHistogram("commit_age_seconds", "Time from the revision of a stream's commit until it is verified and queued for storage.",
			prometheus.ExponentialBuckets(0.001, 2, 20)),
		batchChanges:        newHistogram("batch_changes", "Changes in each stored batch.", prometheus.ExponentialBuckets(1, 4, 7)),
		signatureBatchSizes: newHistogram("signature_batch_size", "Signatures of stream commits verified together.", prometheus.ExponentialBuckets(1, 2, 7)),
		gauges:              &gaugeCollector{},
	}
	node.Metrics.MustRegister(metrics.gauges)
	return metrics
}

func (m *Metrics) attach(e *Engine) { m.gauges.engine.Store(e) }

func (m *Metrics) detach(e *Engine) { m.gauges.engine.CompareAndSwap(e, nil) }

func newGaugeDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

var (
	pendingRepairsGauge  = newGaugeDescription("pending_repairs", "Repositories with a check or a repair in memory.")
	failedRepairsGauge   = newGaugeDescription("failed_repairs", "Repositories whose repair has failed and is being retried.")
	inputBytesGauge      = newGaugeDescription("input_bytes", "Stream events that are not in a batch yet.")
	heldBytesGauge       = newGaugeDescription("held_bytes", "Commits in reorder buffers.")
	deferredGauge        = newGaugeDescription("deferred_frames", "Copies of commits that are waiting for their turn.")
	stalenessGauge       = newGaugeDescription("staleness_seconds", "How far the stored state may be behind the hosts.", "cause")
	hostStalenessGauge   = newGaugeDescription("host_staleness_seconds", "How far this node may be behind a host that is now failing.", "host")
	sourceLagGauge       = newGaugeDescription("source_lag_seconds", "Age on arrival of a source's newest recent commit.", "source")
	sourceConnectedGauge = newGaugeDescription("source_connected", "Whether the subscription is open.", "source")
	sourceDemotedGauge   = newGaugeDescription("source_demoted", "Whether the source is demoted.", "source")
)

// gaugeCollector reads the running Engine's state when the metrics are scraped.
type gaugeCollector struct{ engine atomic.Pointer[Engine] }

// Describe implements prometheus.Collector.
func (c *gaugeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{pendingRepairsGauge, failedRepairsGauge, inputBytesGauge, heldBytesGauge, deferredGauge, stalenessGauge, hostStalenessGauge, sourceLagGauge, sourceConnectedGauge, sourceDemotedGauge} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *gaugeCollector) Collect(metrics chan<- prometheus.Metric) {
	e := c.engine.Load()
	if e == nil {
		return
	}
	report := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	var repairCount, failedCount, inputBytes, heldBytes, deferredCount int
	e.withLock(func() {
		for _, h := range e.hosts.byURL {
			repairCount, failedCount = repairCount+h.repairCount, failedCount+len(h.failedRepairs)
		}
		inputBytes, deferredCount = e.spool.restored.inputBytes, e.spool.restored.deferredCount
		for _, src := range e.ingestion.sources {
			inputBytes, deferredCount = inputBytes+src.inputBytes, deferredCount+src.deferredCount
		}
		heldBytes = e.heldBytes
	})
	staleness := e.GetStaleness()
	report(stalenessGauge, staleness.Age.Seconds(), staleness.Cause)
	for hostURL, age := range e.measureFailingHosts() {
		report(hostStalenessGauge, age.Seconds(), hostURL)
	}
	report(deferredGauge, float64(deferredCount))
	report(pendingRepairsGauge, float64(repairCount))
	report(failedRepairsGauge, float64(failedCount))
	report(inputBytesGauge, float64(inputBytes))
	report(heldBytesGauge, float64(heldBytes))
	toNumber := map[bool]float64{true: 1}
	for _, status := range e.ListSources() {
		report(sourceLagGauge, float64(status.LagMs)/1000, status.URL)
		report(sourceConnectedGauge, toNumber[status.Connected], status.URL)
		report(sourceDemotedGauge, toNumber[status.Demoted], status.URL)
	}
}
