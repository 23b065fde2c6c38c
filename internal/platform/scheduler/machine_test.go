package scheduler

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"
)

// source offers work of one cost at a constant interval.
type source struct {
	getKey         func(index int) Key
	interval, cost time.Duration

	submittedCount int
	service        time.Duration
	maxDelay       time.Duration
}

func newSource(key Key, processors float64, cost time.Duration) *source {
	return &source{getKey: func(int) Key { return key }, interval: time.Duration(float64(cost) / processors), cost: cost}
}

const (
	simulatedProcessors = 4
	simulatedDuration   = 2 * time.Second
)

// simulate runs a Machine in virtual time.
func simulate(sources ...*source) {
	type job struct {
		source       *source
		arrival, end time.Duration
		grant        Grant
	}
	machine := NewMachine[*job](simulatedProcessors)
	var running []*job
	for now := time.Duration(0); now < simulatedDuration; now += 10 * time.Microsecond {
		startJob := func(started *job, grant Grant) {
			started.grant, started.end = grant, now+started.source.cost
			started.source.maxDelay = max(started.source.maxDelay, now-started.arrival)
			running = append(running, started)
		}
		running = slices.DeleteFunc(running, func(candidate *job) bool {
			if candidate.end <= now {
				machine.Finish(candidate.grant, candidate.source.cost)
				candidate.source.service += candidate.source.cost
			}
			return candidate.end <= now
		})
		if now%TickInterval == 0 {
			machine.Tick()
		}
		for next, grant, ok := machine.StartNext(0); ok; next, grant, ok = machine.StartNext(0) {
			startJob(next, grant)
		}
		for _, source := range sources {
			for ; time.Duration(source.submittedCount)*source.interval <= now; source.submittedCount++ {
				key, next := source.getKey(source.submittedCount), &job{source: source, arrival: now}
				if grant, ok := machine.TryStart(key, 0); ok {
					startJob(next, grant)
				} else {
					machine.Enqueue(key, next)
				}
			}
		}
	}
}

func (s *source) expectProcessors(t *testing.T, expected float64) {
	t.Helper()
	if actual := float64(s.service) / float64(simulatedDuration); math.Abs(actual-expected) > 0.05*expected {
		t.Errorf("%+v used %.3f processors, expected %.3f", s.getKey(0), actual, expected)
	}
}

func (s *source) expectDelayAtMost(t *testing.T, limit time.Duration) {
	t.Helper()
	t.Logf("%+v: maximum delay %v", s.getKey(0), s.maxDelay)
	if s.maxDelay > limit {
		t.Errorf("%+v waited %v, expected at most %v", s.getKey(0), s.maxDelay, limit)
	}
}

const smallCost = 100 * time.Microsecond

func TestBacklogUsesIdleProcessorsWithoutDelayingTheForeground(t *testing.T) {
	reads, commits := newSource(Key{Class: Read}, 1.2, smallCost), newSource(Key{Class: Live}, 1.2, 2*smallCost)
	backlog := newSource(Key{Class: Bulk}, 20, Slice)
	simulate(reads, commits, backlog)
	reads.expectDelayAtMost(t, 2*Slice)
	commits.expectDelayAtMost(t, 2*Slice)
	backlog.expectProcessors(t, 1.6)
}

func TestSaturatedClassesGetTheirWeights(t *testing.T) {
	var sources []*source
	for class := range classCount {
		sources = append(sources, newSource(Key{Class: class}, 5, smallCost*time.Duration(class+1)))
	}
	simulate(sources...)
	for index, weight := range []float64{8, 8, 16, 1, 1} {
		sources[index].expectProcessors(t, simulatedProcessors*weight/34)
	}
}

