package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"mumble.social/mumble/internal/testing/history"
)

// WriteText prints an evaluated report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: seed %d, %.0f s, share %s, %s\n", r.Workload, r.Seed, r.Seconds, strings.Join(r.Shares, " "), r.Machine)
	r.writeLatencies(table, "metric", r.Figures)
	writeResources(table, r.Figures, r.Resources, r.Seconds)
	for _, window := range r.Windows {
		r.writeLatencies(table, fmt.Sprintf("%s (%v to %v)", window.Name, window.From, window.To), r.WindowFigures[window.Name])
		writeResources(table, r.WindowFigures[window.Name], r.WindowResources[window.Name], (window.To - window.From).Seconds())
	}

	fmt.Fprintln(table)
	for _, figures := range []Figures{r.Counts, r.Maxima} {
		for _, name := range slices.Sorted(maps.Keys(figures)) {
			fmt.Fprintf(table, "%s\t%s\n", name, formatNumber(figures[name]))
		}
	}
	fmt.Fprintln(table)
	r.writeIncidents(table)
	for _, period := range r.NotMeasured {
		fmt.Fprintf(table, "NOT MEASURED: %s\n", period)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(table, "FAILED: %s\n", problem)
	}
	if failedCount := r.countUnjudgedFailures(); r.Passed && failedCount > 0 {
		fmt.Fprintf(table, "NO WRONG ANSWER, but %d operations failed, and the workload has no threshold\n", failedCount)
	} else if r.Passed {
		fmt.Fprintln(table, "PASSED")
	}
	return table.Flush()
}

// countUnjudgedFailures returns the failed operations of a workload without thresholds.
func (r *Report) countUnjudgedFailures() (count int64) {
	if len(r.Thresholds) == 0 {
		for _, failedCount := range r.Failures {
			count += failedCount
		}
	}
	return count
}

func (r *Report) writeLatencies(table io.Writer, title string, figures Figures) {
	fmt.Fprintf(table, "\n%s\tcount\tfailed\tper s\tp50 ms\tp90 ms\tp99 ms\tp99.9 ms\tmax ms\tmean bytes\n", title)
	for _, name := range slices.Sorted(maps.Keys(r.Metrics)) {
		if figures[name+".count"] == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.1f", name, figures[name+".count"], figures[name+".failed"], figures[name+".rate"])
		for _, suffix := range []string{".p50", ".p90", ".p99", ".p999", ".max"} {
			fmt.Fprintf(table, "\t%s", formatLatency(figures[name+suffix]))
		}
		fmt.Fprintf(table, "\t%s\n", figures.format(name+".mean_bytes"))
	}
}

func writeResources(table io.Writer, figures Figures, usages map[string]Usage, seconds float64) {
	fmt.Fprintf(table, "\nrole\tnodes\tcores\tµs/commit\tµs/read\tµs/request\tmemory MB\tdisk MB\tin MB/s\tout MB/s\n")
	for _, role := range slices.Sorted(maps.Keys(usages)) {
		usage := usages[role]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%s\t%s\t%s\t%.0f\t%.0f\t%.1f\t%.1f\n", role, usage.Nodes, figures[role+".cores"],
			figures.format(role+".cpu_us_per_commit"), figures.format(role+".cpu_us_per_read"), figures.format(role+".cpu_us_per_request"),
			usage.MemoryBytes/1e6, usage.DiskBytes/1e6, usage.ReceivedBytes/1e6/seconds, usage.SentBytes/1e6/seconds)
	}
	if _, isMeasured := figures["read.cpu_us"]; isMeasured {
		fmt.Fprintf(table, "query nodes and indexers: %s µs/read, %s above the baseline window\n", figures.format("read.cpu_us"), figures.format("read.net_cpu_us"))
	}
}

func (r *Report) writeIncidents(table io.Writer) {
	for _, fault := range r.Faults {
		offset := time.Duration(fault.Start-history.TimeOf(r.Started)) * time.Microsecond
		fmt.Fprintf(table, "fault at %.1f s: %s of %s: %s\n", offset.Seconds(), fault.Kind, fault.Target, fault.Evidence)
	}
	for _, disruption := range r.Disruptions {
		fmt.Fprintf(table, "disruption at %d s: %s recovered after %d s (worst p99 ms: %s, failed: %d)\n",
			disruption.StartSecond, disruption.Metric, disruption.Seconds, formatLatency(disruption.WorstP99), disruption.Failed)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(table, "%d failures of %q\n", r.Failures[name], name)
	}
	for _, example := range r.WrongAnswers {
		fmt.Fprintf(table, "wrong answer: %s\n", example)
	}
}

func (f Figures) format(name string) string {
	if value, measured := f[name]; measured {
		return fmt.Sprintf("%.0f", value)
	}
	return "-"
}

func formatLatency(milliseconds float64) string {
	if milliseconds >= Milliseconds(Never) {
		return "never"
	}
	return fmt.Sprintf("%.1f", milliseconds)
}

func formatNumber(value float64) string {
	return strings.TrimSuffix(fmt.Sprintf("%.2f", value), ".00")
}
