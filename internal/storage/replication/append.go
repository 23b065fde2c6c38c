package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

// maxCachedBytes bounds the entries in memory on a follower that applies them more slowly than it receives them.
const maxCachedBytes = maxPendingBytes

// appendMessages writes a batch of MsgStorageAppend messages as one commit, and then releases the acknowledgements
// and votes that depended on them.
func (g *Group) appendMessages(messages []*raftpb.Message) error {
	g.pipeline.appendStartedAt.Store(new(time.Now())) // The disk can also block another holder of the mutex.
	defer g.pipeline.appendStartedAt.Store(nil)
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	needsSync := false
	for _, message := range messages {
		if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
			if err := g.log.Reset(entryID{Term: metadata.GetTerm(), Index: metadata.GetIndex()}); err != nil {
				return err
			}
			needsSync = true
		}
		if err := g.log.AppendEntries(message.GetEntries()); err != nil {
			return err
		}
		needsSync = needsSync || len(message.GetEntries()) > 0
		if message.Term != nil {
			previous := g.log.HardState
			g.log.HardState = raftlog.HardState{Commit: message.GetCommit(), Term: message.GetTerm(), Vote: message.GetVote()}
			// A new commit index alone can be relearned, so it waits for the next fsync.
			needsSync = needsSync || previous.Term != message.GetTerm() || previous.Vote != message.GetVote()
		}
	}
	if needsSync {
		startedAt := time.Now()
		if err := g.commitLog(); err != nil {
			return err
		}
		if g.holdsOnlyCopy() { // Nothing else would report damage to this commit after a power loss.
			if err := g.log.SyncMark(); err != nil {
				return err
			}
		}
		g.metrics.syncDuration.Observe(time.Since(startedAt).Seconds())
		g.log.EvictCache(math.MaxUint64, maxCachedBytes)
	}
	if !needsSync && !slices.ContainsFunc(messages, func(message *raftpb.Message) bool { return len(message.GetResponses()) > 0 }) {
		return nil
	}
	g.advanceRaft(func() {
		if inFlight := &g.proposals.inFlight; inFlight.lastIndex != 0 && inFlight.syncedAt.IsZero() {
			inFlight.syncedAt = time.Now()
		}
		if !g.log.GetDurableID().IsBefore(g.election.voteFloor) {
			g.election.voteFloor = entryID{}
		}
		for _, message := range messages {
			for _, response := range message.GetResponses() {
				g.dispatchMessage(response)
			}
		}
	})
	return nil
}

// holdsOnlyCopy reports whether neither another voter nor a recomputation can replace a lost entry.
func (g *Group) holdsOnlyCopy() bool {
	if g.config.IsRecomputable {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isSoleVoter()
}

// commitLog makes the Raft log durable, and tells the witness if the log has every entry that this member may have
// acknowledged. Only the log's writer calls it.
func (g *Group) commitLog() error {
	if err := g.log.Commit(); err != nil || g.log.GetDurableID().IsBefore(g.witness.floor) {
		return err
	}
	g.witness.floor = entryID{}
	return g.witness.Record(g.getWitnessPosition())
}
