package identity

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// Reads start latencyMultiple times their recent latency apart. That latency grows with the load of this machine and
	// of the directory, and with it the batches of everything that waits for a barrier. See journal/decisions/barrier-pacing.md.
	latencyMultiple  = 4
	minReadInterval  = 500 * time.Microsecond
	maxReadInterval  = 10 * time.Millisecond
	idleReadInterval = time.Second
	readRetryDelay   = 50 * time.Millisecond
	maxReadsInFlight = 128
)

// barrierState numbers the reads of the directory in the order of their
// starts. A completed read satisfies the tickets of every lower number too,
// because it started later than the reads that they asked for.
type barrierState struct {
	requested    chan struct{} // Holds a value while some ticket needs a read that has not started.
	batchesReads bool

	mutex   sync.Mutex
	started uint64                            // Number of the last read that started.
	latency time.Duration                     // A moving average.
	onStart func(batchInterval time.Duration) // May be nil.
	status  barrierStatus
}

type barrierStatus struct {
	completed      uint64 // Highest number of a read that has been merged.
	completedStart time.Time
	isLinearizable bool          // Whether that read was.
	lastError      error         // Of a read that started after it, if one has failed.
	divergence     error         // The last such error that wraps ErrDiverged.
	advanced       chan struct{} // Closed when completed increases.
}

func newBarrierState(batchesReads bool) *barrierState {
	return &barrierState{requested: make(chan struct{}, 1), batchesReads: batchesReads, status: barrierStatus{advanced: make(chan struct{})}}
}

func (b *barrierState) getStatus() barrierStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.status
}

// requestRead returns the number of a read that has not started yet.
func (b *barrierState) requestRead() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case b.requested <- struct{}{}:
	default:
	}
	return b.started + 1
}

// beginRead must be called before the request is sent.
func (b *barrierState) beginRead() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-b.requested:
	default:
	}
	if b.started++; b.onStart != nil {
		b.onStart(b.computeBatchInterval())
	}
	return b.started
}

func (b *barrierState) completeRead(number uint64, start time.Time, isLinearizable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.latency = averageLatency(b.latency, time.Since(start))
	if number > b.status.completed {
		close(b.status.advanced)
		b.status = barrierStatus{completed: number, completedStart: start, isLinearizable: isLinearizable, advanced: make(chan struct{})}
	}
}

// averageLatency limits each sample, so that one stall does not lengthen many intervals.
func averageLatency(average, sample time.Duration) time.Duration {
	const sampleCount = 8
	return average + (min(sample, maxReadInterval/latencyMultiple)-average)/sampleCount
}

// getReadInterval returns the time between the starts of two reads.
func (b *barrierState) getReadInterval() time.Duration {
	if b.batchesReads {
		return maxReadInterval
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.computeBatchInterval()
}

// computeBatchInterval returns the time for which inputs should accumulate at the present load. It requires mutex.
func (b *barrierState) computeBatchInterval() time.Duration {
	if b.status.lastError != nil || b.started > b.status.completed+1 { // No latency is measured while reads hang.
		return maxReadInterval
	}
	return max(minReadInterval, b.latency*latencyMultiple)
}

// failRead reports whether the read must be retried, which is so if no later one has started.
func (b *barrierState) failRead(number uint64, err error) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if number > b.status.completed {
		b.status.lastError = err
		if errors.Is(err, ErrDiverged) {
			b.status.divergence = err
		}
	}
	return number == b.started
}

