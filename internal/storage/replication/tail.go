package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader that loses its majority keeps a tail of entries that it has not acknowledged. The others may then commit
// different ones at those indexes. If they also lose their disks, the former leader would commit its tail: it would reuse
// their sequence numbers, and its role could no longer apply their writes from the copies that other services hold.
// So an empty member that finds only one voter with a log has it discard that tail, before the member votes.

// findOnlyLog returns the last entry of the only voter with a log, or zero unless this member and all others are empty.
func (g *Group) findOnlyLog(poll pollResult, voterURLs []string) (lastID entryID) {
	ownURL := g.config.MemberURL
	if g.log.GetLastID().Index > 0 || len(voterURLs) < 3 || !slices.Contains(voterURLs, ownURL) || len(poll.listMissing(ownURL, voterURLs)) > 0 {
		return entryID{}
	}
	for _, url := range voterURLs {
		if reported := poll.statuses[url].LastID; reported.Index > 0 {
			if lastID.Index > 0 {
				return entryID{}
			}
			lastID = reported
		}
	}
	return lastID
}

// noteOnlyLog handles another member's result of findOnlyLog. Before Raft starts, it leaves the rest to runDriver.
func (g *Group) noteOnlyLog(lastID entryID) {
	if lastID.Index == 0 {
		return
	}
	g.mutex.Lock()
	g.onlyLogID = lastID
	g.mutex.Unlock()
	g.updateRaft(g.discardUnacknowledgedTail)
}

// discardUnacknowledgedTail replaces the tail with the empty entry that a leader of the next term would have appended.
// It requires mutex.
func (g *Group) discardUnacknowledgedTail() {
	acknowledgedID, status := g.log.GetAcknowledgedID(), g.raft.BasicStatus()
	keptIndex := max(acknowledgedID.Index, status.GetCommit())
	if g.onlyLogID != g.lastID || acknowledgedID.Term != g.lastID.Term || keptIndex >= g.lastID.Index {
		return
	}
	g.logger.Warn("discarding unacknowledged entries, because the other members have lost their disks", "entryCount", g.lastID.Index-keptIndex)
	g.proposals.failSubmitted(ErrOutcomeUnknown)
	term := status.GetTerm() + 1
	g.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &g.id, To: &g.id, Term: &term, LogTerm: &acknowledgedID.Term, Index: &keptIndex,
		Entries: []*raftpb.Entry{{Term: &term, Index: new(keptIndex + 1)}},
	})
	_ = g.raft.ForgetLeader() // Fails only for message types that need a known sender.
}
