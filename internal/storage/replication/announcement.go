package replication

import (
	"encoding/json"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// messageAnnouncement is the type of a message whose context is an announcement. Raft ignores the type.
const messageAnnouncement raftpb.MessageType = 64

// announcement is what a member tells the others outside the log: in its status, at the start of each stream of
// messages, and in that stream after a change.
type announcement struct {
	SupportedMigrations int64           `json:"supportedMigrations,omitempty"`
	Rollbacks           rollbackRecord  `json:"rollbacks,omitzero"`
	ReplicatedIndex     uint64          `json:"replicatedIndex,omitempty"`
	SupportsQuiescence  bool            `json:"supportsQuiescence,omitempty"`
	QuiescentTerm       uint64          `json:"quiescentTerm,omitempty"`
	Boundaries          []epochBoundary `json:"boundaries,omitempty"`
}

// buildAnnouncement requires mutex, as do the other methods of this file.
func (g *Group) buildAnnouncement() announcement {
	built := announcement{
		SupportedMigrations: int64(len(g.config.Migrations)), Rollbacks: g.rollbacks, ReplicatedIndex: g.replicatedIndex, SupportsQuiescence: true,
		Boundaries: g.getCommittedState().membership.Boundaries,
	}
	if g.isQuiescent.Load() && g.leadership != nil {
		built.QuiescentTerm = g.leadership.term
	}
	return built
}

func (g *Group) broadcastAnnouncement() {
	encoded, _ := json.Marshal(g.buildAnnouncement()) // Integers always encode.
	for id, target := range g.peers {
		target.outbound.push(&raftpb.Message{Type: messageAnnouncement.Enum(), From: &g.id, To: &id, Context: encoded})
	}
}

func (g *Group) receiveAnnouncement(senderURL string, message *raftpb.Message) {
	var received announcement
	if err := json.Unmarshal(message.GetContext(), &received); err != nil {
		g.logger.Warn("a member sent an invalid announcement", "member", senderURL, "error", err)
		return
	}
	g.mergeAnnouncement(senderURL, received)
}

func (g *Group) mergeAnnouncement(senderURL string, received announcement) {
	if err := g.checkHistory(senderURL, received.Boundaries); err != nil {
		g.stop(err)
		return
	}
	g.announcements[deriveMemberID(senderURL)] = received
	if deriveMemberID(senderURL) == g.status.Lead || g.status.Lead == raft.None {
		g.replicatedIndex = received.ReplicatedIndex
	}
	g.mergeRollbacks(received.Rollbacks)
	if _, isMember := g.membership.findMember(deriveMemberID(senderURL)); isMember {
		g.followQuiescence(deriveMemberID(senderURL), received.QuiescentTerm)
	}
	g.notifyWaiters()
}
