package replication

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Wakeups are most of the cost of an idle member, so an idle group stops Raft's clock. Its leader then confirms itself
// with one read barrier per quiescentTicks. Any member restarts the clock of all, with an announcement, if the leader
// is silent for longer or is slow to answer a request. Safety does not depend on that clock.

const (
	// quiescentTicks is one second at the default election timeout. It is also how long a group must be idle.
	quiescentTicks = 25
	maxSilentTicks = quiescentTicks + ticksPerElection/2
	// maxQuiescentRounds is the number of read barriers per quiescentTicks that cost as much as Raft's heartbeats.
	maxQuiescentRounds = quiescentTicks / ticksPerHeartbeat
)

// quiescence is protected by Group.mutex, which the methods of this file require.
type quiescence struct {
	isActive atomic.Bool // It may be read without that mutex.
	heardAt  time.Time   // When the leader of the quiescent group was last heard.

	// The leader's present period of quiescentTicks.
	periodStart time.Time
	periodIndex uint64 // The last log index at its start.
	roundCount  int
}

func (g *Group) getQuiescentInterval() time.Duration {
	return quiescentTicks * g.config.ElectionTimeout / ticksPerElection
}

func (g *Group) startQuiescencePeriod() {
	g.quiescence.periodStart, g.quiescence.periodIndex, g.quiescence.roundCount = time.Now(), g.lastID.Index, 0
}

// quiesceIfIdle runs on the leader.
func (g *Group) quiesceIfIdle() {
	if time.Since(g.quiescence.periodStart) < g.getQuiescentInterval() {
		return
	}
	isIdle := g.leadership != nil && g.quiescence.periodIndex == g.lastID.Index && g.quiescence.roundCount <= maxQuiescentRounds
	g.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		isIdle = isIdle && progress.Match == g.lastID.Index
	})
	g.startQuiescencePeriod()
	if isIdle && g.canQuiesce() && !g.quiescence.isActive.Swap(true) {
		g.broadcastAnnouncement()
	}
}

// canQuiesce is false while a read barrier is overdue, because a quiescent member takes any message of its leader as a
// proof that it is current.
func (g *Group) canQuiesce() bool {
	isOverdue := g.reads.GetOldestRoundAge() > g.config.ElectionTimeout
	return !g.election.isDraining && !isOverdue && g.applied.Index == g.lastID.Index && g.election.voteFloor == entryID{}
}

// followQuiescence handles the announcement of a member, which has a quiescentTerm only if it leads a quiescent group.
func (g *Group) followQuiescence(senderID, quiescentTerm uint64) {
	switch {
	case quiescentTerm == 0:
		g.endQuiescence()
	case senderID == g.status.Lead && quiescentTerm == g.status.GetTerm() && g.canQuiesce():
		g.quiescence.isActive.Store(true)
	default:
		g.endQuiescence()
		g.broadcastAnnouncement()
	}
}

func (g *Group) endQuiescence() {
	if g.quiescence.isActive.Swap(false) {
		g.startQuiescencePeriod()
		g.broadcastAnnouncement()
		g.clock.setStride(1)
	}
}

// countReadRound keeps a group with many reads from being quiescent, so that it notices a failed leader as fast.
func (g *Group) countReadRound() {
	if g.leadership == nil {
		return
	}
	if g.quiescence.roundCount++; g.quiescence.roundCount > maxQuiescentRounds {
		g.endQuiescence()
	}
	g.quiesceIfIdle()
}

// updateQuiescence follows each change of a quiescent member. previous is Raft's status before the change.
func (g *Group) updateQuiescence(previous raft.BasicStatus) {
	leader := g.peers.byID[g.status.Lead]
	isHeard := leader != nil && leader.heardAt.After(g.quiescence.heardAt)
	if isHeard {
		g.quiescence.heardAt = leader.heardAt
	}
	switch {
	case g.status.SoftState != previous.SoftState || g.status.LeadTransferee != raft.None || !g.canQuiesce():
		g.endQuiescence()
	case g.reads.HasRounds() || leader != nil && leader.forwardedCount.Load() > 0:
		g.clock.setStride(ticksPerHeartbeat)
	case isHeard: // The timer expires only if a heartbeat is missing.
		g.clock.restart(maxSilentTicks)
	case leader != nil:
		g.clock.setStride(maxSilentTicks)
	default:
		g.clock.setStride(quiescentTicks)
	}
}

// tickQuiescent replaces advanceClock.
func (g *Group) tickQuiescent() {
	switch {
	case g.reads.HasRounds():
		if g.reads.GetOldestRoundAge() >= g.config.ElectionTimeout/3 {
			g.endQuiescence()
		}
	case g.clock.stride == maxSilentTicks:
		g.endQuiescence()
	default:
		g.reads.JoinNextRound()
	}
}
