package changestream

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// idleCursorInterval is how often the cursor is sent while there is no other message.
	idleCursorInterval = time.Second
	// The revisions of commits that the filter omits wait for one #cursor for about revsInterval, or until there are maxPendingRevs.
	revsInterval   = 50 * time.Millisecond
	maxPendingRevs = 1000
	retryDelay     = 100 * time.Millisecond
)

// connectionError ends a subscription, whereas the failure of a partition is retried.
type connectionError struct{ error }

// readPartitions calls read, concurrently, for the partitions of each successive routing table, and
// again after each failure, which it passes as previousErr. It returns a connectionError, or nil when ctx ends.
func readPartitions(ctx context.Context, routing *viewstate.Routing, read func(ctx context.Context, partition viewstate.Partition, previousErr error) error) error {
	for ctx.Err() == nil {
		table := routing.Table()
		streams, streamCtx := errgroup.WithContext(ctx)
		streamCtx, cancel := context.WithCancel(streamCtx)
		for _, partition := range table.Partitions() {
			streams.Go(func() (err error) {
				for {
					err = read(streamCtx, partition, err)
					if _, isFatal := errors.AsType[connectionError](err); isFatal {
						return err
					}
					select {
					case <-streamCtx.Done():
						return nil
					case <-time.After(retryDelay):
					}
				}
			})
		}
		select {
		case <-streamCtx.Done():
		case <-table.Replaced():
		}
		cancel()
		if err := streams.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// subscription is one connection to NSID.
type subscription struct {
	*connection
	filter     filter
	barrier    CacheBarrier
	recordRate *rate.Limiter
	fillMutex  sync.Mutex

	// connection.mutex guards these, so that cursors covers exactly the messages that were sent.
	cursors        cursorSet
	lastCursorTime time.Time
	// pendingRevs are the revisions that complete copies have reached since their last message.
	pendingRevs map[ids.DID]ids.TID
}

// readPartition sends the messages of one partition until an error occurs.
func (s *subscription) readPartition(ctx context.Context, partition viewstate.Partition, previousErr error) error {
	slots := partition.Slots()
	s.mutex.Lock()
	if errors.Is(previousErr, viewstate.ErrFeedReset) {
		delete(s.cursors, slots)
	}
	cursor, found := s.cursors[slots]
	s.mutex.Unlock()
	if !found {
		cursor.IsCopying = s.filter.hasBackfill
	}
	scope := scan.Scope{Slots: slots, DIDs: s.filter.dids, OmitsHidden: true, FillLock: &s.fillMutex}
	return scan.Run(ctx, redactedPartition{delayedPartition: delayedPartition{partition, s.barrier}, keepsCopy: true}, scope, cursor, func(steps []scan.Step) error {
		recordCount := 0
		for _, step := range steps {
			if step.Page != nil {
				recordCount += 1 + len(step.Page.Records)
			}
		}
		if recordCount > 0 {
			if err := s.recordRate.WaitN(ctx, recordCount); err != nil {
				return err
			}
		}
		return s.sendSteps(slots, steps)
	})
}

// sendSteps sends the messages of steps, and the cursor that follows them. The first steps of a
// partition follow a #reset, which therefore waits until the partition can be read.
func (s *subscription) sendSteps(slots ids.SlotRange, steps []scan.Step) error {
	s.mutex.Lock()
	defer s.unlock()
	_, isResumed := s.cursors[slots]
	needsCursor := !isResumed || time.Since(s.lastCursorTime) >= idleCursorInterval
	if !isResumed {
		s.sendMessage(func(e *jsonEncoder) { encodeReset(e, slots) })
		maps.DeleteFunc(s.pendingRevs, func(did ids.DID, _ ids.TID) bool { return slots.Contains(did.Slot()) })
		maps.DeleteFunc(s.cursors, func(other ids.SlotRange, _ scan.Cursor) bool { return viewstate.HaveCommonSlot(other, slots) })
	}
	for index := range steps {
		if step := &steps[index]; step.Page != nil || step.Change != nil {
			s.takeTurn(step.Change)
		}
		if message, isRelevant := newAccountMessage(&steps[index], s.filter); isRelevant {
			s.sendMessage(message.encode)
			delete(s.pendingRevs, message.account.DID)
			needsCursor = true
		} else if message.messageType == TypeChange {
			s.pendingRevs[message.account.DID] = message.account.Rev
		}
	}
	needsCursor = needsCursor || len(s.pendingRevs) >= maxPendingRevs || len(s.pendingRevs) > 0 && time.Since(s.lastCursorTime) >= revsInterval
	if s.cursors[slots] = steps[len(steps)-1].Cursor; needsCursor {
		s.sendMessage(func(e *jsonEncoder) { encodeCursor(e, s.cursors.format(s.filter), s.pendingRevs) })
		clear(s.pendingRevs)
		s.lastCursorTime = time.Now()
	}
	if err := s.writer.Flush(); err != nil {
		return connectionError{err}
	}
	return nil
}
