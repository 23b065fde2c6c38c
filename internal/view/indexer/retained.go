package indexer

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// A retained state is closed once no fill has used it for retainedIdleTimeout. maxRetainedAge exceeds
	// the duration of a read, and bounds how long an erasure waits.
	retainedIdleTimeout = time.Second
	maxRetainedAge      = 15 * time.Second
)

// retainedStates keeps some of the snapshots of recent fills, for viewstate.WithEarliestState. It is safe for concurrent use.
type retainedStates struct {
	mu       sync.Mutex
	states   []*retainedState // Oldest first.
	isClosed bool
	// checkTime is when the states were last compared with the current one.
	checkTime time.Time
}

type retainedState struct {
	snapshot              fillSnapshot
	openTime, lastUseTime time.Time
	// holderCount includes retainedStates.states.
	holderCount int
}

// findState is selectState without the current state. It returns a nil release unless that was seen just now.
func (r *retainedStates) findState(minPosition viewstate.FeedPosition, now time.Time) (_ fillSnapshot, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if found := r.findEarliest(minPosition); found != nil && now.Sub(r.checkTime) < viewstate.RetainedStateInterval {
		return r.holdState(found, now)
	}
	return fillSnapshot{}, nil
}

// findEarliest requires mu.
func (r *retainedStates) findEarliest(minPosition viewstate.FeedPosition) *retainedState {
	for _, state := range r.states {
		if position := state.snapshot.position; position.FeedID == minPosition.FeedID && position.Offset >= minPosition.Offset {
			return state
		}
	}
	return nil
}

// selectState takes ownership of current, which the member may serve, and returns the earliest equivalent of it
// at or after minPosition. The caller calls release instead of closing the result.
func (r *retainedStates) selectState(current fillSnapshot, minPosition viewstate.FeedPosition, now time.Time) (_ fillSnapshot, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The change feed reports none of these differences.
	r.removeStates(func(state *retainedState) bool {
		earlier := &state.snapshot
		return earlier.position.FeedID != current.position.FeedID || earlier.layout.Version != current.layout.Version || !bytes.Equal(earlier.unconfirmed, current.unconfirmed)
	})
	added := &retainedState{snapshot: current, openTime: now, lastUseTime: now, holderCount: 1}
	defer added.release()
	if last := len(r.states) - 1; !r.isClosed && (last < 0 || r.states[last].snapshot.position.Offset < current.position.Offset) {
		added.holderCount++
		r.states = append(r.states, added)
	}
	r.checkTime = now
	return r.holdState(cmp.Or(r.findEarliest(minPosition), added), now)
}

// holdState requires mu.
func (r *retainedStates) holdState(selected *retainedState, now time.Time) (_ fillSnapshot, release func()) {
	selected.holderCount, selected.lastUseTime = selected.holderCount+1, now
	return selected.snapshot, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		selected.release()
	}
}

// release requires retainedStates.mu.
func (s *retainedState) release() {
	if s.holderCount--; s.holderCount == 0 {
		_ = s.snapshot.Close() // Closing a snapshot writes nothing.
	}
}

// removeStates requires mu.
func (r *retainedStates) removeStates(isRemoved func(*retainedState) bool) {
	r.states = slices.DeleteFunc(r.states, func(state *retainedState) bool {
		if !isRemoved(state) {
			return false
		}
		state.release()
		return true
	})
}

func (r *retainedStates) expireStates(now time.Time, isClosing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isClosed = isClosing
	r.removeStates(func(state *retainedState) bool {
		return isClosing || now.Sub(state.lastUseTime) > retainedIdleTimeout || now.Sub(state.openTime) > maxRetainedAge
	})
}

// run expires states until ctx is canceled, and then retains none.
func (r *retainedStates) run(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case <-time.After(retainedIdleTimeout):
		case <-ctx.Done():
		}
		r.expireStates(time.Now(), false)
	}
	r.expireStates(time.Now(), true)
	return nil
}
