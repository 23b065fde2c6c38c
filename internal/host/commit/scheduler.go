package commit

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// The Go scheduler runs requests in the order of their arrival, so a saturated host would delay every account alike.
// The commits of accounts that have recently written much therefore wait here, and are admitted in rounds, each after
// the requests that have arrived on all connections.
// See journal/host-fairness.md.

const (
	// MaxQueuedWrites is the number of writes of busy accounts that may wait. It leaves other accounts a quarter of the
	// host's concurrent writes.
	MaxQueuedWrites = 3072

	// loadTimeConstant makes an account's load about the number of records that it wrote in this time.
	loadTimeConstant = 10 * time.Second
	// maxQuietLoad is the load up to which an account never waits, and its commits defer no node.
	maxQuietLoad = 16
	// delayPerDoubling is for how long a waiting write is overtaken by those of an account with half the load.
	delayPerDoubling = 200 * time.Millisecond
	// tokensPerProcessor is how many single writes a round admits for each processor. A large batch takes them all.
	tokensPerProcessor = 8
)

// writeLoad is an exponentially decaying count of records. It is safe for concurrent use.
type writeLoad struct {
	mutex     sync.Mutex
	value     float64
	updatedAt time.Time
}

// add returns the load, including recordCount.
func (l *writeLoad) add(recordCount int, now time.Time) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updatedAt) {
		l.value *= math.Exp(-now.Sub(l.updatedAt).Seconds() / loadTimeConstant.Seconds())
		l.updatedAt = now
	}
	l.value += float64(max(recordCount, 1))
	return l.value
}

// scheduler is a token bucket that is refilled once per round, and admits the earliest deadline first.
type scheduler struct {
	tokensPerRound int
	waitForRound   func() // Never called concurrently.

	mutex       sync.Mutex
	tokenCount  int
	waiters     []*waiter // Latest deadline first.
	isRefilling bool      // A goroutine runs refillTokens, which ends when no waiter is left.
}

type waiter struct {
	deadline   time.Time
	tokenCount int
	result     chan error
}

var errQueueFull = xrpc.Unavailable("the host is overloaded, and this account is among those that write most")

// waitForTurn returns nil when an account with the given load may build a commit.
func (s *scheduler) waitForTurn(load float64, recordCount int) error {
	if load <= maxQuietLoad {
		return nil
	}
	if queued := s.takeTokensOrEnqueue(load, min(max(recordCount, 1), tokensPerProcessor)); queued != nil {
		return <-queued.result
	}
	return nil
}

// takeTokensOrEnqueue returns nil if it took the tokens. A full queue refuses its latest deadline.
func (s *scheduler) takeTokensOrEnqueue(load float64, tokenCount int) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRefilling && s.tokenCount >= tokenCount {
		s.tokenCount -= tokenCount
		return nil
	}
	delay := time.Duration(math.Log2(load) * float64(delayPerDoubling))
	added := &waiter{deadline: time.Now().Add(delay), tokenCount: tokenCount, result: make(chan error, 1)}
	index := sort.Search(len(s.waiters), func(index int) bool { return !s.waiters[index].deadline.After(added.deadline) })
	if s.waiters = slices.Insert(s.waiters, index, added); len(s.waiters) > MaxQueuedWrites {
		s.waiters[0].result <- errQueueFull
		s.waiters = s.waiters[1:]
	}
	if !s.isRefilling {
		s.isRefilling = true
		go s.refillTokens()
	}
	return added
}

func (s *scheduler) refillTokens() {
	for hasWaiters := true; hasWaiters; hasWaiters = s.admitRound() {
		s.waitForRound()
	}
}

// admitRound reports whether waiters remain.
func (s *scheduler) admitRound() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tokenCount = s.tokensPerRound
	for last := len(s.waiters) - 1; last >= 0 && s.waiters[last].tokenCount <= s.tokenCount; last-- {
		s.tokenCount -= s.waiters[last].tokenCount
		s.waiters[last].result <- nil
		s.waiters = s.waiters[:last]
	}
	s.isRefilling = len(s.waiters) > 0
	return s.isRefilling
}
