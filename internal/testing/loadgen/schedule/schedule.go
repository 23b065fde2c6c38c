// Package schedule starts open-loop operations at their scheduled times. Each stream has one scheduling goroutine,
// which hands each operation to a worker. A Scheduler is safe for concurrent use.
package schedule

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// maxInFlight bounds the unfinished operations of one stream. An operation beyond it counts as failed.
	maxInFlight = 50_000
	// minSleep batches the wake-ups of a fast stream.
	minSleep = 500 * time.Microsecond
	// lagSampleInterval is the number of operations per sample of report.GeneratorLag.
	lagSampleInterval = 16
)

// Arrival is one scheduled operation.
type Arrival struct {
	Index     int // Within its stream.
	Scheduled time.Time
	Random    *rand.Rand // Determined by the seed, the share, the stream and Index.
}

// Stream is an open-loop sequence of operations: their send times do not depend on any response.
type Stream struct {
	Metric   string
	Rate     workload.Rate // Of all shares together.
	From, To time.Duration
	// IsRegular spaces the operations evenly instead of as a Poisson process.
	IsRegular bool
	Execute   func(context.Context, Arrival)
}

// Scheduler runs the streams of one load generator.
type Scheduler struct {
	Seed     uint64
	Share    population.Share
	Start    time.Time // The origin of the streams' times.
	Recorder *report.Recorder
}

// Run starts each operation of a stream at its scheduled time, and returns when all have ended. streamIndex
// separates the random sequences.
func (r Scheduler) Run(ctx context.Context, s Stream, streamIndex int) {
	peak := s.Rate.Peak()
	if peak == 0 {
		return
	}
	random := population.NewRandom(r.Seed, uint64(r.Share.Index), uint64(streamIndex))
	meanGap := float64(time.Second) * float64(r.Share.Count) / peak
	unfinished := r.Recorder.GetUnfinishedCounter(s.Metric)
	workers := workerPool{idle: make(chan Arrival), execute: func(next Arrival) {
		if next.Index%lagSampleInterval == 0 {
			r.Recorder.Record(report.GeneratorLag, next.Scheduled, time.Since(next.Scheduled), 0)
		}
		unfinished.Add(1)
		s.Execute(ctx, next)
		unfinished.Add(-1)
	}}
	defer workers.close()
	for index, offset := 0, float64(s.From); ctx.Err() == nil; {
		if !s.IsRegular {
			offset += meanGap * random.ExpFloat64()
		} else if index > 0 {
			offset += meanGap
		}
		if offset >= float64(s.To) {
			return
		}
		// Thinning a process at the peak rate gives one at the current rate.
		if random.Float64()*peak > s.Rate.At(time.Duration(offset)) {
			continue
		}
		next := Arrival{Index: index, Scheduled: r.Start.Add(time.Duration(offset)), Random: population.NewRandom(random.Uint64())}
		index++
		if delay := time.Until(next.Scheduled); delay > 0 && syncutil.Sleep(ctx, max(delay, minSleep), nil) != nil {
			return
		}
		if !workers.submit(next) {
			r.Recorder.RecordFailure(s.Metric, next.Scheduled, "too many unfinished requests")
		}
	}
}

// workerPool runs each operation at once, on an idle goroutine or a new one. Reuse saves growing a stack for each.
// One goroutine calls its methods.
type workerPool struct {
	execute func(Arrival)
	idle    chan Arrival // Unbuffered; every idle worker receives from it.
	count   int
	workers sync.WaitGroup
}

// submit returns false if maxInFlight operations are unfinished.
func (p *workerPool) submit(first Arrival) bool {
	select {
	case p.idle <- first:
		return true
	default:
	}
	if p.count == maxInFlight {
		return false
	}
	p.count++
	p.workers.Go(func() {
		p.execute(first)
		for next := range p.idle {
			p.execute(next)
		}
	})
	return true
}

// close waits for every operation.
func (p *workerPool) close() {
	close(p.idle)
	p.workers.Wait()
}
