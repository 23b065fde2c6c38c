package indexer

import (
	"context"
	"errors"
	"sort"
	"sync"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// commandClock assigns the times of a session's commands, and derives the feed's watermark from them.
type commandClock struct {
	mutex        sync.Mutex
	pendingCount int
	watermark    int64
}

// beginCommand returns the time of a command. The caller passes its Outcome.FeedTime to endCommand.
func (c *commandClock) beginCommand(now int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingCount++
	return max(1, now)
}

func (c *commandClock) endCommand(feedTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingCount, c.watermark = c.pendingCount-1, feedTime
}

// getWatermark returns a lower bound of the Time of the changes that are not in the feed yet.
func (c *commandClock) getWatermark(now int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingCount == 0 {
		return now
	}
	return c.watermark
}

// SeekFeed returns the last retained position before any change whose Time is at least unixMicroseconds.
func (x *Indexer) SeekFeed(ctx context.Context, unixMicroseconds int64) (position viewstate.FeedPosition, err error) {
	if position, err = x.loadServedPosition(); err != nil {
		return position, err
	}
	events := x.group.Events()
	firstOffset := events.TrimmedSeq()
	position.Offset = firstOffset + int64(sort.Search(int(position.Offset-firstOffset), func(index int) bool {
		next, readErr := events.NewCursor(firstOffset+int64(index)).Next(ctx, 1)
		if readErr != nil {
			if !errors.Is(readErr, eventlog.ErrTrimmed) {
				err = readErr
			}
			return false
		}
		change, decodeErr := wire.DecodeChange(next[0].Seq, next[0].Payload)
		err = errors.Join(err, decodeErr)
		return change.Time >= unixMicroseconds
	}))
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	return position, nil
}
