package replication

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A follower that has heard from its leader within maxQuietTicks sleeps for followerStride ticks. Their sum is below
// ticksPerElection, so it is back at single ticks before its timeout can expire.
const (
	maxQuietTicks  = ticksPerHeartbeat + 1
	followerStride = ticksPerElection - maxQuietTicks - 1
)

// minPauseDuration is the delay of a tick from which the process counts as having been paused.
const minPauseDuration = time.Second

// raftClock wakes the driver once per stride ticks, because waking is most of the cost of an idle member.
type raftClock struct {
	ticker   *time.Ticker
	interval time.Duration // Of one tick.
	stride   int
	leaderID uint64 // The leader for which stride was chosen.
	wokenAt  time.Time
	// silentTicks counts those since the leader's last message, as of the last wakeup.
	silentTicks int
	// resumedAt is when the process last ran again after a pause of minPauseDuration or more.
	resumedAt time.Time
}

func newRaftClock(interval time.Duration) *raftClock {
	return &raftClock{ticker: time.NewTicker(interval), interval: interval, stride: 1, wokenAt: time.Now()}
}

func (c *raftClock) setStride(stride int) {
	if stride != c.stride {
		c.restart(stride)
	}
}

// stop lasts until the next setStride. A ticker that merely has no receiver can go on waking the runtime, if it has been reset.
func (c *raftClock) stop() {
	c.ticker.Stop()
	c.stride = 0
}

func (c *raftClock) isStopped() bool { return c.stride == 0 }

func (c *raftClock) restart(stride int) {
	c.stride, c.wokenAt = stride, time.Now()
	c.ticker.Reset(time.Duration(stride) * c.interval)
}

// takeTicks returns the ticks of one wakeup. It drops those of a stalled process, so that a stall does not look like a
// lost leader.
func (c *raftClock) takeTicks() int {
	previous := c.wokenAt
	if c.wokenAt = time.Now(); c.wokenAt.Sub(previous) > time.Duration(c.stride+1)*c.interval {
		if c.wokenAt.Sub(previous) > minPauseDuration {
			c.resumedAt = c.wokenAt
		}
		return 1
	}
	return c.stride
}

// hasJustResumed reports whether the process was paused until less than minPauseDuration ago, even if its tick is still due.
func (c *raftClock) hasJustResumed() bool {
	return time.Since(c.resumedAt) < minPauseDuration || time.Since(c.wokenAt) > time.Duration(c.stride)*c.interval+minPauseDuration
}

// advanceClock requires mutex.
func (g *Group) advanceClock() {
	if g.quiescence.isActive.Load() {
		g.tickQuiescent()
		return
	}
	clock := g.clock
	tickCount, stride := clock.takeTicks(), 1
	g.expireProposals(time.Duration(tickCount) * clock.interval)
	if g.status.RaftState == raft.StateLeader {
		tickCount, stride = clock.stride, ticksPerHeartbeat // Late or not, the heartbeat is due.
	} else if g.status.RaftState == raft.StateCandidate && g.election.campaignAt.Before(g.election.termAt) {
		tickCount = 0 // The voters get the whole timeout for their own fsync.
	} else if leader := g.peers.byID[g.status.Lead]; leader != nil {
		// Raft has restarted its timeout at the last message, so earlier ticks must not count.
		quietTicks := int(time.Since(leader.heardAt) / clock.interval)
		if tickCount = min(tickCount, quietTicks+1); quietTicks < maxQuietTicks {
			stride = followerStride
		}
		if clock.silentTicks = min(clock.silentTicks+tickCount, quietTicks); clock.silentTicks >= maxLeaderSilenceTicks {
			g.suspectLeader()
			return
		}
	}
	g.campaignIfDue(1)
	g.handleStall()
	for range tickCount {
		g.raft.Tick()
	}
	g.expireSnapshotOffers()
	g.removeFormerPeers()
	g.maintainReads()
	clock.setStride(stride)
	if g.leadership != nil {
		g.quiesceIfIdle()
	}
}

// getProbeInterval returns how often a member that is not quiescent confirms that it is current, even without readers, and how
// often the receiver of a message stream acknowledges it at most.
func (g *Group) getProbeInterval() time.Duration {
	return max(500*time.Millisecond, g.config.ElectionTimeout*5/4)
}
