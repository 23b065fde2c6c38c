package readgate

import (
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

// In a view of one process, the scheduler limits commits to their share while input is late. Reads take no turns, so they would get
// all the rest, and every step of a commit would wait behind all of them. So they are limited then too: those beyond a guaranteed
// rate wait outside the runtime's queue, and get the time that no other work needs. See journal/decisions/reads-beside-an-indexer.md.
const (
	// pacingDelay is the delay from which reads are limited to the guaranteed rate.
	pacingDelay = scheduler.MaxPollDelay
	// The guaranteed rate approaches rateHeadroom times the recent one, so that no other work takes from reads what they had.
	rateHeadroom, readRateWindow = 1.3, 3 * time.Second
	// While reads are paced, it follows their present rate instead, unless commits have been behind within cautionWindow.
	// Otherwise a compaction would delay a rise of the reads for seconds.
	cautionWindow = 5 * time.Second
	// burstWindow is the time for which unused admissions are kept, because late input arrives in bursts.
	burstWindow = 100 * time.Millisecond
	// batchPerProcessor is the number of reads that resume after each poll, even without a guaranteed rate. While commits are behind, it is one.
	batchPerProcessor = 8
	// maxUrgentShare is the part of the reads up to which urgent ones are not paced. Any client can make its reads urgent.
	maxUrgentShare = 0.25

	// Commits are behind if over maxBacklogCount have accumulated while the backlog was being served. After a break of
	// backlogStallTime the cause is an outage, and that backlog takes nothing from reads.
	maxBacklogCount, backlogStallTime = 128, 500 * time.Millisecond
	// Commits that are behind lower the guaranteed rate within yieldWindow, down to minBaselineShare of the reads' baseline.
	yieldWindow, minBaselineShare = time.Second, 0.25
	// They do not if they are the excess: if their rate has grown by growthFactor and that of the reads has not. A burst shows against
	// the rates of usualWindow, and a lasting flood against those of baselineWindow, which stand still while commits are behind.
	growthFactor                              = 1.25
	recentWindow, usualWindow, baselineWindow = 500 * time.Millisecond, 10 * time.Second, 30 * time.Second
	// minCommitRate is that of an indexer which needs no protection.
	minCommitRate = 1
)

// pacer derives the guaranteed rate of reads from samples. It is deterministic, and not safe for concurrent use.
type pacer struct {
	// servedBaselineRate is baseline.readRate without the refused reads. All rates are per second.
	guaranteedRate, servedBaselineRate float64
	recent, usual, baseline            loadRates

	load scheduler.IndexerLoad // At the previous sample.
	// stalledTime is the time since a commit left the backlog, and excusedCount the part of the backlog that accumulated in a stall.
	stalledTime  time.Duration
	excusedCount int64
	isBehind     bool
	// areReadsYielding means that commits are behind and are not the excess.
	areReadsYielding bool
	// cautionTime is what remains of cautionWindow.
	cautionTime time.Duration
}

// approachRate returns the mean of a rate over about window, after count further events in elapsed.
func approachRate(rate, count float64, elapsed, window time.Duration) float64 {
	return (rate*window.Seconds() + count + 1e-9) / (window + elapsed).Seconds() // The addend prevents slow denormal numbers.
}

// loadRates has the arriving reads and the accepted commits of a second.
type loadRates struct{ readRate, commitRate float64 }

func (r *loadRates) addCounts(readCount, commitCount float64, elapsed, window time.Duration) {
	*r = loadRates{approachRate(r.readRate, readCount, elapsed, window), approachRate(r.commitRate, commitCount, elapsed, window)}
}

func (r loadRates) haveOnlyCommitsGrown(earlier loadRates) bool {
	return r.commitRate >= growthFactor*earlier.commitRate && r.readRate < growthFactor*earlier.readRate
}

// observeSample takes the numbers of reads that arrived and that started in elapsed, and reports whether reads are limited until the next sample.
func (p *pacer) observeSample(elapsed, delay time.Duration, arrivalCount, startedCount int, load scheduler.IndexerLoad) (isPacing bool) {
	readCount, commitCount := float64(arrivalCount), float64(load.CommitCount-p.load.CommitCount)
	p.recent.addCounts(readCount, commitCount, elapsed, recentWindow)
	p.usual.addCounts(readCount, commitCount, elapsed, usualWindow)
	p.isBehind = p.observeBacklog(elapsed, load)
	p.areReadsYielding = p.isBehind && !p.recent.haveOnlyCommitsGrown(p.usual) && !p.recent.haveOnlyCommitsGrown(p.baseline)
	switch {
	case !p.isBehind:
		p.guaranteedRate = approachRate(p.guaranteedRate, rateHeadroom*float64(startedCount), elapsed, readRateWindow)
		p.servedBaselineRate = approachRate(p.servedBaselineRate, float64(startedCount), elapsed, baselineWindow)
		p.baseline.addCounts(readCount, commitCount, elapsed, baselineWindow)
	case !p.areReadsYielding:
		// This undoes what a brief rise of the reads has taken.
		p.guaranteedRate = max(p.guaranteedRate, approachRate(p.guaranteedRate, rateHeadroom*p.servedBaselineRate*elapsed.Seconds(), elapsed, yieldWindow))
	case p.guaranteedRate > minBaselineShare*p.servedBaselineRate:
		p.guaranteedRate = approachRate(p.guaranteedRate, 0, min(elapsed, burstWindow), yieldWindow)
	}
	if p.cautionTime = max(p.cautionTime-elapsed, 0); p.isBehind {
		p.cautionTime = cautionWindow
	}
	return p.isBehind || delay > pacingDelay && p.usual.commitRate > minCommitRate
}

// observeWaitingReads takes the rate at which reads start while others are paced.
func (p *pacer) observeWaitingReads(startedRate float64) {
	if p.cautionTime == 0 {
		p.guaranteedRate = max(p.guaranteedRate, rateHeadroom*startedRate)
	}
}

func (p *pacer) observeBacklog(elapsed time.Duration, load scheduler.IndexerLoad) (isBehind bool) {
	if p.stalledTime += elapsed; p.stalledTime > backlogStallTime || load.BacklogCount < p.excusedCount {
		p.excusedCount = load.BacklogCount
	}
	if load.StartedCount != p.load.StartedCount {
		p.stalledTime = 0
	}
	p.load = load
	return load.BacklogCount-p.excusedCount > maxBacklogCount
}

// updatePacing is called by takeSample.
func (g *Gate) updatePacing(elapsed, delay time.Duration, arrivalCount, startedCount int, load scheduler.IndexerLoad) {
	g.isPacing.Store(g.pacer.observeSample(elapsed, delay, arrivalCount, startedCount, load))
	if g.areCommitsBehind.Store(g.pacer.isBehind); g.pacedCount.Load() > 0 {
		g.pacer.observeWaitingReads(g.startedCount / g.promptTime)
	}
	if g.pacer.areReadsYielding {
		g.poller.PrioritizeCommits()
	}
	g.pacesUrgentReads.Store(g.rankWeights[0] > maxUrgentShare*g.promptCount)
	g.allowanceFraction += g.pacer.guaranteedRate * min(elapsed, burstWindow).Seconds()
	addedCount := int32(g.allowanceFraction)
	g.allowanceFraction -= float64(addedCount)
	// A concurrent decrement can be lost, which admits one more read.
	g.allowance.Store(min(max(g.allowance.Load(), 0)+addedCount, int32(g.pacer.guaranteedRate*burstWindow.Seconds())+1))
}

// mustPace keeps the order of arrival: only an urgent read passes one that waits.
func (g *Gate) mustPace(isUrgent bool) bool {
	if isUrgent && !g.pacesUrgentReads.Load() {
		return false
	}
	return g.pacedCount.Load() > 0 || g.isPacing.Load() && g.allowance.Add(-1) < 0
}

// WaitForPace blocks a read after Pace. It needs no timeout, because every poll resumes some, and Enter refuses the excess.
func (g *Gate) WaitForPace() {
	resumed := make(chan struct{})
	g.deferralMutex.Lock()
	g.paced.Push(resumed)
	g.pacedCount.Add(1)
	g.unlockAndRequestPoll()
	<-resumed
}

// resumePaced requires deferralMutex.
func (g *Gate) resumePaced() {
	if g.paced.Len() == 0 {
		return
	}
	count := g.processorCount
	if !g.areCommitsBehind.Load() {
		count *= batchPerProcessor
	}
	count = min(g.paced.Len(), max(int(g.allowance.Load()), count))
	g.allowance.Add(-int32(count))
	g.pacedCount.Add(-int32(count))
	g.resumedCount.Add(int32(count))
	for range count {
		close(g.paced.Pop())
	}
}
