package report

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/workload"
)

var percentilesBySuffix = map[string]float64{".p50": 50, ".p90": 90, ".p99": 99, ".p999": 99.9, ".max": 100}

// Point is one second of a time series.
type Point struct {
	Count  int64   `json:"count"`
	Failed int64   `json:"failed"`
	P50    float64 `json:"p50"`
	P99    float64 `json:"p99"`
}

// Evaluate derives the figures, time series and verdict from the raw results.
func (r *Report) Evaluate() {
	r.Figures, r.WindowFigures, r.Series = Figures{}, map[string]Figures{}, map[string][]Point{}
	maps.Copy(r.Figures, r.Counts)
	maps.Copy(r.Figures, r.Maxima)
	for _, window := range r.Windows {
		r.WindowFigures[window.Name] = Figures{}
	}
	for name, metric := range r.Metrics {
		r.Figures.addTally(name, metric.Total, r.Seconds)
		if len(metric.Seconds) == 0 {
			continue
		}
		for _, tally := range metric.Seconds {
			r.Series[name] = append(r.Series[name], Point{tally.Count, tally.Failed, tally.Latency.Milliseconds(50), tally.Latency.Milliseconds(99)})
		}
		for _, window := range r.Windows {
			r.WindowFigures[window.Name].addTally(name, metric.sum(window), (window.To - window.From).Seconds())
		}
	}
	r.addResourceFigures(r.Figures, r.Resources, r.Seconds)
	for _, window := range r.Windows {
		r.addResourceFigures(r.WindowFigures[window.Name], r.WindowResources[window.Name], (window.To - window.From).Seconds())
	}
	for _, window := range r.Windows {
		r.WindowFigures[window.Name].addReadCPU("read.cpu_us", Figures{})
		if window.BaselineWindow != "" {
			r.WindowFigures[window.Name].addReadCPU("read.net_cpu_us", r.WindowFigures[window.BaselineWindow])
		}
	}
	r.Figures.addReadCPU("read.cpu_us", Figures{})
	r.findDisruptions()
	r.NotMeasured = r.findLaggingPeriods()
	r.Problems = r.findProblems()
	r.Passed = len(r.Problems) == 0
}

func (m *Metric) sum(window workload.Window) Tally {
	var total Tally
	for second := int(window.From / time.Second); second < min(int(window.To/time.Second), len(m.Seconds)); second++ {
		total.merge(m.Seconds[second])
	}
	return total
}

func (f Figures) addTally(name string, tally Tally, seconds float64) {
	if tally.Count == 0 {
		return
	}
	succeeded := float64(tally.Count - tally.Failed)
	f[name+".count"] = float64(tally.Count)
	f[name+".failed"] = float64(tally.Failed)
	f[name+".failure_ratio"] = float64(tally.Failed) / float64(tally.Count)
	f[name+".rate"] = succeeded / seconds
	for suffix, percentile := range percentilesBySuffix {
		f[name+suffix] = tally.Latency.Milliseconds(percentile)
	}
	if tally.Bytes > 0 {
		f[name+".mean_bytes"] = float64(tally.Bytes) / succeeded
	}
}

// addResourceFigures divides each role's whole CPU time by the commits and by the reads. Each relay and each view
// processes every commit, so their time per commit is that of one service.
func (r *Report) addResourceFigures(figures Figures, usages map[string]Usage, seconds float64) {
	commits, reads := 0.0, figures[Read+".rate"]*seconds
	for name := range r.Metrics {
		if name == Write || strings.HasPrefix(name, Write+"_") && !strings.Contains(name, ".") {
			commits += figures[name+".rate"] * seconds
		}
	}
	for role, usage := range usages {
		microseconds := usage.CPUSeconds * 1e6
		figures[role+".cores"] = usage.CPUSeconds / seconds
		figures[role+".memory_bytes"] = usage.MemoryBytes
		figures[role+".disk_bytes"] = usage.DiskBytes
		switch {
		case role == GeneratorRole && commits+reads > 0:
			figures[role+".cpu_us_per_request"] = microseconds / (commits + reads)
		case role == "host" && commits > 0:
			figures[role+".cpu_us_per_commit"] = microseconds / commits
		case role != "directory" && commits > 0:
			figures[role+".cpu_us_per_commit"] = microseconds / commits / float64(usage.Services)
		}
		if (role == "view" || role == "indexer") && reads > 0 {
			figures[role+".cpu_us_per_read"] = microseconds / reads
		}
	}
}

