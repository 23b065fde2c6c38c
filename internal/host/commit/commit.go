// Package commit turns changes of an account or its repository into commands, on the leader.
// It signs commits, and serializes and pipelines the changes of each account.
// A Committer is safe for concurrent use, and does its work on the caller's goroutine.
package commit

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// maxAttempts bounds the retries of a command that was built on a state that did not become current.
	maxAttempts = 3
	// maxLiveWrites is the size above which a request is bulk work.
	maxLiveWrites = 16
	// AdmissionTimeout is how long a write waits for a processor: half of a usual client's timeout. Waiting costs nothing,
	// whereas a refused write comes back at once, and through a follower. See journal/decisions/host-fairness.md.
	AdmissionTimeout = 5 * time.Second
)

var (
	errOverloaded         = xrpc.Unavailable("the host is overloaded, and the request had no effect")
	errClientDisconnected = xrpc.Unavailable("the client closed its connection while the write waited, and the request had no effect")
)

// Committer makes every change of an account.
type Committer struct {
	Clock *Clock
	// WaitsForArchive makes Commit return only once the archive has the commit, and refuse it during an outage. It is set before the host serves.
	WaitsForArchive bool

	store            *state.Store
	instanceID       int64        // Random.
	restoreStart     atomic.Int64 // See SetRestoreStart.
	cache            pipelineCache
	changedPaths     changedPaths
	scheduler        *scheduler.Scheduler
	admissionTimeout sharedTimeout
	shedder          shedder
	buffers          sync.Pool // Of *commitBuffers.
	commitCount      prometheus.Counter
	deletesPerCommit prometheus.Summary
}

// commitBuffers is the memory that a commit needs only until it is proposed.
type commitBuffers struct {
	blocks, frame []byte
	rows          []state.Row
	nodes         contents.NodeSource
}

// New returns a Committer that caches up to cacheBytes of MST nodes.
func New(node *daemon.Node, store *state.Store, cacheBytes int64) *Committer {
	return &Committer{
		Clock:      NewClock(node.Now),
		store:      store,
		instanceID: rand.Int64(),
		cache:      pipelineCache{maxIdleBytes: cacheBytes, pipelines: make(map[ids.DID]*pipeline)},
		scheduler:  node.Scheduler,
		buffers:    sync.Pool{New: func() any { return new(commitBuffers) }},
		commitCount: promauto.With(node.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "host_commits_total", Help: "Commits with record writes that this member has acknowledged.",
		}),
		deletesPerCommit: promauto.With(node.Metrics).NewSummary(prometheus.SummaryOpts{
			Name: "host_deletes_per_commit", Help: "Requests for one delete that shared a commit.",
		}),
	}
}

// Request is a batch of writes to one repository.
type Request struct {
	Writes []repo.Write
	// GeneratedKeys has the record keys in Writes that the host has chosen, in order. They differ in each attempt.
	GeneratedKeys []GeneratedKey
	// SwapCommit, if defined, must be the current head.
	SwapCommit cid.CID
	// Conditions are rows that must hold for the commit to take effect.
	Conditions []state.Row
	Origin     Origin
	// IsShareable lets a create or a delete share its commit with others.
	IsShareable bool

	digest state.RequestDigest
	parts  []Request // Set if the request merges others.
}

func (r *Request) isShareableAs(action repo.Action) bool {
	return r.IsShareable && len(r.Writes) == 1 && r.Writes[0].Action == action && r.Writes[0].Swap == nil && !r.SwapCommit.Defined()
}

// isRejectionOfAPart reports whether a merged request has had no effect, for a reason that may not apply to each of its parts.
// Together they can exceed a commit's limits, and a duplicate must not decide for the others.
func isRejectionOfAPart(err error) bool {
	return err == ErrOvertaken || err == errRequestInGap || err == errExecuted ||
		xrpc.HasErrorName(err, "InvalidRequest", "InvalidSwap", "ExpiredToken", "invalid_token")
}

