package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
)

// submitReads requires mutex.
func (g *Group) submitReads() {
	if request := g.reads.TakeRequest(); request != nil {
		g.countReadRound()
		if g.canConfirmReads() {
			g.raft.ReadIndex(request)
		}
	}
}

// canConfirmReads requires mutex. Raft answers for a sole voter at once, even before it has committed in its term.
func (g *Group) canConfirmReads() bool {
	return g.leadership != nil || !g.isSoleVoter()
}

// maintainReads resends a request that may have been lost, and starts the periodic probe. It requires mutex.
func (g *Group) maintainReads() {
	g.reads.RetryIfUnanswered(g.config.ElectionTimeout / 2)
	if g.countMembers() > 1 && time.Since(g.reads.GetLastStartTime()) > g.getProbeInterval() {
		g.reads.JoinNextRound()
	}
}

// ReadBarrier returns once this member has applied every command that was committed before the call, which makes a
// following read of its state linearizable. Concurrent calls share one round trip, and a group of one needs none.
// It waits through an election, and returns ErrNoLeader after a few seconds without one.
func (g *Group) ReadBarrier(ctx context.Context) error {
	if err := g.waitForPauseCheck(ctx); err != nil || g.isSoleLeader.Load() {
		return err
	}
	ctx, cancel := g.withLeaderTimeout(ctx)
	defer cancel()
	var done, stalled <-chan struct{}
	err := g.waitUntil(ctx, func() bool {
		if !g.isSoleVoter() {
			done, stalled = g.reads.JoinNextRound()
		}
		return done != nil || g.leadership != nil
	})
	if done == nil {
		return err
	}
	g.signals.driver.Notify()
	select {
	case <-done:
		return nil
	case <-stalled:
		return stalledError{}
	case <-g.lifetime.Done():
		return ErrNoLeader
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ErrRegistering is the result of Ready for a new service whose registration has neither finished nor failed.
var ErrRegistering = errors.New("this new service is registering in its archive")

// Ready returns nil while this member has a leader and is at most a few seconds behind it, and otherwise the reason.
// It stays nil through a handover of leadership. Requests should call ReadBarrier, which waits, instead of Ready.
func (g *Group) Ready() error {
	if g.archiver.service.Load().IsNew && g.lifetime.Err() == nil && g.Continuity() == StateCurrent {
		if failure := g.archiver.progress.GetFailure(); failure != nil {
			return fmt.Errorf("%v: %w", ErrRegistering, failure)
		}
		return ErrRegistering
	}
	if g.isSoleLeader.Load() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.lifetime.Err() != nil:
		return context.Cause(g.lifetime)
	case g.raft == nil:
		return g.startup.err
	case g.election.voteFloor != entryID{}:
		return fmt.Errorf("this member is catching up, and has log index %d of %d", g.lastID.Index, g.election.voteFloor.Index)
	case g.reads.IsStalled():
		return errors.New("this member's disk is stalled")
	case g.isRemoved():
		return errors.New("this member has been removed from its group")
	case g.status.Lead == raft.None && time.Since(g.election.statusAt) > g.config.ElectionTimeout/2:
		return errors.New("the group has no leader that this member can reach")
	case min(time.Since(g.reads.GetConfirmedTime()), time.Since(g.quiescence.heardAt)) > 2*g.getProbeInterval()+3*g.config.ElectionTimeout:
		return fmt.Errorf("this member is catching up, and has applied log index %d", g.applied.Index)
	}
	return nil
}
