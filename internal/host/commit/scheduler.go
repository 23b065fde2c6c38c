package commit

import (
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"mumble.social/mumble/internal/xrpc"
)

// The Go scheduler runs requests in the order of their arrival, so a saturated host would delay every account alike.
// The commits of accounts that have recently written much therefore wait here, and run after all other runnable work.
// See journal/host-fairness.md.

const (
	// MaxQueuedWrites is the number of writes of busy accounts that may wait. It leaves other accounts a quarter of the
	// host's concurrent writes.
	MaxQueuedWrites = 3072

	// loadTimeConstant makes an account's load about the number of records that it wrote in this time.
	loadTimeConstant = 10 * time.Second
	// maxQuietLoad is the load up to which an account never waits, and its commits defer no node.
	maxQuietLoad = 16
	// A waiting write is overtaken by those of less busy accounts that arrive within delayPerLoad times the difference.
	delayPerLoad = 2 * time.Millisecond
	maxDelay     = 2 * time.Second
	// slotsPerProcessor is how many single writes, or parts of one large batch, each processor is given at once.
	slotsPerProcessor = 8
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

// scheduler is a semaphore that admits the earliest deadline first.
type scheduler struct {
	mutex         sync.Mutex
	freeSlotCount int
	waiters       []*waiter // Latest deadline first.
}

type waiter struct {
	deadline  time.Time
	slotCount int
	result    chan error
}

var errQueueFull = xrpc.Unavailable("the host is overloaded, and this account is among those that write most")

func newScheduler(processorCount int) *scheduler {
	return &scheduler{freeSlotCount: processorCount * slotsPerProcessor}
}

// acquireSlots waits until an account with the given load may build a commit, and returns the argument of releaseSlots.
func (s *scheduler) acquireSlots(load float64, recordCount int) (int, error) {
	if load <= maxQuietLoad {
		return 0, nil
	}
	slotCount := min(max(recordCount, 1), slotsPerProcessor)
	if queued := s.takeSlotsOrEnqueue(load, slotCount); queued != nil {
		if err := <-queued.result; err != nil {
			return 0, err
		}
	}
	// While the processors are busy, this keeps the slots taken, and so moves the backlog from the run queue to waiters.
	runtime.Gosched()
	return slotCount, nil
}

// takeSlotsOrEnqueue returns nil if it took the slots. A full queue refuses its latest deadline.
func (s *scheduler) takeSlotsOrEnqueue(load float64, slotCount int) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 && s.freeSlotCount >= slotCount {
		s.freeSlotCount -= slotCount
		return nil
	}
	delay := time.Duration(min(load*float64(delayPerLoad), float64(maxDelay)))
	added := &waiter{deadline: time.Now().Add(delay), slotCount: slotCount, result: make(chan error, 1)}
	index := sort.Search(len(s.waiters), func(index int) bool { return !s.waiters[index].deadline.After(added.deadline) })
	if s.waiters = slices.Insert(s.waiters, index, added); len(s.waiters) > MaxQueuedWrites {
		s.waiters[0].result <- errQueueFull
		s.waiters = s.waiters[1:]
	}
	s.admitWaiters()
	return added
}

func (s *scheduler) releaseSlots(slotCount int) {
	if slotCount == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlotCount += slotCount
	s.admitWaiters()
}

// admitWaiters requires mutex.
func (s *scheduler) admitWaiters() {
	for last := len(s.waiters) - 1; last >= 0 && s.waiters[last].slotCount <= s.freeSlotCount; last-- {
		s.freeSlotCount -= s.waiters[last].slotCount
		s.waiters[last].result <- nil
		s.waiters = s.waiters[:last]
	}
}
