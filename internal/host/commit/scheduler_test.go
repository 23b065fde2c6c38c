package commit

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

// newManualScheduler returns a scheduler that admits one write at each send to rounds.
func newManualScheduler(t *testing.T) (s *scheduler, rounds chan struct{}) {
	rounds = make(chan struct{})
	t.Cleanup(func() { close(rounds) })
	return &scheduler{tokensPerRound: 1, waitForRound: func() { <-rounds }}, rounds
}

func TestOnlyBusyAccountWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rounds := newManualScheduler(t)
		if err := s.waitForTurn(16, 1); err != nil {
			t.Error(err)
		}
		admitted := make(chan error, 1)
		go func() { admitted <- s.waitForTurn(17, 1) }()
		if synctest.Wait(); len(admitted) != 0 {
			t.Fatal("a write with a load of 17 did not wait for a round")
		}
		rounds <- struct{}{}
		if err := <-admitted; err != nil {
			t.Error(err)
		}
	})
}

func TestLessBusyAccountOvertakesForBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rounds := newManualScheduler(t)
		busiest, early := s.takeTokensOrEnqueue(8*maxQuietLoad, 1), s.takeTokensOrEnqueue(maxQuietLoad+1, 1)
		time.Sleep(3 * delayPerDoubling)
		for index, expected := range []*waiter{early, busiest, s.takeTokensOrEnqueue(maxQuietLoad+1, 1)} {
			rounds <- struct{}{}
			if synctest.Wait(); len(expected.result) != 1 {
				t.Fatalf("round %d admitted another waiter than the expected one", index)
			}
		}
	})
}

func TestFullQueueRefusesBusiestAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newManualScheduler(t)
		busiest := s.takeTokensOrEnqueue(500, 1)
		for range 3072 - 1 {
			s.takeTokensOrEnqueue(100, 1)
		}
		if len(busiest.result) != 0 {
			t.Fatal("a write was refused at MaxQueuedWrites")
		}
		if added := s.takeTokensOrEnqueue(100, 1); len(added.result) != 0 || !errors.Is(<-busiest.result, errQueueFull) {
			t.Error("above MaxQueuedWrites, expected the refusal of the busiest account alone")
		}
	})
}

// The count exceeds a pipe's capacity, so a byte that was left in it would show.
func TestWaitForPollReturnsEveryTime(t *testing.T) {
	poller, err := newPollWaiter()
	if err != nil {
		t.Fatal(err)
	}
	for range 70_000 {
		poller.waitForPoll()
	}
	if err := poller.close(); err != nil {
		t.Fatal(err)
	}
	poller.waitForPoll()
}

func TestWriteLoadDecays(t *testing.T) {
	var load writeLoad
	now := time.Now()
	load.add(100, now)
	if actual, expected := load.add(1, now.Add(loadTimeConstant)), 100/math.E+1; math.Abs(actual-expected) > 1e-6 {
		t.Errorf("load = %v, expected %v", actual, expected)
	}
}
