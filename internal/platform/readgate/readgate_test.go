package readgate

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	answerCost, refusalCost = 500 * time.Microsecond, 40 * time.Microsecond
	capacity                = float64(time.Second / answerCost)
)

// modelNode is one processor that runs its goroutines in order of arrival, in virtual time.
type modelNode struct {
	*testing.T
	gate      *Gate
	processor chan struct{}
	clients   sync.WaitGroup

	mutex     sync.Mutex
	probedAt  time.Time // Zero unless a probe waits.
	lastDelay time.Duration
	load      scheduler.IndexerLoad
	// prioritizedAt is the time of the last call of PrioritizeCommits, or zero.
	prioritizedAt time.Duration
	// extraDelay is the least result of a probe.
	extraDelay time.Duration
	// fillCost is that of the fill which every read needs. One goroutine executes them in turn, while it holds filler.
	fillCost time.Duration
	filler   chan struct{}
}

func runModel(t *testing.T, run func(*modelNode)) {
	synctest.Test(t, func(t *testing.T) {
		node := &modelNode{T: t, processor: make(chan struct{}, 1), filler: make(chan struct{}, 1)}
		node.gate = New(node, 1)
		run(node)
		time.Sleep(time.Minute) // For the last probes.
	})
}

func (n *modelNode) compute(cost time.Duration) {
	n.processor <- struct{}{}
	time.Sleep(cost)
	<-n.processor
}

func (n *modelNode) MeasureReadDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.probedAt.IsZero() {
		return max(n.lastDelay, time.Since(n.probedAt))
	}
	n.probedAt = time.Now()
	n.AfterPoll(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.lastDelay, n.probedAt = max(time.Since(n.probedAt), n.extraDelay), time.Time{}
	})
	return n.lastDelay
}

func (n *modelNode) GetIndexerLoad() scheduler.IndexerLoad {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.load
}

func (n *modelNode) PrioritizeCommits() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.prioritizedAt = n.gate.GetTime()
}

func (n *modelNode) AfterPoll(resume func()) {
	go func() {
		time.Sleep(time.Microsecond) // The goroutines that the caller has woken come first.
		n.compute(0)
		resume()
	}()
}

func (n *modelNode) serveRead(name string, cost time.Duration, isUrgent bool) (isAnswered bool) {
	tenant := HashTenant(name, "")
	n.processor <- struct{}{}
	verdict := n.gate.Enter(n.gate.GetTime(), tenant, isUrgent)
	if isAnswered = verdict == Run; verdict != Run && verdict != Refuse {
		<-n.processor
		if verdict == Defer {
			isAnswered = n.gate.Wait(n.Context(), tenant, scheduler.Key{Tenant: name})
		} else if isAnswered = verdict == Pace; isAnswered {
			n.gate.WaitForPace()
		} else {
			time.Sleep(HoldTime)
		}
		n.processor <- struct{}{}
	}
	if isAnswered && n.fillCost > 0 {
		<-n.processor
		n.gate.AddFillingReads(1)
		n.filler <- struct{}{}
		n.compute(n.fillCost)
		<-n.filler
		n.gate.AddFillingReads(-1)
		n.processor <- struct{}{}
	}
	if isAnswered {
		time.Sleep(cost)
		n.gate.Charge(n.gate.GetTime(), tenant, cost)
	} else {
		time.Sleep(refusalCost)
	}
	<-n.processor
	return isAnswered
}

// modelClient has a pool of connections. Its results are valid after modelNode.clients.Wait.
type modelClient struct {
	connectionCount, tenantCount int
	name                         string
	cost                         time.Duration
	isUrgent                     bool
	// load is a multiple of the capacity. At zero, each connection sends its next read at once.
	load float64

	mutex   sync.Mutex
	results []modelResult
}

type modelResult struct {
	endedAt, latency time.Duration
	isAnswered       bool
}

