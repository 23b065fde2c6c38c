package stream

import (
	"cmp"
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/storage/eventlog"
)

// What a session sends next, and when.

// waitForWork returns once there may be something to send, and sets releasedSeq.
func (s *session) waitForWork(ctx context.Context) error {
	s.provisional.setActive(s.blocks.IsOn())
	if s.cursor.Seq() < s.releasedSeq {
		return ctx.Err()
	}
	published, err := s.server.config.Log.GetPublishedSignal(s.cursor.Seq())
	if published != nil {
		s.waitForSignal(ctx, published)
	}
	if s.releasedSeq = s.server.config.Log.LastSeq(); !s.blocks.IsOn() {
		s.timer.Reset(announcementDelay)
		select {
		case <-s.timer.C:
		case <-s.blocks.changed:
		case <-ctx.Done():
		}
	}
	return cmp.Or(err, ctx.Err())
}

// waitForSignal also ends at a provisional commit, and after an idle keepaliveInterval with unsentProgress.
func (s *session) waitForSignal(ctx context.Context, published <-chan struct{}) {
	var forwarded <-chan struct{}
	if s.provisional != nil && s.blocks.IsOn() {
		if forwarded = s.provisional.getSignal(); forwarded == nil {
			return
		}
	}
	var idle <-chan time.Time
	if s.unsentProgress.Seq != 0 {
		s.timer.Reset(keepaliveInterval)
		idle = s.timer.C
	}
	select {
	case <-published:
	case <-forwarded:
	case <-s.blocks.changed:
	case <-idle:
		s.selectProgress()
	case <-ctx.Done():
	}
}

// selectProvisional adds the next provisional commits, of at most maxBytes. While more remain, the log must
// wait, or its copies would be sent too.
func (s *session) selectProvisional(maxBytes int) (hasMore bool) {
	if s.provisional == nil {
		return false
	}
	// Ahead of a backlog they would open gaps. The size of one must not exceed maxBytes.
	shouldSkip := !s.isCaughtUp || !s.blocks.IsOn() || s.cursor.Seq() == 0 || maxBytes < MaxLiveFrameBytes
	s.commits, hasMore = s.provisional.read(s.commits[:0], maxBytes, shouldSkip)
	defer clear(s.commits)
	if len(s.commits) == 0 {
		return hasMore
	}
	cache := s.selectCache()
	cache.lock()
	defer cache.unlock()
	seq := s.cursor.Seq()
	if s.acceptsEarlyCopies {
		seq = unloggedSeq
	}
	for _, commit := range s.commits {
		if s.slots.Contains(commit.Slot) {
			if s.acceptsEarlyCopies {
				s.unlogged.addCommit(commit)
			}
			frame := s.packIfAccepted(cache, frameID{commit: commit.CID}, commit.Frame)
			s.messages, s.unsentProgress = append(s.messages, message{frame: frame, seq: seq}), firehose.Summary{}
		}
	}
	return hasMore
}

// selectCache returns nil for a session that would only delay the others, and evict their frames.
func (s *session) selectCache() *frameCache {
	if !s.isAnnouncing || s.server.config.Log.LastSeq()-s.cursor.Seq() > summaryCacheSize {
		return nil
	}
	return &s.server.frames
}

// selectEvents adds the messages of the events that the cursor has just returned.
func (s *session) selectEvents(events []eventlog.Event) {
	if len(events) == 0 {
		return
	}
	cache, wallTime := s.selectCache(), time.Time{}
	if s.isAnnouncing {
		wallTime = s.server.node.Now()
	}
	cache.lock()
	defer cache.unlock()
	for _, event := range events {
		s.selectEvent(cache, event, wallTime)
		if !s.hasEndedReplay && event.Seq >= s.replayEndSeq {
			s.endReplay(event)
		}
	}
}

// endReplay follows selectEvent for the last event of the backlog. A view's partition waits for that seq, which can be
// in other slots. A subscriber with neither announcements nor a filter expects only standard frames.
func (s *session) endReplay(last eventlog.Event) {
	s.hasEndedReplay = true
	if !s.slots.Contains(int(last.Tag)) && (s.isAnnouncing || s.filter != nil && s.filter.omittedSeq == 0) {
		s.messages, s.unsentProgress = append(s.messages, message{frame: firehose.AppendProgress(nil, last.Seq)}), firehose.Summary{}
	}
}

// selectEvent adds the message of an event, unless the subscriber does not need it. No message is larger than its event.
func (s *session) selectEvent(cache *frameCache, event eventlog.Event, wallTime time.Time) {
	frame := s.server.config.ExtractFrame(event.Payload)
	// No subscriber accepts an oversized frame, and some would reconnect before it without end.
	if s.filter.omitsEvent(frame, event.Seq) || !s.slots.Contains(int(event.Tag)) || len(frame) > firehose.MaxFrameSize {
		return
	}
	loggedBytes := len(frame)
	if s.isAnnouncing {
		summary, isCommit := cache.peekEvent(event.Seq, frame)
		switch {
		case isCommit && s.provisional.hasRead(summary.Commit):
			s.unsentProgress, s.unsentProgressBytes = summary, len(frame)
			return
		case isCommit && !s.blocks.IsOn():
			frame = encodeCompact(summary, len(frame))
		case isCommit && mustAnnounce(summary, len(frame), wallTime):
			frame = AppendAnnouncement(nil, summary, len(frame))
		case isCommit:
			frame = s.packIfAccepted(cache, frameID{summary.Commit, event.Seq}, frame)
		}
	} else if s.acceptsEarlyCopies {
		frame = s.announceIfCopied(frame)
	}
	s.messages, s.unsentProgress = append(s.messages, message{frame: frame, loggedBytes: loggedBytes}), firehose.Summary{}
}

func (s *session) packIfAccepted(cache *frameCache, id frameID, frame []byte) []byte {
	if s.acceptsPackedProofs {
		return cache.packFrame(id, frame)
	}
	return frame
}

// selectProgress announces the last event, which was sent as a provisional commit, so that the subscriber's cursor reaches it.
func (s *session) selectProgress() {
	s.messages = append(s.messages, message{frame: AppendAnnouncement(nil, s.unsentProgress, s.unsentProgressBytes)})
	s.unsentProgress = firehose.Summary{}
}
