package logarchive

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/syncutil"
)

// maxMarks bounds the memory of a long outage. Later entries then share the time of the newest.
const maxMarks = 1 << 18

// Progress tracks how much of a member's log is archived. It is safe for concurrent use.
type Progress struct {
	archivedIndex atomic.Uint64
	applied       syncutil.Signal // Wakes the uploader.
	awaited       syncutil.Signal // Makes it skip its delay.
	// isAvailable is false from the start, and from a failed or slow request, until the archive has answered the uploader.
	isAvailable atomic.Bool
	// uploadDuration is the time.Duration that the last successful upload of a segment has taken.
	uploadDuration atomic.Int64

	mutex   sync.Mutex
	marks   []mark        // The batches that this member applied as leader, and that are not archived.
	changed chan struct{} // Closed when archivedIndex or failure change; nil without waiters.
	failure error         // Why waiting is pointless, until the next upload succeeds.
}

type mark struct {
	lastIndex uint64
	appliedAt time.Time
}

// NewProgress returns the progress of a log of which nothing is known to be archived.
func NewProgress() *Progress {
	return &Progress{applied: syncutil.NewSignal(), awaited: syncutil.NewSignal()}
}

// GetArchivedIndex returns an index up to which the archive has the log.
func (p *Progress) GetArchivedIndex() uint64 { return p.archivedIndex.Load() }

// GetUploadDuration returns the time that this member's last successful upload of a segment has taken, or 0.
func (p *Progress) GetUploadDuration() time.Duration { return time.Duration(p.uploadDuration.Load()) }

// NoteApplied is called by a leader before it publishes the entries up to lastIndex.
func (p *Progress) NoteApplied(lastIndex uint64, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.marks = append(p.marks[:min(len(p.marks), maxMarks)], mark{lastIndex, now})
}

// RequestUpload tells the uploader that there are new entries.
func (p *Progress) RequestUpload() { p.applied.Notify() }

// SetArchivedIndex implies NoteAvailable.
func (p *Progress) SetArchivedIndex(index uint64) { p.advance(index, false) }

// advance ends a failure. With hasBacklog it does not end a suspicion, because a new command could time out behind that backlog.
func (p *Progress) advance(index uint64, hasBacklog bool) {
	p.update(func() {
		p.archivedIndex.Store(index)
		if p.marks, p.failure = p.marks[p.findMark(index+1):], nil; !hasBacklog {
			p.isAvailable.Store(true)
		}
	})
}

// NoteAvailable ends a suspicion or a failure.
func (p *Progress) NoteAvailable() {
	p.update(func() {
		p.failure = nil
		p.isAvailable.Store(true)
	})
}

// SuspectOutage makes WaitUntilAvailable wait for the uploader, which sends a request even if it has no entries.
func (p *Progress) SuspectOutage() {
	p.isAvailable.Store(false)
	p.awaited.Notify()
}

// SetFailure implies SuspectOutage, and fails Wait and WaitUntilAvailable until the archive answers. nil ends only the latter effect.
func (p *Progress) SetFailure(err error) {
	p.update(func() {
		if p.failure = err; err != nil {
			p.SuspectOutage()
		}
	})
}

// IsAvailable reports whether WaitUntilAvailable would return nil at once.
func (p *Progress) IsAvailable() bool { return p.isAvailable.Load() }

func (p *Progress) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change(); p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// GetFailure returns nil unless the archive is considered unreachable.
func (p *Progress) GetFailure() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failure
}

// findMark returns the position of the mark that covers index. It requires mutex.
func (p *Progress) findMark(index uint64) int {
	return sort.Search(len(p.marks), func(position int) bool { return p.marks[position].lastIndex >= index })
}

// GetLag returns the age of the oldest entry that this member applied as leader, and that is not archived.
func (p *Progress) GetLag(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.marks) == 0 {
		return 0
	}
	return max(now.Sub(p.marks[0].appliedAt), 0)
}

// listTimes returns for each entry a time in microseconds by which it was applied.
func (p *Progress) listTimes(entries []*raftpb.Entry, now time.Time) []int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	times, marks := make([]int64, len(entries)), p.marks
	for index, entry := range entries {
		for len(marks) > 0 && marks[0].lastIndex < entry.GetIndex() {
			marks = marks[1:]
		}
		if times[index] = now.UnixMicro(); len(marks) > 0 {
			times[index] = marks[0].appliedAt.UnixMicro()
		}
	}
	return times
}

// Wait has the entries up to index uploaded without delay, and returns once they are archived, or at a failure.
func (p *Progress) Wait(ctx context.Context, index uint64) error {
	return p.waitUntil(ctx, true, func() bool { return p.archivedIndex.Load() >= index })
}

// WaitThroughFailures is Wait, except that only ctx ends it early.
func (p *Progress) WaitThroughFailures(ctx context.Context, index uint64) error {
	return p.waitUntil(ctx, false, func() bool { return p.archivedIndex.Load() >= index })
}

// WaitUntilAvailable returns once nothing indicates an outage, or at a failure.
func (p *Progress) WaitUntilAvailable(ctx context.Context) error {
	return p.waitUntil(ctx, true, p.IsAvailable)
}

func (p *Progress) waitUntil(ctx context.Context, endsAtFailure bool, condition func() bool) error {
	for {
		p.mutex.Lock()
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		isMet, failure, changed := condition(), p.failure, p.changed
		p.mutex.Unlock()
		if isMet {
			return nil
		}
		if failure != nil && endsAtFailure {
			return failure
		}
		p.awaited.Notify()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
