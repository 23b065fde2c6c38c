package remote

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/sync/reposync"
)

// stalenessGauge has the name of an indexer's own gauge, so that one alert covers both tiers.
var stalenessGauge = prometheus.NewDesc("sync_staleness_seconds", "How far the stalest partition is behind, and why.", []string{"cause"}, nil)

var hostStalenessGauge = prometheus.NewDesc("sync_host_staleness_seconds", "How far the stalest partition may be behind a failing host.", []string{"host"}, nil)

var indexerGauge = prometheus.NewDesc("query_indexer_first_slot", "The first slot of each member of a partition that this node reads.", []string{"indexer"}, nil)

// getHostStaleness returns, by host URL, the highest value that a leader reports.
func (d *Discovery) getHostStaleness() map[string]time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	highest := make(map[string]time.Duration)
	for _, member := range d.members {
		if member.isReachable && d.published[member.description.ID] != nil {
			for hostURL, age := range member.description.HostStaleness {
				highest[hostURL] = max(highest[hostURL], age)
			}
		}
	}
	return highest
}

// getStaleness returns that of the stalest partition. Its cause is "partition" if no leader answers, and
// "feed" if this node is behind the leader.
func (d *Discovery) getStaleness() reposync.Staleness {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reported, currentTimes := make(map[uint64]*reposync.Staleness), make(map[uint64]time.Time)
	for _, member := range d.members {
		id := member.description.ID
		if member.isReachable {
			reported[id] = cmp.Or(reported[id], member.description.Staleness)
		}
		if member.currentTime.After(currentTimes[id]) {
			currentTimes[id] = member.currentTime
		}
	}
	highest := reposync.Staleness{Cause: "none"}
	for id, partition := range d.published {
		staleness := cmp.Or(reported[id], &reposync.Staleness{Age: time.Since(cmp.Or(currentTimes[id], d.startTime)), Cause: "partition"})
		if staleness.Cause != "none" && staleness.Age > highest.Age {
			highest = *staleness
		}
		if age := partition.feedLag.measureAge(); reported[id] != nil && age > max(highest.Age, minReportedFeedLag) {
			highest = reposync.Staleness{Age: age, Cause: "feed"}
		}
	}
	return highest
}

// Describe implements prometheus.Collector.
func (d *Discovery) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- stalenessGauge
	descriptions <- hostStalenessGauge
	descriptions <- indexerGauge
}

// Collect implements prometheus.Collector.
func (d *Discovery) Collect(metrics chan<- prometheus.Metric) {
	staleness := d.getStaleness()
	metrics <- prometheus.MustNewConstMetric(stalenessGauge, prometheus.GaugeValue, staleness.Age.Seconds(), string(staleness.Cause))
	for hostURL, age := range d.getHostStaleness() {
		metrics <- prometheus.MustNewConstMetric(hostStalenessGauge, prometheus.GaugeValue, age.Seconds(), hostURL)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for url, member := range d.members {
		if d.published[member.description.ID] != nil {
			metrics <- prometheus.MustNewConstMetric(indexerGauge, prometheus.GaugeValue, float64(member.description.Slots.First), url)
		}
	}
}
