package reposync

import (
	"context"
	"math"
	"slices"
	"time"
)

const (
	// backlogTimeout is how long a backlog is presumed to last after the last evidence of it.
	backlogTimeout = 4 * time.Second
	// minLagDecrease is how much a source must gain on real time within backlogTimeout.
	minLagDecrease = 250 * time.Millisecond
	ageSampleSize  = 32
)

// backlogState says whether a source is behind because of this node: it was down, or it cannot process
// the stream as fast as it arrives. Only local observations start a backlog, and only verified commits
// that gain on real time extend it, so a source cannot feign one. Engine.mu guards it.
type backlogState struct {
	until     time.Time
	lowestLag time.Duration // Since the last local evidence.

	// Observations since the last sample.
	ages          [ageSampleSize]time.Duration // Of the latest commits applied from the source.
	appliedCount  int
	rejectedCount int
	isUnderLoad   bool // Inputs accumulated in memory, or the reader waited for the verifiers.
}

func (b *backlogState) isActive(now time.Time) bool { return now.Before(b.until) }

func (b *backlogState) begin(now time.Time) {
	b.until, b.lowestLag = now.Add(backlogTimeout), math.MaxInt64
}

func (b *backlogState) end() { b.until = time.Time{} }

func (b *backlogState) noteApplied(age time.Duration) {
	b.ages[b.appliedCount%ageSampleSize] = age
	b.appliedCount++
}

// sample evaluates and clears the observations. The median age is immune to a minority of hosts with
// wrong clocks.
func (b *backlogState) sample(now time.Time) {
	ages := b.ages[:min(b.appliedCount, ageSampleSize)]
	slices.Sort(ages)
	switch hasAges := len(ages) > 0; {
	case hasAges && ages[len(ages)/2] <= maxCurrentLag:
		b.end()
	case b.isUnderLoad && b.rejectedCount <= b.appliedCount:
		b.begin(now)
	case hasAges && b.isActive(now) && ages[len(ages)/2] <= b.lowestLag-minLagDecrease:
		b.until, b.lowestLag = now.Add(backlogTimeout), ages[len(ages)/2]
	}
	b.appliedCount, b.rejectedCount, b.isUnderLoad = 0, 0, false
}

// runBacklogSampling samples every source's backlog once in each tickInterval.
func (e *Engine) runBacklogSampling(ctx context.Context) error {
	for {
		e.withLock(func() {
			now := time.Now()
			isStarved := e.isStarved(now)
			for _, src := range e.sources {
				backlog := &src.backlog
				isPaced := src.pacing.sample(now) >= minPacedTimeUnderLoad
				backlog.isUnderLoad = backlog.isUnderLoad || isPaced || src.isBlocked || src.inputBytes > maxSourceBytes/4
				if backlog.sample(now); isStarved {
					backlog.begin(now) // The sampled commits may precede the pause.
				}
			}
			e.sampledAt = now
		})
		if err := sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}

// isStarved reports whether the next sample is overdue, because the process was paused or lacks processors.
func (e *Engine) isStarved(now time.Time) bool {
	return !e.sampledAt.IsZero() && now.Sub(e.sampledAt) > 2*tickInterval
}

// isCatchingUp reports whether no relay is current, and one has a backlog.
func (e *Engine) isCatchingUp(now time.Time) bool {
	hasBacklog := false
	for src := range e.listStreams(nil) {
		if src.health.isConnected && !src.isBehind(now) && now.Sub(src.health.receivedAt) < lagWindow {
			return false
		}
		isDrained := src.inputBytes == 0 && now.Sub(src.health.receivedAt) > tickInterval && now.Sub(src.health.connectedAt) > tickInterval
		hasBacklog = hasBacklog || src.health.isConnected && src.backlog.isActive(now) && !isDrained
	}
	return hasBacklog
}
