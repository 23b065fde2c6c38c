package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft announces each new commit index in an empty append, which the follower acknowledges, so a batch takes four messages
// for each follower. These functions drop up to two of them, which is as safe as any loss of a message. They drop one only in the
// step that raises the commit index, so the probes that follow a heartbeat are always answered.
// They require mutex, and g.status from before that step.

// isSupersededCommitNotice reports whether message only announces a commit index that the next batch is about to carry.
func (g *Group) isSupersededCommitNotice(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && g.onlyRaisesCommitIndex(message) && g.proposals.countQueued() > 0
}

// dropRepeatedAcknowledgements changes a MsgStorageAppend, so that a follower does not answer a mere commit index.
func (g *Group) dropRepeatedAcknowledgements(message *raftpb.Message) {
	if g.status.RaftState == raft.StateFollower && g.onlyRaisesCommitIndex(message) {
		message.Responses = slices.DeleteFunc(message.Responses, func(response *raftpb.Message) bool {
			return response.GetType() == raftpb.MsgAppResp && !response.GetReject()
		})
	}
}

func (g *Group) onlyRaisesCommitIndex(message *raftpb.Message) bool {
	return len(message.GetEntries()) == 0 && message.GetSnapshot() == nil &&
		message.GetTerm() == g.status.GetTerm() && message.GetCommit() > g.status.GetCommit()
}
