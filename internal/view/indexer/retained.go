package indexer

import (
	"bytes"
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
}

type retainedState struct {
	snapshot              fillSnapshot
	openTime, lastUseTime time.Time
	// holderCount includes retainedStates.states.
	holderCount int
}

// selectState takes ownership of current, which the member may serve, and returns the earliest equivalent of it
// at or after minOffset. The caller calls release instead of closing the result.
func (r *retainedStates) selectState(current fillSnapshot, minOffset int64, now time.Time) (_ fillSnapshot, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The change feed reports none of these differences.
	r.removeStates(func(state *retainedState) bool {
		earlier := &state.snapshot
		return earlier.position.FeedID != current.position.FeedID || earlier.layout.Version != current.layout.Version || !bytes.Equal(earlier.unconfirmed, current.unconfirmed)
	})
	added := &retainedState{snapshot: current, openTime: now, lastUseTime: now, holderCount: 1}
	defer added.release()
	selected := added
	if index := slices.IndexFunc(r.states, func(state *retainedState) bool { return state.snapshot.position.Offset >= minOffset }); index >= 0 {
		selected = r.states[index]
	}
	if last := len(r.states) - 1; !r.isClosed && (selected == added || now.Sub(r.states[last].openTime) >= viewstate.RetainedStateInterval) &&
		(last < 0 || r.states[last].snapshot.position.Offset < current.position.Offset) {
		added.holderCount++
		r.states = append(r.states, added)
	}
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
