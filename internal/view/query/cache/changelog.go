package cache

import (
	"slices"
	"sort"
	"sync/atomic"

	"mumble.social/mumble/internal/view/viewstate"
)

// sourceIndexSlotCount is above the number of commits that arrive at the peak rate during a slow read.
const sourceIndexSlotCount = 1 << 15

// changeLog is one batch in a forward-linked list of the batches of all feeds, which the garbage collector
// trims to the oldest read in progress. A batch is appended before any reader can see a part of it.
type changeLog struct {
	changes     []viewstate.Change
	links       []changeLink // Parallel to changes. One is valid once sourceIndex leads to it.
	batchNumber uint64
	// earlierCount is the number of changes in earlier batches. Changes are numbered from 1.
	earlierCount uint64
	next         atomic.Pointer[changeLog]
}

// sourceIndex has, by the hash of a source, the number of the latest change, or 0. All reads share it, because
// one of their own would make slow reads slower. See journal/slow-reads-index-all-commits.md.
type sourceIndex [sourceIndexSlotCount]atomic.Uint64

func (x *sourceIndex) getSlot(source Key) *atomic.Uint64 { return &x[source.high%sourceIndexSlotCount] }

// changeLink chains the changes of one slot of sourceIndex. A pointer would keep them from being collected.
type changeLink struct {
	source         Key
	previousNumber uint64
}

// logBatch requires writeMu.
func (g *generation) logBatch(changes []viewstate.Change, batchNumber uint64) {
	if len(changes) == 0 {
		return
	}
	latest := g.latestChanges.Load()
	node := &changeLog{
		changes: changes, links: make([]changeLink, len(changes)), batchNumber: batchNumber,
		earlierCount: latest.earlierCount + uint64(len(latest.changes)),
	}
	g.latestChanges.Swap(node).next.Store(node)
	for index := range changes {
		source := HashDID(changes[index].Account.DID)
		slot := g.sourceIndex.getSlot(source)
		node.links[index] = changeLink{source, slot.Load()}
		slot.Store(node.earlierCount + uint64(index) + 1)
	}
}

// listChanges returns, in order, every change of source that the cache has applied during the read, and possibly
// some just before and after those.
func (l *lateItems) listChanges(source Key) (changes []loggedChange) {
	for number := l.startGeneration.sourceIndex.getSlot(source).Load(); number > l.firstBatch.earlierCount; {
		batches := l.listBatches()
		batch := batches[sort.Search(len(batches), func(index int) bool { return batches[index].earlierCount >= number })-1]
		index := number - batch.earlierCount - 1
		if batch.links[index].source == source {
			changes = append(changes, loggedChange{&batch.changes[index], batch.batchNumber})
		}
		number = batch.links[index].previousNumber
	}
	slices.Reverse(changes)
	return changes
}

// listBatches returns the batches from firstBatch on.
func (l *lateItems) listBatches() []*changeLog {
	if len(l.batches) == 0 {
		l.batches = append(l.batches, l.firstBatch)
	}
	for batch := l.batches[len(l.batches)-1].next.Load(); batch != nil; batch = batch.next.Load() {
		l.batches = append(l.batches, batch)
	}
	return l.batches
}
