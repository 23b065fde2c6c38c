// Package replacement decides how a leader replaces a dead voter by a spare node. It does no I/O.
//
// A spare joins as a learner, becomes a voter once it has caught up, and only then is the dead voter removed. Each step
// follows from the stored membership alone, so a new leader continues a replacement instead of starting a second one.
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
	dead := find(func(m Member) bool { return m.IsDead && !m.IsLearner })
	if dead < 0 || spareURL == "" && find(func(m Member) bool { return m.IsSpare }) < 0 {
		return Wait, ""
	}
	// An even number of voters tolerates no more failures than one fewer, and arises from a promotion.
	if voters := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.IsLearner }); len(voters)%2 == 0 {
		return Remove, members[dead].URL
	}
	learner := find(func(m Member) bool { return m.IsLearner })
	switch {
	case learner < 0 && spareURL != "":
		return AddLearner, spareURL
	case learner >= 0 && members[learner].IsDead:
		return Remove, members[learner].URL
	case learner >= 0 && members[learner].IsSpare && members[learner].IsCaughtUp:
		return Promote, members[learner].URL
	}
	return Wait, ""
}
