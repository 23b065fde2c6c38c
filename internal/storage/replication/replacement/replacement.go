// Package replacement decides how a leader replaces a dead voter by a spare node. It does no I/O.
//
// A spare joins as a learner. Once it has caught up, the dead voter is removed, and only then is the spare promoted. So no
// step raises the quorum, and the group never depends on the spare. Each step follows from the stored membership alone, so
// a new leader continues a replacement instead of starting a second one.
package replacement

import "slices"

// Action is a change of membership.
type Action int

// The actions.
const (
	Wait Action = iota
	AddLearner
	Promote
	Remove
)

func (a Action) String() string { return [...]string{"wait", "add", "promote", "remove"}[a] }

// Member is what the leader knows of one member.
type Member struct {
	URL        string
	IsLearner  bool
	IsSpare    bool // It was started as a spare.
	IsDead     bool
	IsCaughtUp bool // It responds, and has what was recently committed.
}

// Decide returns the next step and its subject. spareURL is a running spare that is not a member, or empty.
func Decide(members []Member, spareURL string) (Action, string) {
	find := func(isMatch func(Member) bool) int { return slices.IndexFunc(members, isMatch) }
	deadVoter := find(func(m Member) bool { return m.IsDead && !m.IsLearner })
	deadLearner := find(func(m Member) bool { return m.IsDead && m.IsLearner })
	learner := find(func(m Member) bool { return !m.IsDead && m.IsLearner })
	successor := find(func(m Member) bool { return m.IsLearner && m.IsSpare && m.IsCaughtUp })
	hasSpare := spareURL != "" || find(func(m Member) bool { return m.IsSpare }) >= 0
	// An even number of voters has the quorum of one more, and tolerates no more failures than one fewer.
	isEven := len(slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.IsLearner }))%2 == 0
	switch {
	case !hasSpare || deadVoter < 0 && !isEven:
	case deadLearner >= 0 && (deadVoter >= 0 || learner >= 0): // Otherwise it is the only sign of an unfinished replacement.
		return Remove, members[deadLearner].URL
	case successor >= 0 && isEven:
		return Promote, members[successor].URL
	case deadVoter >= 0 && (successor >= 0 || isEven):
		return Remove, members[deadVoter].URL
	case learner < 0 && spareURL != "" && (deadVoter >= 0 || deadLearner >= 0):
		return AddLearner, spareURL
	}
	return Wait, ""
}
