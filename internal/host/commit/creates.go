package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
)

// While a host has a backlog, the creates of one account that wait for a processor share its turn and its commit. Only a lasting
// backlog makes any wait longer for that, and at ordinary load each has a commit of its own. See journal/decisions/creates-share-a-commit-in-a-backlog.md.

const (
	// maxSharedCreates and maxSharedRecordBytes keep the commit from counting as bulk in relays and views.
	maxSharedCreates     = 4
	maxSharedRecordBytes = 2 << 10
	// In a lasting backlog, the batch of an account above minLingeringLoad stays open for createLingerDuration, or until it is
	// full. Its writes have waited longer than that before the host saw them, and fewer commits end the backlog sooner.
	createLingerDuration = 200 * time.Millisecond
	minLingeringLoad     = 2 * maxQuietLoad
)

func (r *Request) isMergeableCreate() bool {
	return r.isShareableAs(repo.ActionCreate) && len(r.Conditions) == 0 && len(r.Writes[0].Record) <= maxSharedRecordBytes
}

// createBatch is the creates of one turn. Its first request commits it.
type createBatch struct {
	creates []*queuedCreate
	full    chan struct{} // Closed at maxSharedCreates.

	done      chan struct{} // Closed once the remaining fields are set.
	partCount int           // The creates that were not abandoned.
	result    Result
	err       error
}

type queuedCreate struct {
	ctx         context.Context
	request     Request
	isAbandoned bool
}

// createQueue collects one account's creates. The zero value is ready, and it is safe for concurrent use.
type createQueue struct {
	mutex sync.Mutex
	open  *createBatch
}

// add starts another batch for a create that may repeat one in the open batch, because only its own commit can decide that.
func (q *createQueue) add(create *queuedCreate) (_ *createBatch, isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	mayRepeat := func(earlier *queuedCreate) bool {
		a, b := &earlier.request, &create.request
		return a.Writes[0].Path == b.Writes[0].Path || a.Origin.ID != "" && a.digest == b.digest
	}
	if isFirst = q.open == nil || len(q.open.creates) == maxSharedCreates || slices.ContainsFunc(q.open.creates, mayRepeat); isFirst {
		q.open = &createBatch{full: make(chan struct{}), done: make(chan struct{})}
	}
	if q.open.creates = append(q.open.creates, create); len(q.open.creates) == maxSharedCreates {
		close(q.open.full)
	}
	return q.open, isFirst
}

func (q *createQueue) closeBatch(batch *createBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == batch {
		q.open = nil
	}
}

// commitCreate is Commit for a mergeable create.
func (c *Committer) commitCreate(ctx context.Context, p *pipeline, request Request) (Result, error) {
	create := &queuedCreate{ctx: ctx, request: request}
	batch, isFirst := p.creates.add(create)
	if isFirst {
		batch.result, batch.err = c.commitCreateBatch(context.WithoutCancel(ctx), p, batch)
		close(batch.done)
	}
	switch <-batch.done; {
	case create.isAbandoned:
		return Result{}, errClientDisconnected
	case batch.partCount > 1 && isRejectionOfAPart(batch.err):
		return c.commitAlone(ctx, p, request)
	}
	return c.addExecutedKeys(&request, batch.result, batch.err)
}

// waitForCreates returns when batch should ask for its turn. The shedder does not count it meanwhile, so lingering cannot
// prolong the excess that causes it.
func (c *Committer) waitForCreates(p *pipeline, batch *createBatch) {
	if p.load.getValue(time.Now()) > minLingeringLoad && c.shedder.hasLastingExcess() {
		select {
		case <-batch.full:
		case <-time.After(createLingerDuration):
		}
	}
}

func (c *Committer) commitCreateBatch(ctx context.Context, p *pipeline, batch *createBatch) (Result, error) {
	c.waitForCreates(p, batch)
	ticket, err := c.admit(ctx, p, 1)
	if p.creates.closeBatch(batch); err != nil {
		return Result{}, err
	}
	var merged Request
	for _, create := range batch.creates {
		if create.isAbandoned = daemon.HasClientDisconnected(create.ctx); !create.isAbandoned {
			merged.Writes, merged.parts = append(merged.Writes, create.request.Writes[0]), append(merged.parts, create.request)
		}
	}
	if batch.partCount = len(merged.parts); batch.partCount == 0 {
		ticket.Release()
		<-p.pendingCommits
		return Result{}, errClientDisconnected
	}
	return c.execute(p, merged, &ticket)
}
