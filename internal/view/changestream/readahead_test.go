package changestream

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	batchInterval = time.Millisecond
	batchCount    = 10_000
	roundTripTime = 30 * time.Millisecond
)

// highLatencyPartition has one change of one account every batchInterval, each in its own batch.
type highLatencyPartition struct {
	viewstate.Partition
	startTime      time.Time
	takedownOffset int64
	callCount      int
}

func (p *highLatencyPartition) getChangeTime(offset int64) time.Time {
	return p.startTime.Add(time.Duration(offset) * batchInterval)
}

func (p *highLatencyPartition) Follow(_ context.Context, _ viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	for offset := int64(1); offset <= batchCount; offset++ {
		time.Sleep(time.Until(p.getChangeTime(offset)))
		change := viewstate.Change{Offset: offset}
		change.Account.Active = offset < p.takedownOffset
		if err := apply(viewstate.ChangeBatch{Changes: []viewstate.Change{change}}); err != nil {
			return err
		}
	}
	return io.EOF
}

func (p *highLatencyPartition) FindTakedowns(_ context.Context, subjects []repostore.Takedown) (found repostore.FoundTakedowns, _ error) {
	p.callCount++
	time.Sleep(roundTripTime)
	if found.Offset = int64(time.Since(p.startTime) / batchInterval); found.Offset >= p.takedownOffset {
		found.Subjects = subjects
	}
	return found, nil
}

func (p *highLatencyPartition) visitRedactedChanges(t *testing.T, visit func(viewstate.Change)) {
	barrier := func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil }
	var offset int64
	err := redactedPartition{delayedPartition: delayedPartition{p, barrier}}.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
		if offset++; batch.Changes[0].Offset != offset {
			t.Fatalf("offset = %d, expected %d", batch.Changes[0].Offset, offset)
		}
		visit(batch.Changes[0])
		return nil
	})
	if !errors.Is(err, io.EOF) || offset != batchCount {
		t.Errorf("error = %v at offset %d, expected EOF at %d", err, offset, batchCount)
	}
}

func TestLiveStreamDelayIsBoundedWithHighIndexerLatency(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := &highLatencyPartition{startTime: time.Now(), takedownOffset: 100 * batchCount}
			p.visitRedactedChanges(t, func(change viewstate.Change) {
				if change.Offset == 100 {
					time.Sleep(stallDuration)
				}
				if delay := time.Since(p.getChangeTime(change.Offset)); change.Offset > batchCount/2 && delay > 2*roundTripTime {
					t.Fatalf("delay at offset %d = %s after a stall of %s, expected at most %s", change.Offset, delay, stallDuration, 2*roundTripTime)
				}
			})
			if p.callCount > 30 {
				t.Errorf("%d calls of FindTakedowns, expected at most 30", p.callCount)
			}
		})
	}
}

func TestNoVisibleChangeFollowsARedactedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &highLatencyPartition{startTime: time.Now(), takedownOffset: 50} // The second call finds the takedown.
		isHidden := false
		p.visitRedactedChanges(t, func(change viewstate.Change) {
			if isHidden = isHidden || change.HasLaterTakedown; isHidden && change.Account.Active && !change.HasLaterTakedown {
				t.Fatalf("the change at offset %d is visible, and an earlier one was redacted", change.Offset)
			}
		})
		if !isHidden {
			t.Error("no change was redacted")
		}
	})
}
