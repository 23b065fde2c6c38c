package replication

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/storage/replication/stages"
)

const pipelineWorkerCount = 2

// maxSharedCommitDelay is how long after the leader's fsync a commit may come for the next batch to wait for it. Members that
// are further apart keep several batches in flight.
const maxSharedCommitDelay = 4 * time.Millisecond

// pipeline is the state of the goroutines that run the stages.
type pipeline struct {
	*stages.Scheduler[applyTask]
	// proposers is held for reading by each goroutine other than a worker that runs a stage.
	proposers       sync.RWMutex
	appendStartedAt atomic.Pointer[time.Time] // Nil while the appender is idle.
}

// runStage runs one stage, and returns false if none can start.
func (g *Group) runStage(ctx context.Context) (hasRun bool, err error) {
	current := g.pipeline.BeginStage()
	switch current {
	case stages.None:
		return false, nil
	case stages.Append:
		if g.pipeline.TakeProposals() {
			g.advanceRaft(g.submitProposals)
			if !g.isSoleLeader.Load() { // A commit can have arrived meanwhile, and must not wait for the fsync.
				g.pipeline.WakeWorker()
			}
		}
		err = g.appendMessages(g.pipeline.TakeAppends())
	case stages.Apply:
		err = g.applyTasks(ctx, g.pipeline.TakeApplies())
	}
	if err == nil { // No goroutine may continue a failed stage.
		g.pipeline.EndStage(current)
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
			case <-g.pipeline.Wakeups():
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
	if proposal.heldBy != nil {
		return
	}
	defer g.pipeline.WakeWorker()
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
		if g.lifetime.Err() != nil || proposal.isResolved() && !g.pipeline.HasOnlyCommitIndexes() {
			return
		}
		if hasRun, err := g.runStage(g.lifetime); err != nil {
			g.stop(err)
		} else if !hasRun {
			return
		}
	}
}
