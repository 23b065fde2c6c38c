package monitor

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Columns names the values of NodeStatus.FormatCells.
var Columns = []string{"Commits/s", "Reads/s", "Freshness p99", "Lag", "Repairs", "Rejections", "CPU", "Memory", "Disk", "Started", "Restarts"}

// stalenessCauses explains the values of NodeStatus.StalenessCause.
var stalenessCauses = map[string]string{
	"directory": "the directory cannot be read",
	"streams":   "no stream delivers commits",
	"backlog":   "it is reading a backlog",
	"deferred":  "bulk commits are deferred",
	"partition": "a partition has no leader that answers",
	"feed":      "the change feed of a partition lags",
}

// FormatState returns "ready", "leader" or the node's problem.
func (s NodeStatus) FormatState() string {
	switch {
	case !s.Ready || s.Problem != "":
		return s.Problem
	case s.exceedsFreshnessBound() && s.StaleHostURL != "":
		return fmt.Sprintf("stale for %.0f s: it lacks commits of the host %s (%s)", s.StalenessMs/1000, s.StaleHostURL, strings.Join(s.staleHostMembers, ", "))
	case s.exceedsFreshnessBound():
		return fmt.Sprintf("stale for %.0f s: %s", s.StalenessMs/1000, cmp.Or(stalenessCauses[s.StalenessCause], s.StalenessCause))
	case s.wasStale:
		return "stale at times: " + stalenessCauses[s.StalenessCause]
	case s.StalenessCause == "streams": // The head audit keeps it nearly current.
		return "ready; " + stalenessCauses[s.StalenessCause]
	case s.MetricsError != "":
		return "ready; staleness and figures unknown: " + s.MetricsError
	case len(s.DemotedSources) > 0:
		return "demoted " + strings.Join(slices.Sorted(maps.Keys(s.DemotedSources)), ", ")
	case s.Leader:
		return "leader"
	}
	return "ready"
}

// FormatCells returns the node's figures, with "-" for zero.
func (s NodeStatus) FormatCells() []string {
	repairs := formatNumber(sumValues(s.Repairs), "%.0f")
	if s.PendingRepairs > 0 {
		repairs += fmt.Sprintf(" (%.0f pending)", s.PendingRepairs)
	}
	freshness, startTime := formatNumber(s.FreshnessMs, "≤%.0f ms"), "-"
	if s.FreshnessMs == s.StalenessMs {
		freshness = formatNumber(s.FreshnessMs, "≥%.0f ms")
	}
	if !s.StartTime.IsZero() {
		startTime = s.StartTime.Format(time.Stamp)
	}
	return []string{
		formatNumber(s.CommitsPerSecond, "%.1f"), formatNumber(s.ReadsPerSecond, "%.1f"),
		freshness, formatNumber(s.LagMs, "%.0f ms"),
		repairs, formatNumber(sumValues(s.Rejections), "%.0f"),
		formatNumber(100*s.CPUCores, "%.0f%%"), formatBytes(s.MemoryBytes), formatBytes(s.DiskBytes),
		startTime, formatNumber(float64(s.RestartCount), "%.0f"),
	}
}

func formatNumber(value float64, format string) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf(format, value)
}

func formatBytes(byteCount uint64) string {
	if byteCount == 0 {
		return "-"
	}
	return humanize.IBytes(byteCount)
}

func sumValues(values map[string]float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// WriteTable prints one line for each node.
func WriteTable(output io.Writer, statuses []NodeStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Node\tURL\t%s\tState\n", strings.Join(Columns, "\t"))
	for _, status := range statuses {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", status.Name, status.URL, strings.Join(status.FormatCells(), "\t"), status.FormatState())
	}
	return table.Flush()
}
