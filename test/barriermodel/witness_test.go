package barriermodel

import "testing"

const (
	majorityWitnesses   = "a majority of the witnesses suffices"
	restartAnswers      = "a restarted witness answers without a linearizable read"
	removesUnreachable  = "a witness is removed while it may be running"
	disablesImmediately = "changes stop waiting before every witness has stopped answering alone"
)

type witness struct {
	hasChange, knowsDisabled          bool
	isStopped, isRestarted, isRemoved bool
}

type witnessState struct {
	witnesses                                            [3]witness
	isCommitted, isAcknowledged, isDisabling, isDisabled bool
}

func expandWitnesses(state witnessState, variant string, visit func(witnessState)) {
	step := newStepper(state, visit)
	var lackingCount, unawareCount int
	for index, member := range state.witnesses {
		if !member.isRemoved && !member.hasChange {
			lackingCount++
		}
		if !member.isRemoved && !member.knowsDisabled {
			unawareCount++
		}
		step(!member.isStopped && !member.isRemoved, func(s *witnessState) {
			s.witnesses[index] = witness{hasChange: state.isCommitted, knowsDisabled: state.isDisabling}
		})
		step(true, func(s *witnessState) { s.witnesses[index].isStopped = true })
		step(member.isStopped, func(s *witnessState) { s.witnesses[index] = witness{isRestarted: true, isRemoved: member.isRemoved} })
		step(member.isStopped || variant == removesUnreachable, func(s *witnessState) { s.witnesses[index].isRemoved = true })
	}
	step(true, func(s *witnessState) { s.isCommitted = true })
	step(true, func(s *witnessState) { s.isDisabling = true })
	step(state.isDisabling && (unawareCount == 0 || variant == disablesImmediately), func(s *witnessState) { s.isDisabled = true })
	step(state.isCommitted && (lackingCount == 0 || state.isDisabled || variant == majorityWitnesses && lackingCount == 1), func(s *witnessState) {
		s.isAcknowledged = true
	})
}

func classifyWitnesses(state witnessState, variant string) (isViolation, hasPassed bool) {
	for _, member := range state.witnesses {
		if state.isAcknowledged && !member.isStopped && !member.knowsDisabled && (!member.isRestarted || variant == restartAnswers) {
			isViolation, hasPassed = isViolation || !member.hasChange, true
		}
	}
	return isViolation, hasPassed
}

func TestLocalWitnesses(t *testing.T) {
	model[witnessState]{witnessState{}, expandWitnesses, classifyWitnesses}.checkVariants(t, majorityWitnesses, restartAnswers, removesUnreachable, disablesImmediately)
}
