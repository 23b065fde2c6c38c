package changestream

import (
	"bytes"
	"context"
	"maps"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// stalledWriteTimeout is how long a subscriber may stop reading.
	stalledWriteTimeout = time.Minute
	// idleCursorInterval is how often the cursor is sent while there is no other message.
	idleCursorInterval = time.Second
)

// subscription is one connection.
type subscription struct {
	*server
	filter filter

	// mutex keeps a partition's messages together with the cursor that follows them.
	mutex         sync.Mutex
	conn          net.Conn
	cursors       cursorSet
	lastWriteTime time.Time
}

// run streams the partitions of each successive routing table, until ctx ends or a write fails.
func (s *subscription) run(ctx context.Context) {
	for ctx.Err() == nil {
		table := s.routing.Table()
		streams, streamCtx := errgroup.WithContext(ctx)
		streamCtx, cancel := context.WithCancel(streamCtx)
		for _, partition := range table.Partitions() {
			stream := &partitionStream{subscription: s, partition: partition, revealedAt: make(map[ids.DID]int64)}
			streams.Go(func() error { return stream.run(streamCtx) })
		}
		select {
		case <-streamCtx.Done():
		case <-table.Replaced():
		}
		cancel()
		if err := streams.Wait(); err != nil {
			s.node.Logger.Debug("change subscription ended", "address", s.conn.RemoteAddr(), "error", err)
			return
		}
	}
}

func (s *subscription) getCursor(slots ids.SlotRange) (cursor scan.Cursor, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor, found = s.cursors[slots]
	return cursor, found
}

// connectionError ends a subscription, whereas the failure of a partition is retried.
type connectionError struct{ error }

// send writes frames. If cursor is not nil, it becomes the cursor of slots, and follows them.
func (s *subscription) send(frames *bytes.Buffer, slots ids.SlotRange, cursor *scan.Cursor) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer frames.Reset()
	if cursor != nil {
		maps.DeleteFunc(s.cursors, func(other ids.SlotRange, _ scan.Cursor) bool { return viewstate.HaveCommonSlot(other, slots) })
		s.cursors[slots] = *cursor
		if frames.Len() == 0 && time.Since(s.lastWriteTime) < idleCursorInterval {
			return nil
		}
		if err := appendMessage(frames, cursorMessage{TypeCursor, s.cursors.format(s.filter)}); err != nil {
			return connectionError{err}
		}
	}
	s.lastWriteTime = time.Now()
	_ = s.conn.SetWriteDeadline(s.lastWriteTime.Add(stalledWriteTimeout)) // A failure shows in Write.
	if _, err := s.conn.Write(frames.Bytes()); err != nil {
		return connectionError{err}
	}
	return nil
}

// newScope returns the repositories of a partition that the subscription selects.
func (s *subscription) newScope(partition viewstate.Partition) scan.Scope {
	return scan.Scope{Slots: partition.Slots(), DIDs: s.filter.dids}
}
