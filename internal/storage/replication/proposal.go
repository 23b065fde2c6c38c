package replication

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	// maxPendingBytes bounds the proposals that are not resolved yet, each counted with proposalOverheadBytes.
	maxPendingBytes       = 64 << 20
	proposalOverheadBytes = 512
)

// Proposal is a command on its way through the log.
type Proposal struct {
	entryType  raftpb.EntryType
	command    []byte  // Only its length is used once it is in the log.
	buffer     *[]byte // Holds command, if it is from commandBuffers.
	local      any
	id         entryID // Set when the command enters the log.
	isDeferred bool    // See ProposeDeferred.
	heldBy     *Group  // Set if ProposeBeforeUpload has held the command.
	// leadership, if set, is the context of the only leadership that may take the command.
	leadership context.Context
	// availabilityWait is how long ProposeArchived has waited for the archive before it proposed the command.
	availabilityWait time.Duration

	done   chan struct{} // Closed after result and err are set.
	result any
	err    error
}

// Wait returns the result of StateMachine.Apply, once a majority has the command on disk and this member has applied
// it. It returns ErrNotLeader if the command will never be applied. After any other error, that is unknown.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	select {
	case <-p.done:
		if p.err != nil {
			return nil, p.err
		}
		return p.result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Done is closed when Wait would not block. That happens within seconds even if leadership is lost.
func (p *Proposal) Done() <-chan struct{} {
	return p.done
}

func (p *Proposal) isResolved() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *Proposal) isObsolete() bool { return p.leadership != nil && p.leadership.Err() != nil }

func (p *Proposal) finish(err error) {
	p.err, p.command, p.local = err, nil, nil
	close(p.done)
}

// Propose submits a command, which the caller must not modify afterwards, and returns without waiting for the disk.
// local is passed to Apply on this member, to save decoding. Commands are applied in the order of the calls. Within one
// run of a Lead function, every command after one that was not applied is not applied either; across runs a command
// must carry its preconditions. Propose blocks while 64 MiB of proposals are pending, so the caller must hold no lock
// that Apply or an AfterCommit callback needs.
func (g *Group) Propose(command []byte, local any) *Proposal {
	return g.enqueueProposal(&Proposal{entryType: raftpb.EntryNormal, command: command, local: local})
}

// commandBuffers holds *[]byte. Raft copies a command as it appends it, so the buffer is free from then on.
var commandBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ProposeDeferred is Propose for the command that appendCommand appends to a reused buffer, which it must not retain.
// It wakes no goroutine, so Advance or Submit must follow soon.
func (g *Group) ProposeDeferred(appendCommand func(buffer []byte) []byte) *Proposal {
	return g.enqueueProposal(newDeferredProposal(appendCommand))
}

func newDeferredProposal(appendCommand func(buffer []byte) []byte) *Proposal {
	buffer := commandBuffers.Get().(*[]byte)
	*buffer = appendCommand((*buffer)[:0])
	return &Proposal{entryType: raftpb.EntryNormal, command: *buffer, buffer: buffer, isDeferred: true}
}

// Submit has the commands of ProposeDeferred appended in the background.
func (g *Group) Submit() { g.pipeline.WakeWorker() }

func (g *Group) enqueueProposal(proposal *Proposal) *Proposal {
	proposal.done = make(chan struct{})
	if size := len(proposal.command); size == 0 || size > MaxCommandBytes {
		proposal.finish(fmt.Errorf("command of %d bytes is outside the limits of 1 to %d", size, MaxCommandBytes))
		return proposal
	}
	return g.enqueueValidProposal(proposal)
}

func (g *Group) enqueueValidProposal(proposal *Proposal) *Proposal {
	sizeBytes := len(proposal.command) // The applier can clear that field once the proposal is queued.
	isQueued := g.proposals.tryEnqueue(proposal)
	if isQueued && proposal.heldBy != nil && g.tryHold(proposal, sizeBytes) {
		return proposal
	}
	if proposal.heldBy = nil; !isQueued {
		g.pipeline.WakeWorker()                             // The pending proposals may all be deferred.
		_ = g.waitUntil(context.Background(), func() bool { // Fails only when the member stops.
			if proposal.isObsolete() {
				return true
			}
			if g.leadership == nil {
				isForming := g.raft == nil && len(g.config.Members) == 1
				return !g.isSoleVoter() && !isForming // A group of one is about to have this member as its leader.
			}
			isQueued = g.proposals.tryEnqueue(proposal)
			return isQueued
		})
	}
	if !isQueued {
		proposal.finish(ErrNotLeader)
	} else if g.pipeline.AddProposal(); !proposal.isDeferred {
		g.pipeline.WakeWorker()
	}
	return proposal
}

