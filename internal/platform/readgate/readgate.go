// Package readgate admits reads, usually without a queue of its own. A read that needs only a processor waits in the kernel and
// in the Go runtime, in order of arrival. The gate samples that wait, and acts on the tenants that have used most:
//
//   - Once the wait has stood for tolerance, it refuses the excess, from the highest usage down.
//   - While reads are late, those of a heavy tenant are deferred. They resume in fair order, a few milliseconds of work
//     at a time, and each batch only after the input that arrived before it.
//   - While reads are late beside an indexer, those beyond a guaranteed rate are paced: they yield to all other work.
//
// Every other read costs a few atomic operations. A Gate is safe for concurrent use. See journal/decisions/admission-without-a-queue.md.
package readgate

import (
	"context"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/overload"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// tolerance and recurrenceWindow are those of overload.Shedder.
	tolerance, recurrenceWindow = 2 * time.Second, 5 * time.Second
	// maxChargedCost keeps a pause of the process from counting as a tenant's work.
	maxChargedCost = 100 * time.Millisecond
	// heavyUsagePerProcessor is the usage of a tenant that takes about 3% of the node.
	heavyUsagePerProcessor = 24 * time.Millisecond
	// deferralDelay is the delay from which heavy tenants are deferred, and batchCost the work that resumes at a time.
	deferralDelay, batchCost = 5 * time.Millisecond, 2 * time.Millisecond
	// targetDelay is that of overload.Shedder. It exceeds the delay that saturated processors cause by themselves.
	targetDelay = 30 * time.Millisecond
	// staleDelay is the delay after which a client may have left.
	staleDelay = 50 * time.Millisecond

	// Rank 0 is that of urgent reads, and each further one doubles the usage.
	rankCount = 34
	rankScale = 1 << 16 // Of a cutoff.
	// rankDecay gives the weights of the ranks a memory of about ten samples.
	rankDecay = 0.9

	// A refusal costs about a fifth of an answer, so at most three per answer are sent at once. If the delay still exceeds
	// holdingDelay, further ones are held, which takes the connections of clients that retry at once out of the queue.
	maxPromptShare, maxRefusedShare = 0.75, 0.95
	holdingDelay                    = 100 * time.Millisecond
	// HoldTime is how long the caller waits before it sends the refusal of RefuseLater.
	HoldTime = scheduler.RequestTimeout
)

// Poller measures the runtime's queue. *scheduler.Scheduler implements it.
type Poller interface {
	// MeasureReadDelay returns how long a request has recently waited until its goroutine ran.
	MeasureReadDelay() time.Duration
	// GetIndexerLoad describes the indexer that shares the processors.
	GetIndexerLoad() scheduler.IndexerLoad
	// PrioritizeCommits lets that indexer exceed its share of the processors for longer than a sample.
	PrioritizeCommits()
	// AfterPoll calls resume on another goroutine, behind the input that is ready now. At most one call is pending.
	AfterPoll(resume func())
}

// Verdict is what the caller of Enter does with a read.
type Verdict uint8

// The values of Verdict.
const (
	Run         Verdict = iota
	Defer               // Call Wait first.
	Pace                // Call WaitForPace first.
	Refuse              // Send a refusal.
	RefuseLater         // Send a refusal after HoldTime.
)

// Tenant is the hash of whoever is charged for a read.
type Tenant uint64

var tenantSeed = maphash.MakeSeed()

// HashTenant returns the Tenant of name, such as a DID or an address. part, which may be empty, divides it.
func HashTenant(name, part string) Tenant {
	return Tenant(maphash.Comparable(tenantSeed, [2]string{name, part}))
}

