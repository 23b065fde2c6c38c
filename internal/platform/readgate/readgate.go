// Package readgate admits reads without a queue of its own. A read that needs only a processor waits in the kernel and
// in the Go runtime, in order of arrival. The gate samples that wait, and acts on the tenants that have used most:
//
//   - Once the wait has stood for tolerance, it refuses the excess, from the highest usage down.
//   - While reads are late, those of a heavy tenant are deferred. They resume in fair order, a few milliseconds of work
//     at a time, and each batch only after the input that arrived before it.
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
)

const (
	// tolerance is that of overload.Shedder.
	tolerance = 2 * time.Second
	// maxChargedCost keeps a pause of the process from counting as a tenant's work.
	maxChargedCost = 100 * time.Millisecond
	// heavyUsagePerProcessor is the usage of a tenant that takes about 3% of the node.
	heavyUsagePerProcessor = 24 * time.Millisecond
	// deferralDelay is the delay from which heavy tenants are deferred, and batchCost the work that resumes at a time.
	deferralDelay, batchCost = 5 * time.Millisecond, 2 * time.Millisecond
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
	// AfterPoll calls resume on another goroutine, behind the input that is ready now. At most one call is pending.
	AfterPoll(resume func())
}

// Verdict is what the caller of Enter does with a read.
type Verdict uint8

// The values of Verdict.
const (
	Run         Verdict = iota
	Defer               // Call Wait first.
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
	poller     Poller
	origin     time.Time
	heavyTotal uint32
	usages     usageSketch

	// The results of the last sample. A read is refused above cutoff, and held in heldShare of those cases.
	nextSampleAt, delay atomic.Int64
	cutoff, heldShare   atomic.Uint32 // In units of 1/rankScale.
	// isDeferring is true exactly while a call of resumeBatch is pending.
	isDeferring atomic.Bool
	_           [64]byte // Every read writes the following fields, and few write the preceding ones.
	// arrivalCounts is indexed by rank, and deferredCount is the part of them that was deferred.
	arrivalCounts [rankCount]atomic.Int32
	deferredCount atomic.Int32

	sampleMutex sync.Mutex
	shedder     overload.Shedder
	sampledAt   time.Duration
	rankWeights [rankCount]float64
	// promptCount and promptTime decay as rankWeights does. Their ratio is the rate of the reads that were not deferred.
	promptCount, promptTime float64

	deferralMutex   sync.Mutex
	deferred        scheduler.Queue[deferredRead]
	deferralShedder overload.QueueShedder
}

type deferredRead struct {
	arrival    time.Duration
	isAdmitted chan bool
}

// New returns a Gate that refuses nothing yet.
func New(poller Poller, processorCount int) *Gate {
	g := &Gate{poller: poller, origin: time.Now(), heavyTotal: uint32(time.Duration(processorCount) * heavyUsagePerProcessor / costUnit)}
	g.shedder.Tolerance, g.deferralShedder.Tolerance, g.deferralShedder.MaxShare = tolerance, tolerance, maxPromptShare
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
		if rand.Uint32N(rankScale) < g.heldShare.Load() {
			return RefuseLater
		}
		return Refuse
	}
	if isHeavy && (g.isDeferring.Load() || g.delay.Load() > int64(deferralDelay)) {
		g.deferredCount.Add(1)
		return Defer
	}
	return Run
}

// MayBeStale reports whether a read that was deferred for deferredTime has waited so long that its client may have left.
func (g *Gate) MayBeStale(deferredTime time.Duration) bool {
	return deferredTime+time.Duration(g.delay.Load()) > staleDelay
}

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
	g.promptCount = rankDecay*g.promptCount + float64(sample.ArrivalCount-int(g.deferredCount.Swap(0))) + 1e-9
	g.promptTime = rankDecay*g.promptTime + max(now-g.sampledAt, 1).Seconds()
	sample.Length = int(g.promptCount / g.promptTime * sample.Delay.Seconds()) // By Little's law.
	if g.sampledAt, g.shedder.MaxShare = now, maxPromptShare; sample.Delay > holdingDelay {
		g.shedder.MaxShare = maxRefusedShare
	}
	share := g.shedder.Observe(sample)
	g.delay.Store(int64(sample.Delay))
	g.cutoff.Store(uint32(rankScale * overload.SelectCutoff(g.rankWeights[:], share)))
	g.heldShare.Store(uint32(rankScale * getHeldShare(share)))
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
	mustRequestPoll := !g.isDeferring.Swap(true)
	g.deferralMutex.Unlock()
	if mustRequestPoll {
		g.poller.AfterPoll(g.resumeBatch)
	}
	return <-read.isAdmitted && ctx.Err() == nil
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
	hasMore := g.deferred.Len() > 0
	g.isDeferring.Store(hasMore)
	g.deferralMutex.Unlock()
	if hasMore {
		g.poller.AfterPoll(g.resumeBatch)
	}
}
