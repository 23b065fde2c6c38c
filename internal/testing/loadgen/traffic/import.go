package traffic

import (
	"context"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const importWriteMetric = "write_import"

// runImport lets accounts write posts in the largest commits, as a tool that imports an archive does, and then
// measures how long the views need to drain their backlog.
func (g *Generator) runImport(ctx context.Context, event workload.Event, streamIndex int) {
	accounts := g.Population.OwnedOfClass(event.Import.Class)
	if len(accounts) == 0 {
		g.Recorder.RecordProblem("import: class %s needs an account in each share", event.Import.Class)
		return
	}
	sendCommit := func(_ context.Context, next schedule.Arrival) {
		id := accounts[next.Index%len(accounts)]
		operations := make([]population.Operation, session.MaxOperationsPerCommit)
		for index := range operations {
			operations[index] = g.Population.Account(id).BeginCreate(population.Post, population.Subject{})
		}
		if g.Commit(importWriteMetric, next.Scheduled, id, operations...) != 0 {
			g.Recorder.Add("import_records", float64(len(operations)))
		}
	}
	end := event.At + event.Duration
	g.scheduler.Run(ctx, schedule.Stream{
		Metric: importWriteMetric, Rate: workload.ConstantRate(event.Import.Rate / session.MaxOperationsPerCommit),
		From: event.At, To: end, IsRegular: true, Execute: sendCommit,
	}, streamIndex)
	g.measureDrain(ctx, "import", accounts, g.scheduler.Start.Add(end))
}

// measureDrain measures the time from the end of an event until the views have the heads of its accounts.
func (g *Generator) measureDrain(ctx context.Context, eventName string, accounts []population.ID, end time.Time) {
	ctx, cancel := context.WithTimeout(ctx, g.Workload.Checks.ConvergenceTimeout)
	defer cancel()
	if err := g.WaitForHeadsUnderLoad(ctx, accounts); err != nil {
		g.Recorder.RecordProblem("%s: the views did not drain: %v", eventName, err)
		return
	}
	g.Recorder.Raise(eventName+"_drain_ms", report.Milliseconds(time.Since(end)))
}
