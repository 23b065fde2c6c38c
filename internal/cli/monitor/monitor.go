// Package monitor summarizes a running network from its nodes' /readyz and
// /metrics, for `mumble status` and the dashboard.
//
// A Poller is not safe for concurrent use; a Dashboard is.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/scrape"
)

const (
	startTimeMetric = "process_start_time_seconds"
	pollTimeout     = 2 * time.Second
	pollConcurrency = 64
	minHangDuration = 200 * time.Millisecond
	// maxHealthyStaleness is the freshness that a view promises.
	maxHealthyStaleness = 2 * time.Second
	// maxHealthyArchiveLag exceeds the time for which a change waits for the archive.
	maxHealthyArchiveLag = 6 * time.Second
)

// NodeStatus is one node's state. Rates and quantiles cover the time since the previous poll.
type NodeStatus struct {
	cluster.Node
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	Leader  bool   `json:"leader,omitempty"`
	// MetricsError says why the remaining fields are zero.
	MetricsError string    `json:"metricsError,omitempty"`
	StartTime    time.Time `json:"startTime,omitzero"`

	// StalenessMs is how long ago the node was last known to be current. Unlike FreshnessMs, it grows
	// while nothing is applied.
	StalenessMs    float64 `json:"stalenessMs"`
	StalenessCause string  `json:"stalenessCause,omitempty"`
	// StaleHostURL is set if the cause is "hosts".
	StaleHostURL string `json:"staleHostUrl,omitempty"`

	CommitsPerSecond float64 `json:"commitsPerSecond"`
	ReadsPerSecond   float64 `json:"readsPerSecond"`
	// FreshnessMs bounds the 99th percentile of the time from a commit's
	// revision until this node applied it. It is zero without commits, and at
	// least StalenessMs while they do not arrive.
	FreshnessMs float64 `json:"freshnessP99Ms"`
	// LagMs is the age of the events that arrive from the node's slowest source, or StalenessMs if that is more.
	LagMs       float64 `json:"lagMs"`
	CPUCores    float64 `json:"cpuCores"`
	MemoryBytes uint64  `json:"memoryBytes"`
	DiskBytes   uint64  `json:"diskBytes"`

	// The remaining counts are since the node started.
	PendingRepairs float64            `json:"pendingRepairs"`
	Repairs        map[string]float64 `json:"repairs,omitempty"`        // By kind.
	Rejections     map[string]float64 `json:"rejections,omitempty"`     // By reason.
	DemotedSources map[string]float64 `json:"demotedSources,omitempty"` // By URL.

	hostStaleness map[string]float64 // In seconds, by the URL of each host that the node cannot reach.
	// staleHostMembers names the ready members of the host at StaleHostURL, whose own addresses can differ from that URL.
	staleHostMembers []string
	// wasStale means that the node has been stale since its streams stopped delivering. Each listing of its
	// hosts then lowers StalenessMs, which is no recovery.
	wasStale bool
}

// IsHealthy reports whether the node is ready, and is not known to be stale.
func (s NodeStatus) IsHealthy() bool { return s.Ready && s.Problem == "" && !s.isStale() }

func (s NodeStatus) isStale() bool {
	return s.wasStale || s.exceedsFreshnessBound()
}

func (s NodeStatus) exceedsFreshnessBound() bool {
	return s.StalenessMs > float64(maxHealthyStaleness.Milliseconds())
}

func (s *NodeStatus) raiseStaleness(milliseconds float64, cause, hostURL string, hostMembers []string) {
	if milliseconds > s.StalenessMs && cause != "none" {
		s.StalenessMs, s.StalenessCause, s.StaleHostURL, s.LagMs = milliseconds, cause, hostURL, max(s.LagMs, milliseconds)
		s.staleHostMembers = hostMembers
	}
	if s.isStale() || s.StalenessCause == "streams" {
		s.FreshnessMs = max(s.FreshnessMs, s.StalenessMs)
	}
}

type reading struct {
	metrics scrape.Metrics
	time    time.Time
}

// Poller reads all nodes, and keeps each one's previous reading for rates.
type Poller struct {
	client        *http.Client
	nodes         []cluster.Node
	previous      []reading
	wasStale      []bool
	wasUnready    []bool                    // At the previous poll.
	pollDurations []time.Duration           // Of the previous poll.
	recoveredAt   []time.Time               // When a poll last found each node ready after it was not.
	countRestarts func(nodeName string) int // Optional.
}

// NewPoller returns a poller whose client must not fail over between members.
func NewPoller(client *http.Client, nodes []cluster.Node) *Poller {
	return &Poller{
		client: client, nodes: nodes,
		previous: make([]reading, len(nodes)), wasStale: make([]bool, len(nodes)),
		wasUnready: make([]bool, len(nodes)), recoveredAt: make([]time.Time, len(nodes)),
		pollDurations: slices.Repeat([]time.Duration{pollTimeout}, len(nodes)),
	}
}

