package indexer

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// historyCopier appends the retained changes of the source partition to the feed of an importing one, so
// that a Jetstream cursor survives a split or a move.
type historyCopier struct {
	*session
	metadata *repostore.Metadata
	progress historyProgress
	// offset is that of the source's feed which has been copied.
	offset atomic.Int64
	// done is closed once nothing remains to be copied.
	done chan struct{}
}

type historyProgress struct {
	Position viewstate.FeedPosition
	// Time is that of the last change. The times of the copies do not decrease, even if the source's clock has stepped back.
	Time int64
	// CompleteFrom is the time from which the source retained every change, or zero if that is unknown.
	CompleteFrom int64 `json:",omitempty"`
}

// isHistoryComplete reports whether a successor has copied every change of its source from unixMicroseconds on.
func (x *Indexer) isHistoryComplete(unixMicroseconds int64) (bool, error) {
	var progress historyProgress
	stored, err := repostore.LoadHistoryProgress(x.group.Store())
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, &progress)
	}
	return progress.CompleteFrom > 0 && unixMicroseconds >= progress.CompleteFrom, err
}

func (c *historyCopier) run(ctx context.Context) error {
	stored, err := repostore.LoadHistoryProgress(c.indexer.group.Store())
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, &c.progress)
	}
	if err != nil {
		return err
	}
	for {
		err := c.followSource(ctx)
		if local, isLocal := errors.AsType[localError](err); isLocal {
			return local.error
		} else if err == nil {
			break
		} else if errors.Is(err, viewstate.ErrFeedReset) { // The oldest changes were trimmed meanwhile.
			c.progress.Position = viewstate.FeedPosition{}
		}
		if err := syncutil.Sleep(ctx, importRetryDelay, nil); err != nil {
			return err
		}
	}
	c.offset.Store(math.MaxInt64)
	close(c.done)
	return nil
}

// followSource makes one attempt, and returns nil at the end of a retired source's feed.
func (c *historyCopier) followSource(ctx context.Context) error {
	connector, position := c.indexer.newConnector(), c.progress.Position
	callCtx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	_, source, err := connector.DescribeAny(callCtx, c.metadata.Source)
	if err != nil || source.Phase == repostore.PhaseRetired && (position.IsZero() || position.Offset >= source.FinalOffset) {
		return err
	}
	partition := connector.NewPartition(source.Slots, c.metadata.Source)
	if position.IsZero() {
		start, err := partition.SeekFeed(callCtx, c.progress.Time+1)
		if err != nil {
			return err
		}
		position, c.progress.CompleteFrom = start.FeedPosition, 0
		if c.progress.Time == 0 && !start.IsTrimmed {
			c.progress.CompleteFrom = 1
		}
	}
	return partition.Follow(ctx, position, func(batch viewstate.ChangeBatch) error {
		if err := c.copyBatch(ctx, batch, source.Slots); err != nil {
			return localError{err}
		}
		return nil
	})
}

func (c *historyCopier) copyBatch(ctx context.Context, batch viewstate.ChangeBatch, sourceSlots ids.SlotRange) (err error) {
	if batch.Position == c.progress.Position {
		c.offset.Store(batch.Position.Offset)
		return nil
	}
	history, next := new(repostore.History), historyProgress{batch.Position, c.progress.Time, c.progress.CompleteFrom}
	for _, change := range batch.Changes {
		if change.Time != 0 {
			next.Time = max(next.Time, change.Time)
			change.Time = next.Time
			if next.CompleteFrom == 0 {
				next.CompleteFrom = next.Time + 1
			}
			if change.SplitOrder == 0 && sourceSlots != c.metadata.Slots {
				change.SplitOrder = int64(sourceSlots.First)<<48 | change.Offset
			}
		}
		if change.Entries, change.LacksEntries = nil, false; c.metadata.Slots.Contains(change.Account.DID.Slot()) {
			history.Changes = append(history.Changes, wire.AppendChange(nil, &change))
		}
	}
	if history.Progress, err = json.Marshal(next); err != nil {
		return err
	}
	if err := c.waitForSpace(ctx); err != nil {
		return err
	}
	if _, err := c.propose(&repostore.Command{History: history})(ctx); err != nil {
		return err
	}
	c.progress = next
	c.offset.Store(next.Position.Offset)
	return nil
}