// submitProposals appends the queued proposals to the log, as one message. It requires mutex.
func (g *Group) submitProposals() {
	queued := g.proposals.takeQueued()
	if len(queued) == 0 {
		return
	}
	entries := make([]*raftpb.Entry, 0, len(queued)+1)
	if g.archiver.log != nil && g.archiver.service.Load().ID != "" { // Every member then has a release with an archive.
		entries = append(entries, logarchive.NewTimeEntry(g.node.Now()))
	}
	for _, proposal := range queued {
		entries = append(entries, &raftpb.Entry{Type: proposal.entryType.Enum(), Data: proposal.command})
		proposal.id = entryID{Term: g.status.GetTerm(), Index: g.lastID.Index + uint64(len(entries))}
	}
	if err := g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.id, Entries: entries}); err != nil {
		g.endLeadership()
		g.proposals.resolve(queued, ErrNotLeader)
		return
	}
	for _, proposal := range queued {
		if proposal.buffer != nil && cap(*proposal.buffer) <= maxMessageBytes {
			commandBuffers.Put(proposal.buffer)
		}
		proposal.buffer = nil
	}
	g.proposals.submitted = append(g.proposals.submitted, queued...)
	if inFlight := &g.proposals.inFlight; inFlight.lastIndex == 0 && !g.isSoleLeader.Load() {
		inFlight.lastIndex = queued[len(queued)-1].id.Index
		g.pipeline.SetAwaitsCommit(!inFlight.isDistant)
	}
}

// batchInFlight lets a batch grow for as long as the previous one takes to commit. Every batch costs each member an fsync,
// messages and wake-ups, whatever its size.
type batchInFlight struct {
	lastIndex uint64    // Zero once the batch is committed.
	syncedAt  time.Time // Zero until the leader's fsync has ended.
	isDistant bool      // The previous batch exceeded maxSharedCommitDelay.
}

// updateBatchInFlight requires mutex.
func (g *Group) updateBatchInFlight() {
	if inFlight := &g.proposals.inFlight; inFlight.lastIndex != 0 && (g.status.GetCommit() >= inFlight.lastIndex || g.leadership == nil) {
		*inFlight = batchInFlight{isDistant: !inFlight.syncedAt.IsZero() && time.Since(inFlight.syncedAt) > maxSharedCommitDelay}
		g.pipeline.SetAwaitsCommit(false)
	}
}

// expireProposals gives up on a former leader's proposals when no new leader has decided them. It requires mutex.
func (g *Group) expireProposals(elapsed time.Duration) {
	g.proposals.orphanedTime += elapsed
	if g.status.RaftState != raft.StateLeader && g.proposals.orphanedTime > g.config.LeaderTimeout {
		g.failProposals(ErrOutcomeUnknown)
	}
}

// proposalQueue holds the unresolved proposals, in log order.
type proposalQueue struct {
	// Proposers take only this mutex, so that thousands of them do not delay the pipeline's use of Group.mutex.
	mutex        sync.Mutex
	isOpen       bool        // This member accepts proposals.
	queued       []*Proposal // Not yet in the log. Empty unless isOpen.
	pendingBytes atomic.Int64

	// Protected by Group.mutex.
	submitted    []*Proposal // In the log, and not yet claimed by the applier.
	inFlight     batchInFlight
	orphanedTime time.Duration // On Raft's clock, since this member last stopped accepting proposals.
}

func (q *proposalQueue) tryEnqueue(proposal *Proposal) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isDecision := proposal.entryType == entryRelease || proposal.entryType == entryCancel // The pending ones may wait for it.
	if !q.isOpen || proposal.isObsolete() || q.pendingBytes.Load() >= maxPendingBytes && !isDecision {
		return false
	}
	q.pendingBytes.Add(int64(len(proposal.command) + proposalOverheadBytes))
	q.queued = append(q.queued, proposal)
	return true
}

func (q *proposalQueue) setOpen(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen = isOpen
}

func (q *proposalQueue) countQueued() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.queued)
}

func (q *proposalQueue) takeQueued() []*Proposal {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.queued
	q.queued = nil
	return queued
}

// claim returns the proposal, or nil, of each committed entry. Terms never decrease along the log, so a proposal that
// is still unmatched at an entry of a later term has been overwritten.
func (q *proposalQueue) claim(entries []*raftpb.Entry) []*Proposal {
	claimed := make([]*Proposal, len(entries))
	for index, entry := range entries {
		if len(q.submitted) > 0 && q.submitted[0].id.Term < entry.GetTerm() {
			q.failSubmitted(ErrNotLeader) // All submitted proposals have the same term.
		}
		if len(q.submitted) > 0 && q.submitted[0].id == raftlog.GetEntryID(entry) {
			claimed[index], q.submitted[0] = q.submitted[0], nil
			q.submitted = q.submitted[1:]
		}
	}
	return claimed
}

func (q *proposalQueue) failSubmitted(err error) {
	q.resolve(q.submitted, err)
	q.submitted = nil
}

// resolve finishes each proposal that is not nil. It requires no mutex.
func (q *proposalQueue) resolve(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		if proposal != nil {
			q.pendingBytes.Add(-int64(len(proposal.command) + proposalOverheadBytes))
			proposal.finish(err)
		}
	}
}
