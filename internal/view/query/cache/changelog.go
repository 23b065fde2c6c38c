package cache

import (
	"sync/atomic"

	"mumble.social/mumble/internal/view/viewstate"
)

// changeLog is one batch in a forward-linked list of the batches of all feeds, which the garbage collector
// trims to the oldest read in progress. A batch is appended before any reader can see a part of it.
type changeLog struct {
	changes     []viewstate.Change
	batchNumber uint64
	next        atomic.Pointer[changeLog]
}

// logBatch requires writeMu.
func (g *generation) logBatch(changes []viewstate.Change, batchNumber uint64) {
	if len(changes) > 0 {
		node := &changeLog{changes: changes, batchNumber: batchNumber}
		g.latestChanges.Swap(node).next.Store(node)
	}
}
