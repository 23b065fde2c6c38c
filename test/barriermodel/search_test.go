// Package barriermodel searches every state of small models of the identity barrier. In each, one identity change is
// acknowledged, and a violation is an input that is first issued afterwards and passes without that change.
package barriermodel

import "testing"

const correct = "correct"

// model is a state machine. expand calls visit for each successor of state.
type model[S comparable] struct {
	initial S
	expand  func(state S, variant string, visit func(S))
	// classify reports whether a barrier that started after the acknowledgement has passed without, or with, the change.
	classify func(state S, variant string) (isViolation, hasPassed bool)
}

// checkVariants requires that the correct variant passes barriers and has no violation, and that each broken one has one.
func (m model[S]) checkVariants(t *testing.T, brokenVariants ...string) {
	for _, variant := range append(brokenVariants, correct) {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			queue, seen := []S{m.initial}, map[S]bool{m.initial: true}
			var hasViolation, hasPassed bool
			for ; len(queue) > 0 && !hasViolation; queue = queue[1:] {
				isViolation, isPassed := m.classify(queue[0], variant)
				hasViolation, hasPassed = isViolation, hasPassed || isPassed
				m.expand(queue[0], variant, func(next S) {
					if !seen[next] {
						seen[next], queue = true, append(queue, next)
					}
				})
			}
			t.Logf("%d states", len(seen))
			if hasViolation != (variant != correct) || variant == correct && !hasPassed {
				t.Errorf("violation found = %t, barrier passed = %t", hasViolation, hasPassed)
			}
		})
	}
}

// newStepper returns a function that visits the result of change, applied to a copy of state, if isEnabled.
func newStepper[S any](state S, visit func(S)) func(isEnabled bool, change func(*S)) {
	return func(isEnabled bool, change func(*S)) {
		if isEnabled {
			next := state
			change(&next)
			visit(next)
		}
	}
}