// Gate admits the reads of one node.
type Gate struct {
	poller         Poller
	origin         time.Time
	heavyTotal     uint32
	processorCount int
	usages         usageSketch

	// The results of the last sample. A read is refused above cutoff, and held in heldShare of those cases.
	nextSampleAt, delay atomic.Int64
	cutoff, heldShare   atomic.Uint32 // In units of 1/rankScale.
	// isDeferring is true exactly while deferred has a read.
	isDeferring atomic.Bool
	// isPacing and areCommitsBehind are results of pacer.
	isPacing, areCommitsBehind atomic.Bool
	// pacesUrgentReads means that those are over maxUrgentShare of the arrivals.
	pacesUrgentReads atomic.Bool
	// pacedCount is the length of paced.
	pacedCount atomic.Int32
	_          [64]byte // Every read writes the following fields, and few write the preceding ones.
	// arrivalCounts is indexed by rank, and deferredCount is the part of them that was deferred.
	arrivalCounts [rankCount]atomic.Int32
	deferredCount atomic.Int32
	// fillingCount is the number of admitted reads that wait for a fill.
	fillingCount atomic.Int32
	// allowance is the number of reads that may still start at the guaranteed rate.
	allowance atomic.Int32
	// withheldCount is the number of arrivals since the last sample that were refused or paced, and resumedCount that of the reads that left paced.
	withheldCount, resumedCount atomic.Int32

	sampleMutex sync.Mutex
	shedder     overload.Shedder
	sampledAt   time.Duration
	rankWeights [rankCount]float64
	// promptCount and promptTime decay as rankWeights does. Their ratio is the rate of the reads that were not deferred.
	promptCount, promptTime float64
	// startedCount is the same for the reads that started.
	startedCount      float64
	pacer             pacer
	allowanceFraction float64

	deferralMutex   sync.Mutex
	deferred        scheduler.Queue[deferredRead]
	deferralShedder overload.QueueShedder
	paced           syncutil.Queue[chan struct{}]
	// isPollPending is true exactly while a call of resumeBatch is pending.
	isPollPending bool
}

type deferredRead struct {
	arrival    time.Duration
	isAdmitted chan bool
}

// New returns a Gate that refuses nothing yet.
func New(poller Poller, processorCount int) *Gate {
	g := &Gate{poller: poller, origin: time.Now(), heavyTotal: uint32(time.Duration(processorCount) * heavyUsagePerProcessor / costUnit)}
	g.shedder.Tolerance, g.deferralShedder.Tolerance, g.deferralShedder.MaxShare = tolerance, tolerance, maxPromptShare
	g.shedder.TargetDelay, g.shedder.RecurrenceWindow, g.processorCount = targetDelay, recurrenceWindow, processorCount
	g.cutoff.Store(rankCount * rankScale)
	return g
}

// GetTime returns the argument of the other methods.
func (g *Gate) GetTime() time.Duration { return time.Since(g.origin) }

// Enter decides about a read before any work is done for it. An urgent read of a tenant that is not heavy is refused last.
func (g *Gate) Enter(now time.Duration, tenant Tenant, isUrgent bool) Verdict {
	if due := g.nextSampleAt.Load(); int64(now) >= due && g.nextSampleAt.CompareAndSwap(due, int64(now+overload.SampleInterval)) {
		g.takeSample(now)
	}
	total := g.usages.estimateUsage(uint64(tenant), now).total
	rank, isHeavy := uint32(1+bits.Len32(total)), total >= g.heavyTotal
	if isUrgent && !isHeavy {
		rank = 0
	}
	g.arrivalCounts[rank].Add(1)
	if cutoff := g.cutoff.Load(); (rank+1)*rankScale > cutoff && rank*rankScale+rand.Uint32N(rankScale) >= cutoff {
		if g.withheldCount.Add(1); rand.Uint32N(rankScale) < g.heldShare.Load() {
			return RefuseLater
		}
		return Refuse
	}
	if isHeavy && (g.isDeferring.Load() || g.delay.Load() > int64(deferralDelay)) {
		g.deferredCount.Add(1)
		return Defer
	}
	if g.mustPace(rank == 0) {
		g.withheldCount.Add(1)
		return Pace
	}
	return Run
}

// MayBeStale reports whether a read that was deferred for deferredTime has waited so long that its client may have left.
func (g *Gate) MayBeStale(deferredTime time.Duration) bool {
	return deferredTime+time.Duration(g.delay.Load()) > staleDelay
}

// AddFillingReads takes 1 when a read starts to wait for a fill of a few cells, and -1 when that ends.
func (g *Gate) AddFillingReads(count int32) { g.fillingCount.Add(count) }

// Charge records the processor time of a read.
func (g *Gate) Charge(now time.Duration, tenant Tenant, cost time.Duration) {
	g.usages.charge(uint64(tenant), now, cost)
}

