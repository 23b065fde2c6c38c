package replication

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/syncutil"
)

// A batch passes two stages: the append, which submits the queued proposals and syncs the Raft log, and the apply. A stage runs on
// one goroutine at a time, and belongs to none. The goroutine that ends a stage continues with the next work, and wakes a worker
// only if both stages can run. So an isolated batch has no handoff, and a busy group overlaps its stages.
// See journal/decisions/host-write-path.md.

const pipelineWorkerCount = 2

// maxSharedCommitDelay is how long after the leader's fsync a commit may come for the next batch to wait for it. Members that
// are further apart keep several batches in flight.
const maxSharedCommitDelay = 4 * time.Millisecond

type stage int

const (
	noStage stage = iota
	appendStage
	applyStage
)

// pipeline holds the work of the stages. Adding work wakes no goroutine, so wakeWorker or beginStage must follow.
// Raft's flow control bounds the queues. It is safe for concurrent use.
type pipeline struct {
	wakeups syncutil.Signal
	// proposers is held for reading by each goroutine other than a worker that runs a stage.
	proposers sync.RWMutex

	mutex                   sync.Mutex
	appends                 []*raftpb.Message
	applies                 []applyTask
	isAppending, isApplying bool
	// hasUrgentAppend is false while appends holds only commit indexes, for which nothing waits.
	hasUrgentAppend bool
	hasProposals    bool
	// awaitsCommit defers the proposals until the batch in flight is committed.
	awaitsCommit bool
}

func (p *pipeline) addAppend(message *raftpb.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appends = append(p.appends, message)
	p.hasUrgentAppend = p.hasUrgentAppend || len(message.GetResponses()) > 0
}

func (p *pipeline) addApply(task applyTask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applies = append(p.applies, task)
}

// addProposal follows each addition to proposalQueue.queued.
func (p *pipeline) addProposal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasProposals = true
}

func (p *pipeline) setAwaitsCommit(awaitsCommit bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.awaitsCommit = awaitsCommit
}

// selectStage returns the stage that should start next. It requires mutex.
func (p *pipeline) selectStage() stage {
	canSubmit := p.hasProposals && !p.awaitsCommit
	switch {
	case !p.isApplying && len(p.applies) > 0:
		return applyStage
	case !p.isAppending && (canSubmit || p.hasUrgentAppend || len(p.appends) > 0 && !p.isApplying):
		return appendStage
	}
	return noStage
}

// wakeWorker does nothing unless a stage can start.
func (p *pipeline) wakeWorker() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.selectStage() != noStage {
		p.wakeups.Notify()
	}
}

// beginStage returns a stage that the caller must run and then end, or noStage.
func (p *pipeline) beginStage() stage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := p.selectStage()
	p.isAppending, p.isApplying = p.isAppending || next == appendStage, p.isApplying || next == applyStage
	if p.selectStage() != noStage {
		p.wakeups.Notify()
	}
	return next
}

func (p *pipeline) endStage(ended stage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isAppending, p.isApplying = p.isAppending && ended != appendStage, p.isApplying && ended != applyStage
}

// takeProposals reports whether the caller must submit the queued proposals.
func (p *pipeline) takeProposals() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	canSubmit := p.hasProposals && !p.awaitsCommit
	p.hasProposals = p.hasProposals && !canSubmit
	return canSubmit
}

func (p *pipeline) takeAppends() (messages []*raftpb.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	messages, p.appends, p.hasUrgentAppend = p.appends, nil, false
	return messages
}

func (p *pipeline) takeApplies() (tasks []applyTask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	tasks, p.applies = p.applies, nil
	return tasks
}

// hasOnlyCommitIndexes reports whether the queued work needs neither the disk nor the state machine.
func (p *pipeline) hasOnlyCommitIndexes() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.hasProposals && !p.hasUrgentAppend && len(p.applies) == 0
}

func (p *pipeline) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isAppending && !p.isApplying && len(p.appends) == 0 && len(p.applies) == 0
}

// runStage runs one stage, and returns false if none can start.
func (g *Group) runStage(ctx context.Context) (hasRun bool, err error) {
	current := g.pipeline.beginStage()
	switch current {
	case noStage:
		return false, nil
	case appendStage:
		if g.pipeline.takeProposals() {
			g.advanceRaft(g.submitProposals)
			if !g.isSoleLeader.Load() { // A commit can have arrived meanwhile, and must not wait for the fsync.
				g.pipeline.wakeWorker()
			}
		}
		err = g.appendMessages(g.pipeline.takeAppends())
	case applyStage:
		err = g.applyTasks(ctx, g.pipeline.takeApplies())
	}
	if err == nil { // No goroutine may continue a failed stage.
		g.pipeline.endStage(current)
	}
	return true, err
}

// runWorker runs stages until ctx ends. It returns after every proposer has left its stage.
func (g *Group) runWorker(ctx context.Context) error {
	for ctx.Err() == nil {
		if hasRun, err := g.runStage(ctx); err != nil {
			return err
		} else if !hasRun {
			select {
			case <-ctx.Done():
			case <-g.pipeline.wakeups:
			}
		}
	}
	g.pipeline.proposers.Lock()
	defer g.pipeline.proposers.Unlock()
	return nil
}

// Advance must follow ProposeDeferred. On a sole voter it runs the stages that are free on the calling goroutine, until proposal
// is resolved, so it can block on the disk. The caller must hold no lock that Apply or an AfterCommit callback needs.
func (g *Group) Advance(proposal *Proposal) {
	defer g.pipeline.wakeWorker()
	if !g.isSoleLeader.Load() || !g.pipeline.proposers.TryRLock() {
		return
	}
	defer g.pipeline.proposers.RUnlock()
	defer func() { // An HTTP server would recover, and leave the stage occupied.
		if value := recover(); value != nil {
			g.stop(fmt.Errorf("panic in a stage of the log: %v\n%s", value, debug.Stack()))
		}
	}()
	// The last of them stores the commit index, which no worker then needs to wake for.
	const stagesPerBatch = 3
	for range stagesPerBatch {
		if g.lifetime.Err() != nil || proposal.isResolved() && !g.pipeline.hasOnlyCommitIndexes() {
			return
		}
		if hasRun, err := g.runStage(g.lifetime); err != nil {
			g.stop(err)
		} else if !hasRun {
			return
		}
	}
}
