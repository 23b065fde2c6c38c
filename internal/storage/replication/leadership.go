package replication

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/eventlog"
)

// leadership is a period in which this member accepts proposals. It starts when the member is Raft's leader and has
// applied its whole log, and ends when it loses the term or starts to hand it over.
type leadership struct {
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
}

// updateLeadership requires mutex.
func (g *Group) updateLeadership() {
	canLead := g.status.RaftState == raft.StateLeader && g.status.LeadTransferee == raft.None
	if g.leadership != nil && (!canLead || g.leadership.term != g.status.GetTerm()) {
		g.endLeadership()
	}
	if g.leadership == nil && canLead && g.applied.Index == g.lastID.Index {
		if loggedSeq := g.events.AppendedSeq(); loggedSeq > g.applied.EmittedSeq { // New events would reuse numbers.
			g.stop(fmt.Errorf("%w: the Raft log in %s reproduces the events up to seq=%d, but seq=%d was committed",
				eventlog.ErrCorrupt, g.directory, g.applied.EmittedSeq, loggedSeq))
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		g.leadership = &leadership{term: g.status.GetTerm(), ctx: ctx, cancel: cancel}
		g.archiver.hasLed = true
		g.assessQuorum(g.diskSpace.announced.IsDiskFull) // Requests arrive before the next tick of runDiskWatch.
		g.proposals.setOpen(true)
		g.isLeading.Store(true)
		if g.isSoleVoter() {
			g.reads.RetryAll() // It could confirm none until now, and its clock stops.
		}
		g.notifyWaiters()
	}
	g.isSoleLeader.Store(g.leadership != nil && g.isSoleVoter())
}

// endLeadership requires mutex. It cancels the Lead function's context before any proposal fails.
func (g *Group) endLeadership() {
	g.leadership.cancel()
	g.leadership = nil
	g.isLeading.Store(false)
	g.proposals.setOpen(false)
	g.proposals.resolve(g.proposals.takeQueued(), ErrNotLeader)
	g.proposals.orphanedTime = 0
	g.notifyWaiters()
}

// withLeaderTimeout returns a context that ends with the cause ErrNoLeader after Config.LeaderTimeout. Without a leader
// it ends at once on a node that lacks connections, whose waiting clients would keep the other members from connecting.
func (g *Group) withLeaderTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := g.config.LeaderTimeout
	if g.node.LacksConnections() && g.routing.current.Load() == nil && !g.IsLeader() {
		timeout = 0
	}
	return activetime.WithTimeoutCause(ctx, timeout, ErrNoLeader)
}

// IsLeader reports whether this member accepts proposals. A paused or isolated member can be mistaken for a moment,
// so it is no substitute for ReadBarrier.
func (g *Group) IsLeader() bool {
	return g.isLeading.Load()
}

// Lead calls run each time this member becomes the leader, after every earlier command and every possible migration is
// applied or canceled, with a context that is canceled when leadership ends. Calls never overlap. Lead returns nil when ctx is
// canceled or the member stops, and returns an error that run returned before its context was canceled.
func (g *Group) Lead(ctx context.Context, run func(ctx context.Context) error) error {
	var previous *leadership
	for {
		var current *leadership
		var lastIndex uint64
		err := g.waitUntil(ctx, func() bool {
			if current != g.leadership { // The previous call may have proposed commands after its context ended.
				current, lastIndex = g.leadership, g.lastID.Index+uint64(g.proposals.countQueued())
			}
			return current != nil && current != previous && g.applied.Index >= lastIndex && !g.canMigrate() &&
				!g.archiver.prepared.hasCommandThrough(lastIndex) && !g.isAwaitingArchive()
		})
		if err != nil || ctx.Err() != nil {
			return nil
		}
		if err := g.runWhileLeader(ctx, current, run); err != nil {
			return err
		}
		previous = current
	}
}

func (g *Group) runWhileLeader(ctx context.Context, current *leadership, run func(ctx context.Context) error) error {
	// The context derives from the leadership's, so that it is canceled before a proposal fails, and not just after.
	termCtx, cancel := context.WithCancel(current.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	err := g.runDiskCheck(termCtx)
	if err == nil {
		err = run(termCtx)
	}
	if termCtx.Err() != nil || ctx.Err() != nil || g.lifetime.Err() != nil {
		return nil
	}
	return err
}
