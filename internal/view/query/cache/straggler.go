package cache

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A straggler is a partition whose fills are much slower than those of most others, as when its disk stalls or its machine
// is overcommitted. Most cells ask every partition about a list that few of them have. Until the node has its filter, a straggler answers those
// from memory, in calls that do not wait for its store. And the reads that do need its store cannot take all turns from the other reads.

const (
	// A straggler's delay exceeds both minStragglerDelay and stragglerFactor times the median.
	minStragglerDelay = clockTime(20 * time.Millisecond)
	stragglerFactor   = 4
	// Once the calls of a straggler have exceeded maxStragglerDelay for as long, its flights are limited, so that its reads do
	// not fill the connection pools of clients. The limit halves in that time while they do, and otherwise doubles.
	maxStragglerDelay = clockTime(time.Second)
	// continuationFactor times that limit applies to the later rounds of reads.
	continuationFactor = 2
	minFlightLimit     = 64
	// stalledReadFactor times Config.MaxReadsForStraggler reads may wait without a turn. That covers the time until a straggler isPersistent.
	stalledReadFactor = 4
)

var errStraggler = errors.New("too many reads are waiting for it")

// delayMeter estimates how long the next flight of a queue takes. Its atomic fields are for concurrent use, where a lost
// update is harmless. The others belong to markStragglers.
type delayMeter struct {
	// meanDuration weights each recent call by its flights, because small calls pass between the large ones. totalWeight is their sum.
	meanDuration, totalWeight atomic.Int64
	// flightCount includes those that are being loaded. flightLimit is zero unless it is limited.
	flightCount, flightLimit atomic.Int64
	// progressTime is when a call last ended, or the first began. It is zero while there is none.
	progressTime atomic.Int64
	// isPersistent means that it has been a straggler for maxStragglerDelay. A shorter stall only delays reads.
	isStraggler, isPersistent atomic.Bool

	exactLimit float64
	// normalTime is when the partition last was no straggler, and promptTime when it last had no excessive delay.
	updateTime, normalTime, promptTime clockTime
}

func (m *delayMeter) recordStart() { m.progressTime.Store(int64(readClock())) }

func (m *delayMeter) recordIdle() { m.progressTime.Store(0) }

func (m *delayMeter) recordCall(start clockTime, flightCount int) {
	const decayDivisor, weightPerFlight = 8, 64
	end, weight := readClock(), int64(flightCount)*weightPerFlight
	totalWeight := m.totalWeight.Load()*(decayDivisor-1)/decayDivisor + weight
	m.totalWeight.Store(totalWeight)
	m.flightCount.Add(-int64(flightCount))
	m.meanDuration.Add((int64(end-start) - m.meanDuration.Load()) * weight / totalWeight)
	m.progressTime.Store(int64(end))
}

func (m *delayMeter) estimateDelay(now clockTime) clockTime {
	if progressTime := m.progressTime.Load(); progressTime != 0 {
		return max(clockTime(m.meanDuration.Load()), now-clockTime(progressTime))
	}
	return clockTime(m.meanDuration.Load())
}

func (m *delayMeter) updateLimit(now clockTime, isStraggler bool) {
	factor := math.Exp2(float64(min(now-m.updateTime, maxStragglerDelay)) / float64(maxStragglerDelay))
	m.updateTime = now
	switch {
	case !isStraggler:
		m.exactLimit, m.normalTime, m.promptTime = 0, now, now
	case clockTime(m.meanDuration.Load()) <= maxStragglerDelay:
		m.exactLimit, m.promptTime = min(m.exactLimit*factor, math.MaxInt32), now
	case m.exactLimit > 0 || now-m.promptTime > maxStragglerDelay:
		m.exactLimit = max(min(cmp.Or(m.exactLimit/factor, math.MaxInt32), float64(m.flightCount.Load())), minFlightLimit)
	}
	m.isStraggler.Store(isStraggler)
	m.isPersistent.Store(now-m.normalTime > maxStragglerDelay)
	m.flightLimit.Store(int64(m.exactLimit))
}

