package env

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// MetricPrefix starts the name of every metric.
const MetricPrefix = "sync_"

// Metrics are the metrics that the parts of an engine update.
type Metrics struct {
	AppliedCommits, Duplicates, DeferredCommits, EpochChanges prometheus.Counter
	AuditedHeads, HostResets, FetchedRecords, PrefetchedBytes prometheus.Counter
	MissedCommits, CommitsWithoutProof, TrimmedFrames         prometheus.Counter
	Rejections, Repairs, Demotions, CursorLosses              *prometheus.CounterVec
	FetchedRepos, FetchedBytes                                *prometheus.CounterVec
	CommitAge, BatchChanges, SignatureBatchSizes              prometheus.Histogram
}

// NewMetrics registers the metrics. Call it once for each node.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help})
	}
	newCounterVec := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help}, []string{label})
	}
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: MetricPrefix + name, Help: help, Buckets: buckets})
	}
	return &Metrics{
		AppliedCommits:      newCounter("commits_total", "Commits applied from streams."),
		Duplicates:          newCounter("duplicates_total", "Commits dropped as copies of applied ones."),
		DeferredCommits:     newCounter("deferred_commits_total", "Copies of commits that gave way to live ones."),
		MissedCommits:       newCounter("missed_commits_total", "Ordinary commits that one relay announced before another had sent them."),
		CommitsWithoutProof: newCounter("commits_without_proof_total", "Commits of a purge that were checked against the tree of their repository."),
		TrimmedFrames:       newCounter("trimmed_frames_total", "Deferred commits that left a relay's log before their turn."),
		PrefetchedBytes:     newCounter("prefetched_bytes_total", "Bytes of announced commits that were fetched from relays."),
		EpochChanges:        newCounter("epoch_changes_total", "Stored accounts whose key or host changed."),
		AuditedHeads:        newCounter("audited_heads_total", "Heads that hosts listed."),
		HostResets:          newCounter("host_resets_total", "Hosts that no longer knew our audit cursor."),
		FetchedRecords:      newCounter("fetched_records_total", "Records in verified snapshots."),
		Rejections:          newCounterVec("rejections_total", "reason", "Inputs refused and repair steps failed."),
		Repairs:             newCounterVec("repairs_total", "kind", "Changes applied from hosts' answers: backfill, commit, head, snapshot or purge."),
		Demotions:           newCounterVec("demotions_total", "reason", "Sources demoted."),
		CursorLosses:        newCounterVec("cursor_losses_total", "reason", "Subscriptions that could not resume at their cursor."),
		FetchedRepos:        newCounterVec("fetched_repos_total", "kind", "Repositories whose head, commits or snapshot were fetched from a host."),
		FetchedBytes:        newCounterVec("fetched_bytes_total", "kind", "Response bytes from hosts, apart from streams."),
		CommitAge: newHistogram("commit_age_seconds", "Time from the revision of a stream's commit until it is verified and queued for storage.",
			prometheus.ExponentialBuckets(0.001, 2, 20)),
		BatchChanges:        newHistogram("batch_changes", "Changes in each stored batch.", prometheus.ExponentialBuckets(1, 4, 7)),
		SignatureBatchSizes: newHistogram("signature_batch_size", "Signatures of stream commits verified together.", prometheus.ExponentialBuckets(1, 2, 7)),
	}
}