// scheduleReads starts a read whenever a ticket needs one, without waiting for
// earlier reads, so that a ticket waits for one round trip and not for two.
// During the first catch-up and while the directory is busy they do wait, because each would download the same entries.
func (m *Replica) scheduleReads(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	slots := make(chan struct{}, maxReadsInFlight)
	for {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		m.waitForCatchUp()
		number, start := m.barrier.beginRead(), time.Now()
		reads.Go(func() {
			defer func() { <-slots }()
			m.runRead(ctx, number, start)
		})
		if syncutil.Sleep(ctx, m.barrier.getReadInterval(), nil) != nil {
			return
		}
		if m.isBusy() || m.barrier.getStatus().completed == 0 {
			reads.Wait()
		}
		select {
		case <-m.barrier.requested:
		case <-time.After(idleReadInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (m *Replica) runRead(ctx context.Context, number uint64, start time.Time) {
	isLinearizable, err := m.readToHead(ctx)
	if err == nil {
		m.barrier.completeRead(number, start, isLinearizable)
		m.metrics.barrierDuration.Observe(time.Since(start).Seconds())
		return
	}
	if m.recordFailedRead(ctx, number, err) && syncutil.Sleep(ctx, readRetryDelay, nil) == nil {
		m.barrier.requestRead()
	}
}

// recordFailedRead reports whether the read must be retried.
func (m *Replica) recordFailedRead(ctx context.Context, number uint64, err error) bool {
	if ctx.Err() != nil {
		return false
	}
	if errors.Is(err, ErrDiverged) {
		m.metrics.divergentReads.Inc()
	}
	if directorySeq, found := findDirectorySeq(err); found {
		select {
		case m.recoveries <- directorySeq:
		default:
		}
	}
	m.warnings.Do(func() { m.logger.Warn("identity barrier failed; inputs wait until it succeeds", "error", err) })
	return m.barrier.failRead(number, err)
}

// LastBarrierStart returns the start of the last completed barrier, on the
// monotonic clock, or the zero time before the first one.
func (m *Replica) LastBarrierStart() time.Time {
	return m.barrier.getStatus().completedStart
}

// SetReadObserver makes each read call onStart, which must not block or call the replica, in place of an earlier observer.
// batchInterval is the time between two reads without Config.BatchesReads.
func (m *Replica) SetReadObserver(onStart func(batchInterval time.Duration)) {
	m.barrier.mutex.Lock()
	defer m.barrier.mutex.Unlock()
	m.barrier.onStart = onStart
}

// Ticket is a pending identity barrier. It is a small value that several
// goroutines may wait for, and it needs no release.
type Ticket struct {
	replica    *Replica
	readNumber uint64
	issuedAt   time.Time
}

// StartBarrier requests a read of the directory that starts after this call.
// Call it once an input has been received in full. It does not block, and
// concurrent calls share a read.
func (m *Replica) StartBarrier() Ticket {
	return Ticket{replica: m, issuedAt: time.Now(), readNumber: m.barrier.requestRead()}
}

// IssuedAt returns the time of StartBarrier, on the monotonic clock.
func (t Ticket) IssuedAt() time.Time {
	return t.issuedAt
}

// HasPassed reports whether Wait would return nil at once, for any did:plc.
func (t Ticket) HasPassed() bool {
	status := t.replica.barrier.getStatus()
	return t.replica.standard == nil && status.completed >= t.readNumber && status.isLinearizable
}

// Wait blocks until the replica has merged every operation that the directory
// acknowledged before StartBarrier. While the directory is unreachable or
// contradicts the replica, it waits until ctx ends.
//
// A did:web, and any DID of a directory whose export is not linearizable, is
// covered only if it is in dids, and costs a request of its own. If some of
// those requests fail, Wait returns an *UnconfirmedError, and the barrier
// holds for the other DIDs.
//
// With Options.Standard, a did:plc is covered only up to the lag, and costs no request.
func (t Ticket) Wait(ctx context.Context, dids ...ids.DID) (err error) {
	coversPLC := true
	if follower := t.replica.standard; follower != nil {
		err = follower.waitWithinLag(ctx, t, dids)
	} else {
		coversPLC, err = t.waitForRead(ctx)
	}
	if err != nil {
		return err
	}
	return t.confirmIndividually(ctx, dids, coversPLC)
}

func (t Ticket) waitForRead(ctx context.Context) (isLinearizable bool, err error) {
	status, err := t.replica.barrier.waitUntil(ctx, func(status barrierStatus) bool { return status.completed >= t.readNumber })
	return status.isLinearizable, err
}

// waitUntil tests condition after each completed read.
func (b *barrierState) waitUntil(ctx context.Context, condition func(barrierStatus) bool) (barrierStatus, error) {
	for {
		status := b.getStatus()
		if condition(status) {
			return status, nil
		}
		select {
		case <-status.advanced:
		case <-ctx.Done():
			return status, fmt.Errorf("identity barrier: %w", errors.Join(ctx.Err(), b.getStatus().lastError))
		}
	}
}
