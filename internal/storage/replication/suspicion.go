package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft's random timeout is the fallback. A follower that has evidence against its leader campaigns sooner, in an order that
// all voters agree on, which avoids a split vote. Pre-vote makes a false alarm harmless.

const (
	// ticksPerRank separates the campaigns of two voters.
	ticksPerRank = 2
	// maxLeaderSilenceTicks cuts off the tail of Raft's timeout, which lasts up to twice ticksPerElection.
	maxLeaderSilenceTicks = ticksPerElection * 7 / 5
)

// suspicion is protected by Group.mutex, which the methods of this file require.
type suspicion struct {
	term         uint64 // Of the suspected leader.
	delayTicks   int    // Until the next campaign.
	attemptCount int    // The remaining campaigns; zero without a suspicion.
	// earlyPreVote is the last request that Raft has ignored, because this member still trusted its leader.
	earlyPreVote   *raftpb.Message
	earlyPreVoteAt time.Time
}

// suspectMember takes the end of a member's stream, which is how the end of its process shows.
func (g *Group) suspectMember(id uint64) {
	// A pause of this process also ends its streams, by their deadlines, and says nothing about the leader.
	if g.status.Lead == id && !g.clock.hasJustResumed() {
		g.suspectLeader()
	}
}

func (g *Group) suspectLeader() {
	_ = g.raft.ForgetLeader() // Fails only for message types that need a known sender.
	previous := g.election.suspicion
	g.election.suspicion = suspicion{term: g.status.GetTerm(), attemptCount: ticksPerElection}
	for _, url := range g.membership.listVoterURLs() {
		if comparePrecedence(url, g.config.MemberURL) < 0 && deriveMemberID(url) != g.status.Lead {
			g.election.suspicion.delayTicks += ticksPerRank
		}
	}
	if message := previous.earlyPreVote; message != nil && time.Since(previous.earlyPreVoteAt) < g.clock.interval && g.admitsMessage(message) {
		g.stepRaft(message)
	}
	g.campaignIfDue(0)
}

// notePreVote advances this member's turn if it must reject an earlier voter, whose log is shorter.
func (g *Group) notePreVote(message *raftpb.Message) {
	switch {
	case message.GetType() != raftpb.MsgPreVote:
	case g.raft.BasicStatus().Lead != raft.None:
		g.election.suspicion.earlyPreVote, g.election.suspicion.earlyPreVoteAt = message, time.Now()
	case g.election.suspicion.delayTicks > 0 && (entryID{Term: message.GetLogTerm(), Index: message.GetIndex()}).IsBefore(g.lastID):
		g.campaignIfDue(ticksPerRank)
	}
}

// campaignIfDue repeats the pre-vote at each tick, because a voter ignores it until it suspects the leader too.
func (g *Group) campaignIfDue(elapsedTicks int) {
	current := &g.election.suspicion
	if current.attemptCount == 0 {
		return
	}
	status := g.raft.BasicStatus()
	if status.Lead != raft.None || status.GetTerm() != current.term {
		current.attemptCount = 0
	} else if current.delayTicks -= elapsedTicks; current.delayTicks <= 0 {
		current.attemptCount--
		_ = g.raft.Campaign() // As for ForgetLeader.
	}
}
