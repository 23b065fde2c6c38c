package barriermodel

import (
	"slices"
	"testing"
)

const (
	maxLogLength = 3
	maxTerm      = 2

	answersAtOnce     = "a member does not wait for its log"
	oneMemberSuffices = "one member suffices"
	highestIndexOnly  = "only the highest reported index is awaited"
	emptyDiskAnswers  = "a member with an empty disk answers"
)

type raftEntry struct {
	term     int8
	isChange bool
}

type entryID struct{ term, index int8 }

type raftMember struct {
	log                   [maxLogLength]raftEntry
	length, applied, term int8
	isLeader              bool
	isUnconfirmed         bool // It has lost its disk, and neither votes nor answers until it has the leader's log.
	isAsked               bool
	awaited               entryID // Its last entry when it was asked.
	isAnswered, isFresh   bool
}

func (m raftMember) getID(index int8) entryID {
	if index == 0 {
		return entryID{}
	}
	return entryID{m.log[index-1].term, index}
}

func (m raftMember) hasChange(length int8) bool {
	return slices.ContainsFunc(m.log[:length], func(entry raftEntry) bool { return entry.isChange })
}

func (m raftMember) hasResolved(id entryID) bool {
	return m.applied >= id.index || m.getID(m.applied).term > id.term
}

func (m *raftMember) appendEntry(isChange bool) {
	m.log[m.length] = raftEntry{m.term, isChange}
	m.length++
}

type raftState struct {
	members                                 [3]raftMember
	isProposed, isAcknowledged, hasLostDisk bool
}

func expandRaft(state raftState, variant string, visit func(raftState)) {
	step := newStepper(state, visit)
	for index, member := range state.members {
		hasRoom := member.length < maxLogLength
		step(member.isLeader && hasRoom, func(s *raftState) { s.members[index].appendEntry(false) })
		step(member.isLeader && hasRoom && !state.isProposed, func(s *raftState) {
			s.members[index].appendEntry(true)
			s.isProposed = true
		})
		step(member.hasChange(member.applied), func(s *raftState) { s.isAcknowledged = true })
		step(!state.hasLostDisk && !member.isAsked, func(s *raftState) {
			highestTerm := max(s.members[0].term, s.members[1].term, s.members[2].term)
			s.members[index], s.hasLostDisk = raftMember{term: highestTerm, isUnconfirmed: true}, true
		})
		step(state.isAcknowledged && !member.isAsked && (!member.isUnconfirmed || variant == emptyDiskAnswers), func(s *raftState) {
			s.members[index].isAsked, s.members[index].awaited = true, member.getID(member.length)
		})
		step(member.isAsked && !member.isAnswered && (member.hasResolved(member.awaited) || variant == answersAtOnce), func(s *raftState) {
			s.members[index].isAnswered, s.members[index].isFresh = true, member.hasChange(member.applied)
		})
		for peerIndex := range state.members {
			if peerIndex != index {
				expandRaftPair(state, index, peerIndex, step)
			}
		}
	}
}

func expandRaftPair(state raftState, index, peerIndex int, step func(bool, func(*raftState))) {
	member, peer := state.members[index], state.members[peerIndex]
	last, peerLast, nextTerm := member.getID(member.length), peer.getID(peer.length), max(member.term, peer.term)+1
	isUpToDate := last.term > peerLast.term || last.term == peerLast.term && last.index >= peerLast.index
	step(isUpToDate && nextTerm <= maxTerm && member.length < maxLogLength && !member.isUnconfirmed && !peer.isUnconfirmed, func(s *raftState) {
		s.members[index].term, s.members[index].isLeader = nextTerm, true
		s.members[peerIndex].term, s.members[peerIndex].isLeader = nextTerm, false
		s.members[index].appendEntry(false)
	})
	if !member.isLeader || peer.term > member.term {
		return
	}
	var matched int8
	for matched < min(member.length, peer.length) && member.log[matched] == peer.log[matched] {
		matched++
	}
	step(matched < member.length, func(s *raftState) {
		follower := &s.members[peerIndex]
		clear(follower.log[matched:])
		follower.log[matched], follower.length, follower.term, follower.isLeader = member.log[matched], matched+1, member.term, false
	})
	step(matched > member.applied && member.getID(matched).term == member.term, func(s *raftState) { s.members[index].applied++ })
	step(peer.applied < min(matched, member.applied), func(s *raftState) { s.members[peerIndex].applied++ })
	step(matched == member.length, func(s *raftState) { s.members[peerIndex].isUnconfirmed = false })
}

func classifyRaft(state raftState, variant string) (isViolation, hasPassed bool) {
	var answerCount, staleCount int
	for index, member := range state.members {
		if member.isAnswered {
			answerCount++
		}
		if member.isAnswered && !member.isFresh {
			staleCount++
			for peerIndex, peer := range state.members {
				isViolation = isViolation || variant == highestIndexOnly && peerIndex != index && peer.isAsked && peer.awaited.index < member.awaited.index
			}
		}
	}
	return isViolation || staleCount >= 2 || variant == oneMemberSuffices && staleCount == 1, answerCount >= 2
}

func TestQuorumReadsUnderElectionsAndDiskLoss(t *testing.T) {
	initial := raftState{members: [3]raftMember{{term: 1, isLeader: true}, {term: 1}, {term: 1}}}
	model[raftState]{initial, expandRaft, classifyRaft}.checkVariants(t, answersAtOnce, oneMemberSuffices, highestIndexOnly, emptyDiskAnswers)
}
