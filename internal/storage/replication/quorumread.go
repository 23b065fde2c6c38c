package replication

import (
	"cmp"
	"context"
	"fmt"
)

// Electorate is a group's membership as one member has applied it.
type Electorate struct {
	ID        string // Equal on two members only if their memberships are the same.
	MemberURL string // That member.
	VoterURLs []string
	// IsLeaving means that the group may no longer wait for that member. See Config.AnswersWithoutQuorum.
	IsLeaving bool
}

// WaitForOwnLog returns once every entry that was in this member's log at the call is applied, or can never be
// committed. It needs no leader unless such an entry is pending, and sends no message.
//
// One result proves nothing. But if more than half of VoterURLs return the same ID, then the most advanced of their
// states has every command that was committed before the first of those calls: a majority has each committed entry in
// its log, and that includes an entry that ends this membership.
func (g *Group) WaitForOwnLog(ctx context.Context) (Electorate, error) {
	var lastID entryID
	return g.waitForElectorate(ctx, func() bool {
		lastID = cmp.Or(lastID, g.lastID)
		return g.applied.Index >= lastID.Index || g.applied.Term > lastID.Term
	})
}

// WaitForElectorate returns once this member has applied every command that was committed before its process started.
func (g *Group) WaitForElectorate(ctx context.Context) (Electorate, error) {
	return g.waitForElectorate(ctx, func() bool { return true })
}

func (g *Group) waitForElectorate(ctx context.Context, condition func() bool) (electorate Electorate, err error) {
	if err := g.waitForPauseCheck(ctx); err != nil {
		return electorate, err
	}
	ctx, cancel := g.withLeaderTimeout(ctx)
	defer cancel()
	err = g.waitUntil(ctx, func() bool {
		electorate = Electorate{
			ID:        fmt.Sprintf("%s/%d", g.membership.GroupID, g.membership.Index),
			MemberURL: g.config.MemberURL, VoterURLs: g.membership.listVoterURLs(), IsLeaving: g.isLeaving(),
		}
		// Until a leader has confirmed a read of this process, its disk may lack entries that it has acknowledged.
		return !g.reads.GetConfirmedTime().IsZero() && g.election.voteFloor == entryID{} && !g.isRemoved() && condition()
	})
	return electorate, err
}
