package replication

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// Methods of the administration API, which any member serves. They require its administration token.
const (
	ListMembersNSID  = "social.mumble.admin.listMembers"
	AddMemberNSID    = "social.mumble.admin.addMember"
	RemoveMemberNSID = "social.mumble.admin.removeMember"
	GetBackupNSID    = "social.mumble.admin.getBackup"
)

// MemberRequest is the input of AddMemberNSID and RemoveMemberNSID.
type MemberRequest struct {
	URL string `json:"url"`
	// IsStopped is the operator's statement, in a removal, that the member's process has ended. See Config.AnswersWithoutQuorum.
	IsStopped bool `json:"stopped,omitempty"`
}

// MemberList is the output of the methods about members, as the leader sees them.
type MemberList struct {
	Members   []MemberReport `json:"members"`
	SpareURLs []string       `json:"spares,omitempty"`
}

// MemberReport describes one member.
type MemberReport struct {
	Member
	IsLeader     bool   `json:"leader"`
	IsResponsive bool   `json:"responsive"`
	LagEntries   uint64 `json:"lagEntries"` // Committed log entries that it is not known to have.
}

func (g *Group) registerAdminRoutes() {
	g.node.Router.Query(ListMembersNSID, g.ServeAdminOnLeader(g.serveMemberList))
	g.node.Router.Procedure(AddMemberNSID, g.ServeAdminOnLeader(g.newMemberHandler(g.addMember)))
	g.node.Router.Procedure(RemoveMemberNSID, g.ServeAdminOnLeader(g.newMemberHandler(g.removeMember)))
	g.node.Router.Query(GetBackupNSID, g.node.RequireAdmin(g.serveBackup))
	if g.archiver.log != nil {
		g.node.Router.HandleFunc("GET "+identityPath, g.serveServiceIdentity)
	}
}

// ServeAdminOnLeader is ForwardToLeader for a handler that requires the administration token.
// It checks the token only at the member that the client chose, since each may have its own.
func (g *Group) ServeAdminOnLeader(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	onLeader := g.ForwardToLeader(handler)
	return func(w http.ResponseWriter, r *http.Request) error {
		if forward.IsForwarded(r) {
			return onLeader(w, r)
		}
		return g.node.RequireAdmin(onLeader)(w, r)
	}
}

func (g *Group) serveMemberList(w http.ResponseWriter, _ *http.Request) error {
	members, err := g.reportMembers()
	if err != nil {
		return err
	}
	g.mutex.Lock()
	list := MemberList{Members: members, SpareURLs: g.listSpareURLs()}
	g.mutex.Unlock()
	return xrpc.WriteJSON(w, list)
}

func (g *Group) reportMembers() (reports []MemberReport, err error) {
	err = ErrNotLeader
	g.updateRaft(func() {
		if g.leadership == nil {
			return
		}
		err = nil
		if g.id == standaloneID {
			reports = []MemberReport{{Member: Member{URL: g.config.MemberURL}, IsLeader: true, IsResponsive: true}}
		}
		matchIndexes := make(map[uint64]uint64)
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { matchIndexes[id] = progress.Match })
		for _, member := range g.membership.Members {
			id, commitIndex := deriveMemberID(member.URL), g.status.GetCommit()
			reports = append(reports, MemberReport{
				Member: member, IsLeader: id == g.id, IsResponsive: g.isResponsive(id),
				LagEntries: commitIndex - min(matchIndexes[id], commitIndex),
			})
		}
	})
	return reports, err
}

// newMemberHandler serves a change of membership. Changes are idempotent, so they are retried on any new leader.
func (g *Group) newMemberHandler(change func(context.Context, MemberRequest) error) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var request MemberRequest
		if err := xrpc.ReadJSON(r, 4<<10, &request); err != nil {
			return err
		}
		var err error
		if request.URL, err = netclient.NormalizeURL(request.URL); err != nil {
			return xrpc.InvalidRequest("url: %v", err)
		}
		if g.id == standaloneID {
			return xrpc.InvalidRequest("this node is standalone; restart it with --member and --group-secret-file first")
		}
		if err := change(r.Context(), request); err != nil {
			return err
		}
		return g.serveMemberList(w, r)
	}
}