func (n *modelNode) startClient(client *modelClient, duration time.Duration) *modelClient {
	random, end := rand.New(rand.NewPCG(1, uint64(client.tenantCount))), time.Now().Add(duration)
	arrivals := make(chan time.Time, 1<<17)
	sendRead := func(arrival time.Time) {
		client.mutex.Lock()
		name := client.name + strconv.Itoa(random.IntN(client.tenantCount))
		client.mutex.Unlock()
		isAnswered := n.serveRead(name, max(client.cost, answerCost), client.isUrgent)
		client.mutex.Lock()
		defer client.mutex.Unlock()
		client.results = append(client.results, modelResult{n.gate.GetTime(), time.Since(arrival), isAnswered})
	}
	for range client.connectionCount {
		n.clients.Go(func() {
			for client.load == 0 && time.Now().Before(end) {
				sendRead(time.Now())
			}
			for arrival := range arrivals {
				sendRead(arrival)
			}
		})
	}
	n.clients.Go(func() {
		defer close(arrivals)
		for random := rand.New(rand.NewPCG(2, 3)); client.load > 0 && time.Now().Before(end); arrivals <- time.Now() {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(answerCost) / client.load))
		}
	})
	return client
}

// summary describes the reads that ended in an interval. goodput is a multiple of the capacity.
type summary struct {
	goodput      float64
	refusalCount int
	p99          time.Duration
}

func (c *modelClient) summarize(from, to time.Duration) (s summary) {
	latencies := []time.Duration{0}
	for _, result := range c.results {
		if result.endedAt < from || result.endedAt >= to {
			continue
		}
		if latencies = append(latencies, result.latency); result.isAnswered {
			s.goodput += 1 / capacity / (to - from).Seconds()
		} else {
			s.refusalCount++
		}
	}
	slices.Sort(latencies)
	s.p99 = latencies[len(latencies)*99/100]
	return s
}

func (n *modelNode) expect(name string, actual summary, isExpected bool) {
	n.Helper()
	if n.Logf("%s: %+v", name, actual); !isExpected {
		n.Errorf("%s is outside its limits", name)
	}
}

const second = time.Second

func TestGoodputIsFlatAtTwiceTheCapacity(t *testing.T) {
	// Each read takes either answerCost or refusalCost.
	const bound = float64(answerCost-2*refusalCost) / float64(answerCost-refusalCost)
	for _, connectionCount := range []int{128, 1024, 8192} {
		for _, tenantCount := range []int{1, 100, 100_000} {
			runModel(t, func(n *modelNode) {
				name := strconv.Itoa(connectionCount) + " connections, " + strconv.Itoa(tenantCount) + " tenants"
				client := n.startClient(&modelClient{connectionCount: connectionCount, tenantCount: tenantCount, load: 2}, 12*second)
				n.clients.Wait()
				all, last := client.summarize(0, 12*second), client.summarize(8*second, 12*second)
				n.expect(name, all, all.goodput >= 0.97*bound && all.p99 < 2*second)
				n.expect(name+", at the end", last, last.goodput >= 0.97*bound && last.p99 < 300*time.Millisecond)

				start := n.gate.GetTime()
				client = n.startClient(&modelClient{connectionCount: connectionCount, tenantCount: tenantCount, load: 0.85}, 5*second)
				n.clients.Wait()
				after := client.summarize(start+second, start+5*second)
				n.expect(name+", afterwards", after, after.refusalCount == 0)
			})
		}
	}
}

