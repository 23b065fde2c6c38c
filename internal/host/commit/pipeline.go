package commit

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
)

const (
	// maxPendingCommits bounds one account's part of the queues for the processors and the log. Further requests wait.
	maxPendingCommits = 1024
	// maxTreeBytes is the size at which the cached nodes of one repository are dropped. It holds 100,000 records.
	maxTreeBytes = 24 << 20
	// pipelineOverheadBytes estimates the memory of a pipeline without nodes.
	pipelineOverheadBytes = 768
)

// pipeline serializes the changes of one account. The next commit is built on the latest proposed
// head, without waiting for it to be durable. Its command names that head as a precondition, so a
// failure of one command fails those built on it.
type pipeline struct {
	did            ids.DID
	load           writeLoad
	deletes        deleteQueue
	creates        createQueue
	pendingCommits chan struct{} // A semaphore.
	reservation    atomic.Pointer[reservation]

	// changeGate is locked while a Change is in flight, which can take as long as the archive. A commit is built
	// with the read lock. It precedes mutex.
	changeGate sync.RWMutex

	mutex    sync.Mutex
	tree     *contents.Tree
	proposed *state.Repo    // The state after latest, or nil if nothing is in flight.
	latest   state.Proposal // Valid if proposed is not nil.
	// proposedRequests holds the requests with an ID that are in flight.
	proposedRequests map[state.RequestDigest]state.Proposal
	unpublished      unpublishedRequests

	// Guarded by pipelineCache.mutex. A request holds a reference until its proposal is resolved.
	referenceCount int
	idleElement    *list.Element
	idleBytes      int64
}

// drain waits for the commits in flight. It requires p.mutex.
func (p *pipeline) drain() {
	if p.proposed != nil {
		p.latest.WaitUntilResolved()
		p.proposed = nil
	}
}

// waitForProposal returns the result of one of the pipeline's proposals. After a failure, nothing is built on it.
func (p *pipeline) waitForProposal(proposal state.Proposal) error {
	// The pipeline must stay referenced until the proposal is resolved, even if the client has left.
	err := proposal.Wait(context.Background())
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.drain()
		p.unpublished = unpublishedRequests{}
	}
	return err
}

// propose passes a command with a Head, which was built on base, to a method of the store. It requires p.mutex.
func (p *pipeline) propose(proposeCommand func(*state.Command) state.Proposal, base *state.Repo, command *state.Command) state.Proposal {
	p.proposed = &state.Repo{Account: base.Account, Head: *command.Head}
	if command.Account != nil {
		p.proposed.Account, command.Account.Version = command.Account, base.Version+1
	}
	p.latest = proposeCommand(command)
	return p.latest
}

// trackRequests adds the parts of proposal to proposedRequests, and returns it. It requires p.mutex.
func (p *pipeline) trackRequests(proposal state.Proposal, parts []Request) state.Proposal {
	for _, part := range parts {
		if part.Origin.ID == "" {
			continue
		}
		if p.proposedRequests == nil {
			p.proposedRequests = make(map[state.RequestDigest]state.Proposal)
		}
		p.proposedRequests[part.digest] = proposal
	}
	return proposal
}

// forgetRequests undoes trackRequests for a proposal that is resolved.
func (p *pipeline) forgetRequests(proposal state.Proposal, parts []Request) {
	if !slices.ContainsFunc(parts, func(part Request) bool { return part.Origin.ID != "" }) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, part := range parts {
		if p.proposedRequests[part.digest] == proposal {
			delete(p.proposedRequests, part.digest)
		}
	}
}

// loadRepo returns the stored state. For a new account, only its DID is set.
func (p *pipeline) loadRepo(store *state.Store) *state.Repo {
	if current := store.GetRepo(p.did); current != nil {
		return current
	}
	return &state.Repo{Account: &state.Account{DID: p.did}}
}

// prepare returns the state to build the next commit on, and makes p.tree match it. It requires p.mutex.
func (p *pipeline) prepare(store *state.Store) *state.Repo {
	if p.tree != nil && p.tree.SizeBytes() > maxTreeBytes {
		p.drain()
		p.tree = nil
	}
	if p.proposed != nil {
		return p.proposed
	}
	current := p.loadRepo(store)
	if p.tree == nil || !p.tree.Matches(current.Head) {
		p.tree = contents.NewTree(current.Head)
	}
	return current
}

// pipelineCache holds the pipelines in use, and the most recently used idle ones up to maxIdleBytes.
type pipelineCache struct {
	maxIdleBytes int64

	mutex     sync.Mutex
	pipelines map[ids.DID]*pipeline
	idle      list.List // Of *pipeline, least recently used first.
	idleBytes int64
}

func (c *pipelineCache) acquire(did ids.DID) *pipeline {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.pipelines[did]
	switch {
	case p == nil:
		p = &pipeline{did: did, pendingCommits: make(chan struct{}, maxPendingCommits)}
		c.pipelines[did] = p
	case p.referenceCount == 0:
		c.removeIdle(p)
	}
	p.referenceCount++
	return p
}

func (c *pipelineCache) release(p *pipeline) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.referenceCount--; p.referenceCount > 0 {
		return
	}
	p.proposed, p.proposedRequests, p.latest, p.idleBytes = nil, nil, state.Proposal{}, pipelineOverheadBytes
	p.unpublished = unpublishedRequests{}
	if p.tree != nil {
		p.idleBytes += p.tree.SizeBytes()
	}
	p.idleElement = c.idle.PushBack(p)
	for c.idleBytes += p.idleBytes; c.idleBytes > c.maxIdleBytes; {
		oldest := c.idle.Front().Value.(*pipeline)
		c.removeIdle(oldest)
		delete(c.pipelines, oldest.did)
	}
}

func (c *pipelineCache) removeIdle(p *pipeline) {
	c.idle.Remove(p.idleElement)
	c.idleBytes -= p.idleBytes
}