// Result is the outcome of a Request.
type Result struct {
	// Head is durable, and reflects the writes. Concurrent requests can share it.
	Head *state.Head
	// IsUnchanged means that the writes were already in effect or executed, so Head is not their own commit.
	IsUnchanged bool
	// ExecutedKeys replace those of Request.GeneratedKeys, if an earlier attempt has executed the request.
	ExecutedKeys []ids.TID

	ops []repo.Op // Of the new commit, in path order.
}

// Commit applies request atomically to an account that exists. Writes that change nothing have no commit of their own, but a request
// without writes does. ctx ends only the wait for a processor.
func (c *Committer) Commit(ctx context.Context, did ids.DID, request Request) (result Result, err error) {
	p := c.cache.acquire(did)
	defer c.cache.release(p)
	c.waitForReservation(p, request.Origin.Ticket)
	c.shedder.recordArrival(did, &request)
	defer func() {
		if err == errOverloaded {
			c.shedder.recordRefusal(did, &request)
		}
		if !errors.Is(err, ErrOvertaken) {
			c.releaseReservation(p, request.Origin.Ticket)
		}
	}()
	switch request.digest = request.computeDigest(did); {
	case request.isShareableAs(repo.ActionDelete):
		return c.commitDelete(ctx, p, request)
	case request.isMergeableCreate() && c.shedder.hasExcess():
		result, err = c.commitCreate(ctx, p, request)
	default:
		result, err = c.commitAlone(ctx, p, request)
	}
	return result, c.waitForArchive(ctx, err)
}

// waitForArchive returns commitErr, unless that is nil.
func (c *Committer) waitForArchive(ctx context.Context, commitErr error) error {
	if commitErr != nil || !c.WaitsForArchive {
		return commitErr
	}
	return c.store.Group.WaitUntilArchived(ctx)
}

func (c *Committer) commitAlone(ctx context.Context, p *pipeline, request Request) (Result, error) {
	ticket, err := c.admit(ctx, p, len(request.Writes))
	if err != nil {
		return Result{}, err
	}
	return c.executeAlone(ctx, p, request, ticket)
}

// executeAlone is commitAlone for a request that has its turn.
func (c *Committer) executeAlone(ctx context.Context, p *pipeline, request Request, ticket scheduler.Ticket) (Result, error) {
	if ticket.WasDelayed() && daemon.HasClientDisconnected(ctx) {
		ticket.Release()
		<-p.pendingCommits
		return Result{}, errClientDisconnected
	}
	result, err := c.execute(p, request, &ticket)
	return c.addExecutedKeys(&request, result, err)
}

// addExecutedKeys turns errExecuted into the result of the earlier attempt.
func (c *Committer) addExecutedKeys(request *Request, result Result, err error) (Result, error) {
	if errors.Is(err, errExecuted) {
		result.ExecutedKeys, err = c.findExecutedKeys(request)
	}
	return result, err
}

// admit waits for the account's turn to build a commit, which execute must then do. The caller bounds the number of
// waiting requests.
func (c *Committer) admit(ctx context.Context, p *pipeline, writeCount int) (scheduler.Ticket, error) {
	key := scheduler.Key{Class: scheduler.Live, Account: string(p.did)}
	if writeCount > maxLiveWrites {
		key.Class = scheduler.Bulk
	} else if c.shedder.tryBeginWait(p.did, p.load.getValue(time.Now()) > maxQuietLoad) {
		defer c.shedder.endWait(p.did)
	} else {
		return scheduler.Ticket{}, errOverloaded
	}
	return c.waitForTurn(ctx, p, key)
}

// waitForTurn is admit for a write that the shedder has passed, or does not count.
func (c *Committer) waitForTurn(ctx context.Context, p *pipeline, key scheduler.Key) (scheduler.Ticket, error) {
	if ticket, isAdmitted := c.tryAdmit(ctx, p, key); isAdmitted {
		return ticket, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.admissionTimeout.start(), func() { cancel(errOverloaded) })()
	select {
	case p.pendingCommits <- struct{}{}:
		if ticket, err := c.scheduler.Acquire(ctx, key); err == nil {
			return ticket, nil
		}
		<-p.pendingCommits
	case <-ctx.Done():
	}
	return scheduler.Ticket{}, context.Cause(ctx)
}

