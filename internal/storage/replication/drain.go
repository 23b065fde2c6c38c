package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"mumble.social/mumble/internal/platform/syncutil"
)

// handoverDelay lets clients learn of the new leader before the old one stops listening.
const handoverDelay = 200 * time.Millisecond

// Drain hands leadership to another voter before a shutdown, keeps this member from seeking it again, and waits for
// the requests that other members forwarded to it. Requests to this member keep working.
func (g *Group) Drain(ctx context.Context) {
	if g.routing.forwarder == nil {
		return
	}
	var waits sync.WaitGroup
	wasLeader := g.handOverLeadership(ctx)
	if wasLeader {
		waits.Go(func() { _ = syncutil.Sleep(ctx, max(handoverDelay, g.config.ElectionTimeout/2), nil) })
	}
	// Only its sender knows of a request that is still in transit, and whose outcome a closed tunnel would make unknown.
	g.updateRaft(func() {
		if g.status.RaftState != raft.StateLeader && (wasLeader || g.routing.forwarder.HasInboundTunnel()) {
			for _, sender := range g.peers.byID {
				// A member that does not answer has stopped, or outlasts ctx.
				waits.Go(func() { _, _ = g.fetchStatus(ctx, sender.url, statusRequest{DrainingURL: g.config.MemberURL}) })
			}
		}
	})
	waits.Wait()
	_ = g.routing.forwarder.Shutdown(ctx) // Requests that outlast ctx are canceled when the member stops.
}

// handOverLeadership returns once another member leads, or none can. It reports whether this member was the leader.
func (g *Group) handOverLeadership(ctx context.Context) (wasLeader bool) {
	for ctx.Err() == nil {
		isHandingOver := false
		g.updateRaft(func() {
			g.election.isDraining = !g.isSoleVoter()
			if g.status.RaftState != raft.StateLeader {
				isHandingOver = wasLeader && g.status.Lead == raft.None && g.hasResponsiveVoter() || g.status.RaftState == raft.StateCandidate
			} else if isHandingOver = g.election.isDraining; g.status.LeadTransferee == raft.None {
				g.transferLeadership() // If no voter becomes eligible, this member steps down for lack of a quorum.
			}
		})
		if !isHandingOver {
			break
		}
		wasLeader = true
		_ = syncutil.Sleep(ctx, g.config.ElectionTimeout/ticksPerElection, nil)
	}
	return wasLeader
}

// hasResponsiveVoter reports whether another voter responds. It requires mutex.
func (g *Group) hasResponsiveVoter() bool {
	return slices.ContainsFunc(g.membership.listVoterURLs(), func(url string) bool {
		return url != g.config.MemberURL && g.isResponsive(deriveMemberID(url))
	})
}

// waitForForwardedRequests returns once this member has stopped forwarding to the member at url, and has every response.
func (g *Group) waitForForwardedRequests(ctx context.Context, url string) {
	ctx, cancel := g.withLeaderTimeout(ctx)
	defer cancel()
	for id := deriveMemberID(url); ctx.Err() == nil; syncutil.Sleep(ctx, g.config.ElectionTimeout/ticksPerElection, nil) {
		isForwarding := false
		g.updateRaft(func() {
			isForwarding = g.status.Lead == id || g.peers.byID[id] != nil && g.peers.byID[id].forwardedCount.Load() > 0
		})
		if !isForwarding {
			return
		}
	}
}