// addMember adds a learner, waits until it has caught up, and makes it a voter.
func (g *Group) addMember(ctx context.Context, request MemberRequest) error {
	for _, step := range []func(context.Context, string) error{g.checkNewMember, g.addLearner, g.waitForCatchUp, g.promoteLearner} {
		if err := step(ctx, request.URL); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) checkNewMember(ctx context.Context, url string) error {
	status, err := g.fetchStatus(ctx, url, statusRequest{})
	if err != nil {
		return xrpc.InvalidRequest("start the new member first, with --member and the group's secret: %v", err)
	}
	g.mutex.Lock()
	groupID := g.groupID
	g.mutex.Unlock()
	if status.Membership.GroupID != "" && status.Membership.GroupID != groupID {
		return xrpc.InvalidRequest("%s belongs to another group; start the new member with an empty data directory, and this group's members in --member", url)
	}
	if status.MemberURL != url {
		return xrpc.InvalidRequest("the node at %s has --member-url=%s; a member is added by that URL", url, status.MemberURL)
	}
	if g.archiver.log != nil && !status.HasArchive {
		return xrpc.InvalidRequest("%s has no --archive; start it with that of this group", url)
	}
	if version := daemon.FormatVersion + int(status.SupportedMigrations); version < g.FormatVersion() {
		return xrpc.InvalidRequest("%s supports format version %d, and the group has version %d; upgrade it first", url, version, g.FormatVersion())
	}
	if err := g.checkSharedFlags(status); err != nil {
		return xrpc.InvalidRequest("%v", err)
	}
	return nil
}

// checkSharedFlags accepts a node that reports none, as an earlier release does.
func (g *Group) checkSharedFlags(other memberStatus) error {
	if other.SharedFlags != "" && other.SharedFlags != g.config.SharedFlags {
		return fmt.Errorf("%s has `%s`, and %s has `%s`; the members of a group need the same", other.MemberURL, other.SharedFlags, g.config.MemberURL, g.config.SharedFlags)
	}
	return nil
}

func (g *Group) addLearner(ctx context.Context, url string) error {
	return g.changeMembership(ctx, raftpb.ConfChangeAddLearnerNode, url, func(members []MemberReport, index int) (bool, error) {
		if index < 0 && len(members) >= MaxMembers {
			return false, xrpc.InvalidRequest("the group already has the maximum of %d members", MaxMembers)
		}
		return index >= 0, nil
	})
}

// promoteLearner is the only way in which a member becomes a voter. An acknowledged index shows only that the learner has
// stored the group's state, so it must also still run an election timeout later, when its role has read that state.
func (g *Group) promoteLearner(ctx context.Context, url string) error {
	if err := syncutil.Sleep(ctx, g.config.ElectionTimeout, nil); err != nil {
		return err
	}
	return g.changeMembership(ctx, raftpb.ConfChangeAddNode, url, func(members []MemberReport, index int) (bool, error) {
		if index < 0 {
			return false, xrpc.InvalidRequest("%s was removed while it was catching up", url)
		}
		if !members[index].IsLearner {
			return true, nil
		}
		return false, g.checkLearnerAnswers(ctx, url)
	})
}

// checkLearnerAnswers tolerates a brief overload of the learner, or of this member.
func (g *Group) checkLearnerAnswers(ctx context.Context, url string) error {
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		_, err := g.fetchStatus(ctx, url, statusRequest{})
		if err == nil {
			return nil
		}
		if attempt == maxAttempts || syncutil.Sleep(ctx, g.config.ElectionTimeout, nil) != nil {
			return xrpc.InvalidRequest("%s stays a learner, because it has stopped answering; read its log, and then add it again or remove it: %v", url, err)
		}
	}
}

