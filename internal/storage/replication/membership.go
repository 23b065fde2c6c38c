package replication

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/raftlog"
	"mumble.social/mumble/internal/storage/replication/rollback"
)

// standaloneID is the Raft ID of a member that has no peers, whose URL may change between starts.
const standaloneID = 1

// Member is one process of a group.
type Member struct {
	URL string `json:"url"`
	// IsLearner is true until a new member has caught up. A learner does not vote.
	IsLearner bool `json:"learner,omitempty"`
}

// deriveMemberID gives a URL the same Raft ID on every disk, so a member can be replaced in place.
func deriveMemberID(url string) uint64 {
	digest := sha256.Sum256([]byte(url))
	return binary.BigEndian.Uint64(digest[:])>>2 | 1<<62 // Avoids standaloneID and the IDs that Raft reserves.
}

// comparePrecedence orders the members that could found or lead a group. The order of their URLs would select the same
// machine for every group that shares a set of machines, and a leader does several times the work of a follower.
func comparePrecedence(url, otherURL string) int {
	return cmp.Compare(deriveMemberID(url), deriveMemberID(otherURL))
}

// membership is replicated state. It has no members for a standalone member and for one that has not joined yet.
// Values are immutable.
type membership struct {
	GroupID string   `json:"groupId,omitempty"` // Random; tells unrelated histories apart.
	Index   uint64   `json:"index,omitempty"`   // Log index of the last change.
	Members []Member `json:"members,omitempty"`
	// Boundaries lacks those that a release without term ranges has applied.
	Boundaries []rollback.TermRangeBoundary `json:"boundaries,omitempty"`
	Service    serviceState                 `json:"service,omitzero"`
}

// withMembersOf returns the history of m, continued by another group.
func (m membership) withMembersOf(other membership) membership {
	m.GroupID, m.Index, m.Members = other.GroupID, other.Index, other.Members
	return m
}

func newMembership(urls []string) membership {
	created := membership{GroupID: rand.Text()}
	for _, url := range urls {
		created.Members = append(created.Members, Member{URL: url})
	}
	return created
}

func (m membership) findMember(id uint64) (Member, bool) {
	for _, member := range m.Members {
		if deriveMemberID(member.URL) == id {
			return member, true
		}
	}
	return Member{}, false
}

func (m membership) listVoterURLs() []string {
	var urls []string
	for _, member := range m.Members {
		if !member.IsLearner {
			urls = append(urls, member.URL)
		}
	}
	return urls
}

func (m membership) buildConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, member := range m.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, deriveMemberID(member.URL))
		} else {
			state.Voters = append(state.Voters, deriveMemberID(member.URL))
		}
	}
	return state
}

// applyEntry returns the membership after a committed entry, which follows one of previousTerm.
func (m membership) applyEntry(previousTerm uint64, entry *raftpb.Entry) (_ membership, isChanged bool, _ error) {
	if !rollback.IsSameTermRange(entry.GetTerm(), previousTerm) {
		boundary := rollback.TermRangeBoundary{LastID: entryID{Term: previousTerm, Index: entry.GetIndex() - 1}, FirstID: raftlog.GetEntryID(entry)}
		m.Boundaries, isChanged = append(slices.Clip(m.Boundaries), boundary), true
	}
	if entry.GetType() == entryService {
		service, err := decodeService(entry.GetData())
		if service.Incarnation >= m.Service.Incarnation { // A group that a restored disk has formed starts with the last one.
			m.Service = service
		}
		return m, true, err
	}
	if entry.GetType() != raftpb.EntryConfChange {
		return m, isChanged, nil
	}
	change, err := decodeConfChange(entry)
	if err != nil {
		return membership{}, false, err
	}
	return m.applyChange(change, entry.GetIndex()), true, nil
}

// applyChange returns the membership after a change, whose context is the member's URL.
func (m membership) applyChange(change *raftpb.ConfChange, index uint64) membership {
	url := string(change.GetContext())
	m.Index = index
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.URL == url })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		m.Members = append(m.Members, Member{URL: url, IsLearner: change.GetType() == raftpb.ConfChangeAddLearnerNode})
	}
	return m
}
