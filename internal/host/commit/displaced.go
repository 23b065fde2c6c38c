package commit

import (
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/state"
)

// RepeatWrites commits the operations of frame, which this host has signed on a parent that is no longer the head, and
// waits until that is durable. checked is the result of CheckFrame. The new revision is the lowest above both the head's
// and the frame's, so a client's minimum revision is met exactly once its write is back.
func (c *Committer) RepeatWrites(frame []byte, checked repo.Checked) error {
	p := c.cache.acquire(checked.Commit.DID)
	defer c.cache.release(p)
	proposal, err := c.proposeRepetition(p, frame, checked)
	if err != nil {
		return err
	}
	c.store.Group.Submit()
	return p.waitForProposal(proposal)
}

func (c *Committer) proposeRepetition(p *pipeline, frame []byte, checked repo.Checked) (state.Proposal, error) {
	p.changeGate.RLock()
	defer p.changeGate.RUnlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := p.prepare(c.store)
	displaced, err := c.store.ReadDisplacedCommits(base.DID)
	if err != nil {
		return state.Proposal{}, err
	}
	writes := make([]repo.Write, len(checked.Ops))
	for index, op := range checked.Ops { // The zero Action has no precondition.
		if writes[index] = (repo.Write{Path: op.Path, Record: op.Record}); op.Action == repo.ActionDelete {
			writes[index].Action = repo.ActionDelete
		}
	}
	rev := max(base.Rev, checked.Commit.Rev) + 1
	if hostapi.HasRestoreMarker(rev) {
		rev++
	}
	built, err := c.sign(p.tree, base, rev, writes, new(commitBuffers))
	if err != nil {
		return state.Proposal{}, err
	}
	change := &Change{Command: state.NewCommand(base), Current: base, IsRecovery: true, store: c.store}
	if displaced.LastCID != checked.Commit.Prev.String() {
		displaced.Revs.First = checked.Commit.Rev
	}
	displaced.Revs.Last, displaced.LastCID = checked.Commit.Rev, checked.CID.String()
	change.SetDisplacedCommits(displaced)
	change.Head = newHead(base.Head, built.Head, built.Ops, built.Nodes)
	change.Rows = p.tree.Advance(change.Rows, change.Head, built.Ops, built.Nodes, false)
	c.markReplayedRequests(change.Command, frame, true)
	if base.Status() == "" { // The #sync is for the subscribers that have the frame.
		change.Events = append(change.Events, c.encodeCommitEvent(nil, built, nil))
		change.emit(built.NewSyncEvent(0, c.Clock.Now()))
	}
	return p.propose(c.store.ProposeDeferred, base, change.Command), nil
}
