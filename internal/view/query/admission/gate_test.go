package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// startWaiters queues count requests in order. Each sends its index if it is admitted, and else -1.
func startWaiters(gate *Gate, count int) <-chan int {
	results := make(chan int, count)
	for index := range count {
		go func() {
			ticket := gate.Enter()
			if !ticket.IsHeld() {
				index = -1
			}
			results <- index
			ticket.Release()
		}()
		synctest.Wait()
	}
	return results
}

func TestOrderOfAdmission(t *testing.T) {
	const timeout = 300 * time.Millisecond
	for name, scenario := range map[string]struct {
		maxWaiters   int
		holdDuration time.Duration
		expected     []int
	}{
		"burst":                  {4, 2*trendInterval - time.Millisecond, []int{0, 1, 2, 3}},
		"queue does not shrink":  {4, 2*trendInterval + time.Millisecond, []int{-1, -1, -1, -1}},
		"full queue":             {3, timeout - time.Millisecond, []int{-1, 2, 1, 0}},
		"full queue and timeout": {3, timeout + time.Millisecond, []int{-1, -1, -1, -1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(Config{Concurrency: 1, MaxWaiters: scenario.maxWaiters, Timeout: timeout})
			holder := gate.Enter()
			results := startWaiters(gate, 4)
			time.Sleep(scenario.holdDuration)
			holder.Release()
			if actual := []int{<-results, <-results, <-results, <-results}; !slices.Equal(actual, scenario.expected) {
				t.Errorf("%s: results = %v, expected %v", name, actual, scenario.expected)
			}
		})
	}
}

// simulateLoad offers requests for 10 s to a gate that can serve 1,000 per second, and that stalls
// once. It returns the refusals, and the longest time that a request of the last 5 s waited.
func simulateLoad(t *testing.T, requestsPerSecond int, stall time.Duration) (refusalCount int, maxWait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Concurrency: 1, MaxWaiters: 16384, Timeout: 250 * time.Millisecond})
		var mutex sync.Mutex
		var requests sync.WaitGroup
		for index := range 10 * requestsPerSecond {
			requests.Go(func() {
				start := time.Now()
				ticket := gate.Enter()
				defer ticket.Release()
				mutex.Lock()
				if !ticket.IsHeld() {
					refusalCount++
				}
				if index >= 5*requestsPerSecond {
					maxWait = max(maxWait, time.Since(start))
				}
				mutex.Unlock()
				if time.Sleep(time.Millisecond); index == 0 {
					time.Sleep(stall)
				}
			})
			time.Sleep(time.Second / time.Duration(requestsPerSecond))
		}
		requests.Wait()
	})
	return refusalCount, maxWait
}

func TestBacklogOfAStallIsServedButOverloadIsRefused(t *testing.T) {
	if refusalCount, _ := simulateLoad(t, 900, 450*time.Millisecond); refusalCount > 0 {
		t.Errorf("%d requests were refused at 90%% of the capacity, expected none", refusalCount)
	}
	refusalCount, maxWait := simulateLoad(t, 2000, 0)
	if servedCount := 20_000 - refusalCount; servedCount < 10_000 || maxWait > 250*time.Millisecond+tickInterval {
		t.Errorf("at twice the capacity, %d requests were served and one waited for %s; expected 10,000 and the timeout", servedCount, maxWait)
	}
}

func TestForgottenHolderDoesNotFreeASecondTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Concurrency: 1, MaxWaiters: 1, Timeout: time.Second, ForgetsSlowHolders: true})
		slow, start := gate.Enter(), time.Now()
		second := gate.Enter()
		if waited := time.Since(start); !second.IsHeld() || waited != 2*tickInterval {
			t.Fatalf("admitted = %t after %s, expected true after %s", second.IsHeld(), waited, 2*tickInterval)
		}
		slow.Release()
		if gate.hasCapacity() {
			t.Error("the gate has capacity while its only turn is taken")
		}
		second.Release()
		if !gate.hasCapacity() {
			t.Error("the gate has no capacity after every ticket was released")
		}
	})
}

func TestGateIsPausedUntilALateProbeIsRead(t *testing.T) {
	probe, err := NewBacklogProbe()
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	for !probe.IsBacklogged() {
		time.Sleep(time.Millisecond)
	}
	if ticket := NewGate(Config{Concurrency: 1, MaxWaiters: 1, IsPaused: probe.IsBacklogged}).Enter(); ticket.IsHeld() {
		t.Fatal("a paused gate admitted a request")
	}
	gate := NewGate(Config{Concurrency: 1, MaxWaiters: 1, Timeout: time.Minute, IsPaused: probe.IsBacklogged})
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan error)
	go func() { exited <- probe.Run(ctx, gate) }()
	if ticket := gate.Enter(); !ticket.IsHeld() {
		t.Error("the gate refused a request after the probe was read")
	}
	cancel()
	if err := <-exited; err != nil {
		t.Error(err)
	}
}
