package reposync

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/sync/stream"
)

const (
	// copyInterval is how often a backlogCopier looks for expiring frames.
	copyInterval        = freshnessTarget / 8
	copyRetryDelay      = freshnessTarget / 2
	maxCopyRequestBytes = 2 * maxPrefetchRequestBytes
)

var errSpoolUnavailable = errors.New("the spool is full or has failed")

// backlogCopier moves a backlog of announced frames to the spool before its relay trims them. Otherwise a view that
// lags in a purge would have to fetch the repositories, which costs more than their commits. core.mu guards it.
// See journal/purge-outlasts-the-relays-retention.md.
type backlogCopier struct {
	*core
	source *source
	// frames has, in the relay's order, those that are bulk or arrived behind a bulk one. Some have left their queues.
	frames      queue[announcedFrame]
	requestedAt time.Time // The start of the request in progress, or zero.
}

// announcedFrame is the position of a deferred frame that arrived as an announcement.
type announcedFrame struct {
	entry    *repoEntry
	queue    *deferredQueue
	position int
	seq      int64
}

// findUnfetched returns the frame, or nil if it has left its queue or a prefetcher has requested it.
func (a announcedFrame) findUnfetched() *deferredFrame {
	if index := a.position - a.queue.removedCount; index >= 0 {
		if frame := &a.queue.frames.all()[index]; frame.isAnnounced() && !frame.isRequested {
			return frame
		}
	}
	return nil
}

// findUncopied is findUnfetched for a commit that no other source has supplied either.
func (a announcedFrame) findUncopied(now time.Time) *deferredFrame {
	if frame := a.findUnfetched(); frame != nil && !a.entry.deferred.hasLocalCopy(frame, now) {
		return frame
	}
	return nil
}

// hasLocalCopy reports whether a reliable source has supplied the commit of frame, to memory or to the spool.
func (d *deferredRepo) hasLocalCopy(frame *deferredFrame, now time.Time) bool {
	return slices.ContainsFunc(d.queues, func(candidate *deferredQueue) bool {
		index, found := candidate.findReliableCommit(frame.rev, frame.commit, now)
		return found && !candidate.frames.all()[index].isAnnounced()
	})
}

func (c *backlogCopier) addFrame(frame announcedFrame) {
	if c.frames.len() > 2*c.source.deferredCount+stream.MaxRequestedFrames {
		isRemoved := func(a announcedFrame) bool { return a.position < a.queue.removedCount }
		c.frames = queue[announcedFrame]{items: slices.DeleteFunc(c.frames.all(), isRemoved)}
	}
	c.frames.push(frame)
}

func (c *backlogCopier) run(ctx context.Context) error {
	client := c.newMeteredClient(&meteredTransport{byteCount: c.metrics.prefetchedBytes})
	for delay := copyInterval; sleep(ctx, delay, nil) == nil; {
		if delay = copyInterval; !c.copyExpiringFrames(ctx, client) {
			delay = copyRetryDelay
		}
	}
	return ctx.Err()
}

// copyExpiringFrames reports whether the relay and the spool have worked. It blames no relay for a failure, which the
// prefetchers do when they need the frames.
func (c *backlogCopier) copyExpiringFrames(ctx context.Context, client *http.Client) bool {
	hasBacklog := false
	if c.withLock(func() { hasBacklog = c.skipToBacklog(time.Now()) }); !hasBacklog {
		return true
	}
	expiringSeq, err := stream.GetExpiringSeq(ctx, client, c.source.url)
	for err == nil {
		var selected []announcedFrame
		var request prefetchRequest
		if c.withLock(func() { selected, request = c.selectFrames(expiringSeq, time.Now()) }); len(selected) == 0 {
			return true
		}
		err = c.copyFrames(ctx, client, selected, &request)
		c.withLock(func() {
			if c.requestedAt = (time.Time{}); errors.Is(err, stream.ErrFrameNotServed) {
				c.frames = queue[announcedFrame]{} // The repair of a gap replaces the frames behind it.
			}
		})
	}
	return false
}

func (c *backlogCopier) copyFrames(ctx context.Context, client *http.Client, selected []announcedFrame, request *prefetchRequest) error {
	frames, err := request.fetchFrames(ctx, client, c.source.url)
	for index, data := range frames {
		location := c.spool.writeFrame(c.source, data)
		if stream.RecycleFrame(data); location.file == nil {
			return errSpoolUnavailable
		}
		c.withLock(func() { c.attachCopy(selected[index], location) })
	}
	return err
}

// skipToBacklog forgets the oldest frames that need no copy, and reports whether the next has waited for freshnessTarget.
func (c *backlogCopier) skipToBacklog(now time.Time) bool {
	for ; c.frames.len() > 0; c.frames.pop() {
		if frame := c.frames.front().findUncopied(now); frame != nil {
			return now.Sub(frame.receipt.span.openedAt) >= freshnessTarget
		}
	}
	return false
}

// selectFrames starts a request for the oldest frames up to expiringSeq, if there are any.
func (c *backlogCopier) selectFrames(expiringSeq int64, now time.Time) (selected []announcedFrame, request prefetchRequest) {
	if !c.skipToBacklog(now) || !c.mayRequest(now) {
		return nil, request
	}
	for _, candidate := range c.frames.all() {
		if candidate.seq > expiringSeq || request.byteCount >= maxCopyRequestBytes || len(selected) == stream.MaxRequestedFrames {
			break
		}
		if frame := candidate.findUncopied(now); frame != nil {
			selected, c.requestedAt = append(selected, candidate), now
			request.addFrame(candidate.entry, frame)
		}
	}
	return selected, request
}

// mayRequest reports whether the spool works, and no other relay is about to supply the same commits.
func (c *backlogCopier) mayRequest(now time.Time) bool {
	for src := range c.audit.listStreams(nil) {
		if now.Sub(src.backlogCopier.requestedAt) < silenceTimeout {
			return false
		}
	}
	return now.Sub(c.spool.failedAt) >= demotionPeriod
}

func (c *backlogCopier) attachCopy(announced announcedFrame, location spooledFrame) {
	frame := announced.findUnfetched()
	if frame == nil {
		c.spool.release(location)
		return
	}
	frame.spooled = location
	c.deferral.scheduleTurn(announced.entry)
}
