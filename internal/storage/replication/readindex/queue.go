// Package readindex batches a member's read barriers into rounds of Raft's ReadIndex protocol. It does no I/O.
package readindex

import (
	"encoding/binary"
	"math/rand/v2"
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

// round is one ReadIndex request, shared by all barriers that began before it was first sent.
type round struct {
	id        uint64
	startedAt time.Time
	sentAt    time.Time     // Zero if the request must be sent.
	index     uint64        // The leader's commit index; zero until a majority has confirmed it.
	done      chan struct{} // Closed when index is applied.
}

// Queue holds the rounds in progress. It is not safe for concurrent use.
type Queue struct {
	next        *round // Not yet sent, so new barriers may join it.
	rounds      []*round
	lastID      uint64
	startedAt   time.Time
	confirmedAt time.Time
	// stalled is closed while isStalled is true.
	stalled   chan struct{}
	isStalled bool
}

// NewQueue returns a queue whose first ID is random, so that no response to an earlier process matches a request of this one.
func NewQueue() Queue {
	return Queue{lastID: rand.Uint64() >> 1, stalled: make(chan struct{})}
}

// IsStalled returns the last argument of SetStalled.
func (q *Queue) IsStalled() bool { return q.isStalled }

// SetStalled fails the waiting barriers, and all later ones until a call with false.
func (q *Queue) SetStalled(isStalled bool) {
	if isStalled == q.isStalled {
		return
	}
	if q.isStalled = isStalled; isStalled {
		close(q.stalled)
	} else {
		q.stalled = make(chan struct{})
	}
}

// JoinNextRound adds a barrier. done is closed once it has passed, and stalled if it has failed.
func (q *Queue) JoinNextRound() (done, stalled <-chan struct{}) {
	if q.next == nil {
		q.lastID++
		q.next = &round{id: q.lastID, done: make(chan struct{})}
	}
	return q.next.done, q.stalled
}

// RecordIndexes also confirms the unconfirmed earlier rounds, whose requests were lost: a later index is valid for them.
func (q *Queue) RecordIndexes(states []raft.ReadState) {
	for _, state := range states {
		id := binary.BigEndian.Uint64(state.RequestCtx)
		position := slices.IndexFunc(q.rounds, func(pending *round) bool { return pending.id == id })
		for _, pending := range q.rounds[:position+1] {
			if pending.index == 0 {
				pending.index = state.Index
			}
		}
	}
}

// TakeRequest starts the next round if it can, and returns the context of the ReadIndex request that is due, or nil.
func (q *Queue) TakeRequest() []byte {
	if q.canStartRound() {
		q.startedAt = time.Now()
		q.next.startedAt = q.startedAt
		q.rounds, q.next = append(q.rounds, q.next), nil
	}
	unsent := q.findUnsentRound()
	if unsent == nil {
		return nil
	}
	unsent.sentAt = time.Now()
	return binary.BigEndian.AppendUint64(nil, unsent.id)
}

// RetryIfUnanswered calls RetryAll if the newest round was sent more than timeout ago.
func (q *Queue) RetryIfUnanswered(timeout time.Duration) {
	if count := len(q.rounds); count > 0 && time.Since(q.rounds[count-1].sentAt) > timeout {
		q.RetryAll()
	}
}

// RetryAll makes the requests of all rounds due again.
func (q *Queue) RetryAll() {
	for _, pending := range q.rounds {
		pending.sentAt = time.Time{}
	}
}

// CompleteRounds releases the barriers whose index is applied, and reports whether a request is waiting to be sent.
func (q *Queue) CompleteRounds(appliedIndex uint64) bool {
	for len(q.rounds) > 0 && q.rounds[0].index != 0 && q.rounds[0].index <= appliedIndex {
		q.confirmedAt = q.rounds[0].startedAt
		close(q.rounds[0].done)
		q.rounds = slices.Delete(q.rounds, 0, 1)
	}
	return q.canStartRound() || q.findUnsentRound() != nil
}

func (q *Queue) canStartRound() bool {
	oldest := len(q.rounds) - maxUnconfirmedRounds
	return q.next != nil && len(q.rounds) < maxRounds && (oldest < 0 || q.rounds[oldest].index != 0)
}

// findUnsentRound considers only the newest round, because its confirmation covers the others.
func (q *Queue) findUnsentRound() *round {
	if len(q.rounds) == 0 {
		return nil
	}
	if newest := q.rounds[len(q.rounds)-1]; newest.index == 0 && newest.sentAt.IsZero() {
		return newest
	}
	return nil
}

// HasRounds reports whether a round has started and is not complete.
func (q *Queue) HasRounds() bool { return len(q.rounds) > 0 }

// GetOldestRoundAge returns zero unless HasRounds.
func (q *Queue) GetOldestRoundAge() time.Duration {
	if !q.HasRounds() {
		return 0
	}
	return time.Since(q.rounds[0].startedAt)
}

// GetLastStartTime returns the start of the newest round, complete or not.
func (q *Queue) GetLastStartTime() time.Time { return q.startedAt }

// GetConfirmedTime returns a time before which this member has applied every commit. It is zero until a round is complete.
func (q *Queue) GetConfirmedTime() time.Time { return q.confirmedAt }
