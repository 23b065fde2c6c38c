package replication

import (
	"errors"
	"fmt"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/replication/rollback"
)

// divergenceFileName is the file in the replica's directory that holds the reason why this disk may not start again.
const divergenceFileName = "diverged.txt"

// committedState is the newest entry that a member knows to be committed, and the membership as of that entry.
type committedState struct {
	id         entryID
	membership membership
}

// loadState takes over the state of the store, and reads the transitions that only the log has. It requires mutex,
// before Raft starts.
func (g *Group) loadState(stored storedState) error {
	g.applied, g.membership, g.lastID = stored.Position, stored.Membership, g.log.GetLastID()
	g.startup.term = max(g.startup.term, g.log.HardState.Term)
	g.formatVersion.Store(int64(g.applied.getFormatVersion()))
	committed, logged, serviceIndex := g.membership, g.membership, uint64(0)
	for _, index := range g.log.ListTransitions(g.applied.Index, raftpb.EntryConfChange, entryService) {
		entry, err := g.log.ReadEntry(index)
		if err != nil {
			return err
		}
		previousTerm, err := g.log.Term(index - 1)
		if err != nil {
			return err
		}
		if logged, _, err = logged.applyEntry(previousTerm, entry); err != nil {
			return err
		}
		if entry.GetType() == entryService {
			serviceIndex = index
		}
		if index <= g.log.HardState.Commit {
			committed = logged
		}
	}
	g.archiver.serviceIndex = serviceIndex
	g.publishService(logged.Service, serviceIndex)
	term, err := g.log.Term(g.log.HardState.Commit)
	g.startup.loggedState = committedState{id: entryID{Term: term, Index: g.log.HardState.Commit}, membership: committed}
	return errors.Join(err, g.archiver.prepared.load(g.db))
}

// getCommittedState requires mutex.
func (g *Group) getCommittedState() committedState {
	if g.startup.loggedState.id.Index > g.applied.Index {
		return g.startup.loggedState
	}
	return committedState{id: entryID{Term: g.applied.Term, Index: g.applied.Index}, membership: g.membership}
}

func (g *Group) newDivergenceError(otherURL string) error {
	return conflictError{fmt.Errorf("%s holds committed entries that the group of %s has abandoned, for example in a recovery from "+
		"a lost majority; move that data directory away, and start this member with an empty one", g.node.DataDir, otherURL)}
}

// checkHistory returns an error if this member's disk is not from the history with boundaries. It requires mutex.
func (g *Group) checkHistory(otherURL string, boundaries []rollback.TermRangeBoundary) error {
	if rollback.IsAbandoned(g.getCommittedState().id, boundaries) {
		return g.newDivergenceError(otherURL)
	}
	return nil
}

// checkAppend is checkHistory for a MsgApp, whose sender may not have applied the boundary yet. It requires mutex.
func (g *Group) checkAppend(senderURL string, message *raftpb.Message) error {
	committedID := g.getCommittedState().id
	if message.GetType() != raftpb.MsgApp || message.GetTerm() < g.status.GetTerm() || message.GetTerm() <= committedID.Term {
		return nil
	}
	isDivergent := rollback.AreIncompatible(committedID, entryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	for _, entry := range message.GetEntries() {
		isDivergent = isDivergent || rollback.AreIncompatible(committedID, entryID{Term: entry.GetTerm(), Index: entry.GetIndex()})
	}
	if isDivergent {
		return g.newDivergenceError(senderURL)
	}
	return nil
}

// noteCaller handles a connection from the member at url, which an old or empty disk and the flags may not know. Before Raft
// starts, that member joins the poll. Afterwards, a sole voter can only learn that it has served beside the real group. Its terms
// may then equal that group's, so no later comparison would show the difference, and the verdict is stored.
func (g *Group) noteCaller(url, groupID string, membershipIndex uint64) error {
	g.mutex.Lock()
	_, isMember := g.membership.findMember(deriveMemberID(url))
	isUnknown := !isMember && groupID != "" && groupID == g.membership.GroupID
	if g.raft == nil && (isUnknown || groupID != "" && g.mayHaveLostDisk()) {
		g.startup.callerURLs[url] = true
	}
	hasDiverged := isUnknown && g.isSoleLeader.Load() && membershipIndex > g.membership.Index
	g.mutex.Unlock()
	if !hasDiverged {
		return nil
	}
	err := g.newDivergenceError(url)
	g.stop(errors.Join(err, durable.WriteFile(g.fs, g.fs.PathJoin(g.directory, divergenceFileName), []byte(err.Error()))))
	return err
}

// checkDivergenceFile returns the verdict that noteCaller has stored, if any.
func (g *Group) checkDivergenceFile() error {
	reason, err := durable.ReadFile(g.fs, g.fs.PathJoin(g.directory, divergenceFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, errors.New(string(reason)))
}
