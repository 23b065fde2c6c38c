package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// A member cannot tell whether its disk is current, so at every start it learns from its peers what it may have
// promised: it never votes in a term that one of them has reached, and it votes as if its log were the longest of
// theirs (the vote floor) until it is. It starts Raft only then. If too few peers answer, a member whose witness
// proves that its disk is current starts without them.

const (
	minRecoveryDelay = 20 * time.Millisecond
	maxRecoveryDelay = 500 * time.Millisecond
	// recoveryWarningInterval is how often a member that cannot start says why.
	recoveryWarningInterval = 10 * time.Second
)

// statusRequest asks a member for its memberStatus.
type statusRequest struct {
	// RecoveringURL, if set, announces that this member has restarted with a log that ends at LastID.
	RecoveringURL string  `json:"recoveringUrl,omitempty"`
	LastID        entryID `json:"lastId"`
	// DrainingURL, if set, delays the answer until no forwarded request to this member is in progress.
	DrainingURL string `json:"drainingUrl,omitempty"`
}

type memberStatus struct {
	announcement
	Membership membership `json:"membership"`
	Term       uint64     `json:"term"`
	LastID     entryID    `json:"lastId"` // Its last durable or committed entry.
	IsLeader   bool       `json:"leader"`
	// IsRecovered is true once its own log has reached its vote floor.
	IsRecovered   bool `json:"recovered"`
	IsDiskCurrent bool `json:"diskCurrent,omitempty"`
}

// conflictError is a recovery failure that waiting cannot resolve.
type conflictError struct{ error }

// recoverState returns once this member may start Raft, with what it has learned on disk, or when ctx ends.
func (g *Group) recoverState(ctx context.Context) error {
	if g.id == standaloneID {
		g.mutex.Lock()
		g.assessContinuity(pollResult{}, []string{g.config.MemberURL})
		g.mutex.Unlock()
	} else if err := g.recoverFromPeers(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if err := g.saveRollbacks(); err != nil {
		return err
	}
	return g.commitLog()
}

// recoverFromPeers returns once this member may start Raft, or when ctx ends.
func (g *Group) recoverFromPeers(ctx context.Context) error {
	startedAt, warnedAt := time.Now(), time.Now()
	newest := g.membership
	for delay := minRecoveryDelay; ctx.Err() == nil; delay = min(delay*5/4, maxRecoveryDelay) {
		oldVotesExpired := time.Since(startedAt) > g.getVoteLifetime()
		poll := g.pollMembers(ctx, slices.Concat(g.config.Members, newest.listVoterURLs()))
		err := g.selectMembership(poll, &newest)
		if err == nil {
			err = poll.checkCoverage(g.config.MemberURL, newest.listVoterURLs(), oldVotesExpired)
			if err == nil || g.config.TrustDisk || g.witness.IsDiskCurrent() {
				g.adoptRecovery(poll, newest)
				return nil
			}
		}
		if _, isConflict := errors.AsType[conflictError](err); isConflict {
			return err
		}
		g.mutex.Lock()
		g.startupErr = err
		g.mutex.Unlock()
		if time.Since(warnedAt) > recoveryWarningInterval {
			warnedAt = time.Now()
			g.logger.Warn("this member cannot join its group yet", "reason", err)
		}
		sleep(ctx, delay)
	}
	return nil
}

// pollResult holds one round of answers from the other members, by URL.
type pollResult struct {
	statuses map[string]memberStatus
	failures map[string]error
}

func (g *Group) pollMembers(ctx context.Context, urls []string) pollResult {
	result := pollResult{statuses: make(map[string]memberStatus), failures: make(map[string]error)}
	request := statusRequest{RecoveringURL: g.config.MemberURL, LastID: g.log.GetLastID()}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		if url == g.config.MemberURL {
			continue
		}
		requests.Go(func() {
			status, err := g.fetchStatus(ctx, url, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.failures[url] = err
			} else {
				result.statuses[url] = status
			}
		})
	}
	requests.Wait()
	return result
}

// selectMembership advances newest to the latest membership that anyone has. If nobody has one, it may form the group.
func (g *Group) selectMembership(poll pollResult, newest *membership) error {
	for url, status := range poll.statuses {
		reported := status.Membership
		switch {
		case reported.GroupID == "":
		case newest.GroupID == "" && g.applied.Index == 0, reported.GroupID == newest.GroupID && reported.Index > newest.Index:
			*newest = reported
		case reported.GroupID != newest.GroupID:
			return conflictError{fmt.Errorf("the data directories of %s and of this member hold unrelated histories; "+
				"empty the one that is not wanted, or correct --member", url)}
		}
	}
	if newest.GroupID == "" {
		if err := g.formGroup(poll); err != nil {
			return err
		}
		*newest = g.membership
	}
	if _, isMember := newest.findMember(g.id); !isMember {
		return fmt.Errorf("%s is not a member of the group of %v; add it with `mumble member add`", g.config.MemberURL, newest.listVoterURLs())
	}
	return nil
}

