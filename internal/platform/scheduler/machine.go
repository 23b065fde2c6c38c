package scheduler

import "time"

// Machine decides which work runs on a node's processors. It is not safe for concurrent use.
type Machine[T any] struct {
	Queue[T]

	processorCount     int
	maxBackgroundCount int
	backgroundCount    int
	// runningCounts is indexed by the parity of the tick in which the work started.
	runningCounts [2]int
	tick          uint64
	// lastCosts estimates the next cost of each class.
	lastCosts [classCount]time.Duration
	// lastPollDelay is the last completed measurement. Above a Slice, no processor was idle.
	lastPollDelay time.Duration
	// congestedUntil is the tick until which a read that waited too long limits the background work.
	congestedUntil uint64
	// hasSpareProcessors says that neither of those delays is due to a lack of processors.
	hasSpareProcessors bool
	// hasLivePriority exempts Live from its credit. Its weight in the queue still leaves the other classes their shares.
	hasLivePriority bool
	// credits is what remains of the time that a class gets although the runtime is saturated. The
	// background classes share that of Bulk.
	credits [Bulk + 1]time.Duration
}

// Grant is the permission to use one processor.
type Grant struct {
	key         Key
	tick        uint64
	chargedCost time.Duration
	usesCredit  bool
	// blockedTime is the part of the cost that only the tenant pays. Tick has given the processor out again, so the
	// class keeps its guaranteed share.
	blockedTime time.Duration
}

// NewMachine returns an idle Machine. Background work leaves an eighth of the processors, and at least
// one of several, to the goroutines that receive input: Go polls the network promptly only on an idle one.
func NewMachine[T any](processorCount int) *Machine[T] {
	return &Machine[T]{processorCount: processorCount, maxBackgroundCount: max(1, processorCount-max(1, processorCount/8))}
}

// TryStart starts work that need not wait. pollDelay is how long the node's oldest unread input has
// waited. The caller must have called StartNext until it returned false.
func (m *Machine[T]) TryStart(key Key, pollDelay time.Duration) (grant Grant, ok bool) {
	if !m.canStart(key.Class, pollDelay) {
		return Grant{}, false
	}
	return m.start(key, 0, pollDelay), true
}

// Enqueue adds work for which TryStart returned false.
func (m *Machine[T]) Enqueue(key Key, value T) *Entry[T] {
	return m.Push(key, value, int64(m.lastCosts[key.Class]))
}

// StartNext starts the next waiting work, if a processor is free for it.
func (m *Machine[T]) StartNext(pollDelay time.Duration) (value T, grant Grant, ok bool) {
	entry := m.PopIf(func(class Class) bool { return m.canStart(class, pollDelay) })
	if entry == nil {
		return value, Grant{}, false
	}
	return entry.Value, m.start(entry.Key, time.Duration(entry.Cost), pollDelay), true
}

// Finish frees grant's processor and charges the time for which it was used.
func (m *Machine[T]) Finish(grant Grant, cost time.Duration) {
	if m.tick-grant.tick < uint64(len(m.runningCounts)) {
		m.runningCounts[grant.tick%2]--
	}
	if grant.key.Class.IsBackground() {
		m.backgroundCount--
	}
	if grant.usesCredit {
		m.credits[min(grant.key.Class, Bulk)] -= cost - grant.blockedTime
	}
	m.lastCosts[grant.key.Class] = min(cost, Slice)
	remainder := int64(cost - grant.chargedCost)
	m.chargeLevels(grant.key, [...]int64{remainder - int64(grant.blockedTime), remainder, remainder})
}

// Tick must be called every TickInterval while work waits. Work that has run for a whole interval is
// probably blocked, for example on a disk, so its processor is given out again. It still counts toward
// the limit of background work.
func (m *Machine[T]) Tick() {
	m.tick++
	m.runningCounts[m.tick%2] = 0
	for class, weight := range [...]time.Duration{Read: foregroundWeight, Fill: foregroundWeight, Live: foregroundWeight, Bulk: 2} {
		share := time.Duration(m.processorCount) * TickInterval * weight / (2*foregroundWeight + 2) // Few nodes have all three.
		m.credits[class] = min(m.credits[class]+share, share)
	}
}

// ObservePollDelay takes the time for which an input waited until it was read. It reveals the load that
// holds no grant, such as compaction and garbage collection.
func (m *Machine[T]) ObservePollDelay(pollDelay time.Duration) { m.lastPollDelay = pollDelay }

// ObserveReadDelay takes the time for which a read waited for its turn.
func (m *Machine[T]) ObserveReadDelay(delay time.Duration) {
	if delay > TickInterval {
		m.congestedUntil = m.tick + congestionTicks
	}
}

func (m *Machine[T]) canStart(class Class, pollDelay time.Duration) bool {
	if m.runningCounts[0]+m.runningCounts[1] >= m.processorCount || class.IsBackground() && m.backgroundCount >= m.maxBackgroundCount {
		return false
	}
	return !m.needsCredit(class, pollDelay) || m.credits[min(class, Bulk)] > 0
}

// needsCredit reports whether class is limited to its guaranteed share. Background work is limited first.
func (m *Machine[T]) needsCredit(class Class, pollDelay time.Duration) bool {
	if class == Live && m.hasLivePriority {
		return false
	}
	return pollDelay > MaxPollDelay || class.IsBackground() && m.isCongested() && !m.hasSpareProcessors
}

func (m *Machine[T]) isCongested() bool { return m.lastPollDelay > Slice || m.tick < m.congestedUntil }

func (m *Machine[T]) start(key Key, chargedCost, pollDelay time.Duration) Grant {
	m.runningCounts[m.tick%2]++
	if key.Class.IsBackground() {
		m.backgroundCount++
	}
	return Grant{key: key, tick: m.tick, chargedCost: chargedCost, usesCredit: m.needsCredit(key.Class, pollDelay)}
}
