package traffic

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/transport"
	"mumble.social/mumble/internal/loadgen/workload"
)

const (
	// maxInFlight bounds the unfinished operations of one stream. An operation beyond it counts as failed.
	maxInFlight = 50_000
	// minSleep batches the wake-ups of a fast stream.
	minSleep = 500 * time.Microsecond
	// lagMetric is the delay between the scheduled and the actual start of a sample of operations. It is part of
	// every reported latency, and shows whether the load generator kept up.
	lagMetric         = "generator_lag"
	lagSampleInterval = 16
)

// arrival is one scheduled operation.
type arrival struct {
	index     int // Within its stream.
	scheduled time.Time
	random    *rand.Rand // Determined by the seed, the share, the stream and index.
}

// stream is an open-loop sequence of operations: their send times do not depend on any response.
type stream struct {
	metric   string
	rate     workload.Rate // Of all shares together.
	from, to time.Duration
	// regular spaces the operations evenly instead of as a Poisson process.
	regular bool
	execute func(context.Context, arrival)
}

// run starts each operation of a stream at its scheduled time, and returns when all have ended. streamIndex
// separates the random sequences.
func (g *Generator) run(ctx context.Context, s stream, streamIndex int) {
	share := g.Population.Share
	peak := s.rate.Peak()
	if peak == 0 {
		return
	}
	random := population.NewRandom(g.Workload.Seed, uint64(share.Index), uint64(streamIndex))
	meanGap := float64(time.Second) * float64(share.Count) / peak
	workers := workerPool{idle: make(chan arrival), execute: func(next arrival) {
		if next.index%lagSampleInterval == 0 {
			g.Recorder.Record(lagMetric, next.scheduled, time.Since(next.scheduled), 0)
		}
		s.execute(ctx, next)
	}}
	defer workers.close()
	for index, offset := 0, float64(s.from); ctx.Err() == nil; {
		if !s.regular {
			offset += meanGap * random.ExpFloat64()
		} else if index > 0 {
			offset += meanGap
		}
		if offset >= float64(s.to) {
			return
		}
		// Thinning a process at the peak rate gives one at the current rate.
		if random.Float64()*peak > s.rate.At(time.Duration(offset)) {
			continue
		}
		next := arrival{index: index, scheduled: g.start.Add(time.Duration(offset)), random: population.NewRandom(random.Uint64())}
		index++
		if delay := time.Until(next.scheduled); delay > 0 && !transport.Sleep(ctx, max(delay, minSleep)) {
			return
		}
		if !workers.submit(next) {
			g.Recorder.RecordFailure(s.metric, next.scheduled, "too many unfinished requests")
		}
	}
}

// workerPool runs each operation at once, on an idle goroutine or a new one. Reuse saves growing a stack for each.
// One goroutine calls its methods.
type workerPool struct {
	execute func(arrival)
	idle    chan arrival // Unbuffered; every idle worker receives from it.
	count   int
	workers sync.WaitGroup
}

// submit returns false if maxInFlight operations are unfinished.
func (p *workerPool) submit(first arrival) bool {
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
