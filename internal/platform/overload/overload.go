// Package overload decides from samples of a queue what share of its arrivals to refuse. It is deterministic, has no
// clock, and is not safe for concurrent use. See journal/decisions/admission-without-a-queue.md.
//
// A client with a bounded connection pool shows a node only the head of its backlog, so no timeout in the node can end
// that backlog. The sign of overload is therefore a queue that stands, and not one that is old.
package overload

import "time"

const (
	// SampleInterval is the least time between the samples of a queue.
	SampleInterval = 5 * time.Millisecond

	// A queue is long if its delay exceeds longDelay, or if it has over LongLength requests and a delay of minLongDelay.
	longDelay, minLongDelay = 50 * time.Millisecond, time.Millisecond
	LongLength              = 80
	// maxSampleTime is what a pause of the process counts as.
	maxSampleTime = 100 * time.Millisecond
	// reliefFactor is the weight of time with a short queue. A queue stands, and stays under refusals, if it is long for
	// four fifths of the time, so that processors rarely idle.
	reliefFactor = 4
	// A backlog of up to maxDeficit that the node's own lost time explains extends Tolerance by deficitFactor.
	maxDeficit    = time.Second
	deficitFactor = 5
	// recurrenceFactor divides Tolerance within RecurrenceWindow.
	recurrenceFactor = 4
	// rateWindow is the time constant of the usual rate of arrivals, and lengthWindow that of the recent length.
	rateWindow   = 2 * time.Second
	lengthWindow = 250 * time.Millisecond
	// The refused share starts at initialShare, and rises by shareSlope per second while the queue is long.
	initialShare, shareSlope = 0.5, 0.6
)

// Sample describes a queue at one time.
type Sample struct {
	Time  time.Duration // From any origin.
	Delay time.Duration
	// Length is the number of waiting requests, and ArrivalCount that of the arrivals since the previous sample.
	Length, ArrivalCount int
}

func (s Sample) isLong() bool {
	return s.Delay > longDelay || s.Delay > minLongDelay && s.Length > LongLength
}

type meanLength struct{ weightedSum, weight float64 }

func (m *meanLength) add(length int, duration time.Duration) {
	m.weightedSum, m.weight = m.weightedSum+float64(length)*duration.Seconds(), m.weight+duration.Seconds()
}

// isClearlyBelow is false if either has no sample.
func (m meanLength) isClearlyBelow(other meanLength) bool {
	return m.weightedSum*other.weight < other.weightedSum*m.weight*15/16
}

// Shedder follows one queue.
type Shedder struct {
	// Tolerance is how long the queue stands before any arrival is refused. At twice the capacity, a request in a
	// client's pool has waited half as long by then.
	Tolerance time.Duration
	// MaxShare bounds the result of Observe.
	MaxShare float64
	// TargetDelay lets the queue keep that delay under refusals, if it is at most half as long as it was before them: no pool
	// can then be hiding a backlog. Without it, other work that delays arrivals by a few milliseconds gets most of them refused.
	TargetDelay time.Duration
	// RecurrenceWindow is the time after refusals in which a queue is taken for the same overload, and not for a burst or for
	// lost time. Otherwise each dip of a slight excess would let a pool's backlog grow for seconds.
	RecurrenceWindow time.Duration

	sampledAt time.Duration
	// recurrenceEnd is the end of RecurrenceWindow.
	recurrenceEnd time.Duration
	// standingTime is the recent time with a long queue, less that with a short one, up to Tolerance.
	standingTime time.Duration
	// earlier and later are the mean lengths while standingTime was in each half of its range.
	earlier, later meanLength
	// recentLength is the mean over about lengthWindow.
	recentLength float64
	// standingLength is the greatest mean length at which refusals began, since standingTime was zero.
	standingLength float64
	// usualRate is that of arrivals per second while the queue is short. deficit is how many fewer have been seen since:
	// at an unchanged load, those wait in the kernel or in a pool.
	usualRate, deficit float64
	// share is positive exactly while the queue is overloaded.
	share float64
}

// Observe returns the share of the arrivals to refuse until the next sample.
func (s *Shedder) Observe(sample Sample) float64 {
	elapsed := max(sample.Time-s.sampledAt, 1)
	s.sampledAt = sample.Time
	s.recentLength += (float64(sample.Length) + 1e-9 - s.recentLength) * float64(elapsed) / float64(elapsed+lengthWindow) // The addend prevents slow denormal numbers.
	if s.share > 0 && elapsed < s.Tolerance {
		s.recurrenceEnd = sample.Time + s.RecurrenceWindow
	}
	switch step := min(elapsed, maxSampleTime); {
	case s.share == 0:
		s.trackDeficit(sample, elapsed)
		if s.hasStood(sample, elapsed) {
			s.share, s.deficit = min(initialShare, s.MaxShare), 0
		}
		return s.share
	case s.isAboveTarget(sample) && elapsed < s.Tolerance:
		if s.TargetDelay > 0 && float64(sample.Length) < s.recentLength*7/8 {
			step = 0 // The queue shrinks, so the share suffices.
		}
		s.share = min(s.share+shareSlope*step.Seconds(), s.MaxShare)
		return s.share
	default:
		s.share = max(s.share-reliefFactor*shareSlope*elapsed.Seconds(), 0)
		return s.share / 2
	}
}

