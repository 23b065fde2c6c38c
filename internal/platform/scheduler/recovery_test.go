package scheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const stallDuration = 5 * time.Second

// measureDelayAfterStall returns how long key waits for a turn after one that spanned stall, while
// competitor saturates the only processor.
func measureDelayAfterStall(t *testing.T, key, competitor Key, stall func(*Scheduler)) time.Duration {
	scheduler := New(1)
	ticket, _ := scheduler.Acquire(t.Context(), key)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		workers.Go(func() {
			for ctx.Err() == nil {
				turn, _ := scheduler.Acquire(ctx, competitor)
				time.Sleep(Slice)
				turn.Release()
			}
		})
	}
	synctest.Wait()
	stall(scheduler)
	ticket.Release()
	start := time.Now()
	ticket, _ = scheduler.Acquire(ctx, key)
	defer ticket.Release()
	return time.Since(start)
}

// simulatePause advances the scheduler's clock without running a timer.
func simulatePause(scheduler *Scheduler) {
	scheduler.mu.Lock()
	defer scheduler.mu.Unlock()
	scheduler.origin = scheduler.origin.Add(-stallDuration)
}

func blockTurn(*Scheduler) { time.Sleep(stallDuration) }

func TestStalledTurnDoesNotStarveLaterWork(t *testing.T) {
	for name, test := range map[string]struct {
		key      Key
		stall    func(*Scheduler)
		maxDelay time.Duration
	}{
		"pause during a read":    {Key{Class: Read, Tenant: "proxy"}, simulatePause, readLatencyTarget},
		"pause during a fill":    {Key{Class: Fill}, simulatePause, readLatencyTarget},
		"pause during a commit":  {Key{Class: Live}, simulatePause, readLatencyTarget},
		"pause during bulk work": {Key{Class: Bulk}, simulatePause, readLatencyTarget},
		"blocked fill":           {Key{Class: Fill}, blockTurn, 2 * stallThreshold},
		"blocked commit":         {Key{Class: Live}, blockTurn, 2 * stallThreshold},
		"blocked bulk work":      {Key{Class: Bulk}, blockTurn, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if delay := measureDelayAfterStall(t, test.key, Key{Class: Read}, test.stall); delay > test.maxDelay {
					t.Errorf("the next turn began after %v, expected at most %v", delay, test.maxDelay)
				}
			})
		})
	}
}

func TestTenantPaysForAllOfALongTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay := measureDelayAfterStall(t, Key{Class: Read, Tenant: "expensive"}, Key{Class: Read}, blockTurn)
		if expected := stallDuration * 9 / 10; delay < expected {
			t.Errorf("the next turn began after %v, expected at least %v", delay, expected)
		}
	})
}
