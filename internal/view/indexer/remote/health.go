package remote

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// latencySampleCount is the number of calls over which a mean decays.
	latencySampleCount = 16
	// minRankedLatency keeps the differences between members that are all fast from concentrating the load.
	minRankedLatency = 2 * time.Millisecond
	// leaderLatencyFactor moves fills and feeds away from the leader, which also verifies commits.
	leaderLatencyFactor = 2
)

// movingMean is an exponentially weighted mean of durations.
type movingMean struct{ nanoseconds atomic.Int64 }

func (m *movingMean) add(sample time.Duration) {
	m.nanoseconds.Add((int64(sample) - m.nanoseconds.Load()) / latencySampleCount)
}

func (m *movingMean) get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// The conditions of a member, in the order in which members are tried. During an election no member
// is ready, but those that answer must still precede the one that vanished.
const (
	conditionReady int32 = iota
	conditionNotReady
	conditionSlow // Another member answered a call that this one had received first.
	conditionFailed
)

// health is what a Discovery knows about one member, shared with the Partition that uses it.
type health struct {
	// condition is raised by calls, and set by each probe and each answer.
	condition atomic.Int32
	isLeader  atomic.Bool
	latency   movingMean
}

func (h *health) setCondition(condition int32) { h.condition.Store(condition) }

func (h *health) raiseCondition(condition int32) {
	if h.condition.Load() < condition {
		h.setCondition(condition)
	}
}

func (h *health) recordFailure(err error) {
	if errors.Is(err, viewstate.ErrUnavailable) {
		h.setCondition(conditionNotReady)
	} else {
		h.setCondition(conditionFailed)
	}
}

// recordDescription takes the result of a probe.
func (h *health) recordDescription(description Description, err error) {
	h.isLeader.Store(description.IsLeader)
	switch {
	case err != nil:
		h.setCondition(conditionFailed)
	case description.NotReady != "":
		h.setCondition(conditionNotReady)
	default:
		h.setCondition(conditionReady)
	}
}

type groupMember struct {
	Member
	*health
}

// observeAttempt records the duration of one member's part in a fill. That of an attempt that failed
// or was overtaken is only a lower bound.
func (p *Partition) observeAttempt(member groupMember, duration time.Duration, err error) {
	if err == nil {
		p.latency.add(duration)
	}
	if err == nil || duration > member.latency.get() {
		member.latency.add(duration)
	}
}

// rankMembers returns the members in the order in which to try them. Among those in one condition,
// each comes first with a probability that is inversely proportional to its recent latency.
func (p *Partition) rankMembers(prefersLeader bool) []groupMember {
	type rankedMember struct {
		groupMember
		condition int32
		score     float64
	}
	var ranked []rankedMember
	for _, member := range *p.members.Load() {
		score := rand.ExpFloat64() * float64(max(member.latency.get(), minRankedLatency))
		if isLeader := member.isLeader.Load(); isLeader && prefersLeader {
			score = -1
		} else if isLeader {
			score *= leaderLatencyFactor
		}
		ranked = append(ranked, rankedMember{member, member.condition.Load(), score})
	}
	slices.SortFunc(ranked, func(a, b rankedMember) int {
		return cmp.Or(cmp.Compare(a.condition, b.condition), cmp.Compare(a.score, b.score))
	})
	members := make([]groupMember, len(ranked))
	for index := range ranked {
		members[index] = ranked[index].groupMember
	}
	return members
}
