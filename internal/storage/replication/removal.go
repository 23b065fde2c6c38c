package replication

import (
	"context"
	"errors"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// With Config.AnswersWithoutQuorum, a voter that is cut off keeps answering, which is right only while the group waits for
// it. No timeout tells it from a dead one. So it is removed only once it has confirmed that it has stopped doing so, or the
// operator has stated that its process has ended. See journal/decisions/removal-of-a-local-witness.md.

// removalState is protected by Group.mutex.
type removalState struct {
	// pendingIDs are the members whose removal this leader is attempting. It confirms no read of theirs, so a new process,
	// which has lost leavingTerm, has no Electorate.
	pendingIDs []uint64
	// leavingTerm is the last term whose leader may have proposed the removal of this member.
	leavingTerm uint64
}

// isLeaving requires mutex. An entry of a later term follows every entry of leavingTerm that can be committed.
func (g *Group) isLeaving() bool {
	return g.removal.leavingTerm > 0 && g.applied.Term <= g.removal.leavingTerm
}

func (g *Group) beginRemoval(url string) (end func()) {
	if g.config.AnswersWithoutQuorum == nil || !g.config.AnswersWithoutQuorum() {
		return func() {}
	}
	id := deriveMemberID(url)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removal.pendingIDs = append(g.removal.pendingIDs, id)
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		index := slices.Index(g.removal.pendingIDs, id)
		g.removal.pendingIDs = slices.Delete(g.removal.pendingIDs, index, index+1)
	}
}

// fenceLeavingVoter returns nil once the voter of request no longer answers without a quorum.
func (g *Group) fenceLeavingVoter(ctx context.Context, request MemberRequest) error {
	if g.config.AnswersWithoutQuorum == nil || !g.config.AnswersWithoutQuorum() {
		return nil
	}
	g.mutex.Lock()
	term := g.status.GetTerm()
	g.mutex.Unlock()
	status, err := g.fetchStatus(ctx, request.URL, statusRequest{LeavingTerm: term})
	switch {
	case err != nil && request.IsStopped:
		return nil
	case err == nil && status.LeavingTerm < term:
		err = errors.New("it runs an earlier release")
	}
	if err != nil {
		return xrpc.InvalidRequest("%s has not confirmed its removal, and with --local-witnesses it would pass barriers with an old state "+
			"if it is only cut off; make sure that its process has ended, and then run `mumble member remove --stopped`: %v", request.URL, err)
	}
	return nil
}
