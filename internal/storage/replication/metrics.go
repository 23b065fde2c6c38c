package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"
)

type metrics struct {
	appliedEntries     prometheus.Counter
	leaderChanges      prometheus.Counter
	installedSnapshots prometheus.Counter
	forwardedRequests  prometheus.Counter
	erasedRanges       prometheus.Counter
	applySeconds       prometheus.Counter
	syncDuration       prometheus.Histogram
}

func registerMetrics(g *Group) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("mumble_replication_", g.node.Metrics))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return float64(read())
		})
	}
	addGauge("term", "Current Raft term.", func() int64 { return int64(g.status.GetTerm()) })
	addGauge("unapplied_entries", "Entries in this member's log that it has not applied.", func() int64 {
		return int64(g.lastID.Index - g.applied.Index)
	})
	addGauge("quiescent", "1 while the group is idle and sends few heartbeats.", func() (value int64) {
		if g.quiescence.isActive.Load() {
			value = 1
		}
		return value
	})
	addGauge("has_leader", "1 while this member knows a leader.", func() (value int64) {
		if g.status.Lead != raft.None {
			value = 1
		}
		return value
	})
	addGauge("is_leader", "1 while this member accepts writes.", func() (value int64) {
		if g.IsLeader() {
			value = 1
		}
		return value
	})
	addGauge("voters", "Voters of the group.", func() int64 { return int64(max(len(g.membership.listVoterURLs()), 1)) })
	addGauge("responsive_voters", "Voters that are connected to this member, which counts itself.", g.countConnectedVoters)
	addGauge("spares", "Spare nodes that have recently offered themselves to this member.", func() int64 { return int64(len(g.listSpareURLs())) })
	addGauge("pending_proposal_bytes", "Size of the unresolved proposals.", g.proposals.pendingBytes.Load)
	addFileGauge := func(name, help string, read func() int64) { // It can wait for the disk, so it must not hold the mutex.
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addFileGauge("raft_log_bytes", "Size of the Raft log's files.", g.log.Files.SizeBytes)
	addFileGauge("event_log_bytes", "Size of the event log's files.", g.events.SizeBytes)
	if g.archiver.log != nil {
		promauto.With(g.node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_archive_lag_seconds", Help: "Age of the oldest change that is not archived, or how long the archive has been unreachable.",
		}, func() float64 { return g.getArchiveLag().Seconds() })
		promauto.With(g.node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_archive_snapshot_failure_seconds", Help: "How long this leader has failed to archive a due snapshot, or to delete expired objects.",
		}, func() float64 { return g.archiver.log.GetSnapshotFailureDuration().Seconds() })
	}
	return &metrics{
		appliedEntries:     newCounter("applied_entries_total", "Log entries applied."),
		leaderChanges:      newCounter("leader_changes_total", "Leaders that this member has learned of."),
		installedSnapshots: newCounter("installed_snapshots_total", "Snapshots installed from another member."),
		forwardedRequests:  newCounter("forwarded_requests_total", "Attempts to forward a request to the leader."),
		erasedRanges:       newCounter("erased_ranges_total", "Key ranges whose deleted values were removed from the store's files and the Raft log."),
		applySeconds:       newCounter("apply_seconds_total", "Time spent applying commands, which one goroutine does."),
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fsync_duration_seconds", Help: "Duration of each group commit of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
}
