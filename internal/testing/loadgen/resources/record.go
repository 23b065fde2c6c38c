package resources

import (
	"context"
	"maps"
	"sync"
	"time"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/session"
)

// RecordUsage records the usage of each role from start to end, and in each window of the workload.
func (m *Monitor) RecordUsage(ctx context.Context, shared *session.Session, start, end time.Time) {
	var windows sync.WaitGroup
	defer windows.Wait()
	for _, window := range shared.Workload.Windows {
		windows.Go(func() {
			usages := m.MeasureUsage(ctx, start.Add(window.From), start.Add(window.To))
			shared.Recorder.Update(func(result *report.Report) { result.WindowResources[window.Name] = usages })
		})
	}
	usages := m.MeasureUsage(ctx, start, end)
	shared.Recorder.Update(func(result *report.Report) { maps.Copy(result.Resources, usages) })
}

// RecordCounters records what each node counted from the start of the measured window until convergence.
func (m *Monitor) RecordCounters(ctx context.Context, shared *session.Session) {
	for _, node := range m.Scrape(ctx) {
		maps.DeleteFunc(node.Counters, func(_ string, increase float64) bool { return increase == 0 })
		shared.History.Record(history.Event{Counters: &history.Counters{Time: history.Now(), Node: node.Name, Values: node.Counters}})
		shared.Recorder.Update(func(result *report.Report) {
			for name, increase := range node.Counters {
				result.Counters[node.Role+"."+name] += increase
			}
		})
	}
}

// RecordOwnUsage records what this process consumes from start to end.
func RecordOwnUsage(ctx context.Context, shared *session.Session, start, end time.Time) {
	usage := MeasureOwnUsage(ctx, start, end)
	shared.Recorder.Update(func(result *report.Report) { result.Resources[report.GeneratorRole] = usage })
}