// waitForCatchUp returns when the member at url has the entries that were committed one election timeout earlier,
// or is no longer a member.
func (g *Group) waitForCatchUp(ctx context.Context, url string) error {
	for ctx.Err() == nil {
		var targetIndex uint64
		g.updateRaft(func() { targetIndex = g.status.GetCommit() })
		_ = syncutil.Sleep(ctx, g.config.ElectionTimeout, nil)
		isLeader, isBehind := false, false
		g.updateRaft(func() {
			isLeader = g.leadership != nil
			g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
				isBehind = isBehind || id == deriveMemberID(url) && progress.Match < targetIndex
			})
		})
		if !isLeader {
			return ErrNotLeader
		}
		if !isBehind {
			break
		}
		if err := g.checkLearnerAnswers(ctx, url); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (g *Group) removeMember(ctx context.Context, request MemberRequest) error {
	url, isFirstCheck := request.URL, true
	defer g.beginRemoval(url)()
	return g.changeMembership(ctx, raftpb.ConfChangeRemoveNode, url, func(members []MemberReport, index int) (bool, error) {
		if index < 0 && isFirstCheck {
			return false, xrpc.NewError(http.StatusBadRequest, "MemberNotFound", "%s is not a member of this group", url)
		}
		if isFirstCheck = false; index < 0 {
			return true, nil
		}
		g.confirmResponsive(ctx, members, url)
		if err := checkMajorityRemains(members, url); err != nil {
			return false, err
		}
		if members[index].IsLeader {
			g.updateRaft(func() { g.transferLeadership() })
			return false, ErrNotLeader
		}
		if members[index].IsLearner {
			return false, nil
		}
		return false, g.fenceLeavingVoter(ctx, request)
	})
}

// confirmResponsive clears IsResponsive of each voter, other than removedURL, that does not answer a new request.
func (g *Group) confirmResponsive(ctx context.Context, members []MemberReport, removedURL string) {
	var requests sync.WaitGroup
	for index, member := range members {
		if member.IsResponsive && !member.IsLeader && !member.IsLearner && member.URL != removedURL {
			requests.Go(func() {
				_, err := g.fetchStatus(ctx, member.URL, statusRequest{})
				members[index].IsResponsive = err == nil
			})
		}
	}
	requests.Wait()
}

func checkMajorityRemains(members []MemberReport, removedURL string) error {
	voterCount, responsiveCount := 0, 0
	for _, member := range members {
		if member.URL != removedURL && !member.IsLearner {
			voterCount++
			if member.IsResponsive {
				responsiveCount++
			}
		}
	}
	if responsiveCount <= voterCount/2 {
		return xrpc.InvalidRequest("removing %s would leave %d voters, of which %d respond, which is not a majority",
			removedURL, voterCount, responsiveCount)
	}
	return nil
}

// changeMembership proposes one change until check reports that it has taken effect; Raft replaces a change with an
// empty entry while an earlier one is pending. check gets the index of url in members, or -1.
func (g *Group) changeMembership(ctx context.Context, changeType raftpb.ConfChangeType, url string,
	check func(members []MemberReport, index int) (isDone bool, err error),
) error {
	command, err := proto.Marshal(&raftpb.ConfChange{Type: &changeType, NodeId: new(deriveMemberID(url)), Context: []byte(url)})
	if err != nil {
		return err
	}
	// The record must follow the membership, or a former sole voter could restore itself beside the group.
	if g.archiver.service.Load().IsRegistered {
		if _, err := (archiveSource{g}).SyncRecord(ctx); err != nil {
			return ErrArchiveUnavailable
		}
	}
	g.membershipMutex.Lock()
	defer g.membershipMutex.Unlock()
	for ctx.Err() == nil {
		members, err := g.reportMembers()
		if err != nil {
			return err
		}
		index := slices.IndexFunc(members, func(member MemberReport) bool { return member.URL == url })
		if isDone, err := check(members, index); err != nil {
			return err
		} else if isDone {
			if err := g.persistCommitIndex(ctx); err != nil || !g.isArchived() { // The registration may wait for this change.
				return err
			}
			return g.WaitUntilArchived(ctx)
		}
		proposal := g.enqueueProposal(&Proposal{entryType: raftpb.EntryConfChange, command: command})
		if _, err := proposal.Wait(context.WithoutCancel(ctx)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// persistCommitIndex commits an empty entry. Its fsync stores the present commit index on a majority, which thus knows
// after a crash that the changes of membership so far are in force.
func (g *Group) persistCommitIndex(ctx context.Context) error {
	_, err := g.enqueueValidProposal(&Proposal{entryType: raftpb.EntryNormal, done: make(chan struct{})}).Wait(ctx)
	if errors.Is(err, ErrNotLeader) { // The change itself was applied.
		return ErrOutcomeUnknown
	}
	return err
}