func TestNothingIsRefusedBelowTheCapacityOrAfterLostTime(t *testing.T) {
	for name, disturb := range map[string]func(*modelNode){
		"no disturbance": func(*modelNode) {},
		"pause":          func(n *modelNode) { n.compute(600 * time.Millisecond) },
		"a third of the time is lost for 3 s": func(n *modelNode) {
			for end := time.Now().Add(3 * second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				n.compute(10 * time.Millisecond)
			}
		},
		// A pool hides how large a burst is, so one whose backlog outlasts tolerance looks like an overload.
		"burst": func(n *modelNode) {
			n.startClient(&modelClient{name: "burst", connectionCount: 1024, tenantCount: 5000, load: 3}, 60*time.Millisecond)
		},
	} {
		for _, connectionCount := range []int{256, 8192} {
			runModel(t, func(n *modelNode) {
				client := n.startClient(&modelClient{connectionCount: connectionCount, tenantCount: 5000, load: 0.88}, 20*second)
				time.Sleep(8 * second)
				disturb(n)
				n.clients.Wait()
				all := client.summarize(0, time.Minute)
				n.expect(name+", "+strconv.Itoa(connectionCount)+" connections", all, all.refusalCount == 0)
			})
		}
	}
}

func TestGreedyClientDelaysOnlyItself(t *testing.T) {
	for _, cost := range []time.Duration{answerCost, 10 * answerCost} {
		runModel(t, func(n *modelNode) {
			greedy := n.startClient(&modelClient{name: "greedy", connectionCount: 512, tenantCount: 1, cost: cost}, 10*second)
			light := n.startClient(&modelClient{name: "light", connectionCount: 512, tenantCount: 1000, load: 0.4}, 10*second)
			heavy := n.startClient(&modelClient{name: "heavy", connectionCount: 512, tenantCount: 1, load: 0.15}, 10*second)
			n.clients.Wait()
			for _, client := range []*modelClient{light, heavy} {
				actual := client.summarize(second, 10*second)
				n.expect(client.name, actual, client.summarize(0, time.Minute).refusalCount == 0 && actual.p99 < 100*time.Millisecond)
			}
			actual := greedy.summarize(second, 10*second)
			n.expect("greedy", actual, actual.goodput*float64(cost/answerCost) > 0.3)
		})
	}
}

// The gate refuses at random, so a short window's goodput varies.
func TestClientsThatRetryAtOnceLeaveMostOfTheGoodput(t *testing.T) {
	const start, window, end = 4 * second, 6 * second, 64 * second
	runModel(t, func(n *modelNode) {
		client := n.startClient(&modelClient{connectionCount: 2000, tenantCount: 100_000}, end)
		n.clients.Wait()
		all := client.summarize(start, end)
		n.expect("all", all, all.goodput >= 0.75)
		for from := start; from < end; from += window {
			part := client.summarize(from, from+window)
			n.expect("from "+from.String(), part, part.goodput >= 0.65)
		}
	})
}

func TestFewConnectionsThatSaturateANodeAreNotRefused(t *testing.T) {
	runModel(t, func(n *modelNode) {
		client := n.startClient(&modelClient{connectionCount: 64, tenantCount: 1000}, 10*second)
		n.clients.Wait()
		actual := client.summarize(0, 10*second)
		n.expect("all", actual, actual.refusalCount == 0 && actual.goodput > 0.99)
	})
}

func TestRareAndUrgentReadsAreRefusedLast(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.startClient(&modelClient{name: "frequent", connectionCount: 1024, tenantCount: 100, load: 2}, 10*second)
		rare := n.startClient(&modelClient{name: "rare", connectionCount: 64, tenantCount: 1 << 30, load: 0.1}, 10*second)
		urgent := n.startClient(&modelClient{name: "frequent", connectionCount: 64, tenantCount: 100, load: 0.05, isUrgent: true}, 10*second)
		n.clients.Wait()
		for _, client := range []*modelClient{rare, urgent} {
			actual := client.summarize(0, time.Minute)
			n.expect(client.name, actual, actual.refusalCount <= len(client.results)/200) // Tenants can share both slots.
		}
	})
}

func BenchmarkEnter(b *testing.B) {
	gate := New(scheduler.New(1), 1000)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			now, tenant := gate.GetTime(), Tenant(rand.Uint64())
			gate.Enter(now, tenant, false)
			gate.Charge(gate.GetTime(), tenant, time.Microsecond)
		}
	})
}
