package report

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// progress is what a line of progress needs about one metric, beyond its tallies.
type progress struct {
	unfinishedCount     atomic.Int64
	printedFailureCount int64
}

// getProgress requires the mutex.
func (r *Recorder) getProgress(metric string) *progress {
	parent, _, _ := strings.Cut(metric, ".")
	if r.progress[parent] == nil {
		r.progress[parent] = new(progress)
	}
	return r.progress[parent]
}

// GetUnfinishedCounter returns the number of a metric's operations that have started and not ended, for the caller to update.
func (r *Recorder) GetUnfinishedCounter(metric string) *atomic.Int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &r.getProgress(metric).unfinishedCount
}

// Summarize describes a part of the measured window in one line. Rates and percentiles are those of the finished
// operations that were scheduled in it. Failures are those since the previous call, because a timeout ends an
// operation long after it was scheduled.
func (r *Recorder) Summarize(from, to time.Duration) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sumMetric := func(name string) (period, total Tally) {
		if metric := r.report.Metrics[name]; metric != nil {
			return metric.sum(workload.Window{From: from, To: to}), metric.Total
		}
		return period, total
	}
	var parts []string
	for _, name := range []string{Write, Read, Freshness} {
		period, total := sumMetric(name)
		state := r.getProgress(name)
		if unfinishedCount := state.unfinishedCount.Load(); total.Count+unfinishedCount > 0 {
			parts = append(parts, fmt.Sprintf("%s %.0f/s, p99 %s ms, %d failed, %d unfinished", name, float64(period.Count-period.Failed)/(to-from).Seconds(),
				formatLatency(period.Latency.Milliseconds(99)), total.Failed-state.printedFailureCount, unfinishedCount))
		}
		state.printedFailureCount = total.Failed
	}
	lag, _ := sumMetric(GeneratorLag)
	parts = append(parts, fmt.Sprintf("generator lag p99 %s ms", formatLatency(lag.Latency.Milliseconds(99))))
	return strings.Join(append(parts, fmt.Sprintf("%.0f wrong answers", r.report.Counts[WrongAnswers])), "; ")
}
