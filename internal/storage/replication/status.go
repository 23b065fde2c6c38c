package replication

import (
	"context"
	"net"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// statusRequest asks a member for its memberStatus.
type statusRequest struct {
	// RecoveringURL, if set, announces that this member has restarted with a log that ends at LastID.
	RecoveringURL string  `json:"recoveringUrl,omitempty"`
	LastID        entryID `json:"lastId"`
	// GroupID, MembershipIndex and Generation are those of the member at RecoveringURL.
	GroupID         string `json:"groupId,omitempty"`
	MembershipIndex uint64 `json:"membershipIndex,omitempty"`
	Generation      uint64 `json:"generation,omitempty"`
	// SpareURL, if set, offers that node as a replacement.
	SpareURL string `json:"spareUrl,omitempty"`
	// DrainingURL, if set, delays the answer until no forwarded request to this member is in progress.
	DrainingURL string `json:"drainingUrl,omitempty"`
	// LeavingTerm, if set, announces that the leader of that term is about to propose the removal of this member.
	LeavingTerm uint64 `json:"leavingTerm,omitempty"`
}

type memberStatus struct {
	announcement
	MemberURL  string     `json:"memberUrl,omitempty"`
	Membership membership `json:"membership"`
	Term       uint64     `json:"term"`
	LastID     entryID    `json:"lastId"` // Its last durable or committed entry.
	IsLeader   bool       `json:"leader"`
	// IsRecovered is true once its own log has reached its vote floor.
	IsRecovered           bool              `json:"recovered"`
	IsDiskCurrent         bool              `json:"diskCurrent,omitempty"`
	IsDiskOld             bool              `json:"diskOld,omitempty"`
	ReliesOnRecord        bool              `json:"reliesOnRecord,omitempty"` // See Group.reliesOnRecord.
	CommittedID           entryID           `json:"committedId,omitzero"`     // Membership is as of this entry.
	Generations           map[string]uint64 `json:"generations,omitempty"`
	HasUnsavedGenerations bool              `json:"unsavedGenerations,omitempty"`
	Service               serviceState      `json:"service,omitzero"` // As of its last entry.
	LeavingTerm           uint64            `json:"leavingTerm,omitempty"`
	SharedFlags           string            `json:"sharedFlags,omitempty"`
	StallDuration         time.Duration     `json:"stallNs,omitempty"` // See Group.getStallDuration and Group.getDropOutDuration.
}

func (g *Group) fetchStatus(ctx context.Context, url string, request statusRequest) (memberStatus, error) {
	ctx, cancel := activetime.WithTimeout(ctx, 2*g.getPeerTimeout())
	defer cancel()
	conn, err := g.dialPeer(ctx, url, statusPath)
	if err != nil {
		return memberStatus{}, err
	}
	reader, writer := transport.BufferConn(conn)
	var status memberStatus
	if err = transport.SendJSON(writer, request); err == nil {
		err = transport.ReceiveJSON(reader, &status)
	}
	return status, err
}

func (g *Group) serveStatus(ctx context.Context, conn net.Conn) error {
	reader, writer := transport.BufferConn(conn)
	var request statusRequest
	if err := transport.ReceiveJSON(reader, &request); err != nil {
		return err
	}
	if request.DrainingURL != "" {
		g.waitForForwardedRequests(ctx, request.DrainingURL)
	}
	if err := g.noteCaller(request.RecoveringURL, request.GroupID, request.MembershipIndex); err != nil {
		return err
	}
	g.recordGeneration(ctx, request.RecoveringURL, request.Generation)
	g.updateRaft(func() { g.fenceMember(request) })
	g.mutex.Lock()
	if request.SpareURL != "" {
		g.peers.spareOffers[request.SpareURL] = time.Now()
	}
	g.removal.leavingTerm = max(g.removal.leavingTerm, request.LeavingTerm)
	committed := g.getCommittedState()
	status := memberStatus{
		announcement:   g.buildAnnouncement(),
		MemberURL:      g.config.MemberURL,
		IsDiskCurrent:  g.IsDiskCurrent(),
		IsDiskOld:      g.isDiskOld(),
		ReliesOnRecord: g.reliesOnRecord(),
		Service:        *g.archiver.service.Load(),
		Generations:    g.witness.generations.getAll(),
		Membership:     committed.membership,
		CommittedID:    committed.id,
		Term:           max(g.startup.term, g.status.GetTerm()),
		LastID:         g.log.GetDurableID(),
		IsLeader:       g.status.RaftState == raft.StateLeader,
		IsRecovered:    g.isRecovered(),
		LeavingTerm:    g.removal.leavingTerm,
		SharedFlags:    g.config.SharedFlags,
		StallDuration:  max(g.getStallDuration(), g.getDropOutDuration()),
	}
	status.HasUnsavedGenerations = !g.witness.generations.isSaved()
	if g.committedID.Index > status.LastID.Index { // Followers can commit an entry before their leader has synced it.
		status.LastID = g.committedID
	}
	g.mutex.Unlock()
	if g.lifetime.Err() != nil {
		return errStopped // The term was cleared.
	}
	return transport.SendJSON(writer, status)
}

// isRecovered requires mutex.
func (g *Group) isRecovered() bool { return g.raft != nil && g.election.voteFloor == entryID{} }

// fenceMember discards the undelivered messages from and to the previous process of a restarted member. If that
// process acknowledged entries which the member no longer has, the leader starts a new term, because Raft cannot take
// back an acknowledgement within one. It requires mutex.
func (g *Group) fenceMember(request statusRequest) {
	restartedID := deriveMemberID(request.RecoveringURL)
	if g.peers.byID[restartedID] == nil {
		return
	}
	g.peers.byID[restartedID].streamCount++
	g.peers.byID[restartedID].outbound.takeAll() // A queued heartbeat can commit entries that the member no longer has.
	g.suspectMember(restartedID)
	if g.status.RaftState != raft.StateLeader {
		return
	}
	var acknowledgedIndex uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == restartedID {
			acknowledgedIndex = progress.Match
		}
	})
	if acknowledgedIndex > 0 && request.LastID.IsBefore(entryID{Term: g.status.GetTerm(), Index: acknowledgedIndex}) {
		g.logger.Warn("a member restarted with an old or empty disk", "member", request.RecoveringURL,
			"lastIndex", request.LastID.Index, "acknowledgedIndex", acknowledgedIndex)
		g.restartTerm()
	}
}
