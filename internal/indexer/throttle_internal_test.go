package indexer

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestFillsRunSeriallyAfterSlowBatch(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	throttle := newFillThrottle()
	throttle.observeBatch(slowBatchDuration - 1)
	if throttle.until.Load() != nil {
		t.Fatal("a batch below slowBatchDuration throttled the fills")
	}
	if throttle.observeBatch(slowBatchDuration); throttle.until.Load() == nil {
		t.Fatal("a batch of slowBatchDuration did not throttle the fills")
	}
	throttle.until.Store(new(time.Now().Add(time.Hour)))
	release, err := throttle.acquireTurn(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := throttle.acquireTurn(canceled); !errors.Is(err, context.Canceled) {
		t.Fatalf("a second fill got %v, expected to wait until its cancellation", err)
	}
	release()
	if _, err := throttle.acquireTurn(t.Context()); err != nil {
		t.Fatal(err)
	}
}
