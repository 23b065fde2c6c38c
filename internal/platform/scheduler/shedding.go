package scheduler

import (
	"slices"
	"time"
)

// A client with a bounded connection pool shows the scheduler only the head of its queue, in which no request need reach
// RequestTimeout. The rest advances only as fast as the node responds. See journal/reads-behind-a-pool.md.
const (
	// The queue has an excess while it is longer than maxStandingRequests, and its oldest request is older than maxStandingDelay.
	maxStandingRequests = 128
	maxStandingDelay    = readLatencyTarget / 2
	// sheddingDelay is the duration of an excess after which it is refused. At twice the capacity, a request in the
	// client's queue has waited half as long by then.
	sheddingDelay = 2 * RequestTimeout
	// refusalsPerTurn keeps refusals, which are not free, from displacing the answers. Up to maxRefusalCredit accumulate.
	refusalsPerTurn  = 2
	maxRefusalCredit = 1024
)

// shedder selects the requests of Admit that are refused before RequestTimeout.
type shedder struct {
	// requests is in order of arrival, and may include some that have left the queue.
	requests []waitingRequest
	// excessTime is the recent time with an excess minus that without, up to sheddingDelay, as of updatedAt.
	excessTime, updatedAt time.Duration
	// peakLengths are the greatest lengths of the queue while excessTime was in each half of its range.
	peakLengths   [2]int
	refusalCredit int
}

type waitingRequest struct {
	entry   *Entry[chan Grant]
	arrival time.Duration
}

func (r waitingRequest) isExcess(now time.Duration) bool {
	return r.entry.isQueued() && now-r.arrival > maxStandingDelay && r.entry.getClassLength() > maxStandingRequests
}

func (s *shedder) addRequest(entry *Entry[chan Grant], now time.Duration) {
	if len(s.requests) == 0 {
		s.recordNoExcess(now)
	}
	s.requests = append(s.requests, waitingRequest{entry, now})
}

func (s *shedder) recordTurn() {
	s.refusalCredit = min(s.refusalCredit+refusalsPerTurn, maxRefusalCredit)
}

func (s *shedder) takeElapsedTime(now time.Duration) time.Duration {
	elapsed := max(now-s.updatedAt, 0)
	s.updatedAt += elapsed
	return elapsed
}

func (s *shedder) recordNoExcess(now time.Duration) {
	if s.excessTime = max(s.excessTime-s.takeElapsedTime(now), 0); s.excessTime == 0 {
		s.peakLengths = [2]int{}
	}
}

// recordExcess counts a pause of the process as stallThreshold. A queue that shrinks hides nothing, so it starts again
// from the half of sheddingDelay.
func (s *shedder) recordExcess(now time.Duration, queueLength int) {
	s.excessTime = min(s.excessTime+min(s.takeElapsedTime(now), stallThreshold), sheddingDelay)
	earlier, later := s.peakLengths[0], max(s.peakLengths[1], queueLength)
	switch {
	case s.excessTime < sheddingDelay/2:
		earlier, later = max(earlier, queueLength), 0
	case s.excessTime == sheddingDelay && later < earlier*15/16:
		earlier, later, s.excessTime = later, 0, sheddingDelay/2
	}
	s.peakLengths = [2]int{earlier, later}
}

// shedExcess must be called at every tick. refuse must remove its entry from the queue.
func (s *shedder) shedExcess(now time.Duration, refuse func(*Entry[chan Grant])) {
	for len(s.requests) > 0 && !s.requests[0].entry.isQueued() {
		s.requests[0], s.requests = waitingRequest{}, s.requests[1:]
	}
	if len(s.requests) == 0 || !s.requests[0].isExcess(now) {
		s.recordNoExcess(now)
		return
	}
	if s.recordExcess(now, s.requests[0].entry.getClassLength()); s.excessTime < sheddingDelay {
		return
	}
	s.requests = slices.DeleteFunc(s.requests, func(request waitingRequest) bool {
		if s.refusalCredit > 0 && request.isExcess(now) && request.entry.hasLongTenantQueue() {
			s.refusalCredit--
			refuse(request.entry)
		}
		return !request.entry.isQueued()
	})
}
