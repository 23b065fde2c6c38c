package report

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// maxExamples bounds the wrong answers that a report describes. All are counted.
const maxExamples = 20

// Recorder collects the results of a run into a Report. It is safe for concurrent use.
type Recorder struct {
	mutex    sync.Mutex // Protects report and progress.
	report   *Report
	progress map[string]*progress // By metric.
	// start and duration bound the measured window. They are set once, before any operation is recorded.
	start    time.Time
	duration time.Duration
}

// NewRecorder returns a Recorder that fills report, which the caller must not access until recording has ended.
func NewRecorder(report *Report) *Recorder {
	return &Recorder{report: report, progress: map[string]*progress{}}
}

// SetWindow sets the measured window. Operations scheduled outside it are not measured.
func (r *Recorder) SetWindow(start time.Time, duration time.Duration) {
	r.start, r.duration = start, duration
	r.Update(func(report *Report) { report.Started, report.Seconds = start, duration.Seconds() })
}

// GetOffset returns the time from the start of the measured window to moment.
func (r *Recorder) GetOffset(moment time.Time) time.Duration { return moment.Sub(r.start) }

// Update calls change with exclusive access to the report.
func (r *Recorder) Update(change func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.report)
}

// Record adds a successful operation to the second in which it was scheduled. An operation of a metric
// "parent.child" also counts for "parent". Only metrics without a parent keep a time series, and the parts of freshness.
func (r *Recorder) Record(metric string, scheduled time.Time, latency time.Duration, bytes int) {
	offset := scheduled.Sub(r.start)
	parent, _, isChild := strings.Cut(metric, ".")
	if parent == "migration" { // It starts in the window, but its one probe is scheduled when it ends.
		offset = min(offset, r.duration-1)
	}
	if offset < 0 || offset >= r.duration {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isChild {
		r.report.getMetric(metric).Total.record(latency, bytes)
	}
	if isChild && parent == Freshness {
		r.report.getMetric(metric).getSecond(int(offset/time.Second)).record(latency, bytes)
	}
	series := r.report.getMetric(parent)
	series.Total.record(latency, bytes)
	series.getSecond(int(offset/time.Second)).record(latency, bytes)
}

// RecordFailure adds a failed operation. reason must have few distinct values.
func (r *Recorder) RecordFailure(metric string, scheduled time.Time, reason string) {
	r.Record(metric, scheduled, Never, 0)
	if !scheduled.Before(r.start) {
		parent, _, _ := strings.Cut(metric, ".")
		r.Update(func(report *Report) { report.Failures[parent+": "+reason]++ })
	}
}

// RecordWrongAnswer reports a response that contradicts the model, at any time of the run.
func (r *Recorder) RecordWrongAnswer(format string, arguments ...any) {
	r.Update(func(report *Report) {
		report.Counts[WrongAnswers]++
		if len(report.WrongAnswers) < maxExamples {
			report.WrongAnswers = append(report.WrongAnswers, fmt.Sprintf(format, arguments...))
		}
	})
}

// RecordProblem fails the run because a part of the workload could not be executed or did not end.
func (r *Recorder) RecordProblem(format string, arguments ...any) {
	r.Update(func(report *Report) { report.Errors = append(report.Errors, fmt.Sprintf(format, arguments...)) })
}

// Add increases a figure that is summed over load generators.
func (r *Recorder) Add(name string, amount float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Counts[name] += amount
}

// Raise sets a figure that is the maximum over load generators, unless it is already higher.
func (r *Recorder) Raise(name string, value float64) {
	r.Update(func(report *Report) { report.Maxima[name] = max(report.Maxima[name], value) })
}
