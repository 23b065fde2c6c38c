package stream

import (
	"slices"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// provisionalParameter, set to true, lets the server send a commit before it is in the log, in place of the log's copy.
	// Such a frame repeats the seq up to which the subscriber has every event. See journal/decisions/provisional-commits.md.
	provisionalParameter = "provisional"

	// A session that is more than maxProvisionalBytes behind takes its frames from the log.
	maxProvisionalBytes = 4 << 20
	// Between this many and twice as many commits are recognized when they reach the log.
	rememberedCommitCount = 16 << 10
)

// ProvisionalCommit is a verified #commit that is not bulk, and has not passed its identity barrier.
type ProvisionalCommit struct {
	Slot  int
	CID   cid.CID
	Frame []byte // It must never change.
}

// provisionalQueue numbers the provisional commits, and has the newest.
type provisionalQueue struct {
	mutex       sync.Mutex
	commits     syncutil.Queue[ProvisionalCommit]
	byteCount   int
	nextNumber  int64
	numbers     [2]map[cid.CID]int64 // The current period, and the previous one.
	added       chan struct{}        // Closed by the next commit; nil without waiters.
	readerCount int
	activeCount atomic.Int32 // Of the readers whose subscriber wants blocks.
}

// Forward offers commits to the subscribers that accept provisional ones. It does not block, or retain the slice.
func (s *Server) Forward(commits []ProvisionalCommit) {
	q := &s.provisional
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.readerCount == 0 {
		return
	}
	for _, commit := range commits {
		if q.numbers[0] == nil || len(q.numbers[0]) >= rememberedCommitCount {
			q.numbers = [2]map[cid.CID]int64{make(map[cid.CID]int64, len(q.numbers[0])), q.numbers[0]}
		}
		q.commits.Push(commit)
		q.numbers[0][commit.CID], q.nextNumber, q.byteCount = q.nextNumber, q.nextNumber+1, q.byteCount+len(commit.Frame)
	}
	for q.byteCount > maxProvisionalBytes {
		q.byteCount -= len(q.commits.Pop().Frame)
	}
	if q.added != nil {
		close(q.added)
		q.added = nil
	}
}

// IsForwarding reports whether a subscriber is being sent the commits of Forward.
func (s *Server) IsForwarding() bool { return s.provisional.activeCount.Load() > 0 }

// provisionalReader is a session's position. It has sent the commits of its slots from firstNumber up to nextNumber.
type provisionalReader struct {
	queue                   *provisionalQueue
	firstNumber, nextNumber int64
	isActive                bool
}

func (q *provisionalQueue) openReader() *provisionalReader {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.readerCount++
	return &provisionalReader{queue: q, firstNumber: q.nextNumber, nextNumber: q.nextNumber}
}

// setActive accepts a nil reader.
func (r *provisionalReader) setActive(isActive bool) {
	if r == nil || r.isActive == isActive {
		return
	}
	if r.isActive = isActive; isActive {
		r.queue.activeCount.Add(1)
	} else {
		r.queue.activeCount.Add(-1)
	}
}

func (r *provisionalReader) close() {
	r.setActive(false)
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.queue.readerCount--
}

// getSignal returns a channel that is closed once there are unread commits, or nil if there are some now.
func (r *provisionalReader) getSignal() <-chan struct{} {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r.nextNumber < q.nextNumber {
		return nil
	}
	if q.added == nil {
		q.added = make(chan struct{})
	}
	return q.added
}

// read appends unread commits until they reach maxBytes, and reports whether more remain. It skips all of them
// instead if shouldSkip is set or the queue has dropped some.
func (r *provisionalReader) read(dst []ProvisionalCommit, maxBytes int, shouldSkip bool) (_ []ProvisionalCommit, hasMore bool) {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	unreadCount := int(q.nextNumber - r.nextNumber)
	if unreadCount > 0 && (shouldSkip || unreadCount > q.commits.Len()) {
		r.firstNumber, r.nextNumber = q.nextNumber, q.nextNumber
		return dst, false
	}
	dst = slices.Grow(dst, min(unreadCount, maxBatchFrames))
	for _, commit := range q.commits.All()[q.commits.Len()-unreadCount:] {
		if maxBytes -= len(commit.Frame); maxBytes < 0 {
			return dst, true
		}
		dst, r.nextNumber = append(dst, commit), r.nextNumber+1
	}
	return dst, false
}

// hasRead reports whether read has returned the commit. A nil reader has read none.
func (r *provisionalReader) hasRead(commit cid.CID) bool {
	if r == nil || r.firstNumber == r.nextNumber {
		return false
	}
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, numbers := range q.numbers {
		if number, found := numbers[commit]; found {
			return r.firstNumber <= number && number < r.nextNumber
		}
	}
	return false
}