func TestTenantsGetEqualTimeWhateverTheirCostsAndAccountCounts(t *testing.T) {
	expensive := newSource(Key{Tenant: "expensive"}, 20, 4*Slice)
	manyAccounts := newSource(Key{}, 8, smallCost)
	manyAccounts.getKey = func(index int) Key { return Key{Tenant: "many", Account: strconv.Itoa(index)} }
	light := newSource(Key{Tenant: "light"}, 0.4, smallCost)
	simulate(expensive, manyAccounts, light)
	expensive.expectProcessors(t, 1.8)
	manyAccounts.expectProcessors(t, 1.8)
	light.expectProcessors(t, 0.4)
	light.expectDelayAtMost(t, expensive.cost+Slice)
}

func TestBusyAccountDelaysOnlyItself(t *testing.T) {
	busy := newSource(Key{Class: Live, Account: "busy"}, 20, smallCost)
	others := newSource(Key{}, 3, smallCost)
	others.getKey = func(index int) Key { return Key{Class: Live, Account: strconv.Itoa(index)} }
	simulate(busy, others)
	others.expectDelayAtMost(t, Slice)
	busy.expectProcessors(t, 1)
}

func TestClassGetsExactlyItsShareOfASaturatedRuntime(t *testing.T) {
	for _, test := range []struct {
		class     Class
		pollDelay time.Duration
		share     float64
	}{{Bulk, 0, 1.0 / 9}, {Repair, 2 * MaxPollDelay, 1.0 / 9}, {Read, 2 * MaxPollDelay, 4.0 / 9}, {Live, 2 * MaxPollDelay, 4.0 / 9}} {
		machine, key := NewMachine[int](simulatedProcessors), Key{Class: test.class}
		backlog := newSource(key, 1, Slice)
		machine.ObservePollDelay(2 * Slice)
		for range simulatedDuration / TickInterval {
			machine.Tick()
			for grant, ok := machine.TryStart(key, test.pollDelay); ok; grant, ok = machine.TryStart(key, test.pollDelay) {
				machine.Finish(grant, Slice)
				backlog.service += Slice
			}
		}
		backlog.expectProcessors(t, simulatedProcessors*test.share)
		if _, isStarted := machine.TryStart(Key{Class: Read}, 0); !isStarted {
			t.Error("a read did not start once the input had been read")
		}
	}
}

func TestDelayedReadLimitsBackgroundWorkForAWhile(t *testing.T) {
	machine := NewMachine[int](simulatedProcessors)
	machine.ObserveReadDelay(2 * TickInterval)
	for tick := 1; tick <= congestionTicks; tick++ {
		machine.Tick()
		grant, isStarted := machine.TryStart(Key{Class: Bulk}, 0)
		if expected := tick == 1 || tick == congestionTicks; isStarted != expected {
			t.Fatalf("tick %d: isStarted = %t, expected %t", tick, isStarted, expected)
		}
		if isStarted {
			machine.Finish(grant, time.Second) // Far more than its share.
		}
	}
}

func TestQueueForgetsInactiveTenants(t *testing.T) {
	var queue Queue[int]
	queue.Push(Key{Tenant: "backlogged"}, 0, 1)
	for index := range 100_000 {
		queue.Push(Key{Tenant: "backlogged"}, 0, 1)
		queue.Push(Key{Tenant: strconv.Itoa(index)}, 0, 1)
		queue.Pop()
		queue.Pop()
	}
	if tenantCount := len(queue.root.children[Read.String()].children); tenantCount > 16 {
		t.Errorf("the queue has %d tenants for %d entries", tenantCount, queue.Len())
	}
}

func TestKeyIsServedNewestFirstFromATimeoutUntilItIsEmpty(t *testing.T) {
	var queue Queue[int]
	var order []int
	for _, hasTimeout := range []bool{true, false} {
		oldest := queue.Push(Key{}, 1, 1)
		queue.Push(Key{}, 2, 1)
		queue.Push(Key{}, 3, 1)
		if hasTimeout {
			queue.Expire(oldest)
		}
		for queue.Len() > 0 {
			order = append(order, queue.Pop().Value)
		}
	}
	if expected := []int{3, 2, 1, 2, 3}; !slices.Equal(order, expected) {
		t.Errorf("order = %v, expected %v", order, expected)
	}
}
