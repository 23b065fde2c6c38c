package admission

import (
	"context"
	"slices"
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
	for holdDuration, expected := range map[time.Duration][]int{
		burstDuration:                    {-1, 0, 1, 2},
		burstDuration + time.Millisecond: {-1, 2, 1, 0},
		time.Second + tickInterval:       {-1, -1, -1, -1},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(Config{Concurrency: 1, MaxWaiters: 3, Timeout: time.Second})
			holder := gate.Enter()
			results := startWaiters(gate, 4)
			time.Sleep(holdDuration)
			holder.Release()
			if actual := []int{<-results, <-results, <-results, <-results}; !slices.Equal(actual, expected) {
				t.Errorf("results after holding for %s = %v, expected %v", holdDuration, actual, expected)
			}
		})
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
