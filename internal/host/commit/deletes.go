package commit

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/linger"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Every commit costs a signature here, and a verification in each relay and view. Deletes that wait at the same time
// therefore share one. They have no precondition, so none can fail because of another. See journal/decisions/host-fairness.md.

const (
	// lingerDuration is how long a batch of a purging account stays open. It is an eighth of the freshness target.
	lingerDuration = 250 * time.Millisecond
	// maxLiveDeletes is the length above which a batch is bulk work. Each of its requests has cost as much as a write
	// before any turn, so the turn is the only point at which a purge can be slowed for the sake of other accounts.
	maxLiveDeletes = 2
)

// deleteBatch is the deletes of one commit. Its first request commits it.
type deleteBatch struct {
	writes []repo.Write
	parts  []Request     // Of each write.
	full   chan struct{} // Closed at firehose.MaxOps writes.

	done   chan struct{} // Closed once result and err are set.
	result Result
	err    error
}

// deleteQueue collects one account's deletes. The zero value is ready, and it is safe for concurrent use.
type deleteQueue struct {
	mutex  sync.Mutex
	open   *deleteBatch
	latest <-chan struct{} // The done of the latest batch.
	linger linger.Policy
}

// add returns the batch of request and its index there. For index 0, wait returns when the batch should be committed.
func (q *deleteQueue) add(request Request, now time.Time) (batch *deleteBatch, index int, wait func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shouldLinger := q.linger.ObserveRequest(now, lingerDuration)
	if batch = q.open; batch == nil {
		batch = &deleteBatch{full: make(chan struct{}), done: make(chan struct{})}
		previous := q.latest
		q.open, q.latest, wait = batch, batch.done, func() { batch.waitForWrites(previous, shouldLinger) }
	}
	batch.parts = append(batch.parts, request)
	if batch.writes = append(batch.writes, request.Writes[0]); len(batch.writes) == firehose.MaxOps {
		q.open = nil
		close(batch.full)
	}
	return batch, len(batch.writes) - 1, wait
}

func (b *deleteBatch) waitForWrites(previous <-chan struct{}, shouldLinger bool) {
	var timeout <-chan time.Time
	if shouldLinger {
		previous, timeout = nil, time.After(lingerDuration)
	} else if previous == nil {
		return
	}
	select {
	case <-b.full:
	case <-previous:
	case <-timeout:
	}
}

func (q *deleteQueue) countWrites(batch *deleteBatch) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(batch.writes)
}

// admitDeletes waits for the turn of batch, which stays open meanwhile.
func (c *Committer) admitDeletes(ctx context.Context, p *pipeline, batch *deleteBatch) (scheduler.Ticket, error) {
	writeCount := 1
	if p.deletes.countWrites(batch) > maxLiveDeletes {
		writeCount = maxLiveWrites + 1
	}
	// The other requests of the batch must not depend on the first one's client.
	return c.admit(context.WithoutCancel(ctx), p, writeCount)
}

// closeBatch returns the merged request of batch.
func (q *deleteQueue) closeBatch(batch *deleteBatch) Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == batch {
		q.open = nil
	}
	return Request{Writes: batch.writes, parts: batch.parts}
}

// commitDelete is Commit for a mergeable request.
func (c *Committer) commitDelete(ctx context.Context, p *pipeline, request Request) (Result, error) {
	batch, index, wait := p.deletes.add(request, time.Now())
	if index == 0 {
		wait()
		ticket, err := c.admitDeletes(ctx, p, batch)
		merged := p.deletes.closeBatch(batch)
		if batch.err = err; err == nil {
			batch.result, batch.err = c.execute(p, merged, &ticket)
			c.deletesPerCommit.Observe(float64(len(merged.Writes)))
		}
		close(batch.done)
	}
	<-batch.done
	if len(batch.writes) > 1 && isRejectionOfAPart(batch.err) || batch.err == errExecuted {
		return c.commitAlone(ctx, p, request)
	}
	result, path := batch.result, request.Writes[0].Path
	_, isDeleted := slices.BinarySearchFunc(result.ops, path, func(op repo.Op, path string) int { return strings.Compare(op.Path, path) })
	result.IsUnchanged = !isDeleted || slices.ContainsFunc(batch.writes[:index], func(earlier repo.Write) bool { return earlier.Path == path })
	return result, batch.err
}
