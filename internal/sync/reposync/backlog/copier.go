package backlog

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// copyInterval is how often a copier looks for expiring frames.
	copyInterval        = delivery.FreshnessTarget / 8
	CopyRetryDelay      = delivery.FreshnessTarget / 2
	maxCopyRequests     = maxPrefetchRequests
	maxCopyRequestBytes = 2 * maxPrefetchRequestBytes
)

var errSpoolUnavailable = errors.New("the spool is full or has failed")

// copier moves a backlog of referenced frames to the spool before its relay trims them. Otherwise a view that
// lags in a purge would have to fetch the repositories, which costs more than their commits. Spooled frames are
// unverified, so another relay's copy is used only if this relay confirms its digest. It penalizes no relay for a failure,
// which the prefetchers do when they need the frames. The engine's mutex guards it. See journal/bugs/purge-outlasts-the-relays-retention.md.
type copier struct {
	*Backlog
	source *sourceBacklog
	// frames has, in the relay's order, those that were announced or arrived behind such a one. Some have left their queues.
	frames syncutil.Queue[backlogFrame]
	// postponed has the expiring ones whose request has failed, or that another request was about to supply.
	postponed    []backlogFrame
	expiringSeq  int64
	requestCount int
	hasFailed    bool      // The last request had no result.
	failedAt     time.Time // Zero unless the one before it had none either.
}

// backlogFrame is the position of a deferred frame in its queue and in its relay's log.
type backlogFrame struct {
	entry    *repotable.Entry
	queue    *deferredQueue
	position int
	seq      int64
}

// findUnspooled returns the frame, or nil if it has left its queue or is in the spool.
func (b backlogFrame) findUnspooled() *deferredFrame {
	if index := b.position - b.queue.removedCount; index >= 0 {
		if frame := &b.queue.frames.All()[index]; frame.spooled.file == nil {
			return frame
		}
	}
	return nil
}

// findOtherCopy returns the frame in which another reliable relay has supplied the same commit. Without one, isExpected
// says whether such a relay is about to.
func (b backlogFrame) findOtherCopy(frame *deferredFrame, now time.Time) (_ *deferredFrame, isExpected bool) {
	for _, candidate := range b.queue.repo.queues {
		if index, found := candidate.findReliableCommit(frame.rev, frame.commit, now); found && candidate != b.queue {
			other := &candidate.frames.All()[index]
			if other.hasContent() {
				return other, false
			}
			isExpected = isExpected || now.Sub(other.copyStartedAt) < silenceTimeout
		}
	}
	return nil, isExpected
}

// frameCopy is the content of a deferred frame for use without the engine's mutex: a clone of its data, or a reference to its
// part of the spool. The zero value has none.
type frameCopy struct {
	data      []byte
	spooled   spooledFrame
	sizeBytes int
}

func newFrameCopy(frame *deferredFrame) frameCopy {
	switch {
	case frame == nil:
		return frameCopy{}
	case frame.spooled.file != nil:
		return frameCopy{spooled: frame.spooled.addReference(), sizeBytes: frame.sizeBytes}
	default:
		return frameCopy{data: bytes.Clone(frame.data), sizeBytes: frame.sizeBytes}
	}
}

// computeDigest returns "" if the content is absent or unreadable.
func (f *frameCopy) computeDigest() string {
	data := f.data
	if f.spooled.file != nil {
		data, _ = f.spooled.read(f.sizeBytes)
		defer stream.RecycleFrame(data)
	}
	if data == nil {
		return ""
	}
	return stream.ComputeDigest(data)
}

// copyRequest is one call of stream.VisitFrames.
type copyRequest struct {
	referenceList
	frames      []backlogFrame
	otherCopies []frameCopy // One for each of frames.
	resultCount int         // The number of frames that need no further request.
	// residentFrames need only be written to the spool, for the sake of a restart.
	residentFrames map[backlogFrame]frameCopy
}

func (c *copier) addFrame(frame backlogFrame) {
	if c.frames.Len() > 2*c.source.deferredCount+stream.MaxRequestedFrames {
		c.frames.DeleteFunc(backlogFrame.isFinished)
	}
	c.frames.Push(frame)
}

