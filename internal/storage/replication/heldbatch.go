package replication

import (
	"context"
	"sync"
	"time"
)

// A command that is acknowledged only once it is archived gains nothing from an fsync before its segment can start. So while the
// uploader is busy, a sole voter holds such commands in the queue of proposals, and appends them as one batch for the next segment.
// Holding changes no order, and delays no other command: any other proposal takes the held ones with it.
// See journal/decisions/one-batch-for-each-segment.md.
const (
	// maxHoldTime keeps a slow or unavailable archive from delaying the application of a command, and a slow disk from delaying an upload.
	maxHoldTime = 40 * time.Millisecond
	// maxHeldBytes is the size above which the fixed cost of a batch is negligible, and overlapping the stages gains more.
	maxHeldBytes = 256 << 10
)

// heldBatch is safe for concurrent use, and its zero value holds nothing.
type heldBatch struct {
	mutex sync.Mutex
	// isUploaderBusy is set by a command that starts a segment, and cleared when the uploader finds no command to follow it.
	isUploaderBusy bool
	last           *Proposal // Nil while none is held.
	sizeBytes      int
	timer          *time.Timer // Runs while last is set.
}

// ProposeBeforeUpload is ProposeDeferred for a caller that calls WaitUntilArchived before it acknowledges the command.
func (g *Group) ProposeBeforeUpload(appendCommand func(buffer []byte) []byte) *Proposal {
	proposal := newDeferredProposal(appendCommand)
	if g.isSoleLeader.Load() && g.IsRegistered() {
		proposal.heldBy = g
	}
	return g.enqueueProposal(proposal)
}

// EndHold precedes a Wait of anyone but the proposer, because that wait is not for the archive.
func (p *Proposal) EndHold() {
	if p.heldBy != nil && !p.isResolved() {
		p.heldBy.submitHeldCommands()
	}
}

// tryHold takes a proposal that is in the queue already, so no release can miss it. After false, the caller has the queue submitted.
func (g *Group) tryHold(proposal *Proposal, sizeBytes int) bool {
	held := &g.archiver.held
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if held.sizeBytes += sizeBytes; !held.isUploaderBusy || held.sizeBytes >= maxHeldBytes {
		held.isUploaderBusy = true
		held.takeLast()
		return false
	}
	if held.timer == nil {
		held.timer = time.AfterFunc(maxHoldTime, g.submitHeldCommands)
	} else if held.last == nil {
		held.timer.Reset(maxHoldTime)
	}
	held.last = proposal
	return true
}

// takeLast empties the batch, and requires mutex.
func (b *heldBatch) takeLast() (last *Proposal) {
	if last, b.last, b.sizeBytes = b.last, nil, 0; last != nil {
		b.timer.Stop()
	}
	return last
}

func (g *Group) submitHeldCommands() {
	g.archiver.held.mutex.Lock()
	g.archiver.held.takeLast()
	g.archiver.held.mutex.Unlock()
	g.pipeline.AddProposal()
	g.pipeline.WakeWorker()
}

func (s archiveSource) ApplyHeldCommands(ctx context.Context) bool {
	held := &s.archiver.held
	held.mutex.Lock()
	last := held.takeLast()
	held.isUploaderBusy = last != nil
	held.mutex.Unlock()
	if last == nil {
		return false
	}
	s.pipeline.AddProposal()
	s.pipeline.WakeWorker()
	timer := time.NewTimer(maxHoldTime)
	defer timer.Stop()
	select {
	case <-last.done:
	case <-timer.C:
	case <-ctx.Done():
	}
	return true
}
