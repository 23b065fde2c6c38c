package barriermodel

import (
	"math/bits"
	"testing"
)

const ignoresElectorate = "votes count whatever their membership"

// Member 0 leads. Its log adds member 3, removes member 2, and then changes the identity.
// votersAfter[n] is the set of voters after n entries.
var votersAfter = [...]uint8{0b0111, 0b1111, 0b1011, 0b1011}

const changeIndex = 3

type membershipState struct {
	length, applied, awaited [4]int8
	isAsked                  [4]bool
	answered                 [4]int8 // One more than the index that the member had applied, or 0.
}

func isMajority(members, voters uint8) bool {
	return bits.OnesCount8(members&voters) > bits.OnesCount8(voters)/2
}

func expandMembership(state membershipState, _ string, visit func(membershipState)) {
	step, committed := newStepper(state, visit), state.applied[0]
	var holders uint8
	for member, length := range state.length {
		if length > committed {
			holders |= 1 << member
		}
		step(length <= committed && length < changeIndex, func(s *membershipState) { s.length[member]++ })
		step(state.applied[member] < min(length, committed), func(s *membershipState) { s.applied[member]++ })
		step(committed == changeIndex && !state.isAsked[member], func(s *membershipState) { s.isAsked[member], s.awaited[member] = true, length })
		step(state.isAsked[member] && state.answered[member] == 0 && state.applied[member] >= state.awaited[member], func(s *membershipState) {
			s.answered[member] = state.applied[member] + 1
		})
	}
	step(holders&1 != 0 && isMajority(holders, votersAfter[committed]), func(s *membershipState) { s.applied[0]++ })
}

func classifyMembership(state membershipState, variant string) (isViolation, hasPassed bool) {
	for _, voters := range votersAfter {
		var counted, stale uint8
		for member, answered := range state.answered {
			if answered > 0 && (votersAfter[answered-1] == voters || variant == ignoresElectorate) {
				if counted |= 1 << member; answered-1 < changeIndex {
					stale |= 1 << member
				}
			}
		}
		isViolation, hasPassed = isViolation || isMajority(stale, voters), hasPassed || isMajority(counted, voters)
	}
	return isViolation, hasPassed
}

func TestQuorumReadsUnderReplacementOfAMember(t *testing.T) {
	model[membershipState]{membershipState{}, expandMembership, classifyMembership}.checkVariants(t, ignoresElectorate)
}