func (b backlogFrame) isFinished() bool { return b.findUnspooled() == nil }

func (c *copier) run(ctx context.Context) error {
	client := hostclient.New(c.env.Network, &hostclient.Transport{ByteCount: c.env.Metrics.PrefetchedBytes})
	for delay := copyInterval; syncutil.Sleep(ctx, delay, nil) == nil; {
		hasBacklog := false
		c.env.WithLock(func() { hasBacklog = c.skipToBacklog(time.Now()) })
		if delay = copyInterval; !hasBacklog {
			continue
		}
		expiringSeq, err := stream.GetExpiringSeq(ctx, client, c.source.URL)
		if err != nil {
			delay = CopyRetryDelay
			continue
		}
		c.env.WithLock(func() {
			c.expiringSeq = expiringSeq
			c.updateEndangeredSeq(time.Now())
			c.startRequests(time.Now())
		})
	}
	return ctx.Err()
}

// skipToBacklog forgets the oldest frames that need no copy. It reports whether others remain, while the relay's oldest
// unfinished input has waited for stream.MaxLiveAge or is behind restored ones.
func (c *copier) skipToBacklog(now time.Time) bool {
	for c.frames.Len() > 0 && c.frames.Front().findUnspooled() == nil {
		c.frames.Pop()
	}
	c.postponed = slices.DeleteFunc(c.postponed, backlogFrame.isFinished)
	return c.frames.Len()+len(c.postponed) > 0 && (c.restored.deferredCount > 0 || now.Sub(c.source.Cursor.Spans.Front().OpenedAt) >= stream.MaxLiveAge)
}

// updateEndangeredSeq gives priority to the expiring frames while the spool takes no more, so that a backlog is lost only
// if it is about as long as the relay's retention. In the fair order, the oldest frames can be the last.
func (c *copier) updateEndangeredSeq(now time.Time) {
	var seq int64
	if c.spool.isUnavailable(c.source, now) {
		seq = c.expiringSeq
	}
	if seq != c.source.endangeredSeq {
		c.source.endangeredSeq = seq
		for entry := range c.entries {
			c.scheduleRepo(entry)
		}
	}
}

// canRequest reports whether a request may start. They go one at a time after repeated failures, and on a full link.
func (c *copier) canRequest(now time.Time) bool {
	if now.Sub(c.failedAt) < CopyRetryDelay || now.Sub(c.source.spoolFullAt) < CopyRetryDelay || now.Sub(c.spool.failedAt) < peer.UnhealthyPeriod {
		return false
	}
	return c.requestCount == 0 || c.requestCount < maxCopyRequests && c.failedAt.IsZero() && !c.source.MayHaveFullLink(now)
}

func (c *copier) startRequests(now time.Time) {
	for c.canRequest(now) {
		request := c.selectFrames(now)
		if request.byteCount == 0 {
			return
		}
		c.requestCount++
		c.env.Spawn(func(ctx context.Context) error {
			if err := c.copyFrames(ctx, request); ctx.Err() == nil {
				c.env.WithLock(func() { c.finishRequest(request, err, time.Now()) })
			}
			return ctx.Err()
		})
	}
}

// selectFrames takes the oldest expiring frames.
func (c *copier) selectFrames(now time.Time) *copyRequest {
	request := &copyRequest{residentFrames: make(map[backlogFrame]frameCopy)}
	c.postponed = slices.DeleteFunc(c.postponed, func(candidate backlogFrame) bool { return !request.isFull() && c.tryAddFrame(request, candidate, now) })
	for c.frames.Len() > 0 && c.frames.Front().seq <= c.expiringSeq && !request.isFull() {
		if candidate := c.frames.Pop(); !c.tryAddFrame(request, candidate, now) {
			c.postponed = append(c.postponed, candidate)
		}
	}
	return request
}

func (r *copyRequest) isFull() bool {
	return r.byteCount >= maxCopyRequestBytes || len(r.frames) == stream.MaxRequestedFrames
}