func (s *Shedder) isAboveTarget(sample Sample) bool {
	return sample.isLong() && (sample.Delay > s.TargetDelay || float64(sample.Length) > s.standingLength/2)
}

func (s *Shedder) trackDeficit(sample Sample, elapsed time.Duration) {
	missingCount := s.usualRate*elapsed.Seconds() - float64(sample.ArrivalCount)
	if step := min(elapsed, maxSampleTime); !sample.isLong() {
		s.deficit *= 1 - float64(step)/float64(maxSampleTime)
		s.usualRate -= missingCount / elapsed.Seconds() * float64(min(elapsed, 2*SampleInterval)) / float64(rateWindow)
	}
	s.deficit = max(s.deficit+missingCount, 0)
}

// hasStood reports whether the queue has been long for Tolerance, and is not shrinking.
func (s *Shedder) hasStood(sample Sample, elapsed time.Duration) bool {
	if !s.isAboveTarget(sample) || elapsed >= s.Tolerance {
		if s.standingTime = max(s.standingTime-reliefFactor*elapsed, 0); s.standingTime == 0 {
			s.earlier, s.later, s.standingLength = meanLength{}, meanLength{}, 0
		}
		return false
	}
	step := min(elapsed, maxSampleTime)
	if sample.Time < s.recurrenceEnd {
		step *= recurrenceFactor
	} else if s.deficit > 0 && s.deficit <= s.usualRate*maxDeficit.Seconds() {
		step /= deficitFactor
	}
	if s.standingTime += step; s.standingTime < s.Tolerance/2 {
		s.earlier.add(sample.Length, step)
		return false
	}
	if s.later.add(sample.Length, step); s.standingTime < s.Tolerance {
		return false
	}
	if s.later.isClearlyBelow(s.earlier) {
		s.earlier, s.later, s.standingTime = s.later, meanLength{}, s.Tolerance/2
		return false
	}
	s.standingLength = max(s.standingLength, s.later.weightedSum/s.later.weight)
	// Refusals resume promptly if the queue returns soon after they have ended.
	s.earlier, s.later, s.standingTime = meanLength{}, meanLength{}, s.Tolerance*7/8
	return true
}

// QueueShedder is a Shedder for a queue whose owner sees each arrival and each departure.
type QueueShedder struct {
	Shedder
	next Sample
	// lastDelay is the greatest wait in the last interval that had a departure.
	lastDelay                 time.Duration
	refusedShare, refusalDebt float64
}

// RecordWait takes the time for which a request has been in the queue when it leaves.
func (q *QueueShedder) RecordWait(waitTime time.Duration) { q.next.Delay = max(q.next.Delay, waitTime) }

// RefusesArrival decides about a request that finds queueLength others. It spares one that is not isRefusable.
func (q *QueueShedder) RefusesArrival(now time.Duration, queueLength int, isRefusable bool) bool {
	if q.next.ArrivalCount++; now-q.sampledAt >= SampleInterval {
		if queueLength == 0 {
			q.lastDelay = 0
		} else if q.next.Delay > 0 {
			q.lastDelay = q.next.Delay
		}
		q.next.Time, q.next.Delay, q.next.Length = now, q.lastDelay, queueLength
		q.refusedShare, q.next = q.Observe(q.next), Sample{}
	}
	if q.refusalDebt = min(q.refusalDebt+q.refusedShare, LongLength); q.refusalDebt < 1 || q.refusedShare == 0 || !isRefusable || queueLength == 0 {
		return false
	}
	q.refusalDebt--
	return true
}

// SelectCutoff returns the rank above which lies share of the weights. Rank r is spread evenly over [r, r+1).
func SelectCutoff(weightsByRank []float64, share float64) float64 {
	var remaining float64
	for _, weight := range weightsByRank {
		remaining += weight * share
	}
	if remaining == 0 {
		return float64(len(weightsByRank))
	}
	for rank := len(weightsByRank) - 1; rank >= 0; rank-- {
		if remaining <= weightsByRank[rank] {
			return float64(rank+1) - remaining/weightsByRank[rank]
		}
		remaining -= weightsByRank[rank]
	}
	return 0
}
