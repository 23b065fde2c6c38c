package cache

import (
	"time"

	"mumble.social/mumble/internal/view/viewstate"
)

// maxSlotsPerLock bounds the time for which a sweep or a removal delays the feeds.
const maxSlotsPerLock = 4096

// slotRange is up to maxSlotsPerLock consecutive slots of one slab.
type slotRange struct{ first, end location }

// listSlotRanges covers every cell that is cached now. It must be called without any lock.
func (g *generation) listSlotRanges() (ranges []slotRange) {
	g.writeMu.Lock()
	defer g.writeMu.Unlock()
	for slabKind, slab := range g.store.slabs {
		for first := uint32(0); first < slab.countSlots(); first += maxSlotsPerLock {
			ranges = append(ranges, slotRange{newLocation(kind(slabKind), first), newLocation(kind(slabKind), min(first+maxSlotsPerLock, slab.countSlots()))})
		}
	}
	return ranges
}

// removeCells evicts the cells that selectVictims returns under writeMu. It must be called without any lock.
func (g *generation) removeCells(selectVictims func() []location) {
	defer g.store.longLock.excludeReaders().admitReaders()
	g.writeMu.Lock()
	defer g.writeMu.Unlock()
	victims := selectVictims()
	for _, victim := range victims {
		g.store.unpublish(victim)
	}
	g.store.releaseSlots(victims)
}

// discardCells evicts every cell to which the partition has contributed, after its feed was reset.
// Meanwhile no such cell is published, so readers see what remains of the former state.
func (f *feed) discardCells() {
	g := f.generation
	g.cache.config.Logger.Info("discarding the cached cells of a partition whose feed was reset", "slots", f.partition.Slots())
	g.cache.metrics.resets.Inc()
	g.resetCount.Add(1)
	state := feedState{updatedAt: time.Now(), log: &logNode{}, resetCount: f.state.Load().resetCount + 1, isDiscarding: true}
	g.writeMu.Lock()
	f.publishState(state)
	g.writeMu.Unlock()
	for _, slots := range g.listSlotRanges() {
		g.removeCells(func() []location { return f.selectDependentCells(slots) })
	}
	g.resetCount.Add(1)
	state.updatedAt, state.isDiscarding = time.Now(), false
	f.publishState(state)
	g.cache.watchers.wakeAll()
}

func (f *feed) selectDependentCells(slots slotRange) (dependent []location) {
	g := f.generation
	isDependent := false
	plan := planner{generation: g, current: new(flight), addQuery: func(partitionIndex int, _ viewstate.Query) {
		isDependent = isDependent || g.feeds[partitionIndex] == f
	}}
	for at := slots.first; at < slots.end; at++ {
		if header, value := g.store.getCell(at); header.tag.Load() != 0 {
			isDependent = false
			if value.planQueries(&plan); isDependent {
				dependent = append(dependent, at)
			}
		}
	}
	return dependent
}
