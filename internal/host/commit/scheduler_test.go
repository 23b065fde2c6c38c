package commit

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

// newFullScheduler returns a scheduler whose slots a batch holds.
func newFullScheduler(t *testing.T) *scheduler {
	s := newScheduler(1)
	if slotCount, err := s.acquireSlots(1000, 200); err != nil || slotCount != slotsPerProcessor {
		t.Fatalf("acquireSlots = %d, %v, expected all %d slots", slotCount, err, slotsPerProcessor)
	}
	return s
}

func TestQuietAccountNeverWaits(t *testing.T) {
	if slotCount, err := newFullScheduler(t).acquireSlots(maxQuietLoad, 1); slotCount != 0 || err != nil {
		t.Errorf("acquireSlots = %d, %v, expected no slot and no error", slotCount, err)
	}
}

func TestLessBusyAccountOvertakesOnlyWithinMaxDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFullScheduler(t)
		busiest, early := s.takeSlotsOrEnqueue(1e9, 1), s.takeSlotsOrEnqueue(maxQuietLoad+1, 1)
		time.Sleep(maxDelay)
		for index, expected := range []*waiter{early, busiest, s.takeSlotsOrEnqueue(maxQuietLoad+1, 1)} {
			if s.releaseSlots(1); len(expected.result) != 1 {
				t.Fatalf("release %d admitted another waiter than the expected one", index)
			}
		}
	})
}

func TestFullQueueRefusesBusiestAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFullScheduler(t)
		busiest := s.takeSlotsOrEnqueue(500, 1)
		for range MaxQueuedWrites - 1 {
			s.takeSlotsOrEnqueue(100, 1)
		}
		if len(busiest.result) != 0 {
			t.Fatal("a write was refused at MaxQueuedWrites")
		}
		if added := s.takeSlotsOrEnqueue(100, 1); len(added.result) != 0 || !errors.Is(<-busiest.result, errQueueFull) {
			t.Error("above MaxQueuedWrites, expected the refusal of the busiest account alone")
		}
	})
}

func TestWriteLoadDecays(t *testing.T) {
	var load writeLoad
	now := time.Now()
	load.add(100, now)
	if actual, expected := load.add(1, now.Add(loadTimeConstant)), 100/math.E+1; math.Abs(actual-expected) > 1e-6 {
		t.Errorf("load = %v, expected %v", actual, expected)
	}
}
