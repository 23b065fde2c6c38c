package scheduler

import (
	"testing"
	"testing/synctest"
)

func TestTryAcquireSharesTheProcessorsWithAcquire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := New(1), Key{Class: Live}
		first, isAcquired := s.TryAcquire(key)
		if !isAcquired {
			t.Fatal("TryAcquire failed on an idle scheduler")
		}
		waited := make(chan Ticket)
		go func() {
			ticket, _ := s.Acquire(t.Context(), key) // The context outlasts the call.
			waited <- ticket
		}()
		synctest.Wait()
		first.Release()
		if _, isAcquired := s.TryAcquire(key); isAcquired {
			t.Error("TryAcquire overtook a waiting turn")
		}
		second := <-waited
		second.Release()
		if _, isAcquired := s.TryAcquire(key); !isAcquired {
			t.Error("TryAcquire failed after the release of every turn")
		}
	})
}
