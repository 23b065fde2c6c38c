package replication

import (
	"context"
	"fmt"
)

// Electorate is a group's membership as one member has applied it.
type Electorate struct {
	ID        string // Equal on two members only if their memberships are the same.
	MemberURL string // That member.
	VoterURLs []string
}

// WaitForOwnLog returns once every entry that was in this member's log at the call is applied, or can never be
// committed. It needs no leader unless such an entry is pending, and sends no message.
//
// One result proves nothing. But if more than half of VoterURLs return the same ID, then the most advanced of their
// states has every command that was committed before the first of those calls: a majority has each committed entry in
// its log, and that includes an entry that ends this membership.
func (g *Group) WaitForOwnLog(ctx context.Context) (electorate Electorate, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, g.getLeaderTimeout(), ErrNoLeader)
	defer cancel()
	var lastID entryID
	err = g.waitUntil(ctx, func() bool {
		if lastID == (entryID{}) {
			// Until a leader has confirmed a read of this process, its disk may lack entries that it has acknowledged.
			if g.reads.confirmedAt.IsZero() || g.voteFloor != (entryID{}) {
				return false
			}
			lastID = g.lastID
		}
		electorate = Electorate{
			ID:        fmt.Sprintf("%s/%d", g.membership.GroupID, g.membership.Index),
			MemberURL: g.config.MemberURL, VoterURLs: g.membership.listVoterURLs(),
		}
		return g.applied.Index >= lastID.Index || g.applied.Term > lastID.Term
	})
	return electorate, err
}
