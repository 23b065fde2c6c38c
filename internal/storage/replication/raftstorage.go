package replication

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

type entryID = raftlog.EntryID

// raftStorage implements raft.Storage. Raft calls it while Group.mutex is held.
type raftStorage struct {
	*raftlog.Log
	group *Group
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.HardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.group.buildConfState(), nil
}

// Snapshot returns only metadata. The member that receives it downloads a current snapshot from the sender.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(storedState{s.group.applied, s.group.membership}), nil
}

func newRaftSnapshot(state storedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &state.Position.Index, Term: &state.Position.Term, ConfState: state.Membership.buildConfState(),
	}}
}

// newRaftLogger returns a logger that reports Raft's messages at debug level and its assertions as a raftlog.Failure.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}}
}

type raftLogger struct {
	*raft.DefaultLogger
}

func (raftLogger) Panicf(format string, arguments ...any) {
	panic(raftlog.Failure{Err: fmt.Errorf("raft invariant violated: "+format, arguments...)})
}