// markStragglers does nothing in a loader that waits for whole batches.
func (l *loader) markStragglers() {
	if l.maxCallers == 1 || l.isBulk || len(l.storeQueues) < 2 {
		return
	}
	now, delays := readClock(), make([]clockTime, len(l.storeQueues))
	for index := range delays {
		delays[index] = l.storeQueues[index].delay.estimateDelay(now)
	}
	median, stragglerCount := slices.Sorted(slices.Values(delays))[(len(delays)-1)/2], 0
	for index, delay := range delays {
		isStraggler := delay > max(minStragglerDelay, stragglerFactor*median)
		if l.storeQueues[index].delay.updateLimit(now, isStraggler); isStraggler {
			stragglerCount++
		}
	}
	l.instance.hasStraggler.Store(stragglerCount > 0)
	l.instance.cache.metrics.stragglers.Set(float64(stragglerCount))
}

// divertToMemory queues the flights that a straggler may be able to load without its store, and returns the others.
func (l *loader) divertToMemory(ctx context.Context, partitionIndex int, flights []*flight) (others []*flight) {
	var diverted []*flight
	for _, queued := range flights {
		if queued.mayUseMemory(partitionIndex) {
			diverted = append(diverted, queued)
		} else {
			others = append(others, queued)
		}
	}
	l.enqueueFlights(ctx, &l.memoryQueues[partitionIndex], diverted)
	return others
}

// mayUseMemory reports whether the flight asks a partition only about a list that it may not have.
func (f *flight) mayUseMemory(partitionIndex int) bool {
	return int(f.owner) != partitionIndex && f.selectQueries(partitionIndex)[0].ReadsList()
}

// enqueueDeferred takes the flights that a straggler could not answer from memory.
func (l *loader) enqueueDeferred(ctx context.Context, queue *callQueue, flights []*flight) {
	var answered []*flight
	l.enqueueFlights(ctx, queue, slices.DeleteFunc(flights, func(deferred *flight) bool {
		isRefused := l.hasExcessiveBacklog(queue, deferred.isContinuation)
		if isRefused && deferred.refuseShare(l.instance.feeds[queue.partitionIndex].wrapError(errStraggler)) {
			answered = append(answered, deferred)
		}
		return isRefused
	}))
	l.reportAnswered(answered)
}

// hasExcessiveBacklog reports whether queue must not take more flights. New reads are refused first, because
// the refusal of a continuation wastes its earlier rounds.
func (l *loader) hasExcessiveBacklog(queue *callQueue, isContinuation bool) bool {
	if !queue.delay.isPersistent.Load() {
		return false
	}
	c := l.instance.cache
	readLimit, flightLimit := int64(c.config.MaxReadsForStraggler), queue.delay.flightLimit.Load()
	if isContinuation {
		readLimit, flightLimit = 0, continuationFactor*flightLimit
	}
	return readLimit > 0 && c.fillingReadCount.Load() > readLimit || flightLimit > 0 && queue.delay.flightCount.Load() >= flightLimit
}

// TurnHolder is an Assembler whose PrepareToWait takes one of a limited number of turns.
type TurnHolder interface {
	// ReleaseTurn is called during a wait. The read then continues without a turn.
	ReleaseTurn()
}

// newStallHandler returns nil unless so many reads wait that those of a straggler could take the turns of the others.
// It adds the read to stalledReadCount, and sets isStalled, if it releases the turn.
func (c *Cache) newStallHandler(assembler Assembler, isStalled *bool) func() {
	readLimit := int64(c.config.MaxReadsForStraggler)
	holder, hasTurn := assembler.(TurnHolder)
	if !hasTurn || *isStalled || readLimit == 0 || c.fillingReadCount.Load() <= readLimit {
		return nil
	}
	return func() {
		if *isStalled = c.stalledReadCount.Add(1) <= stalledReadFactor*readLimit; *isStalled {
			holder.ReleaseTurn()
		} else {
			c.stalledReadCount.Add(-1)
		}
	}
}
