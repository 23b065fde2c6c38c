package reposync

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/reposync/env"
)

// Metrics are the metrics of a process's successive Engines, of which one runs at a time.
type Metrics struct {
	counters *env.Metrics
	gauges   *gaugeCollector
}

// NewMetrics registers the metrics. Call it once for each node.
func NewMetrics(node *daemon.Node) *Metrics {
	metrics := &Metrics{counters: env.NewMetrics(node.Metrics), gauges: &gaugeCollector{}}
	node.Metrics.MustRegister(metrics.gauges)
	return metrics
}

func (m *Metrics) attach(e *Engine) { m.gauges.engine.Store(e) }

func (m *Metrics) detach(e *Engine) { m.gauges.engine.CompareAndSwap(e, nil) }

func newGaugeDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(env.MetricPrefix+name, help, labels, nil)
}

var (
	pendingRepairsGauge  = newGaugeDescription("pending_repairs", "Repositories with a check or a repair in memory.")
	failedRepairsGauge   = newGaugeDescription("failed_repairs", "Repositories whose repair has failed and is being retried.")
	inputBytesGauge      = newGaugeDescription("input_bytes", "Stream events that are not in a batch yet.")
	bufferedBytesGauge   = newGaugeDescription("held_bytes", "Commits in reorder buffers.")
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
	for _, description := range []*prometheus.Desc{pendingRepairsGauge, failedRepairsGauge, inputBytesGauge, bufferedBytesGauge, deferredGauge, stalenessGauge, hostStalenessGauge, sourceLagGauge, sourceConnectedGauge, sourceDemotedGauge} {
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
	var repairCount, failedCount, inputBytes, bufferedBytes, deferredCount int
	e.env.WithLock(func() {
		for _, h := range e.peers.ByURL {
			repairCount, failedCount = repairCount+h.Repairs.Count, failedCount+len(e.repairs.ListFailed(h))
		}
		deferredCount, inputBytes = e.backlog.MeasureRestored()
		for _, src := range e.peers.Sources {
			inputBytes, deferredCount = inputBytes+src.Memory.ByteCount, deferredCount+e.backlog.CountFrames(src)
		}
		bufferedBytes = e.repos.BufferedBytes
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
	report(bufferedBytesGauge, float64(bufferedBytes))
	toNumber := map[bool]float64{true: 1}
	for _, status := range e.ListSources() {
		report(sourceLagGauge, float64(status.LagMs)/1000, status.URL)
		report(sourceConnectedGauge, toNumber[status.Connected], status.URL)
		report(sourceDemotedGauge, toNumber[status.Demoted], status.URL)
	}
}
