package rollback

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

// The model is a group of three whose logs are prefixes of one history, in which a majority has acknowledged the entry
// at committedIndex. It has no terms, so it checks which member can be elected, and not that a term has one leader.
const (
	oldIndex, committedIndex, uncommittedIndex = 2, 3, 4
	noLeader                                   = -1
	allMembersMask                             = 0b111
)

var modelURLs = []string{"a", "b", "c"}

type modelMember struct {
	lastIndex, floorIndex                      uint64
	isRunning, isDiskCurrent, suspectsRollback bool
}

func (m modelMember) isRecovered() bool { return m.isRunning && m.lastIndex >= m.floorIndex }

type modelState struct {
	members     [3]modelMember
	leaderIndex int
	// lostDiskMask has a bit for each member that has ever got an old or empty disk.
	lostDiskMask int
}

func newEntryID(index uint64) raftlog.EntryID {
	return raftlog.EntryID{Term: min(index, 1), Index: index}
}

// startMember returns the state after a poll that the members in answerMask have answered.
func (s modelState) startMember(index, answerMask int) (_ modelState, hasStarted bool) {
	member := &s.members[index]
	input := Input{
		URL: modelURLs[index], LastID: newEntryID(member.lastIndex), IsDiskCurrent: member.isDiskCurrent,
		VoterURLs: modelURLs, KnownURLs: modelURLs, Peers: map[string]Peer{}, HaveOldVotesExpired: true,
	}
	for peerIndex, peer := range s.members {
		if peerIndex != index && answerMask&(1<<peerIndex) != 0 {
			member.suspectsRollback = member.suspectsRollback || peer.suspectsRollback
			input.Peers[modelURLs[peerIndex]] = Peer{
				Term: 1, LastID: newEntryID(peer.lastIndex), IsLeader: peerIndex == s.leaderIndex, IsRecovered: peer.isRecovered(), IsDiskCurrent: peer.isDiskCurrent,
			}
		}
	}
	assessment := Assess(input)
	member.isRunning, member.floorIndex, member.suspectsRollback = true, assessment.VoteFloor.Index, member.suspectsRollback || assessment.SuspectsRollback
	return s, assessment.WaitReason == nil
}

func (s modelState) replaceMember(index int, member modelMember) modelState {
	if s.members[index] = member; s.leaderIndex == index {
		s.leaderIndex = noLeader
	}
	return s
}

// listElections returns each candidate that can win, with the other member of its majority.
func (s modelState) listElections() (elections [][2]int) {
	for candidateIndex, candidate := range s.members {
		for voterIndex, voter := range s.members {
			if voterIndex != candidateIndex && candidate.isRecovered() && voter.isRunning && candidate.lastIndex >= max(voter.lastIndex, voter.floorIndex) {
				elections = append(elections, [2]int{candidateIndex, voterIndex})
			}
		}
	}
	return elections
}

func (s modelState) listSuccessors() (successors []modelState) {
	for index, member := range s.members {
		stopped := modelMember{lastIndex: member.lastIndex, suspectsRollback: member.suspectsRollback}
		successors = append(successors, s.replaceMember(index, stopped)) // A reboot.
		if stopped.isDiskCurrent = true; member.isRecovered() {
			successors = append(successors, s.replaceMember(index, stopped)) // A crash of the process.
		}
		for _, lastIndex := range []uint64{0, oldIndex} {
			next := s.replaceMember(index, modelMember{lastIndex: lastIndex})
			if next.lostDiskMask |= 1 << index; next.hasLostMajority() {
				next.lostDiskMask = allMembersMask // Merges equivalent states.
			}
			// Empty disks alone are a new group, unless an archive or another service says otherwise.
			if slices.ContainsFunc(next.members[:], func(other modelMember) bool { return other.lastIndex > 0 }) {
				successors = append(successors, next)
			}
		}
		for answerMask := range allMembersMask + 1 {
			if member.isRunning || answerMask&(1<<index) != 0 {
				continue
			}
			if next, hasStarted := s.startMember(index, answerMask); hasStarted {
				successors = append(successors, next)
			}
		}
		if next := s; member.isRunning && s.leaderIndex != noLeader { // The follower catches up.
			next.members[index].lastIndex = s.members[s.leaderIndex].lastIndex
			successors = append(successors, next)
		}
	}
	for _, election := range s.listElections() {
		if next := s; s.members[election[0]].lastIndex >= committedIndex { // checkSafety judges the other results.
			next.leaderIndex = election[0]
			successors = append(successors, next)
		}
	}
	return successors
}

func (s modelState) hasLostMajority() bool { return s.lostDiskMask&(s.lostDiskMask-1) != 0 }

func (s modelState) checkSafety() error {
	for _, election := range s.listElections() {
		candidate, voter := s.members[election[0]], s.members[election[1]]
		switch {
		case candidate.lastIndex >= committedIndex:
		case !s.hasLostMajority():
			return fmt.Errorf("member %d can lead without the committed entry, although at most one disk was lost", election[0])
		case !candidate.suspectsRollback && !voter.suspectsRollback:
			return fmt.Errorf("member %d can lead without the committed entry, and its majority suspects no rollback", election[0])
		}
	}
	return nil
}

// checkLiveness starts all members of a stopped group, with every answer.
func (s modelState) checkLiveness() error {
	provenCount, previous := 0, s
	for _, member := range s.members {
		if member.isRunning {
			return nil
		}
		if member.isDiskCurrent {
			provenCount++
		}
	}
	hasSuspicion := func(member modelMember) bool { return member.suspectsRollback }
	for index := range s.members {
		var hasStarted bool
		if s, hasStarted = s.startMember(index, allMembersMask); !hasStarted {
			return fmt.Errorf("member %d waits although all have answered", index)
		}
	}
	switch {
	case len(s.listElections()) == 0:
		return fmt.Errorf("no member can be elected in %+v", s)
	case provenCount >= 2 && !slices.ContainsFunc(previous.members[:], hasSuspicion) && slices.ContainsFunc(s.members[:], hasSuspicion):
		return fmt.Errorf("a rollback is suspected although %d disks are proven", provenCount)
	}
	return nil
}

// The search covers every order of crashes, reboots, lost disks, partial polls, elections and replication.
func TestNoSequenceOfFaultsLosesACommittedEntryUnnoticed(t *testing.T) {
	var queue []modelState
	for _, lastIndexes := range [][3]uint64{{committedIndex, committedIndex, oldIndex}, {uncommittedIndex, committedIndex, oldIndex}} {
		var initial modelState
		for index, lastIndex := range lastIndexes {
			initial.members[index] = modelMember{lastIndex: lastIndex, isRunning: true}
		}
		queue = append(queue, initial)
	}
	predecessors := map[modelState]modelState{queue[0]: queue[0], queue[1]: queue[1]}
	for ; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		for _, err := range []error{state.checkSafety(), state.checkLiveness()} {
			if err == nil {
				continue
			}
			for t.Logf("%+v", state); predecessors[state] != state; state = predecessors[state] {
				t.Logf("after %+v", predecessors[state])
			}
			t.Fatal(err)
		}
		for _, next := range state.listSuccessors() {
			if _, isKnown := predecessors[next]; !isKnown {
				predecessors[next], queue = state, append(queue, next)
			}
		}
	}
	t.Logf("%d states", len(predecessors))
}