// formGroup creates the first membership, if this member is the one to do so: the only one with data, which it has from
// running standalone or from a backup, or else the one with the lowest URL.
func (g *Group) formGroup(poll pollResult) error {
	if len(poll.failures) > 0 {
		return fmt.Errorf("the first start of a group needs every member: %w", poll.joinFailures())
	}
	founder := g.config.Members[0]
	if g.applied.Index > 0 {
		founder = g.config.MemberURL
	}
	for url, status := range poll.statuses {
		if status.LastID.Index > 0 {
			if g.applied.Index > 0 {
				return conflictError{fmt.Errorf("both %s and this member hold data, and a new group starts from at most one data directory", url)}
			}
			founder = url
		}
	}
	if founder != g.config.MemberURL {
		return fmt.Errorf("waiting for %s to form the group", founder)
	}
	if err := g.writeInitialState(newMembership(g.config.Members)); err != nil {
		return conflictError{err}
	}
	return nil
}

// checkCoverage returns nil if the answers reveal every promise that this member can have made. All other voters
// suffice. So do enough recovered voters to meet every majority, if they include the current leader, and if this
// member's earlier votes can no longer complete an election.
func (p pollResult) checkCoverage(ownURL string, voterURLs []string, oldVotesExpired bool) error {
	var missing []string
	var highestTerm, leaderTerm uint64
	recoveredCount := 0
	for _, url := range voterURLs {
		status, hasAnswered := p.statuses[url]
		if !hasAnswered && url != ownURL {
			missing = append(missing, url)
		}
		highestTerm = max(highestTerm, status.Term)
		if status.IsLeader {
			leaderTerm = max(leaderTerm, status.Term)
		}
		if status.IsRecovered {
			recoveredCount++
		}
	}
	if len(missing) == 0 || oldVotesExpired && meetsEveryMajority(recoveredCount, len(voterURLs)) && leaderTerm == highestTerm {
		return nil
	}
	return errors.Join(fmt.Errorf("waiting for %v to confirm that this member's disk is current", missing), p.joinFailures())
}

func meetsEveryMajority(count, voterCount int) bool {
	return count > (voterCount-1)/2
}

func (p pollResult) joinFailures() error {
	return errors.Join(slices.Collect(maps.Values(p.failures))...)
}

func (g *Group) adoptRecovery(poll pollResult, newest membership) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.groupID = newest.GroupID
	state := &g.log.HardState
	for url, status := range poll.statuses {
		g.mergeAnnouncement(url, status.announcement)
		state.Term = max(state.Term, status.Term)
		if g.lastID.IsBefore(status.LastID) && g.voteFloor.IsBefore(status.LastID) {
			g.voteFloor = status.LastID
		}
	}
	state.Vote = g.id // Stands for whichever vote this member may have cast in that term.
	g.startTerm = state.Term
	if !g.witness.IsDiskCurrent() {
		g.witnessFloor = g.voteFloor
	}
	g.assessContinuity(poll, newest.listVoterURLs())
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
	g.updateRaft(func() { g.fenceMember(request) })
	g.mutex.Lock()
	status := memberStatus{
		announcement:  g.buildAnnouncement(),
		IsDiskCurrent: g.witness.IsDiskCurrent(),
		Membership:    g.membership,
		Term:          max(g.startTerm, g.status.GetTerm()),
		LastID:        g.log.GetDurableID(),
		IsLeader:      g.status.RaftState == raft.StateLeader,
		IsRecovered:   g.raft != nil && g.voteFloor == entryID{},
	}
	if g.committedID.Index > status.LastID.Index { // Followers can commit an entry before their leader has synced it.
		status.LastID = g.committedID
	}
	g.mutex.Unlock()
	if g.lifetime.Err() != nil {
		return errStopped // The term was cleared.
	}
	return transport.SendJSON(writer, status)
}

// fenceMember discards the undelivered messages from and to the previous process of a restarted member. If that
// process acknowledged entries which the member no longer has, the leader starts a new term, because Raft cannot take
// back an acknowledgement within one. It requires mutex.
func (g *Group) fenceMember(request statusRequest) {
	restartedID := deriveMemberID(request.RecoveringURL)
	if g.peers[restartedID] == nil {
		return
	}
	g.peers[restartedID].streamCount++
	g.peers[restartedID].outbound.takeAll() // A queued heartbeat can commit entries that the member no longer has.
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
