package commit

import (
	"hash/maphash"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// A proxy with a bounded connection pool shows the host only the head of its queue, in which no write need reach
// AdmissionTimeout. See journal/bugs/writes-behind-a-pool.md.
const (
	// There is an excess while more than maxStandingAccounts wait. Once it is refused, only minStandingAccounts may,
	// because most of a pool's requests are unread or wait for the log.
	maxStandingAccounts = 64
	minStandingAccounts = 8
	// excessHoldTime is how long an excess lasts after the last moment with that many. A pool's requests come back in bursts, one
	// for each batch of the log, between which none waits.
	excessHoldTime = 100 * time.Millisecond
	// lastingExcessTime exceeds the excess after a garbage collection or a slow fsync.
	lastingExcessTime = 500 * time.Millisecond
	// sheddingDelay is the duration of an excess after which it is refused. At twice the capacity, a write in the
	// proxy's queue has waited half as long by then.
	sheddingDelay = 2 * AdmissionTimeout
	// Shedding ends after a sheddingPeriod with more than maxTurnsPerRefusal, which shows that the pool has no backlog.
	sheddingPeriod     = 500 * time.Millisecond
	maxTurnsPerRefusal = 4
	// busyShareWindow is the number of writes that shedder.busyShare averages.
	busyShareWindow = 1024
	// maxEventInterval is the most that a pause of the process adds to the duration of an excess.
	maxEventInterval = 100 * time.Millisecond
	// refusalsPerTurn keeps refusals from displacing commits. Up to maxRefusalCredit accumulate.
	refusalsPerTurn  = 2
	maxRefusalCredit = 256
	// retryPenalty is the credit that the return of a refused write takes, because refusing it has only added work.
	retryPenalty = 16
	// maxRefusalDebt suspends refusals for about a minute of commits.
	maxRefusalDebt = 500_000
	// maxRefusedWrites bounds the memory of refusals.
	maxRefusedWrites = 100_000
)

// shedder refuses writes on arrival during a lasting overload, unless their clients send them again. The zero value is
// ready for concurrent use.
type shedder struct {
	mutex         sync.Mutex
	waitingCounts map[ids.DID]int
	busyShare     float64 // The fraction of recent writes whose accounts were above maxQuietLoad.
	// excessTime is the recent time with an excess minus that without, up to sheddingDelay, as of updatedAt.
	excessTime    time.Duration
	updatedAt     time.Time
	lastExcessAt  time.Time      // When more than maxStandingAccounts last waited.
	excessStartAt time.Time      // Of the uninterrupted excess that includes lastExcessAt.
	period        sheddingCounts // Zero unless the excess is being refused.
	refusalCredit int
	refusedWrites map[uint64]struct{} // By hashWrites.
}

type sheddingCounts struct {
	startedAt               time.Time
	turnCount, refusalCount int
}

// updateState reports whether the excess is being refused. It requires s.mutex.
func (s *shedder) updateState() (isShedding bool) {
	now := time.Now()
	elapsed, isShedding := now.Sub(s.updatedAt), !s.period.startedAt.IsZero()
	if s.updatedAt = now; isShedding && now.Sub(s.period.startedAt) < sheddingPeriod {
		return true
	}
	hasBacklog := isShedding && elapsed < sheddingPeriod && s.period.refusalCount*maxTurnsPerRefusal > s.period.turnCount
	if len(s.waitingCounts) > maxStandingAccounts {
		if now.Sub(s.lastExcessAt) >= excessHoldTime {
			s.excessStartAt = now
		}
		s.lastExcessAt = now
	}
	if hasBacklog || now.Sub(s.lastExcessAt) < excessHoldTime {
		s.excessTime = min(s.excessTime+min(elapsed, maxEventInterval), sheddingDelay)
		isShedding = s.excessTime == sheddingDelay
	} else if s.excessTime, isShedding = max(s.excessTime-elapsed, 0), false; s.excessTime == 0 {
		s.refusalCredit, s.refusedWrites = 0, nil
	}
	if s.period = (sheddingCounts{}); isShedding {
		s.period.startedAt = now
	}
	return isShedding
}

// hasExcess reports whether many accounts wait for a processor, or have just done so.
func (s *shedder) hasExcess() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waitingCounts) > maxStandingAccounts || time.Since(s.lastExcessAt) < excessHoldTime
}

// hasLastingExcess reports whether an excess has lasted for lastingExcessTime without an interruption.
func (s *shedder) hasLastingExcess() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.lastExcessAt) < excessHoldTime && s.lastExcessAt.Sub(s.excessStartAt) >= lastingExcessTime
}

// isPartOfExcess spares a quiet account if most writes are those of busy ones. It requires s.mutex.
func (s *shedder) isPartOfExcess(isBusy bool) bool {
	return len(s.waitingCounts) > minStandingAccounts && (isBusy || s.busyShare <= 0.5)
}

// tryBeginWait returns false if the write is refused. Otherwise endWait must follow.
func (s *shedder) tryBeginWait(did ids.DID, isBusy bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.busyShare -= s.busyShare / busyShareWindow; isBusy {
		s.busyShare += 1.0 / busyShareWindow
	}
	if s.updateState() && s.refusalCredit > 0 && s.isPartOfExcess(isBusy) {
		s.refusalCredit--
		s.period.refusalCount++
		return false
	}
	if s.waitingCounts == nil {
		s.waitingCounts = make(map[ids.DID]int)
	}
	s.waitingCounts[did]++
	return true
}

func (s *shedder) endWait(did ids.DID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateState()
	s.period.turnCount++
	s.refusalCredit = min(s.refusalCredit+refusalsPerTurn, maxRefusalCredit)
	if s.waitingCounts[did]--; s.waitingCounts[did] == 0 {
		delete(s.waitingCounts, did)
	}
}

// hashWrites ignores the path of a record, since the host may have chosen it anew for each attempt.
func hashWrites(did ids.DID, request *Request) uint64 {
	sum := maphash.String(pathSeed, string(did))
	for _, write := range request.Writes {
		if write.Record == nil {
			sum += maphash.String(pathSeed, write.Path)
		} else {
			sum += maphash.Bytes(pathSeed, write.Record)
		}
	}
	return sum
}

func (s *shedder) recordRefusal(did ids.DID, request *Request) {
	key := hashWrites(did, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusedWrites == nil || len(s.refusedWrites) == maxRefusedWrites {
		s.refusedWrites = make(map[uint64]struct{})
	}
	s.refusedWrites[key] = struct{}{}
}

// recordArrival applies retryPenalty if request repeats a refused one.
func (s *shedder) recordArrival(did ids.DID, request *Request) {
	key := hashWrites(did, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isRetry := s.refusedWrites[key]; isRetry {
		delete(s.refusedWrites, key)
		s.refusalCredit = max(s.refusalCredit-retryPenalty, -maxRefusalDebt)
	}
}
