// Package resources measures what the nodes consume, from their /metrics, and what the load generator consumes.
// A Monitor is safe for concurrent use.
package resources

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/report"
)

// scrapeInterval bounds the consumption that is not counted when a node is killed.
const scrapeInterval = 5 * time.Second

const (
	cpuMetric       = "process_cpu_seconds_total"
	memoryMetric    = "process_resident_memory_bytes"
	startTimeMetric = "process_start_time_seconds"
	diskMetric      = "mumble_data_directory_bytes"
	receivedMetric  = "mumble_network_received_bytes_total"
	sentMetric      = "mumble_network_sent_bytes_total"
)

// Values maps metrics, with their labels as in the Prometheus text format, to values.
type Values map[string]float64

// NodeTotals is what one node has counted since the first scrape, across its restarts.
type NodeTotals struct {
	cluster.Node
	Counters        Values
	PeakMemoryBytes float64
	DiskBytes       float64
}

// GetCPUSeconds returns the CPU time that the node has used.
func (t NodeTotals) GetCPUSeconds() float64 { return t.Counters[cpuMetric] }

type monitoredNode struct {
	mutex    sync.Mutex // Serializes scrapes, and protects the fields below.
	totals   NodeTotals
	previous Values
}

// Monitor accumulates the metrics of every node.
type Monitor struct {
	client *http.Client
	nodes  []*monitoredNode
}

// NewMonitor returns a Monitor of nodes.
func NewMonitor(nodes []cluster.Node) *Monitor {
	monitor := &Monitor{client: &http.Client{Transport: &http.Transport{IdleConnTimeout: 2 * scrapeInterval}, Timeout: scrapeInterval}}
	for _, node := range nodes {
		monitor.nodes = append(monitor.nodes, &monitoredNode{totals: NodeTotals{Node: node, Counters: Values{}}})
	}
	return monitor
}

// Scrape reads every node's metrics and returns the totals. A node that does not answer keeps its last totals.
func (m *Monitor) Scrape(ctx context.Context) []NodeTotals {
	totals := make([]NodeTotals, len(m.nodes))
	var scrapes sync.WaitGroup
	for index, node := range m.nodes {
		scrapes.Go(func() { totals[index] = node.scrape(ctx, m.client) })
	}
	scrapes.Wait()
	return totals
}

func (n *monitoredNode) scrape(ctx context.Context, client *http.Client) NodeTotals {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if metrics, err := scrape.Fetch(ctx, client, n.totals.URL); err == nil {
		n.accumulate(splitMetrics(metrics))
	}
	totals := n.totals
	totals.Counters = maps.Clone(totals.Counters)
	return totals
}

func (n *monitoredNode) accumulate(counters, gauges Values) {
	if n.previous != nil {
		restarted := gauges[startTimeMetric] != n.previous[startTimeMetric]
		for name, value := range counters {
			if !restarted {
				value -= n.previous[name]
			}
			n.totals.Counters[name] += value
		}
	}
	n.previous = counters
	n.previous[startTimeMetric] = gauges[startTimeMetric]
	n.totals.PeakMemoryBytes = max(n.totals.PeakMemoryBytes, gauges[memoryMetric])
	n.totals.DiskBytes = gauges[diskMetric]
}

func splitMetrics(families scrape.Metrics) (counters, gauges Values) {
	counters, gauges = Values{}, Values{}
	for name, family := range families {
		for _, metric := range family.Metric {
			var labels []string
			for _, label := range metric.Label {
				labels = append(labels, fmt.Sprintf("%s=%q", label.GetName(), label.GetValue()))
			}
			key := strings.TrimSuffix(name+"{"+strings.Join(labels, ",")+"}", "{}")
			if metric.Counter != nil && !strings.HasPrefix(name, "go_") {
				counters[key] = metric.Counter.GetValue()
			} else if metric.Gauge != nil {
				gauges[key] = metric.Gauge.GetValue()
			}
		}
	}
	return counters, gauges
}

// MeasureUsage scrapes the nodes from start to end, and returns the usage of each role in that period.
func (m *Monitor) MeasureUsage(ctx context.Context, start, end time.Time) map[string]report.Usage {
	_ = syncutil.Sleep(ctx, time.Until(start), nil)
	before := m.Scrape(ctx)
	for time.Until(end) > 2*scrapeInterval && syncutil.Sleep(ctx, scrapeInterval, nil) == nil {
		m.Scrape(ctx)
	}
	_ = syncutil.Sleep(ctx, time.Until(end), nil)

	usages := map[string]report.Usage{}
	services := map[[2]string]bool{}
	for index, node := range m.Scrape(ctx) {
		getIncrease := func(name string) float64 { return node.Counters[name] - before[index].Counters[name] }
		usage := report.Usage{
			Nodes: 1, CPUSeconds: getIncrease(cpuMetric), MemoryBytes: node.PeakMemoryBytes, DiskBytes: node.DiskBytes,
			ReceivedBytes: getIncrease(receivedMetric), SentBytes: getIncrease(sentMetric),
		}
		if service := [2]string{node.Role, node.Service}; !services[service] {
			services[service], usage.Services = true, 1
		}
		usages[node.Role] = usages[node.Role].Plus(usage)
	}
	return usages
}
