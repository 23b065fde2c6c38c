package cache

import "slices"

// A list that gains an item during every fill would never be read: each assembly would miss the cells
// of the newest item. A read therefore omits late items, those that arrived after it began.
//
// That is the state of the item's repository before the change. If the response shows that repository
// anywhere else, at its new revision, it is assembled again with the item. See journal/hot-objects.md.

// minItemsBeforeLate exempts a list that fits in a page, whose length a client can compare with its count.
const minItemsBeforeLate = 50

// lateItems is the state of one read. Sources are identified by HashDID.
type lateItems struct {
	// startBatchCount is the batchCount of startGeneration at the read's first assembly in it.
	startGeneration *generation
	startBatchCount uint64
	isRepeated      bool
	requiredSources []Key
	// omittedSources and usedSources are those of the current assembly.
	omittedSources, usedSources []Key
}

// beginAssembly must be called under the read lock.
func (l *lateItems) beginAssembly(current *generation) {
	l.omittedSources, l.usedSources = l.omittedSources[:0], l.usedSources[:0]
	if l.isRepeated = l.startGeneration == current; !l.isRepeated {
		l.startGeneration, l.startBatchCount, l.requiredSources = current, current.batchCount.Load(), l.requiredSources[:0]
	}
}

// requireUsedSources returns true if the assembly has omitted an item of a source that it also used.
func (l *lateItems) requireUsedSources() (hasConflict bool) {
	for _, source := range l.omittedSources {
		if slices.Contains(l.usedSources, source) && !slices.Contains(l.requiredSources, source) {
			l.requiredSources, hasConflict = append(l.requiredSources, source), true
		}
	}
	return hasConflict
}

// OmitIfLate returns true if the caller should treat item as absent, because it arrived after the read began.
func (r *Reader) OmitIfLate(item *Item) bool {
	if item.batchNumber <= r.late.startBatchCount {
		return false
	}
	source := HashDID(item.Source())
	if slices.Contains(r.late.requiredSources, source) {
		return false
	}
	r.late.omittedSources = append(r.late.omittedSources, source)
	return true
}
