package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// electionState holds what this member adds to Raft's rules for elections. Group.mutex protects it.
type electionState struct {
	statusAt   time.Time // When status.Lead or status.RaftState last changed.
	termAt     time.Time // When the term last changed.
	campaignAt time.Time // When the term of the last campaign of this member became durable, and its vote requests left.
	// voteFloor is the last entry that this member may have acknowledged before it restarted.
	// It is zero once the member's own log has reached it.
	voteFloor  entryID
	isDraining bool // This member is shutting down, and does not campaign.
	suspicion  suspicion
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
}

func isVoteResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
}

// deferVoteRequests makes the vote requests among the messages of one Ready wait for its write of the log. Raft would send
// them at once, and count the answers. A member could then lead a term that is not on its disk, crash, and lead it again.
func deferVoteRequests(messages []*raftpb.Message) []*raftpb.Message {
	isDeferred := func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgVote }
	if !slices.ContainsFunc(messages, isDeferred) {
		return messages
	}
	// A new term is always written.
	write := messages[slices.IndexFunc(messages, func(message *raftpb.Message) bool { return message.GetTo() == raft.LocalAppendThread })]
	for _, message := range messages {
		if isDeferred(message) {
			write.Responses = append(write.Responses, message)
		}
	}
	return slices.DeleteFunc(messages, isDeferred)
}

// canCampaign requires mutex, as do the other unexported methods in this file.
func (g *Group) canCampaign() bool {
	return !g.election.isDraining && !g.lastID.IsBefore(g.election.voteFloor)
}

// admitsMessage adds the rules of recovery, draining and flow control to those of Raft.
func (g *Group) admitsMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		g.notePreVote(message)
		return !entryID{Term: message.GetLogTerm(), Index: message.GetIndex()}.IsBefore(g.election.voteFloor)
	case raftpb.MsgVoteResp:
		// A candidate that was paused may hold the vote of a member that has since restarted and forgotten it.
		return time.Since(g.election.campaignAt) < g.getVoteLifetime()
	case raftpb.MsgApp:
		return g.admitsEntries(message)
	case raftpb.MsgTimeoutNow:
		return g.canCampaign()
	case raftpb.MsgReadIndex:
		if _, isMember := g.membership.findMember(message.GetFrom()); !isMember || slices.Contains(g.removal.pendingIDs, message.GetFrom()) { // It would get no further entry.
			return false
		}
		g.countReadRound()
		return g.canConfirmReads()
	case raftpb.MsgHeartbeatResp:
		return g.admitsHeartbeatResponse(message.GetFrom())
	}
	return true
}

// admitsHeartbeatResponse admits one response per tick from a follower in StateProbe, because Raft answers each with
// the same append of up to maxMessageBytes. Every read barrier sends a heartbeat, so a follower that reconnects answers
// a backlog of hundreds, and the duplicate appends would delay all later messages to it.
func (g *Group) admitsHeartbeatResponse(followerID uint64) bool {
	isProbing := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || id == followerID && progress.State == tracker.StateProbe
	})
	follower := g.peers.byID[followerID]
	if !isProbing || follower == nil {
		return true
	}
	if time.Since(follower.probedAt) < g.config.ElectionTimeout/ticksPerElection {
		return false
	}
	follower.probedAt = time.Now()
	return true
}

// getVoteLifetime returns how long after the start of a campaign its votes count, which is as long as it can last.
func (g *Group) getVoteLifetime() time.Duration {
	return 3 * g.config.ElectionTimeout
}

// restartTerm makes the leader win a new term at once, which resets what it knows of its followers' logs.
func (g *Group) restartTerm() {
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &g.id, To: &g.id, Term: new(g.status.GetTerm() + 1)})
}

// isResponsive reports whether the member with the given ID is this one or has sent a message recently.
func (g *Group) isResponsive(id uint64) bool {
	timeout := 2 * g.config.ElectionTimeout
	if g.quiescence.isActive.Load() {
		timeout += g.getQuiescentInterval()
	}
	return id == g.id || g.peers.byID[id] != nil && time.Since(g.peers.byID[id].heardAt) < timeout
}

// transferLeadership starts a handover to the responsive voter with the longest log, and reports whether there is one.
// It prefers a voter that was not asked before in this term, because one whose disk is stalled never completes it.
func (g *Group) transferLeadership() bool {
	var successor, successorIndex uint64
	var askedAt time.Time
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == g.id || progress.IsLearner || progress.State != tracker.StateReplicate || !g.isResponsive(id) || g.lacksSpaceToLead(id) {
			return
		}
		handoverAt := g.peers.byID[id].handoverAt
		if handoverAt.Before(g.election.termAt) {
			handoverAt = time.Time{}
		}
		if successor == raft.None || handoverAt.Before(askedAt) || handoverAt.Equal(askedAt) && progress.Match > successorIndex {
			successor, successorIndex, askedAt = id, progress.Match, handoverAt
		}
	})
	if successor != raft.None {
		g.peers.byID[successor].handoverAt = time.Now()
		g.submitProposals()
		g.raft.TransferLeader(successor)
	}
	return successor != raft.None
}
