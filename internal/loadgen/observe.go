package loadgen

import (
	"context"
	"maps"
	"sync"
	"time"

	"mumble.social/mumble/internal/history"
	"mumble.social/mumble/internal/loadgen/report"
	"mumble.social/mumble/internal/loadgen/transport"
)

func (r *run) observeNodes(ctx context.Context, start, end time.Time) {
	var windows sync.WaitGroup
	defer windows.Wait()
	for _, window := range r.Workload.Windows {
		windows.Go(func() {
			usages := r.monitor.MeasureUsage(ctx, start.Add(window.From), start.Add(window.To))
			r.Recorder.Update(func(result *report.Report) { result.WindowResources[window.Name] = usages })
		})
	}
	usages := r.monitor.MeasureUsage(ctx, start, end)
	r.Recorder.Update(func(result *report.Report) { maps.Copy(result.Resources, usages) })
}

// recordFinalCounters records what each node counted from the start of the measured window until convergence.
func (r *run) recordFinalCounters(ctx context.Context) {
	for _, node := range r.monitor.Scrape(ctx) {
		maps.DeleteFunc(node.Counters, func(_ string, increase float64) bool { return increase == 0 })
		r.History.Record(history.Event{Counters: &history.Counters{Time: history.Now(), Node: node.Name, Values: node.Counters}})
		r.Recorder.Update(func(result *report.Report) {
			for name, increase := range node.Counters {
				result.Counters[node.Role+"."+name] += increase
			}
		})
	}
}

func (r *run) printProgress(ctx context.Context, start, end time.Time) {
	const interval = 10 * time.Second
	for next := start.Add(interval); next.Before(end) && transport.Sleep(ctx, time.Until(next)); next = next.Add(interval) {
		var summary string
		r.Recorder.Update(func(result *report.Report) { summary = result.Summarize(next.Sub(start)-interval, next.Sub(start)) })
		r.Printf("%v: %s", next.Sub(start), summary)
	}
}

// recordHealthyWindows records the windows in which the workload states that the freshness promise holds.
func (r *run) recordHealthyWindows() {
	start := r.warmupStart.Add(r.Workload.Warmup)
	for _, window := range r.Workload.Windows {
		if window.Healthy {
			healthy := history.Window{Start: history.TimeOf(start.Add(window.From)), End: history.TimeOf(start.Add(window.To))}
			r.History.Record(history.Event{HealthyWindow: &healthy})
		}
	}
}
