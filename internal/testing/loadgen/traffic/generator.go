// Package traffic sends a workload's measured traffic: writes, reads, freshness probes and timed events.
//
// Each stream has one scheduling goroutine, which hands each operation to a worker at its scheduled time. Every
// latency counts from that time. Run returns when all of them have ended.
package traffic

import (
	"context"
	"errors"
	"sync"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// Generator sends one share of the traffic.
type Generator struct {
	*session.Session
	sender *reading.Sender

	writeMix, readMix population.Sampler
	readers           []reader
	probes            [probeCategoryCount][]*probe
	probesByAuthor    map[population.ID]*probe
	recent            recentPosts

	scheduler schedule.Scheduler // Its Start is that of the measured window.
}

// Prepare selects the readers and the probed accounts of a loaded population, and fetches their service tokens.
func Prepare(ctx context.Context, shared *session.Session) (*Generator, error) {
	definition := shared.Workload
	g := &Generator{
		Session:  shared,
		writeMix: newMixSampler(definition.Writes.Mix, workload.WriteNames),
		readMix:  newMixSampler(definition.Reads.Mix, workload.ReadNames),
	}
	g.sender = reading.NewSender(shared, readSource{shared.Population, g})
	if len(shared.Network.Views) == 0 {
		if definition.Reads.Rate.Peak() > 0 || definition.Freshness.Rate > 0 || len(definition.Events) > 0 {
			return nil, errors.New("the network has no view, so the workload must have no reads, no events and freshness.rate 0")
		}
		return g, nil
	}
	if err := g.prepareReaders(ctx); err != nil {
		return nil, err
	}
	return g, g.prepareProbes(ctx)
}

func newMixSampler(mix workload.Mix, names []string) population.Sampler {
	return population.NewSampler(len(names), func(index int) float64 { return mix[names[index]] })
}

// Run sends the warm-up before start and the measured traffic after it.
func (g *Generator) Run(ctx context.Context, start time.Time) {
	g.scheduler = schedule.Scheduler{Seed: g.Workload.Seed, Share: g.Population.Share, Start: start, Recorder: g.Recorder}
	definition := g.Workload
	from, to := -definition.Warmup, definition.Duration
	streams := []schedule.Stream{
		{Metric: report.Write, Rate: definition.Writes.Rate, From: from, To: to, Execute: g.sendWrite},
		{Metric: report.Read, Rate: definition.Reads.Rate, From: from, To: to, Execute: g.sendRead},
		{Metric: report.Freshness, Rate: workload.ConstantRate(definition.Freshness.Rate), From: from, To: to, Execute: g.sendProbe},
	}
	var schedulers sync.WaitGroup
	for index, event := range definition.Events {
		switch {
		case event.HotPost != nil:
			streams = append(streams, g.newHotPostStreams(event)...)
		case event.Import != nil:
			schedulers.Go(func() { g.runImport(ctx, event, -1-index) })
		default:
			schedulers.Go(func() { g.runPurge(ctx, event, -1-index) })
		}
	}
	for index, stream := range streams {
		schedulers.Go(func() { g.scheduler.Run(ctx, stream, index) })
	}
	schedulers.Wait()
}
