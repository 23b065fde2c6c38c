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
	// maxRunInterval is the longest time between two deletes of one run.
	maxRunInterval = 100 * time.Millisecond
	// maxLiveDeletes is the length of a run or a batch above which that is bulk work.
	// Each of its requests has cost as much as a write before any turn, so the turn is the only point at which
	// a purge can be slowed for the sake of other accounts.
	maxLiveDeletes = 2
	// maxBulkWait is how long a batch waits as bulk work. It then gets a live turn instead of a refusal, because its commit costs
	// less than its responses, and refused deletes return at once, through followers and on new connections.
	maxBulkWait = 3 * time.Second
	// purgeTenant has those live turns. Together they get no more than all other writes do.
	purgeTenant = "purges"
)

// deleteBatch is the deletes of one commit. Its first request commits it.
type deleteBatch struct {
	writes []repo.Write
	parts  []Request     // Of each write.
	full   chan struct{} // Closed at firehose.MaxOps writes.
	// previous is the committed of the account's batch before, or nil.
	previous <-chan struct{}
	lingers  bool
	isPurge  bool // Set before its turn.

	committed chan struct{} // Closed before the wait for the archive.
	done      chan struct{} // Closed once result and err are set.
	result    Result
	err       error
}

// deleteQueue collects one account's deletes. The zero value is ready, and it is safe for concurrent use.
type deleteQueue struct {
	mutex  sync.Mutex
	open   *deleteBatch
	latest <-chan struct{} // The committed of the latest batch.
	// closedLength is that of the batch that was closed last, which predicts the next one's.
	closedLength int
	// runLength counts the deletes up to the one at lastDeleteAt. It shows a purge long before linger has its sample.
	runLength    int
	lastDeleteAt time.Time
	linger       linger.Policy
}

// add returns the batch of request and its index there.
func (q *deleteQueue) add(request Request, now time.Time) (batch *deleteBatch, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shouldLinger := q.linger.ObserveRequest(now, lingerDuration)
	if now.Sub(q.lastDeleteAt) > maxRunInterval {
		q.runLength = 0
	}
	q.runLength, q.lastDeleteAt = q.runLength+1, now
	if batch = q.open; batch == nil {
		capacity := min(q.closedLength+q.closedLength/4+1, firehose.MaxOps)
		batch = &deleteBatch{
			writes: make([]repo.Write, 0, capacity), parts: make([]Request, 0, capacity),
			previous: q.latest, lingers: shouldLinger,
			full: make(chan struct{}), committed: make(chan struct{}), done: make(chan struct{}),
		}
		q.open, q.latest = batch, batch.committed
	}
	batch.parts = append(batch.parts, request)
	if batch.writes = append(batch.writes, request.Writes[0]); len(batch.writes) == firehose.MaxOps {
		q.open = nil
		close(batch.full)
	}
	return batch, len(batch.writes) - 1
}

// waitForWrites returns when the batch should be committed.
func (b *deleteBatch) waitForWrites() {
	var timeout <-chan time.Time
	previous := b.previous
	if b.lingers {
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

func (q *deleteQueue) isPurge(batch *deleteBatch) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return batch.lingers || max(len(batch.writes), q.runLength) > maxLiveDeletes
}

// admitDeletes waits for the turn of batch, which stays open meanwhile.
func (c *Committer) admitDeletes(ctx context.Context, p *pipeline, batch *deleteBatch) (scheduler.Ticket, error) {
	if batch.isPurge = p.deletes.isPurge(batch); !batch.isPurge {
		return c.admit(ctx, p, 1)
	}
	bulkCtx, cancel := context.WithTimeout(ctx, maxBulkWait)
	defer cancel()
	if ticket, err := c.waitForTurn(bulkCtx, p, scheduler.Key{Class: scheduler.Bulk, Account: string(p.did)}); err == nil {
		return ticket, nil
	}
	return c.admitLatePurge(ctx, p)
}

// admitLatePurge is admit for deletes of a purge that have waited already. The shedder does not count them.
func (c *Committer) admitLatePurge(ctx context.Context, p *pipeline) (scheduler.Ticket, error) {
	return c.waitForTurn(ctx, p, scheduler.Key{Class: scheduler.Live, Tenant: purgeTenant, Account: string(p.did)})
}

// closeBatch returns the merged request of batch.
func (q *deleteQueue) closeBatch(batch *deleteBatch) Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == batch {
		q.open = nil
	}
	q.closedLength = len(batch.writes)
	return Request{Writes: batch.writes, parts: batch.parts}
}

// commitDelete is Commit for a mergeable request, including the wait for the archive.
func (c *Committer) commitDelete(ctx context.Context, p *pipeline, request Request) (Result, error) {
	batch, index := c.joinBatch(ctx, p, request)
	// After a failover many requests are repeated ones. Without a second batch, each would cost the others a commit apiece.
	if batch.err == errExecuted && len(batch.writes) > 1 && !c.mayHaveExecuted(&request) {
		batch, index = c.joinBatch(ctx, p, request)
	}
	if len(batch.writes) > 1 && isRejectionOfAPart(batch.err) || batch.err == errExecuted {
		result, err := c.commitRejectedPart(ctx, p, request, batch.isPurge)
		return result, c.waitForArchive(ctx, err)
	}
	result, path := batch.result, request.Writes[0].Path
	_, isDeleted := slices.BinarySearchFunc(result.ops, path, func(op repo.Op, path string) int { return strings.Compare(op.Path, path) })
	result.IsUnchanged = !isDeleted || slices.ContainsFunc(batch.writes[:index], func(earlier repo.Write) bool { return earlier.Path == path })
	return result, batch.err
}

// joinBatch returns the batch of request once that is done, and its index there.
func (c *Committer) joinBatch(ctx context.Context, p *pipeline, request Request) (batch *deleteBatch, index int) {
	if batch, index = p.deletes.add(request, time.Now()); index == 0 {
		batch.waitForWrites()
		c.commitDeleteBatch(context.WithoutCancel(ctx), p, batch) // The other requests must not depend on this one's client.
	}
	<-batch.done
	return batch, index
}

// mayHaveExecuted only selects how request is committed, which checks it again.
func (c *Committer) mayHaveExecuted(request *Request) bool {
	if request.Origin.ID == "" {
		return false
	}
	isExecuted, err := c.store.HasExecuted(request.digest, c.Clock.Now())
	return isExecuted || err != nil
}

// commitRejectedPart is commitAlone for a request whose batch had no effect.
func (c *Committer) commitRejectedPart(ctx context.Context, p *pipeline, request Request, isPurge bool) (Result, error) {
	if !isPurge {
		return c.commitAlone(ctx, p, request)
	}
	ticket, err := c.admitLatePurge(ctx, p)
	if err != nil {
		return Result{}, err
	}
	return c.executeAlone(ctx, p, request, ticket)
}

// commitDeleteBatch waits for the archive on behalf of all requests of batch, which spares each a timer and a wake-up.
func (c *Committer) commitDeleteBatch(ctx context.Context, p *pipeline, batch *deleteBatch) {
	ticket, err := c.admitDeletes(ctx, p, batch)
	merged := p.deletes.closeBatch(batch)
	if err == nil {
		batch.result, err = c.execute(p, merged, &ticket)
		c.deletesPerCommit.Observe(float64(len(merged.Writes)))
	}
	close(batch.committed)
	batch.err = c.waitForArchive(ctx, err)
	close(batch.done)
}
