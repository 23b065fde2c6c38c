package replication

import (
	"encoding/json"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/rollback"
)

// messageAnnouncement is the type of a message whose context is an announcement. Raft ignores the type.
const messageAnnouncement raftpb.MessageType = 64

// announcement is what a member tells the others outside the log: in its status, at the start of each stream of
// messages, and in that stream after a change.
type announcement struct {
	SupportedMigrations int64                        `json:"supportedMigrations,omitempty"`
	Rollbacks           rollback.Record              `json:"rollbacks,omitzero"`
	ReplicatedIndex     uint64                       `json:"replicatedIndex,omitempty"`
	SupportsQuiescence  bool                         `json:"supportsQuiescence,omitempty"` // Always true; the previous release reads it.
	QuiescentTerm       uint64                       `json:"quiescentTerm,omitempty"`
	Boundaries          []rollback.TermRangeBoundary `json:"boundaries,omitempty"`
	// Members is the membership as of MembershipIndex. A member that was cut off during its removal learns of it here.
	Members         []Member `json:"members,omitempty"`
	MembershipIndex uint64   `json:"membershipIndex,omitempty"`
	WallClockMs     int64    `json:"wallClockMs,omitempty"`
	HasArchive      bool     `json:"hasArchive,omitempty"`
	ArchivedIndex   uint64   `json:"archivedIndex,omitempty"`
	IsSpare         bool     `json:"spare,omitempty"`
	diskAnnouncement
	WaitsForArchive bool `json:"waitsForArchive,omitempty"` // As in Config. 2ed7ce04 never announces it.

	receivedAt time.Time
}

// buildAnnouncement requires mutex, as do the other methods of this file.
func (g *Group) buildAnnouncement() announcement {
	committed := g.getCommittedState().membership
	built := announcement{
		SupportedMigrations: int64(len(g.config.Migrations)), Rollbacks: g.rollbacks.record, ReplicatedIndex: g.peers.replicatedIndex, SupportsQuiescence: true,
		Boundaries: committed.Boundaries, Members: committed.Members, MembershipIndex: committed.Index, WallClockMs: g.node.Now().UnixMilli(),
	}
	built.diskAnnouncement, built.IsSpare = g.diskSpace.announced, g.config.IsSpare
	built.WaitsForArchive = g.config.WaitsForArchive
	built.HasArchive, built.ArchivedIndex = g.archiver.log != nil, g.archiver.progress.GetArchivedIndex()
	if g.quiescence.isActive.Load() && g.leadership != nil {
		built.QuiescentTerm = g.leadership.term
	}
	return built
}

func (g *Group) broadcastAnnouncement() {
	encoded, _ := json.Marshal(g.buildAnnouncement()) // Integers always encode.
	for id, target := range g.peers.byID {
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
	received.receivedAt = time.Now()
	g.peers.announcements[deriveMemberID(senderURL)] = received
	if deriveMemberID(senderURL) == g.status.Lead || g.status.Lead == raft.None {
		g.peers.replicatedIndex = received.ReplicatedIndex
	}
	if deriveMemberID(senderURL) == g.status.Lead && received.ArchivedIndex > g.archiver.progress.GetArchivedIndex() {
		g.archiver.progress.SetArchivedIndex(received.ArchivedIndex)
	}
	g.mergeRollbacks(received.Rollbacks)
	if _, isMember := g.membership.findMember(deriveMemberID(senderURL)); isMember {
		g.followQuiescence(deriveMemberID(senderURL), received.QuiescentTerm)
	}
	g.notifyWaiters()
}

// isRemoved reports whether the newest membership that this member has applied or heard of lacks it.
func (g *Group) isRemoved() bool {
	newest := g.membership
	for _, announced := range g.peers.announcements {
		if announced.MembershipIndex > max(newest.Index, g.applied.Index) {
			newest = membership{Index: announced.MembershipIndex, Members: announced.Members}
		}
	}
	_, isMember := newest.findMember(g.id)
	return !isMember && g.id != standaloneID
}

// DoAllMembersWaitForArchive reports whether every member is known to have Config.WaitsForArchive. It takes the mutex.
func (g *Group) DoAllMembersWaitForArchive() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.config.WaitsForArchive && !slices.ContainsFunc(g.membership.Members, func(member Member) bool {
		return member.URL != g.config.MemberURL && !g.peers.announcements[deriveMemberID(member.URL)].WaitsForArchive
	})
}