// tryAddFrame returns false if candidate has to wait for another request.
func (c *copier) tryAddFrame(r *copyRequest, candidate backlogFrame, now time.Time) bool {
	frame := candidate.findUnspooled()
	if frame == nil {
		return true
	}
	if frame.hasContent() {
		if c.spool.isRetained && !frame.isShared {
			r.residentFrames[candidate], r.byteCount = newFrameCopy(frame), r.byteCount+frame.sizeBytes
		}
		return true
	}
	other, isExpected := candidate.findOtherCopy(frame, now)
	if frame.isRequested {
		other, isExpected = nil, !c.source.prefetch.isFailing(now)
	}
	if isExpected {
		return false
	}
	if frame.copyStartedAt.IsZero() { // Retries must not keep the other relays waiting.
		frame.copyStartedAt = now
	}
	r.addFrame(candidate.entry, frame)
	r.frames, r.otherCopies = append(r.frames, candidate), append(r.otherCopies, newFrameCopy(other))
	return true
}

// copyFrames spools each frame as it arrives. The engine's mutex is not held.
func (c *copier) copyFrames(ctx context.Context, request *copyRequest) error {
	for target, content := range request.residentFrames {
		if err := c.attachCopy(target, content); err != nil {
			return err
		}
	}
	if len(request.frames) == 0 {
		return nil
	}
	input := stream.FrameRequest{Seqs: request.listSeqs()}
	for index := range request.otherCopies {
		input.Digests = append(input.Digests, request.otherCopies[index].computeDigest())
	}
	ctx, cancel := activetime.WithTimeout(ctx, hostclient.StallTimeout)
	defer cancel()
	client := hostclient.New(c.env.Network, &hostclient.Transport{ByteCount: c.env.Metrics.PrefetchedBytes, SharedCount: &c.source.prefetch.readBytes})
	return stream.VisitFrames(ctx, client, c.source.URL, input, request.sizes, func(index int, result stream.FrameResult) (err error) {
		defer stream.RecycleFrame(result.Frame)
		if result.MatchesDigest {
			err = c.attachCopy(request.frames[index], request.otherCopies[index])
		} else if result.Frame != nil {
			if err = request.checkEnvelope(index, result.Frame); err == nil {
				err = c.attachCopy(request.frames[index], frameCopy{data: result.Frame, sizeBytes: len(result.Frame)})
			}
		}
		if err == nil {
			request.resultCount++
		}
		return err
	})
}

// attachCopy gives target a reference to content in the spool. The engine's mutex is not held.
func (c *copier) attachCopy(target backlogFrame, content frameCopy) error {
	location := content.spooled
	if location.file == nil {
		if location = c.spool.writeFrame(c.source, content.data); location.file == nil {
			return errSpoolUnavailable
		}
		defer c.env.WithLock(func() { c.spool.release(location) })
	}
	c.env.WithLock(func() {
		// Another relay's seq may have another length, and the size of a frame in a prefetcher's window must not change.
		if frame := target.findUnspooled(); frame != nil && (frame.sizeBytes == content.sizeBytes || frame.isReference() && !frame.isRequested) {
			frame.spooled, frame.sizeBytes = location.addReference(), content.sizeBytes
			c.scheduleRepo(target.entry)
		} else if frame != nil {
			c.postponed = append(c.postponed, target)
		}
	})
	return nil
}

func (c *copier) finishRequest(request *copyRequest, err error, now time.Time) {
	for _, other := range request.otherCopies {
		c.spool.release(other.spooled)
	}
	hasFailed := err != nil && request.resultCount == 0
	if c.failedAt = (time.Time{}); hasFailed && c.hasFailed {
		c.failedAt = now
	}
	c.requestCount, c.hasFailed = c.requestCount-1, hasFailed
	if !errors.Is(err, stream.ErrFrameNotServed) {
		c.postponed = slices.Concat(request.frames[request.resultCount:], c.postponed)
	}
	for _, src := range c.sources {
		src.backlogCopier.startRequests(now)
	}
}
