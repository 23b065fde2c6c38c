package commit

import (
	"cmp"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
)

// ErrNotReplayable is wrapped by the error for a frame that is invalid or does not extend the head.
var ErrNotReplayable = errors.New("the frame cannot be replayed")

// maxReplayBytesInFlight bounds the frames of one Replayer that are not durable, and so the delay of other writes.
const maxReplayBytesInFlight = 1 << 20

// Replayer applies commits that were signed earlier, by this host or by a previous one, without waiting for each
// to be durable. The caller must call Flush. It is not safe for concurrent use.
type Replayer struct {
	Committer *Committer
	// Publish adds each frame to this host's stream. Accept may set it for its frame.
	Publish bool
	// IsOwn says that this host has published the frame earlier, so its request IDs are stored. Accept may set it too.
	IsOwn bool
	// Accept checks the signature of a commit that extends the head, and the account. It may set change.Account, and
	// must do so for a new account.
	Accept func(change *Change, checked repo.Checked) error

	inFlight  []replayedCommit
	byteCount int
}

type replayedCommit struct {
	pipeline *pipeline
	proposal state.Proposal
}

// Replay applies one frame, as a Replayer does, and waits until it is durable.
func (c *Committer) Replay(frame []byte, publish bool, accept func(*state.Repo, repo.Checked) error) error {
	replayer := Replayer{Committer: c, Publish: publish, Accept: func(change *Change, checked repo.Checked) error {
		return accept(change.Current, checked)
	}}
	return cmp.Or(replayer.Add(frame), replayer.Flush())
}

// Add proposes a #commit, or a #sync whose commit changes no record.
func (r *Replayer) Add(frame []byte) error {
	checked, isCommit, err := CheckFrame(frame)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotReplayable, err)
	}
	cache := &r.Committer.cache
	p := cache.acquire(checked.Commit.DID)
	proposal, err := r.propose(p, checked, state.Event{Frame: frame, IsCommit: isCommit})
	if err != nil {
		cache.release(p)
		return err
	}
	r.Committer.store.Group.Submit()
	r.inFlight, r.byteCount = append(r.inFlight, replayedCommit{p, proposal}), r.byteCount+len(frame)
	if r.byteCount >= maxReplayBytesInFlight {
		return r.Flush()
	}
	return nil
}

// Flush waits until every added frame is durable, and returns the first failure.
func (r *Replayer) Flush() (err error) {
	for _, replayed := range r.inFlight {
		err = cmp.Or(err, replayed.pipeline.waitForProposal(replayed.proposal))
		r.Committer.cache.release(replayed.pipeline)
	}
	r.inFlight, r.byteCount = nil, 0
	return err
}

// CheckFrame checks the structure of a #commit or a #sync, but not its signature.
func CheckFrame(frame []byte) (checked repo.Checked, isCommit bool, err error) {
	decoded, err := firehose.Decode(frame)
	switch event := decoded.(type) {
	case *firehose.Commit:
		checked, err = repo.CheckCommit(event)
		return checked, true, err
	case *firehose.Sync:
		checked, err = repo.CheckSync(event)
		checked.PrevData = checked.Commit.Data
		return checked, false, err
	}
	return checked, false, cmp.Or(err, fmt.Errorf("its type is %T", decoded))
}

func (r *Replayer) propose(p *pipeline, checked repo.Checked, event state.Event) (state.Proposal, error) {
	c := r.Committer
	p.changeGate.RLock()
	defer p.changeGate.RUnlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := p.prepare(c.store)
	// The commits that a #sync skips leave the records as they are.
	skipsCommit := event.IsCommit && checked.Commit.Prev.Defined() && checked.Commit.Prev != base.Commit
	replacesHead := skipsCommit && r.IsOwn && hasPrev(base.Head, checked.Commit.Prev) // The same PrevData makes that head an empty commit.
	isEarlier := checked.Commit.Rev <= base.Rev
	startsHistory := !checked.Commit.Prev.Defined() && checked.CID != base.Commit && base.IsAwaitingFirstImport()
	if checked.PrevData != cmp.Or(base.Data, mst.EmptyRoot) || isEarlier && !startsHistory || skipsCommit && !replacesHead {
		return state.Proposal{}, fmt.Errorf("%w: commit %s of %s does not extend the head %s", ErrNotReplayable, checked.CID, base.DID, base.Commit)
	}
	change := &Change{Command: state.NewCommand(base), Current: base, IsRecovery: true, store: c.store}
	if err := r.Accept(change, checked); err != nil {
		return state.Proposal{}, err
	}
	if isEarlier && r.IsOwn {
		return state.Proposal{}, fmt.Errorf("%w: commit %s precedes a deletion of %s", ErrNotReplayable, checked.CID, base.DID)
	}
	if r.IsOwn && base.Commit.Defined() && checked.Commit.Prev == base.Commit {
		if err := c.recordSkippedRevs(change.Command, base.Rev, checked.Commit.Rev); err != nil {
			return state.Proposal{}, err
		}
	}
	nodes, err := c.computeNodeChanges(p.tree, base.Head, checked)
	if err := cmp.Or(err, c.completeChange(change)); err != nil {
		return state.Proposal{}, err
	}
	if change.Head = newHead(base.Head, checked.Head, checked.Ops, nodes); !base.Commit.Defined() {
		change.Head.Storage = c.store.NewStorageID()
		change.ClaimStorage(change.Head.Storage)
		p.tree = contents.NewTree(state.Head{Storage: change.Head.Storage})
	}
	change.Rows = p.tree.Advance(change.Rows, change.Head, checked.Ops, nodes, false)
	if r.Publish && replacesHead {
		change.emit(checked.Head.NewSyncEvent(0, c.Clock.Now()))
	} else if r.Publish {
		change.Events = append(change.Events, event)
	} else if r.IsOwn && base.Rev <= state.PlaceholderRev {
		change.Set(state.BuildFirstCommitKey(change.DID), []byte(checked.CID.String()))
	}
	if r.Publish || r.IsOwn {
		c.markReplayedRequests(change.Command, event.Frame, r.IsOwn)
	}
	return p.propose(c.store.ProposeDeferred, base, change.Command), nil
}

func hasPrev(head state.Head, prev cid.CID) bool {
	signed, err := repo.DecodeHead(head.Block)
	return err == nil && signed.Commit.Prev == prev
}

// computeNodeChanges applies the operations of checked to the MST of head.
func (c *Committer) computeNodeChanges(cached *contents.Tree, head state.Head, checked repo.Checked) (_ mst.Changes, err error) {
	reader := contents.NewReader(c.store.Group.Reader())
	defer reader.Close()
	tree := mst.NewTree(cached.NewSource(reader), head.Data)
	for _, op := range checked.Ops {
		if op.Action == repo.ActionDelete {
			_, err = tree.Delete(op.Path)
		} else {
			_, err = tree.Put(op.Path, op.CID)
		}
		if err != nil {
			return mst.Changes{}, err
		}
	}
	root, err := tree.Root()
	if err != nil {
		return mst.Changes{}, err
	}
	if root != checked.Commit.Data {
		return mst.Changes{}, fmt.Errorf("the operations of commit %s give the root %s, expected %s", checked.CID, root, checked.Commit.Data)
	}
	return tree.Changes(), nil
}
