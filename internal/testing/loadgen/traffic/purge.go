package traffic

import (
	"context"
	"math"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	purgeWriteMetric = "write_purge"
	takedownMetric   = "takedown"
	// purgeMetric is the time from the scheduled send of a deletion until its posts have left every view.
	purgeMetric = "purge"
	// purgeProbeRate is the number of purge requests per second, over all shares, that purgeMetric samples.
	purgeProbeRate = 50
)

// purge is one share's part of a purge event. Its requests go to its accounts in rotation.
type purge struct {
	*Generator
	mode          string
	accounts      []population.ID
	batchSize     int
	probeInterval int

	probing     sync.WaitGroup
	removed     atomic.Int64
	commitCount atomic.Int64
	exhausted   atomic.Bool
	commits     sync.Map // The set of acknowledged commitID values.
}

type commitID struct {
	account population.ID
	rev     ids.TID
}

// runPurge sends the deletions, and then measures how long the views need to drain their backlog.
func (g *Generator) runPurge(ctx context.Context, event workload.Event, streamIndex int) {
	p := &purge{Generator: g, mode: event.Purge.Mode, accounts: g.Population.OwnedOfClass(event.Purge.Class)}
	if len(p.accounts) == 0 || g.Population.Reused {
		g.Recorder.RecordProblem("purge: class %s needs a newly loaded account in each share", event.Purge.Class)
		return
	}
	switch p.mode {
	case workload.PurgeSingle:
		p.batchSize = 1
	case workload.PurgeTakedown:
		p.batchSize = max(1, g.Population.Account(p.accounts[0]).BulkCount(population.Post))
	default:
		p.batchSize = session.MaxOperationsPerCommit
	}
	requestRate := event.Purge.Rate / float64(p.batchSize)
	p.probeInterval = int(math.Ceil(requestRate / purgeProbeRate))
	end := event.At + event.Duration
	g.scheduler.Run(ctx, schedule.Stream{
		Metric: purgeWriteMetric, Rate: workload.ConstantRate(requestRate), From: event.At, To: end, IsRegular: true,
		Execute: p.send,
	}, streamIndex)
	if p.exhausted.Load() {
		g.Recorder.RecordProblem("purge: class %s has too few accounts or posts for %v deletes/s during %v",
			event.Purge.Class, event.Purge.Rate, event.Duration)
	}
	g.Recorder.Add("purge_records", float64(p.removed.Load()))
	if commitCount := p.commitCount.Load(); commitCount > 0 {
		// The sum over all shares is their mean.
		g.Recorder.Add("purge_records_per_commit."+p.mode, float64(p.removed.Load())/float64(commitCount)/float64(g.Population.Share.Count))
	}
	g.Recorder.Add("purge_records_per_second", float64(p.removed.Load())/max(event.Duration, time.Since(g.scheduler.Start.Add(event.At))).Seconds())
	g.measureDrain(ctx, purgeMetric, p.accounts, g.scheduler.Start.Add(end))
	p.probing.Wait()
}

// selectKeys returns the posts of one of an account's batches, or nil if it has too few.
func (p *purge) selectKeys(id population.ID, batchIndex int) []population.Key {
	count := p.Population.Account(id).BulkCount(population.Post)
	if (batchIndex+1)*p.batchSize > count {
		return nil
	}
	stride := 1
	if p.mode == workload.PurgeRandom || p.mode == workload.PurgeSingle {
		stride = findScatteringStride(count)
	}
	keys := make([]population.Key, p.batchSize)
	for index := range keys {
		keys[index] = p.Population.BulkKey(id, population.Post, (batchIndex*p.batchSize+index)*stride%count)
	}
	return keys
}

// findScatteringStride returns a number coprime to count, whose multiples modulo count are evenly scattered.
func findScatteringStride(count int) int {
	stride := int64(float64(count)/math.Phi) + 1
	for new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(int64(count))).Int64() != 1 {
		stride++
	}
	return int(stride)
}

func (p *purge) send(ctx context.Context, next schedule.Arrival) {
	id := p.accounts[next.Index%len(p.accounts)]
	keys := p.selectKeys(id, next.Index/len(p.accounts))
	if keys == nil {
		p.exhausted.Store(true)
		return
	}
	change := observation{metric: purgeMetric, scheduled: next.Scheduled, author: id}
	if p.mode == workload.PurgeTakedown {
		p.takeDown(&change, keys)
	} else {
		operations := make([]population.Operation, len(keys))
		for index, key := range keys {
			operations[index] = p.Population.Account(id).BeginDelete(key)
		}
		change.rev = p.Commit(purgeWriteMetric, next.Scheduled, id, operations...)
		change.observe = p.newRemovalObserver(change, keys)
	}
	if change.rev != 0 {
		p.removed.Add(int64(len(keys)))
		if _, isMerged := p.commits.LoadOrStore(commitID{id, change.rev}, nil); !isMerged && p.mode != workload.PurgeTakedown {
			p.commitCount.Add(1)
		}
	}
	if next.Index%p.probeInterval == 0 {
		p.probing.Go(func() { p.await(ctx, p.measureEachView(change)) })
	}
}

// measureEachView makes the observer of change also record the time of each view that shows it in time.
func (p *purge) measureEachView(change observation) observation {
	observe := change.observe
	change.observe = func(viewIndex int) time.Time {
		visibleAt := observe(viewIndex)
		if !visibleAt.IsZero() {
			p.Recorder.Record("purge_in_"+p.Network.Views[viewIndex].Name, change.scheduled, visibleAt.Sub(change.scheduled), 0)
		}
		return visibleAt
	}
	return change
}

// takeDown asks the host's administration to hide an account. A takedown has no revision to wait for, so its
// observer polls.
func (p *purge) takeDown(change *observation, keys []population.Key) {
	id := change.author
	if p.ChangeStatus(takedownMetric, change.scheduled, id, workload.StatusActive, workload.StatusTakendown) != nil {
		return
	}
	change.rev = p.Population.Account(id).Head()
	change.observe = func(viewIndex int) time.Time {
		read := p.newGetPosts(id, keys)
		defer read.Release()
		if p.Network.Views[viewIndex].Do(read); !hasNoPosts(read) {
			return time.Time{}
		}
		return read.Received
	}
}
