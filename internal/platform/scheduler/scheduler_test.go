package scheduler

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestTimesOutAndOtherWorkKeepsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, key, start := New(1), Key{Class: Bulk}, time.Now()
		holder, _ := scheduler.Acquire(t.Context(), key)
		time.AfterFunc(time.Minute, holder.Release)
		if _, err := scheduler.Admit(t.Context(), key); !errors.Is(err, ErrOverloaded) || time.Since(start) != RequestTimeout {
			t.Errorf("Admit returned %v after %v", err, time.Since(start))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := scheduler.Acquire(ctx, key); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Acquire with a deadline returned %v", err)
		}
		if _, err := scheduler.Acquire(t.Context(), key); err != nil || time.Since(start) != time.Minute {
			t.Errorf("Acquire returned %v after %v", err, time.Since(start))
		}
	})
}

func TestBlockedHolderLosesItsProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, start := New(1), time.Now()
		blocked, _ := scheduler.Acquire(t.Context(), Key{Class: Repair})
		defer blocked.Release()
		if _, err := scheduler.Admit(t.Context(), Key{}); err != nil || time.Since(start) != 2*TickInterval {
			t.Errorf("Admit returned %v after %v", err, time.Since(start))
		}
	})
}

func TestNoProcessorIsLostToCancellationsOrYields(t *testing.T) {
	scheduler := New(2)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- scheduler.Run(ctx) }()
	var workers sync.WaitGroup
	for index := range 32 {
		workers.Go(func() {
			for turn := range 50 {
				ctx, cancel := context.WithTimeout(ctx, time.Duration(turn)*100*time.Microsecond)
				ticket, _ := scheduler.Admit(ctx, Key{Class: Class(index) % classCount, Tenant: strconv.Itoa(index % 5)})
				time.Sleep(time.Duration(turn%2) * Slice)
				_ = ticket.Yield(ctx)
				ticket.Release()
				cancel()
			}
		})
	}
	workers.Wait()
	cancel()
	if err := <-result; err != nil {
		t.Error(err)
	}
	scheduler.mu.Lock()
	defer scheduler.mu.Unlock()
	if machine := scheduler.machine; machine.Len() != 0 || machine.backgroundCount != 0 || machine.runningCounts != [2]int{} {
		t.Errorf("the machine is not idle: %+v", machine)
	}
}

func TestGreedyTenantsLeaveBudgetForAnother(t *testing.T) {
	budget := NewBudget(10_000)
	for range 10_000 {
		for tenant := range 45 {
			budget.TryAcquire(strconv.Itoa(tenant), 1)
		}
	}
	if used := budget.Used(); used < 9700 || !budget.TryAcquire("new", 200) {
		t.Errorf("45 tenants hold %d of 10000, expected all but about 1/46", used)
	}
}

func TestBudgetWaiterIsGrantedByAReleaseOrCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		budget.TryAcquire("slow", 50)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := budget.Acquire(ctx, "slow", 10); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Acquire above the tenant's share returned %v", err)
		}
		time.AfterFunc(time.Second, func() { budget.Release("slow", 20) })
		if err := budget.Acquire(t.Context(), "slow", 10); err != nil || budget.Used() != 40 {
			t.Errorf("Acquire returned %v with %d used, expected 40", err, budget.Used())
		}
		if err := budget.Acquire(t.Context(), "other", 101); err == nil {
			t.Error("Acquire above the capacity succeeded")
		}
	})
}

func BenchmarkAdmit(b *testing.B) {
	scheduler := New(runtime.GOMAXPROCS(0))
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			ticket, _ := scheduler.Admit(context.Background(), Key{Tenant: "client"})
			ticket.Release()
		}
	})
}
