package replication

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyMessagesOfAMereCommitIndexAreDropped(t *testing.T) {
	const term, commitIndex = 5, 100
	for name, testCase := range map[string]struct {
		term, commitIndex   uint64
		entries             []*raftpb.Entry
		isIdle, isRejection bool
		dropsNotice         bool
		dropsResponse       bool
	}{
		"new commit index":         {term: term, commitIndex: commitIndex + 1, dropsNotice: true, dropsResponse: true},
		"no queued proposal":       {term: term, commitIndex: commitIndex + 1, isIdle: true, dropsResponse: true},
		"rejection":                {term: term, commitIndex: commitIndex + 1, isRejection: true, dropsNotice: true},
		"probe after a heartbeat":  {term: term, commitIndex: commitIndex},
		"first message of a term":  {term: term + 1, commitIndex: commitIndex + 1},
		"commit index and entries": {term: term, commitIndex: commitIndex + 1, entries: []*raftpb.Entry{{}}},
	} {
		g := new(Group)
		g.status.HardState = &raftpb.HardState{Term: new(uint64(term)), Commit: new(uint64(commitIndex))}
		g.status.RaftState = raft.StateFollower
		if !testCase.isIdle {
			g.proposals.queued = []*Proposal{{}}
		}
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &testCase.term, Commit: &testCase.commitIndex, Entries: testCase.entries}
		if isDropped := g.isSupersededCommitNotice(message); isDropped != testCase.dropsNotice {
			t.Errorf("%s: isSupersededCommitNotice = %t, expected %t", name, isDropped, testCase.dropsNotice)
		}
		message.Type = raftpb.MsgStorageAppend.Enum()
		message.Responses = []*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), Reject: &testCase.isRejection}, {Type: raftpb.MsgStorageAppendResp.Enum()}}
		g.dropRepeatedAcknowledgements(message)
		if isDropped := len(message.Responses) == 1; isDropped != testCase.dropsResponse || len(message.Responses) == 0 {
			t.Errorf("%s: responses = %v, expected dropsResponse=%t", name, message.Responses, testCase.dropsResponse)
		}
	}
}
