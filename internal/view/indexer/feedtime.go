package indexer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// commandClock assigns the times of a session's commands, and derives the feed's watermark from them.
type commandClock struct {
	mutex        sync.Mutex
	pendingCount int
	watermark    int64
	// issuedTime is the last watermark that came from the clock.
	issuedTime int64
}

// beginCommand returns the time of a command. The caller passes its Outcome.FeedTime to endCommand.
func (c *commandClock) beginCommand(now int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingCount++
	return max(1, c.adjustTime(now))
}

// adjustTime keeps the time from falling below an issued watermark, unless the clock has stepped far back.
func (c *commandClock) adjustTime(now int64) int64 {
	if c.issuedTime <= now+repostore.MaxFeedTimeLead.Microseconds() {
		return max(now, c.issuedTime)
	}
	return now
}

// continueAfter makes a new clock start above the watermarks that the author of report, which may be nil, can have issued,
// and at recordedTime or later.
func (c *commandClock) continueAfter(report *progress, recordedTime int64) {
	if report != nil && report.watermark != 0 {
		c.issuedTime = report.watermark + (time.Since(report.requestTime) + viewstate.HeartbeatInterval).Microseconds()
	}
	c.issuedTime = max(c.issuedTime, recordedTime)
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
		c.issuedTime = c.adjustTime(now)
		return c.issuedTime
	}
	return c.watermark
}

// SeekFeed returns the last retained position before any change whose Time is at least unixMicroseconds,
// or the current one for math.MaxInt64. A change from format 2 has no Time, and so may be later.
func (x *Indexer) SeekFeed(ctx context.Context, unixMicroseconds int64) (result viewstate.SeekResult, err error) {
	if err := x.recordClockStep(ctx); err != nil {
		return result, err
	}
	if result.FeedPosition, err = x.findFeedPosition(ctx, unixMicroseconds); err != nil {
		return result, err
	}
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return result, err
	}
	// The feed of a successor starts with what its source retained.
	result.IsTrimmed = result.Offset <= x.group.Events().TrimmedSeq() && (result.Offset > 0 || metadata.HasHistory)
	if result.IsTrimmed && x.group.Events().TrimmedSeq() == 0 {
		isComplete, err := x.isHistoryComplete(unixMicroseconds)
		if err != nil {
			return result, err
		}
		result.IsTrimmed = !isComplete
	}
	if result.Bursts, err = repostore.LoadBursts(x.group.Store()); err != nil {
		return result, err
	}
	result.Bursts = slices.DeleteFunc(result.Bursts, func(burst viewstate.Burst) bool { return burst.End <= unixMicroseconds })
	return result, x.findGaps(&result, unixMicroseconds)
}

// recordClockStep makes the feed's time follow a clock that has been corrected, so that no horizon stays in the future.
func (x *Indexer) recordClockStep(ctx context.Context) error {
	feedTime, err := repostore.LoadFeedTime(x.group.Store())
	if session := x.session.Load(); err == nil && session != nil && feedTime > x.node.Now().Add(repostore.MaxFeedTimeLead).UnixMicro() {
		return session.storeResumeStateEntries(context.WithoutCancel(ctx))
	}
	return err
}

// lostTimeKey, in the resume state, is the last time of a lost history that was far ahead of the clock that replaced it.
const lostTimeKey = "viewLostTime"

// findGaps sets the fields of result that describe lost changes.
func (x *Indexer) findGaps(result *viewstate.SeekResult, unixMicroseconds int64) error {
	reader, now := x.group.Store(), x.node.Now()
	feedStart, startErr := repostore.LoadFeedStart(reader)
	rollbacks, rollbacksErr := repostore.LoadRollbacks(reader)
	digits, lostTimeErr := repostore.LoadResumeStateValue(reader, lostTimeKey)
	if err := cmp.Or(startErr, rollbacksErr, lostTimeErr); err != nil {
		return err
	}
	isRetained := unixMicroseconds >= now.Add(-cmp.Or(x.config.RetentionAge, DefaultRetentionAge)).UnixMicro()
	for _, rollback := range rollbacks {
		if rollback.End > now.Add(repostore.MaxFeedTimeLead).UnixMicro() { // The clock was ahead.
			var err error
			if rollback.End, err = repostore.AdjustSeekTime(reader, rollback.End); err != nil {
				return err
			}
		}
		if rollback.IsRestore {
			feedStart = max(feedStart, rollback.End)
		} else if isRetained && rollback.End > unixMicroseconds {
			result.Rollbacks = append(result.Rollbacks, rollback)
		}
	}
	if result.FeedStart = feedStart; isRetained {
		result.GapEnd = feedStart
	}
	if lostTime, _ := strconv.ParseInt(string(digits), 10, 64); now.UnixMicro() < unixMicroseconds && unixMicroseconds <= lostTime {
		result.IsLost = true
	}
	return nil
}

func (x *Indexer) findFeedPosition(ctx context.Context, unixMicroseconds int64) (position viewstate.FeedPosition, err error) {
	if err := x.catchUpWithLeader(ctx); err != nil {
		return position, err
	}
	if position, err = x.loadServedPosition(); err != nil || unixMicroseconds == math.MaxInt64 {
		return position, err
	}
	if unixMicroseconds, err = repostore.AdjustSeekTime(x.group.Store(), unixMicroseconds); err != nil {
		return viewstate.FeedPosition{}, err
	}
	events := x.group.Events()
	firstOffset := events.TrimmedSeq()
	readNextTime := func(index int) int64 {
		next, readErr := events.NewCursor(firstOffset+int64(index)).Next(ctx, 1)
		if readErr != nil {
			if !errors.Is(readErr, eventlog.ErrTrimmed) {
				err = readErr
			}
			return -1
		}
		change, decodeErr := wire.DecodeChange(next[0].Seq, next[0].Payload)
		err = errors.Join(err, decodeErr)
		return change.Time
	}
	skippedCount := sort.Search(int(position.Offset-firstOffset), func(index int) bool { return readNextTime(index) >= unixMicroseconds })
	if skippedCount > 0 && readNextTime(skippedCount-1) == 0 {
		skippedCount = 0
	}
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	position.Offset = firstOffset + int64(skippedCount)
	return position, nil
}