// tryAdmit is admit for a write that need not wait, and so needs no timeout.
func (c *Committer) tryAdmit(ctx context.Context, p *pipeline, key scheduler.Key) (ticket scheduler.Ticket, isAdmitted bool) {
	if key.Class != scheduler.Live || ctx.Err() != nil {
		return ticket, false
	}
	select {
	case p.pendingCommits <- struct{}{}:
		if ticket, isAdmitted = c.scheduler.TryAcquire(key); !isAdmitted {
			<-p.pendingCommits
		}
	default:
	}
	return ticket, isAdmitted
}

// execute releases ticket once the commit is built, and waits until it is durable.
func (c *Committer) execute(p *pipeline, request Request, ticket *scheduler.Ticket) (Result, error) {
	defer func() { <-p.pendingCommits }()
	isBusy := p.load.add(len(request.Writes), time.Now()) > maxQuietLoad
	for attempt := 1; ; attempt++ {
		if err := c.acquireChangeGate(p, &request, ticket); err != nil {
			return Result{}, err
		}
		proposal, result, rejection := c.propose(p, request, isBusy)
		p.changeGate.RUnlock()
		ticket.Release()
		c.store.Advance(proposal)
		err := p.waitForProposal(proposal)
		p.forgetRequests(proposal, request.listParts())
		if err == nil {
			if rejection == nil {
				c.restampParts(p.did, request.listParts(), result.IsUnchanged)
			}
			if rejection == nil && !result.IsUnchanged {
				c.commitCount.Inc()
			}
			return result, rejection
		}
		if !state.IsConflict(err) || attempt == maxAttempts {
			return Result{}, err
		}
	}
}

// propose proposes the commit, for which Store.Advance must follow. If there is none, it proposes only the preconditions, because a
// rejection is right only if the state that caused it becomes current.
func (c *Committer) propose(p *pipeline, request Request, isBusy bool) (_ state.Proposal, _ Result, rejection error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parts := request.listParts()
	rejection = c.checkDuplicates(p, parts)
	base := p.prepare(c.store)
	command, unchanged := state.NewCommand(base), Result{Head: &base.Head, IsUnchanged: true}
	buffers := c.buffers.Get().(*commitBuffers)
	defer c.buffers.Put(buffers)
	var built *repo.Built
	if rejection == nil {
		rejection = authorizeParts(parts, base)
	}
	if rejection == nil {
		// A request that changes nothing undoes nothing.
		if built, rejection = c.build(p.tree, base, request, buffers); built != nil || rejection != nil {
			rejection = cmp.Or(c.checkOvertaken(p, parts), rejection)
		}
		if rejection == nil && built != nil {
			rejection = c.checkRequestGap(p.did, parts)
		}
	}
	if rejection == nil {
		rejection = p.unpublished.loadRow(c.store, p.did)
	}
	isUnchanged := built == nil
	if rejection == nil && isUnchanged && !p.unpublished.hasCapacity(parts) {
		built, rejection = c.build(p.tree, base, Request{}, buffers) // An empty commit publishes the digests.
	}
	if rejection == nil && built != nil {
		rejection = c.recordSkippedRevs(command, base.Rev, built.Commit.Rev)
	}
	if rejection != nil {
		return c.store.ProposeDeferred(command), unchanged, rejection
	}
	for _, part := range parts { // Also a write that changes nothing must end an earlier one.
		c.changedPaths.add(p.did, part.Writes, part.Origin.ArrivalSeq+1, c.getFirstTime(part.Origin.Ticket))
	}
	if built == nil {
		c.markExecuted(command, parts)
		p.unpublished.addParts(command, parts)
		return p.trackRequests(c.store.ProposeDeferred(command), parts), unchanged, nil
	}
	command.Conditions = request.Conditions
	command.Head = newHead(base.Head, built.Head, built.Ops, built.Nodes)
	command.Rows = p.tree.Advance(append(buffers.rows[:0], command.Rows...), command.Head, built.Ops, built.Nodes, isBusy)
	c.markExecuted(command, parts)
	command.Events = []state.Event{c.encodeCommitEvent(buffers.frame[:0], built, appendDigests(p.unpublished.takeDigests(command), parts))}
	buffers.blocks, buffers.frame, buffers.rows = built.Blocks, command.Events[0].Frame, command.Rows
	proposeCommand := c.store.ProposeDeferred
	if c.WaitsForArchive {
		proposeCommand = c.store.ProposeBeforeUpload
	}
	return p.trackRequests(p.propose(proposeCommand, base, command), parts), Result{Head: command.Head, IsUnchanged: isUnchanged, ops: built.Ops}, nil
}