// addReadCPU sets the CPU time of query nodes and indexers per answered read, both in excess of baseline.
func (f Figures) addReadCPU(name string, baseline Figures) {
	getExcess := func(figure string) float64 { return f[figure] - baseline[figure] }
	if readRate := getExcess(Read + ".rate"); readRate > 0 && f["view.cores"] > 0 {
		f[name] = (getExcess("view.cores") + getExcess("indexer.cores")) * 1e6 / readRate
	}
}

// checkGeneratorLag returns an error if the load generators did not keep up in the period of the figures.
func (f Figures) checkGeneratorLag() error {
	if lag := f[GeneratorLag+".p99"]; lag > Milliseconds(maxGeneratorLag) {
		return fmt.Errorf("%s.p99 is %.1f ms, above %v", GeneratorLag, lag, maxGeneratorLag)
	}
	return nil
}

func (r *Report) findLaggingPeriods() (periods []string) {
	if err := r.Figures.checkGeneratorLag(); err != nil {
		periods = append(periods, fmt.Sprintf("latencies of the whole run: %v", err))
	}
	for _, window := range r.Windows {
		if err := r.WindowFigures[window.Name].checkGeneratorLag(); err != nil {
			periods = append(periods, fmt.Sprintf("latencies in window %s: %v", window.Name, err))
		}
	}
	return periods
}

func (r *Report) findProblems() []string {
	problems := append([]string{}, r.Errors...)
	if count := r.Counts[WrongAnswers]; count > 0 {
		problems = append(problems, fmt.Sprintf("%.0f wrong answers", count))
	}
	for _, name := range []string{Write, Read, Freshness} {
		if metric := r.Metrics[name]; metric != nil && metric.Total.Failed == metric.Total.Count {
			problems = append(problems, fmt.Sprintf("all %d operations of %s failed", metric.Total.Count, name))
		}
	}
	for _, fault := range r.Faults {
		if !fault.Confirmed {
			problems = append(problems, fmt.Sprintf("fault %s of %s is not confirmed: %s", fault.Kind, fault.Target, fault.Evidence))
		}
	}
	if r.isPartial() {
		return problems // Thresholds apply to the merged report.
	}
	for _, threshold := range r.Thresholds {
		if err := r.checkThreshold(threshold); err != nil {
			problems = append(problems, err.Error())
		}
	}
	return problems
}

func (r *Report) checkThreshold(threshold workload.Threshold) error {
	figures, name := r.Figures, threshold.Figure
	if threshold.Window != "" {
		figures, name = r.WindowFigures[threshold.Window], name+" in window "+threshold.Window
	}
	value, measured := figures[threshold.Figure]
	if !measured {
		return fmt.Errorf("%s has a threshold but was not measured", name)
	}
	if threshold.Min != nil && value < float64(*threshold.Min) {
		return fmt.Errorf("%s is %.6g, below the minimum %.6g", name, value, *threshold.Min)
	}
	if threshold.Max != nil {
		limit := max(float64(*threshold.Max), threshold.Factor*r.WindowFigures[threshold.BaselineWindow][threshold.Figure])
		if value > limit {
			return fmt.Errorf("%s is %.6g, above the maximum %.6g", name, value, limit)
		}
	}
	_, isLatency := percentilesBySuffix[path.Ext(threshold.Figure)]
	if err := cmp.Or(figures.checkGeneratorLag(), r.WindowFigures[threshold.BaselineWindow].checkGeneratorLag()); err != nil && isLatency {
		return fmt.Errorf("%s is %.6g, within its threshold, but counts as not measured: %w", name, value, err)
	}
	return nil
}
