package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mumble.social/mumble/internal/view/viewstate"
)

// provisionalLifetime is how long the snapshots accept a cell that records the lack of an answer.
const provisionalLifetime = clockTime(125 * time.Millisecond)

// absenceLifetime is the same for the absence of an account that may become unconfirmed, once the set of unconfirmed
// accounts differs from the one that its partitions have answered with.
const absenceLifetime = clockTime(time.Second)

// publishFlights inserts the cells of flights that have all their results, unless they have failed or proved large. Every
// feed has already reached the position of its fill.
func (x *instance) publishFlights(flights []*flight) {
	for _, loaded := range flights {
		x.finishLoad(loaded)
	}
	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	for _, loaded := range flights {
		if loaded.err == nil && !loaded.isLarge {
			first, end := loaded.getPartitionRange(len(x.feeds))
			for _, feed := range x.feeds[first:end] {
				feed.limitValidity(loaded)
			}
			if loaded.err == nil {
				x.publishCell(loaded)
				x.reclaimMemory()
			}
		}
		loaded.start.fillCount.Add(-1)
		loaded.start = nil
	}
}

// finishLoad does the work on a cell that needs no lock.
func (x *instance) finishLoad(loaded *flight) {
	switch value := loaded.cell.(type) {
	case *edgeSet:
		// Followers can be looked up one by one instead, so they never fill the queue.
		canQueue := loaded.omissionCause == nil && len(x.filler.largeQueue) < maxLargeFlights/2
		loaded.isLarge = value.getNextPath() != "" || value.mayFitWhenRepeated() && canQueue
	case *handleCell:
		if len(value.owners) > 1 {
			x.cache.config.OnHandleVerified(value.handle)
		}
	}
	if value, hasWork := loaded.cell.(finishedCell); hasWork && loaded.err == nil && !loaded.isLarge {
		value.finishLoad(x.accounts)
	}
}

// limitValidity keeps a cell from the versions whose changes the feed may not have reported. It requires writeMu.
func (f *feed) limitValidity(loaded *flight) {
	pins, answered := f.instance.store.pins, loaded.findShare(f.index)
	if answered.answer == nil {
		return
	}
	if loaded.minVersion = max(loaded.minVersion, f.applied.startVersion); answered.before.startVersion != f.applied.startVersion {
		loaded.err = errSuperseded
	}
	queries := loaded.selectQueries(f.index)
	for index := range queries {
		query := &queries[index]
		if loaded.err != nil || query.Kind <= viewstate.QueryRecord || answered.failedQueries&(1<<index) != 0 {
			continue
		}
		offset := &f.indexOffsets[query.Index]
		if query.Kind == viewstate.QueryCounts {
			offset = &f.indexOffsets[viewstate.MaxIndexes]
		}
		*offset = min(cmp.Or(*offset, math.MaxInt64), answered.lastOffset+1)
		first := slices.IndexFunc(pins, func(pin *snapshot) bool {
			return pin.version >= loaded.minVersion && pin.feeds[f.index].position.Offset+1 >= *offset
		})
		loaded.minVersion = pins[first].version
	}
}

// publishCell requires writeMu.
func (x *instance) publishCell(loaded *flight) {
	value := loaded.cell
	latest, previous, valid := x.latest.Load(), x.store.findHeader(loaded.key), x.computeValidity(loaded)
	isCached := previous != nil && !latest.hasDiscarded(&previous.validity)
	if isTail := !loaded.after.IsZero(); isTail && !isCached || !isTail && isCached && previous.expiry == 0 && !isOverflowedFollowList(previous.getCell(latest.version)) {
		return
	} else if isTail {
		valid.firstVersion = x.store.pins.findFirstFrom(max(valid.firstVersion, previous.firstVersion))
	}
	for _, logged := range x.store.log.listEvents(loaded.key, 0) {
		if state := loaded.findAnswer(logged); state != nil && logged.version <= valid.firstVersion && logged.change.Offset > state.firstOffset {
			value.applyEvent(logged.event)
		}
	}
	if !loaded.after.IsZero() {
		list := previous.getCell(valid.firstVersion).clone().(*List)
		list.addTail(value.(*List).head)
		value = list
	}
	if cause := loaded.omissionCause; cause != nil {
		x.omissionCause.Store(&cause)
	}
	references := uint32(allReferences)
	if x.lastExpiry = max(x.lastExpiry, valid.expiry); loaded.isPreload {
		references = 0
	}
	// No watcher waits for this expiry. Like a partial cell, the absence is kept while a feed is down.
	if handle, isHandle := value.(*handleCell); loaded.mayBecomeUnconfirmed && valid.expiry == 0 && (!isHandle || len(handle.owners) == 0) {
		valid.expiry, valid.isPartial, valid.unconfirmedDigest = readClock()+absenceLifetime, true, loaded.unconfirmedDigest
	}
	x.store.putCell(loaded.key, value, valid, references, previous)
}

// findAnswer returns nil unless the partition of logged has answered, from the uninterrupted feed that logged belongs to.
func (f *flight) findAnswer(logged *loggedEvent) *answer {
	if found := f.findShare(logged.partition); found != nil && found.answer != nil && logged.version >= found.before.startVersion {
		return found.answer
	}
	return nil
}

// computeValidity sets firstVersion to the oldest pinned version that has every change that the responses include.
func (x *instance) computeValidity(loaded *flight) validity {
	latest := x.latest.Load()
	valid := validity{firstVersion: loaded.minVersion, loadedVersion: latest.version, partition: allPartitions, isPartial: loaded.omissionCause != nil && !loaded.isUnconfirmed}
	if first, end := loaded.getPartitionRange(len(x.feeds)); end-first == 1 {
		valid.partition = int16(first)
	} else { // Also one that has not answered.
		valid.firstVersion = max(valid.firstVersion, latest.latestStart)
	}
	for _, logged := range x.store.log.listEvents(loaded.key, x.store.pins.getOldest()) {
		if state := loaded.findAnswer(logged); state != nil && logged.change.Offset <= state.lastOffset {
			valid.firstVersion = max(valid.firstVersion, logged.version)
		}
	}
	valid.firstVersion = x.store.pins.findFirstFrom(valid.firstVersion)
	if loaded.isUnconfirmed || loaded.omissionCause != nil {
		valid.expiry = readClock() + provisionalLifetime
	}
	return valid
}