// build returns nil and no error if the writes are already in effect.
func (c *Committer) build(tree *contents.Tree, base *state.Repo, request Request, buffers *commitBuffers) (*repo.Built, error) {
	if err := base.CheckWritable(); err != nil {
		return nil, err
	}
	if request.SwapCommit.Defined() && request.SwapCommit != base.Commit {
		return nil, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "the head is %s, but swapCommit is %s", base.Commit, request.SwapCommit)
	}
	built, err := c.sign(tree, base, c.markIfFirstAfterRestore(base.Rev, c.Clock.NewRevision(base.Rev)), request.Writes, buffers)
	if errors.Is(err, repo.ErrRecordExists) || errors.Is(err, repo.ErrRecordNotFound) {
		if isRetry, err := c.isInEffect(tree, base.Head, request.Writes); isRetry || err != nil {
			return nil, err
		}
	}
	switch {
	case err == nil && len(built.Ops) == 0 && len(request.Writes) > 0:
		return nil, nil
	case errors.Is(err, repo.ErrSwapMismatch):
		return nil, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "%v", err)
	case errors.Is(err, repo.ErrRecordExists), errors.Is(err, repo.ErrRecordNotFound), errors.Is(err, repo.ErrInvalid):
		return nil, xrpc.InvalidRequest("%v", err)
	}
	return built, err
}

// isInEffect reports whether each record is already as the last of its writes would leave it, as in the retry of a
// request whose response was lost.
func (c *Committer) isInEffect(cached *contents.Tree, head state.Head, writes []repo.Write) (bool, error) {
	reader := contents.NewReader(c.store.Group.Reader())
	defer reader.Close()
	tree, expected := mst.NewTree(cached.NewSource(reader), head.Data), make(map[string]cid.CID)
	for _, write := range writes {
		if write.Swap != nil {
			return false, nil
		}
		if expected[write.Path] = (cid.CID{}); write.Action != repo.ActionDelete {
			expected[write.Path] = cid.SumCBOR(write.Record)
		}
	}
	for path, record := range expected {
		if stored, err := tree.Get(path); err != nil || stored != record {
			return false, err
		}
	}
	return true, nil
}

func (c *Committer) sign(tree *contents.Tree, base *state.Repo, rev ids.TID, writes []repo.Write, buffers *commitBuffers) (*repo.Built, error) {
	reader := contents.NewReader(c.store.Group.Reader())
	defer reader.Close()
	buffers.nodes.Reset(tree, reader)
	return repo.BuildCommit(repo.CommitRequest{
		DID: base.DID, Rev: rev, Key: base.SigningKey(), Writes: writes,
		Prev: base.Commit, Since: base.Rev, PrevData: base.Data, Nodes: &buffers.nodes, Buffer: buffers.blocks,
	})
}

func (c *Committer) encodeCommitEvent(buffer []byte, built *repo.Built, requestDigests []byte) state.Event {
	event := built.NewEvent(0, c.Clock.Now())
	event.Requests = c.appendRequestTag(requestDigests, event.Commit)
	return state.Event{Frame: event.Append(buffer), IsCommit: true}
}

// newHead returns the head that signed makes of previous, by changing ops and nodes.
func newHead(previous state.Head, signed repo.Head, ops []repo.Op, nodes mst.Changes) *state.Head {
	head := state.NewHead(signed, previous.Storage, previous.RecordCount, previous.NodeCount+int64(len(nodes.Added)-len(nodes.Removed)))
	head.DeferredPaths = previous.DeferredPaths
	for _, op := range ops {
		switch op.Action {
		case repo.ActionCreate:
			head.RecordCount++
		case repo.ActionDelete:
			head.RecordCount--
		}
	}
	return &head
}
