package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// maxUnconfirmedRounds pipelines read barriers, so that a new reader rarely waits for another's round trip.
	maxUnconfirmedRounds = 4
	// maxRounds bounds the confirmed rounds of a member that is behind.
	maxRounds = 256
)

// readRound is one ReadIndex request, shared by all barriers that began before it was first sent.
type readRound struct {
	id        uint64
	startedAt time.Time
	sentAt    time.Time     // Zero if the request must be sent.
	index     uint64        // The leader's commit index; zero until a majority has confirmed it.
	done      chan struct{} // Closed when index is applied.
}

// readQueue holds the rounds in progress. Group.mutex protects it.
type readQueue struct {
	next        *readRound // Not yet sent, so new barriers may join it.
	rounds      []*readRound
	lastID      uint64
	startedAt   time.Time // Start of the newest round.
	confirmedAt time.Time // This member has applied everything that was committed before this time.
	// stalled is closed while isStalled is true.
	stalled   chan struct{}
	isStalled bool
}

// setStalled fails the waiting barriers, and all later ones until a call with false.
func (q *readQueue) setStalled(isStalled bool) {
	if isStalled == q.isStalled {
		return
	}
	if q.isStalled = isStalled; isStalled {
		close(q.stalled)
	} else {
		q.stalled = make(chan struct{})
	}
}

func (q *readQueue) joinNextRound() *readRound {
	if q.next == nil {
		q.lastID++
		q.next = &readRound{id: q.lastID, done: make(chan struct{})}
	}
	return q.next
}

// recordIndexes also confirms the unconfirmed earlier rounds, whose requests were lost: a later index is valid for them.
func (q *readQueue) recordIndexes(states []raft.ReadState) {
	for _, state := range states {
		id := binary.BigEndian.Uint64(state.RequestCtx)
		position := slices.IndexFunc(q.rounds, func(round *readRound) bool { return round.id == id })
		for _, round := range q.rounds[:position+1] {
			if round.index == 0 {
				round.index = state.Index
			}
		}
	}
}

func (q *readQueue) retryAll() {
	for _, round := range q.rounds {
		round.sentAt = time.Time{}
	}
}

// completeRounds releases the barriers whose index is applied, and reports whether a request is waiting to be sent.
func (q *readQueue) completeRounds(appliedIndex uint64) bool {
	for len(q.rounds) > 0 && q.rounds[0].index != 0 && q.rounds[0].index <= appliedIndex {
		q.confirmedAt = q.rounds[0].startedAt
		close(q.rounds[0].done)
		q.rounds = slices.Delete(q.rounds, 0, 1)
	}
	return q.canStartRound() || q.findUnsentRound() != nil
}

func (q *readQueue) canStartRound() bool {
	oldest := len(q.rounds) - maxUnconfirmedRounds
	return q.next != nil && len(q.rounds) < maxRounds && (oldest < 0 || q.rounds[oldest].index != 0)
}

// findUnsentRound considers only the newest round, because its confirmation covers the others.
func (q *readQueue) findUnsentRound() *readRound {
	if len(q.rounds) == 0 {
		return nil
	}
	if newest := q.rounds[len(q.rounds)-1]; newest.index == 0 && newest.sentAt.IsZero() {
		return newest
	}
	return nil
}

// submitReads requires mutex.
func (g *Group) submitReads() {
	q := &g.reads
	if q.canStartRound() {
		q.startedAt = time.Now()
		q.next.startedAt = q.startedAt
		q.rounds, q.next = append(q.rounds, q.next), nil
	}
	if round := q.findUnsentRound(); round != nil {
		round.sentAt = time.Now()
		g.countReadRound()
		if g.canConfirmReads() {
			g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, round.id))
		}
	}
}

// canConfirmReads requires mutex. Raft answers for a sole voter at once, even before it has committed in its term.
func (g *Group) canConfirmReads() bool {
	return g.leadership != nil || !g.isSoleVoter()
}

// maintainReads resends a request that may have been lost, and starts the periodic probe. It requires mutex.
func (g *Group) maintainReads() {
	q := &g.reads
	if count := len(q.rounds); count > 0 && time.Since(q.rounds[count-1].sentAt) > g.config.ElectionTimeout/2 {
		q.retryAll()
	}
	if g.countMembers() > 1 && time.Since(q.startedAt) > g.getProbeInterval() {
		q.joinNextRound()
	}
}

// ReadBarrier returns once this member has applied every command that was committed before the call, which makes a
// following read of its state linearizable. Concurrent calls share one round trip, and a group of one needs none.
// It waits through an election, and returns ErrNoLeader after a few seconds without one.
func (g *Group) ReadBarrier(ctx context.Context) error {
	if err := g.waitForPauseCheck(ctx); err != nil || g.isSoleLeader.Load() {
		return err
	}
	ctx, cancel := g.withLeaderTimeout(ctx)
	defer cancel()
	var round *readRound
	var stalled <-chan struct{}
	err := g.waitUntil(ctx, func() bool {
		if !g.isSoleVoter() {
			round, stalled = g.reads.joinNextRound(), g.reads.stalled
		}
		return round != nil || g.leadership != nil
	})
	if round == nil {
		return err
	}
	g.driverSignal.Notify()
	select {
	case <-round.done:
		return nil
	case <-stalled:
		return stalledError{}
	case <-g.lifetime.Done():
		return ErrNoLeader
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ErrRegistering is the result of Ready for a new service whose registration has neither finished nor failed.
var ErrRegistering = errors.New("this new service is registering in its archive")

// Ready returns nil while this member has a leader and is at most a few seconds behind it, and otherwise the reason.
// It stays nil through a handover of leadership. Requests should call ReadBarrier, which waits, instead of Ready.
func (g *Group) Ready() error {
	if g.archiver.service.Load().IsNew && g.lifetime.Err() == nil && g.Continuity() == StateCurrent {
		if failure := g.archiver.progress.GetFailure(); failure != nil {
			return fmt.Errorf("%v: %w", ErrRegistering, failure)
		}
		return ErrRegistering
	}
	if g.isSoleLeader.Load() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.lifetime.Err() != nil:
		return context.Cause(g.lifetime)
	case g.raft == nil:
		return g.startupErr
	case g.voteFloor != entryID{}:
		return fmt.Errorf("this member is catching up, and has log index %d of %d", g.lastID.Index, g.voteFloor.Index)
	case g.reads.isStalled:
		return errors.New("this member's disk is stalled")
	case g.isRemoved():
		return errors.New("this member has been removed from its group")
	case g.status.Lead == raft.None && time.Since(g.statusAt) > g.config.ElectionTimeout/2:
		return errors.New("the group has no leader that this member can reach")
	case min(time.Since(g.reads.confirmedAt), time.Since(g.quiescence.heardAt)) > 2*g.getProbeInterval()+3*g.config.ElectionTimeout:
		return fmt.Errorf("this member is catching up, and has applied log index %d", g.applied.Index)
	}
	return nil
}
