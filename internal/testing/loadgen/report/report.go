// Package report accumulates, merges, evaluates and prints the results of benchmark runs.
//
// A Report holds raw histograms, so that the reports of several load generators merge exactly. Evaluate derives the
// figures from them. Only Recorder is safe for concurrent use.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// Names of metrics and counts that several packages use.
const (
	Write        = "write"
	Read         = "read"
	Freshness    = "freshness"
	WrongAnswers = "wrong_answers"
	// GeneratorLag is the delay between the scheduled and the actual start of a sample of operations. It is part of
	// every reported latency.
	GeneratorLag = "generator_lag"
)

// maxGeneratorLag is the p99 of GeneratorLag above which a period's latencies describe the load generator.
const maxGeneratorLag = 10 * time.Millisecond

// Report is the result of one run. Times are in milliseconds unless their name says otherwise.
type Report struct {
	Workload string    `json:"workload"`
	Seed     uint64    `json:"seed"`
	Shares   []string  `json:"shares"`
	Machine  string    `json:"machine"` // Of the load generator.
	Started  time.Time `json:"started"`
	Seconds  float64   `json:"seconds"`

	// Evaluate sets the fields of this group.
	Passed        bool               `json:"passed"`
	Problems      []string           `json:"problems"`
	NotMeasured   []string           `json:"notMeasured,omitempty"` // The periods whose latencies are not measured, with the cause.
	Figures       Figures            `json:"figures"`
	WindowFigures map[string]Figures `json:"windowFigures,omitempty"`
	Series        map[string][]Point `json:"series"`
	Disruptions   []Disruption       `json:"disruptions,omitempty"`

	WrongAnswers    []string                    `json:"wrongAnswers"` // The first few.
	Errors          []string                    `json:"errors,omitempty"`
	Failures        map[string]int64            `json:"failures"` // By metric and reason.
	Faults          []history.Fault             `json:"faults,omitempty"`
	Resources       map[string]Usage            `json:"resources"`                 // By role.
	WindowResources map[string]map[string]Usage `json:"windowResources,omitempty"` // By window and role.
	Counts          Figures                     `json:"counts"`
	Maxima          Figures                     `json:"maxima"`
	Counters        Figures                     `json:"counters"` // The increase of the nodes' counters, by role and name.
	Windows         []workload.Window           `json:"windows,omitempty"`
	Thresholds      []workload.Threshold        `json:"thresholds,omitempty"`
	Metrics         map[string]*Metric          `json:"metrics"`
}

// Figures maps names such as "freshness.p99" to values.
type Figures map[string]float64

// Metric holds the operations of one kind.
type Metric struct {
	Total   Tally   `json:"total"`
	Seconds []Tally `json:"seconds,omitempty"` // By the second of the scheduled send.
}

// Usage is what all nodes of one role consumed during the measured window.
type Usage struct {
	Nodes         int     `json:"nodes"`
	Services      int     `json:"services"`
	CPUSeconds    float64 `json:"cpuSeconds"`
	MemoryBytes   float64 `json:"memoryBytes"` // The sum of each node's highest resident size.
	DiskBytes     float64 `json:"diskBytes"`   // At the end.
	ReceivedBytes float64 `json:"receivedBytes"`
	SentBytes     float64 `json:"sentBytes"`
}

// GeneratorRole is the key of the load generator's own Usage.
const GeneratorRole = "bench"

// New returns an empty report of one share of a workload.
func New(definition *workload.Workload, share, machine string) *Report {
	return &Report{
		Workload: definition.Name, Seed: definition.Seed, Shares: []string{share}, Machine: machine,
		Windows: definition.Windows, Thresholds: definition.Thresholds,
		Failures: map[string]int64{}, Resources: map[string]Usage{}, Metrics: map[string]*Metric{},
		WrongAnswers: []string{}, WindowResources: map[string]map[string]Usage{},
		Counts: Figures{WrongAnswers: 0}, Maxima: Figures{}, Counters: Figures{},
	}
}

// ReadFile reads a report that `mumble bench --json` printed.
func ReadFile(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read report: %w", err)
	}
	report := New(&workload.Workload{}, "", "")
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if report.Workload == "" || report.Seconds <= 0 || len(report.Shares) == 0 {
		return nil, fmt.Errorf("%s is not the output of mumble bench --json", path)
	}
	return report, nil
}

func (r *Report) getMetric(name string) *Metric {
	if r.Metrics[name] == nil {
		r.Metrics[name] = &Metric{}
	}
	return r.Metrics[name]
}

func (m *Metric) getSecond(index int) *Tally {
	for len(m.Seconds) <= index {
		m.Seconds = append(m.Seconds, Tally{})
	}
	return &m.Seconds[index]
}