// Poll returns the state of each node. The first call has no rates.
func (p *Poller) Poll(ctx context.Context) []NodeStatus {
	statuses := make([]NodeStatus, len(p.nodes))
	var requests errgroup.Group
	requests.SetLimit(pollConcurrency)
	for index := range p.nodes {
		requests.Go(func() error {
			// A hung node can answer at the end of this poll, after the other nodes have reported its outage.
			// If the hang was brief, only the delay shows it. A node that is always slow has not recovered from anything.
			startedAt := time.Now()
			statuses[index] = p.pollNode(ctx, index)
			duration := time.Since(startedAt)
			if hasHung := duration > 2*p.pollDurations[index]+minHangDuration; statuses[index].Ready && (p.wasUnready[index] || hasHung) {
				p.recoveredAt[index] = time.Now()
			}
			p.wasUnready[index], p.pollDurations[index] = !statuses[index].Ready, duration
			return nil
		})
	}
	_ = requests.Wait()
	p.addHostStaleness(ctx, statuses)
	for _, leader := range statuses {
		if !leader.Leader || leader.Partition == nil {
			continue
		}
		for index, member := range statuses { // Only a partition's leader knows its staleness.
			if member.Service == leader.Service && member.Partition != nil && *member.Partition == *leader.Partition {
				statuses[index].raiseStaleness(leader.StalenessMs, leader.StalenessCause, leader.StaleHostURL, leader.staleHostMembers)
			}
		}
	}
	for index := range statuses {
		status := &statuses[index]
		p.wasStale[index] = status.StalenessCause == "streams" && (p.wasStale[index] || status.isStale())
		status.wasStale = p.wasStale[index]
	}
	return statuses
}

func (p *Poller) pollNode(ctx context.Context, index int) NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status := NodeStatus{Node: p.nodes[index]}
	if p.countRestarts != nil {
		status.RestartCount = p.countRestarts(status.Name)
	}
	readiness, err := cluster.ProbeReadiness(ctx, p.client, status.URL)
	status.Ready, status.Leader = err == nil, readiness.Leader != nil && *readiness.Leader
	if refusal, isAnswer := errors.AsType[*xrpc.Error](err); isAnswer {
		status.Problem = refusal.Message
	} else if err != nil {
		status.Problem = "unreachable"
		return status
	}
	metrics, err := scrape.Fetch(ctx, p.client, status.URL)
	if err != nil {
		status.MetricsError = "/metrics failed: " + err.Error()
		if refusal, isAnswer := errors.AsType[*xrpc.Error](err); isAnswer {
			status.MetricsError = fmt.Sprintf("/metrics answers %d; if a proxy hides it, name the node's own address", refusal.Status)
		}
		return status
	}
	current := reading{metrics, time.Now()}
	status.setLevels(metrics)
	status.setRates(p.previous[index], current)
	p.previous[index] = current
	return status
}

func (s *NodeStatus) setLevels(metrics scrape.Metrics) {
	s.MemoryBytes = uint64(metrics.Sum("process_resident_memory_bytes"))
	s.DiskBytes = uint64(metrics.Sum("mumble_data_directory_bytes"))
	s.PendingRepairs = metrics.Sum("sync_pending_repairs")
	s.Repairs = omitZeros(metrics.SumByLabel("sync_repairs_total", "kind"))
	s.Rejections = omitZeros(metrics.SumByLabel("sync_rejections_total", "reason"))
	s.DemotedSources = omitZeros(metrics.SumByLabel("sync_source_demoted", "source"))
	for _, seconds := range metrics.SumByLabel("sync_source_lag_seconds", "source") {
		s.LagMs = max(s.LagMs, 1000*seconds)
	}
	for cause, seconds := range metrics.SumByLabel("sync_staleness_seconds", "cause") {
		s.raiseStaleness(1000*seconds, cause, "", nil)
	}
	s.hostStaleness = metrics.SumByLabel("sync_host_staleness_seconds", "host")
	for reason := range omitZeros(metrics.SumByLabel("mumble_identity_directory_alarm", "reason")) {
		s.Problem = cmp.Or(s.Problem, "alarm about the directory: "+reason)
	}
	if lag := metrics.Sum("mumble_archive_lag_seconds"); lag > maxHealthyArchiveLag.Seconds() {
		s.Problem = cmp.Or(s.Problem, "the archive is unavailable or behind; see the node's log")
	}
	if voters, responsive := metrics.Sum("mumble_replication_voters"), metrics.Sum("mumble_replication_responsive_voters"); s.Leader && responsive < voters {
		s.Problem = cmp.Or(s.Problem, fmt.Sprintf("leader, but reaches only %.0f of its %.0f voters; see `mumble member list`", responsive, voters))
	}
	if seconds := metrics.Sum(startTimeMetric); seconds > 0 {
		s.StartTime = time.Unix(int64(seconds), 0)
	}
}

func (s *NodeStatus) setRates(previous, current reading) {
	if previous.metrics == nil || previous.metrics.Sum(startTimeMetric) != current.metrics.Sum(startTimeMetric) {
		return // A restart has reset the counters.
	}
	computeRate := func(name string) float64 {
		return (current.metrics.Sum(name) - previous.metrics.Sum(name)) / current.time.Sub(previous.time).Seconds()
	}
	s.CommitsPerSecond = computeRate("host_commits_total") + computeRate("sync_commits_total")
	s.ReadsPerSecond = computeRate("query_request_duration_seconds")
	s.CPUCores = computeRate("process_cpu_seconds_total")
	if seconds := current.metrics.QuantileSince(previous.metrics, "sync_commit_age_seconds", 0.99); !math.IsNaN(seconds) {
		s.FreshnessMs = 1000 * min(seconds, time.Hour.Seconds()) // The last bucket's bound is infinite.
	}
}

func omitZeros(values map[string]float64) map[string]float64 {
	for key, value := range values {
		if value == 0 {
			delete(values, key)
		}
	}
	return values
}
