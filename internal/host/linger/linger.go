// Package linger decides whether a batch stays open for further requests although nothing else delays it. That pays if
// they arrive meanwhile, and slows clients that send them only after their responses. So batches linger only while the
// requests keep half of the rate that they had without, or keep arriving late in a batch. See journal/decisions/host-fairness.md.
package linger

import "time"

const (
	// sampleSize is the least number of undelayed requests from which their rate is measured.
	sampleSize = 16
	// minBatchSize is the least number of requests that lingering must be expected to add.
	minBatchSize = 2
	// backoffFactor makes clients that wait for their responses lose about 2% of their time to the attempts.
	backoffFactor = 100
	// lateArrivalFactor is the number of durations for which a request in the second half of a batch keeps batches lingering.
	lateArrivalFactor = 8
)

// Policy observes one sequence of requests. The zero value is ready. It is not safe for concurrent use.
type Policy struct {
	// undelayedRate is in requests per second. It is 0 unless batches linger.
	undelayedRate float64
	// credit is the number of requests above half of undelayedRate, at updatedAt.
	credit    float64
	updatedAt time.Time
	// A client that waits for its responses sends its next requests at the start of a batch. One that sends some later has
	// not been slowed by lingering, even if an overload has lowered its rate or had distorted undelayedRate.
	batchStart, lateArrivalAt time.Time

	sampleCount int // The requests since sampleStart, inclusive.
	sampleStart time.Time
	retryAt     time.Time
}

// ObserveRequest reports whether a batch that starts with this request should stay open for duration, which must be the
// same in every call.
func (p *Policy) ObserveRequest(now time.Time, duration time.Duration) bool {
	if p.undelayedRate > 0 {
		maxCredit := max(sampleSize/2, p.undelayedRate*duration.Seconds())
		p.credit, p.updatedAt = min(p.credit+1-now.Sub(p.updatedAt).Seconds()*p.undelayedRate/2, maxCredit), now
		if age := now.Sub(p.batchStart); age >= duration {
			p.batchStart = now
		} else if age >= duration/2 {
			p.lateArrivalAt = now
		}
		if p.credit >= 0 || now.Sub(p.lateArrivalAt) < lateArrivalFactor*duration {
			p.credit = max(p.credit, 0)
			return true
		}
		// Lingering that has long kept the rate was ended by a pause or a change of load, and is tried again at once.
		*p = Policy{retryAt: p.sampleStart.Add(backoffFactor * duration)}
	}
	if p.sampleCount++; p.sampleCount == 1 {
		p.sampleStart = now
	}
	// A burst says nothing about the rate, so a sample also lasts as long as a batch would.
	elapsed := now.Sub(p.sampleStart)
	if p.sampleCount <= sampleSize || elapsed < duration {
		return false
	}
	rate := float64(p.sampleCount-1) / elapsed.Seconds()
	if p.sampleCount = 0; rate*duration.Seconds() >= minBatchSize && !now.Before(p.retryAt) {
		p.undelayedRate, p.credit, p.updatedAt, p.batchStart = rate, rate*duration.Seconds()/2, now, now
	}
	return p.undelayedRate > 0
}
