// Package commit turns changes of an account or its repository into commands, on the leader.
// It signs commits, and serializes and pipelines the changes of each account.
// A Committer is safe for concurrent use, and does its work on the caller's goroutine.
package commit

import (
	"errors"
	"net/http"
	"runtime"
	"sync"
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
)

// maxAttempts bounds the retries of a command that was built on a state that did not become current.
const maxAttempts = 3

// Committer makes every change of an account.
type Committer struct {
	Clock *Clock

	store       *state.Store
	cache       pipelineCache
	poller      *pollWaiter
	scheduler   *scheduler
	buffers     sync.Pool // Of *commitBuffers.
	commitCount prometheus.Counter
}

// commitBuffers is the memory that a commit needs only until it is proposed.
type commitBuffers struct {
	blocks, frame []byte
	rows          []state.Row
	nodes         contents.NodeSource
}

// New returns a Committer that caches up to cacheBytes of MST nodes.
func New(node *daemon.Node, store *state.Store, cacheBytes int64) (*Committer, error) {
	poller, err := newPollWaiter()
	if err != nil {
		return nil, err
	}
	return &Committer{
		poller:    poller,
		Clock:     NewClock(node.Now),
		store:     store,
		cache:     pipelineCache{maxIdleBytes: cacheBytes, pipelines: make(map[ids.DID]*pipeline)},
		scheduler: &scheduler{tokensPerRound: tokensPerProcessor * runtime.GOMAXPROCS(0), waitForRound: poller.waitForPoll},
		buffers:   sync.Pool{New: func() any { return new(commitBuffers) }},
		commitCount: promauto.With(node.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "host_commits_total", Help: "Commits with record writes that this member has acknowledged.",
		}),
	}, nil
}

// Close must follow the last Commit.
func (c *Committer) Close() error { return c.poller.close() }

// Request is a batch of writes to one repository.
type Request struct {
	Writes []repo.Write
	// SwapCommit, if defined, must be the current head.
	SwapCommit cid.CID
	// Conditions are rows that must hold for the commit to take effect.
	Conditions []state.Row
	// SkipIfUnchanged makes no commit if the writes change nothing.
	SkipIfUnchanged bool
}

// Commit applies request atomically to an account that exists, and returns the new head once it is
// durable. The head is nil if the commit was skipped.
func (c *Committer) Commit(did ids.DID, request Request) (head *state.Head, err error) {
	p, err := c.cache.acquire(did)
	if err != nil {
		return nil, err
	}
	defer c.cache.release(p)
	load := p.load.add(len(request.Writes), time.Now())
	if err := c.scheduler.waitForTurn(load, len(request.Writes)); err != nil {
		return nil, err
	}
	for range maxAttempts {
		proposal, head, rejection := c.propose(p, request, load > maxQuietLoad)
		if err = p.waitForProposal(proposal); err == nil {
			if head != nil {
				c.commitCount.Inc()
			}
			return head, rejection
		}
		if !state.IsConflict(err) {
			break
		}
	}
	return nil, err
}

// propose proposes the commit. If there is none, it proposes only the preconditions, because a
// rejection is right only if the state that caused it becomes current.
func (c *Committer) propose(p *pipeline, request Request, isBusy bool) (proposal state.Proposal, head *state.Head, rejection error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := p.prepare(c.store)
	command := state.NewCommand(base)
	buffers := c.buffers.Get().(*commitBuffers)
	defer c.buffers.Put(buffers)
	built, err := c.build(p.tree, base, request, buffers)
	if err != nil || len(built.Ops) == 0 && request.SkipIfUnchanged {
		return c.store.Propose(command), nil, err
	}
	command.Conditions = request.Conditions
	command.Head = newHead(base.Head, built.Head, built.Ops, built.Nodes)
	command.Rows = p.tree.Advance(buffers.rows[:0], command.Head, built.Ops, built.Nodes, isBusy)
	command.Events = []state.Event{c.encodeCommitEvent(buffers.frame[:0], built)}
	buffers.blocks, buffers.frame, buffers.rows = built.Blocks, command.Events[0].Frame, command.Rows
	return p.propose(c.store, base, command), command.Head, nil
}

func (c *Committer) build(tree *contents.Tree, base *state.Repo, request Request, buffers *commitBuffers) (*repo.Built, error) {
	if err := base.CheckWritable(); err != nil {
		return nil, err
	}
	if request.SwapCommit.Defined() && request.SwapCommit != base.Commit {
		return nil, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "the head is %s, but swapCommit is %s", base.Commit, request.SwapCommit)
	}
	built, err := c.sign(tree, base, request.Writes, buffers)
	switch {
	case errors.Is(err, repo.ErrSwapMismatch):
		return nil, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "%v", err)
	case errors.Is(err, repo.ErrRecordExists), errors.Is(err, repo.ErrRecordNotFound), errors.Is(err, repo.ErrInvalid):
		return nil, xrpc.InvalidRequest("%v", err)
	}
	return built, err
}

func (c *Committer) sign(tree *contents.Tree, base *state.Repo, writes []repo.Write, buffers *commitBuffers) (*repo.Built, error) {
	reader := contents.NewReader(c.store.Group.Reader())
	defer reader.Close()
	buffers.nodes.Reset(tree, reader)
	return repo.BuildCommit(repo.CommitRequest{
		DID: base.DID, Rev: c.Clock.NewRevision(base.Rev), Key: base.SigningKey, Writes: writes,
		Prev: base.Commit, Since: base.Rev, PrevData: base.Data, Nodes: &buffers.nodes, Buffer: buffers.blocks,
	})
}

func (c *Committer) encodeCommitEvent(buffer []byte, built *repo.Built) state.Event {
	return state.Event{Frame: built.NewEvent(0, c.Clock.Now()).Append(buffer), IsCommit: true}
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