func (g *Gate) takeSample(now time.Duration) {
	if !g.sampleMutex.TryLock() {
		return
	}
	defer g.sampleMutex.Unlock()
	sample := overload.Sample{Time: now, Delay: g.poller.MeasureReadDelay()}
	for rank := range g.arrivalCounts {
		var count int32
		if g.arrivalCounts[rank].Load() != 0 {
			count = g.arrivalCounts[rank].Swap(0)
		}
		sample.ArrivalCount += int(count)
		g.rankWeights[rank] = rankDecay*g.rankWeights[rank] + float64(count) + 1e-9 // The addend prevents slow denormal numbers.
	}
	elapsed, load := max(now-g.sampledAt, 1), g.poller.GetIndexerLoad()
	promptCount := sample.ArrivalCount - int(g.deferredCount.Swap(0))
	startedCount := max(promptCount-int(g.withheldCount.Swap(0))+int(g.resumedCount.Swap(0)), 0)
	g.promptCount = rankDecay*g.promptCount + float64(promptCount) + 1e-9
	g.startedCount = rankDecay*g.startedCount + float64(startedCount) + 1e-9
	g.promptTime = rankDecay*g.promptTime + elapsed.Seconds()
	sample.Length = int(g.promptCount / g.promptTime * sample.Delay.Seconds()) // By Little's law.
	g.delay.Store(int64(sample.Delay))
	g.updatePacing(elapsed, sample.Delay, promptCount, startedCount, load)
	g.addAdmittedReads(&sample, load)
	if g.sampledAt, g.shedder.MaxShare = now, maxPromptShare; sample.Delay > holdingDelay {
		g.shedder.MaxShare = maxRefusedShare
	}
	share := g.shedder.Observe(sample)
	g.cutoff.Store(uint32(rankScale * overload.SelectCutoff(g.rankWeights[:], share)))
	g.heldShare.Store(uint32(rankScale * getHeldShare(share)))
}

// addAdmittedReads adds those that wait for a processor outside the runtime's queue. They can hold all connections of a pool
// while that queue stays short. Reads that wait only for a disk or another node do not count: refusing others would not help them.
func (g *Gate) addAdmittedReads(sample *overload.Sample, load scheduler.IndexerLoad) {
	waitingCount := int(g.pacedCount.Load())
	if load.HasLateFills {
		waitingCount += int(g.fillingCount.Load())
	}
	if sample.Length += waitingCount; waitingCount > overload.LongLength { // The delay of a few says nothing about the others.
		sample.Delay = max(sample.Delay, time.Duration(float64(waitingCount)/max(g.startedCount, 1)*g.promptTime*float64(time.Second)))
	}
}

// getHeldShare returns the part of the refusals that exceeds the ratio of maxPromptShare to the answers.
func getHeldShare(refusedShare float64) float64 {
	if refusedShare <= maxPromptShare {
		return 0
	}
	return 1 - (1-refusedShare)*maxPromptShare/(1-maxPromptShare)/refusedShare
}

// Wait blocks a read after Defer, and reports whether it may run. key orders it among the others.
func (g *Gate) Wait(ctx context.Context, tenant Tenant, key scheduler.Key) bool {
	now := g.GetTime()
	g.deferralMutex.Lock()
	if queueLength, isLong := g.deferred.CompareTenant(key); g.deferralShedder.RefusesArrival(now, queueLength, isLong) {
		g.deferralMutex.Unlock()
		return false
	}
	read := deferredRead{now, make(chan bool, 1)}
	g.deferred.Push(key, read, int64(time.Duration(1+int(g.usages.estimateUsage(uint64(tenant), now).meanCost))*costUnit))
	g.unlockAndRequestPoll()
	return <-read.isAdmitted && ctx.Err() == nil
}

// unlockAndRequestPoll releases deferralMutex, and ensures a call of resumeBatch if any read waits for one.
func (g *Gate) unlockAndRequestPoll() {
	g.isDeferring.Store(g.deferred.Len() > 0)
	mustRequestPoll := !g.isPollPending && g.deferred.Len()+g.paced.Len() > 0
	g.isPollPending = g.isPollPending || mustRequestPoll
	g.deferralMutex.Unlock()
	if mustRequestPoll {
		g.poller.AfterPoll(g.resumeBatch)
	}
}

// resumeBatch also refuses the reads that have waited for scheduler.RequestTimeout, as it reaches them.
func (g *Gate) resumeBatch() {
	now := g.GetTime()
	g.deferralMutex.Lock()
	for cost := int64(0); cost < int64(batchCost) && g.deferred.Len() > 0; {
		entry := g.deferred.Pop()
		waitTime := now - entry.Value.arrival
		g.deferralShedder.RecordWait(waitTime)
		if entry.Value.isAdmitted <- waitTime < scheduler.RequestTimeout; waitTime < scheduler.RequestTimeout {
			cost += entry.Cost
		} else {
			g.deferred.Charge(entry.Key, -entry.Cost)
		}
	}
	g.resumePaced()
	g.isPollPending = false
	g.unlockAndRequestPoll()
}
