// Package monitor summarizes a running network from its nodes' /readyz and
// /metrics, for `mumble status` and the dashboard.
//
// A Poller is not safe for concurrent use; a Dashboard is.
package monitor

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/scrape"
)

const (
	pollTimeout     = 2 * time.Second
	pollConcurrency = 64
)

// NodeStatus is one node's state. Rates and quantiles cover the time since the previous poll.
type NodeStatus struct {
	cluster.Node
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	Leader  bool   `json:"leader,omitempty"`

	CommitsPerSecond float64 `json:"commitsPerSecond"`
	ReadsPerSecond   float64 `json:"readsPerSecond"`
	// FreshnessMs bounds the 99th percentile of the time from a commit's
	// revision until this node applied it. It is zero without commits.
	FreshnessMs float64 `json:"freshnessP99Ms"`
	// LagMs is the age of the events that arrive from the node's slowest source.
	LagMs       float64 `json:"lagMs"`
	CPUCores    float64 `json:"cpuCores"`
	MemoryBytes uint64  `json:"memoryBytes"`
	DiskBytes   uint64  `json:"diskBytes"`

	// The remaining counts are since the node started.
	PendingRepairs float64            `json:"pendingRepairs"`
	Repairs        map[string]float64 `json:"repairs,omitempty"`        // By kind.
	Rejections     map[string]float64 `json:"rejections,omitempty"`     // By reason.
	DemotedSources map[string]float64 `json:"demotedSources,omitempty"` // By URL.
}

type reading struct {
	metrics scrape.Metrics
	time    time.Time
}

// Poller reads all nodes, and keeps each one's previous reading for rates.
type Poller struct {
	client   *http.Client
	nodes    []cluster.Node
	previous []reading
}

// NewPoller returns a poller whose client must not fail over between members.
func NewPoller(client *http.Client, nodes []cluster.Node) *Poller {
	return &Poller{client: client, nodes: nodes, previous: make([]reading, len(nodes))}
}

// Poll returns the state of each node. The first call has no rates.
func (p *Poller) Poll(ctx context.Context) []NodeStatus {
	statuses := make([]NodeStatus, len(p.nodes))
	var requests errgroup.Group
	requests.SetLimit(pollConcurrency)
	for index := range p.nodes {
		requests.Go(func() error {
			statuses[index] = p.pollNode(ctx, index)
			return nil
		})
	}
	_ = requests.Wait()
	return statuses
}

func (p *Poller) pollNode(ctx context.Context, index int) NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status := NodeStatus{Node: p.nodes[index]}
	readiness, err := cluster.ProbeReadiness(ctx, p.client, status.URL)
	status.Ready, status.Leader = err == nil, readiness.Leader != nil && *readiness.Leader
	if refusal, isAnswer := errors.AsType[*xrpc.Error](err); isAnswer {
		status.Problem = refusal.Message
	} else if err != nil {
		status.Problem = "unreachable"
		return status
	}
	if metrics, err := scrape.Fetch(ctx, p.client, status.URL); err == nil {
		current := reading{metrics, time.Now()}
		status.setLevels(metrics)
		status.setRates(p.previous[index], current)
		p.previous[index] = current
	}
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
}

func (s *NodeStatus) setRates(previous, current reading) {
	const startTime = "process_start_time_seconds"
	if previous.metrics == nil || previous.metrics.Sum(startTime) != current.metrics.Sum(startTime) {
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
