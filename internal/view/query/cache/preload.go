package cache

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// Readers are about to miss every new post of a cached account, and the replies of a cached post
// that gets its first. Such a cell cannot be built from the feed, because entries for its key may
// precede it in any partition. It is instead added to the next batch that calls every partition
// anyway, so preloads cause no call, and a node without readers loads none.

const (
	// maxPreloads bounds the cells that wait for a batch. The older half is dropped.
	maxPreloads = 512
	// maxPreloadAge excludes the old posts that a repair or a reactivation delivers.
	maxPreloadAge = time.Minute
)

// schedulePreloads finds the cells that changes make worth loading. The caller holds writeMu.
func (g *generation) schedulePreloads(changes []viewstate.Change) {
	var preloads []miss
	minSortTime := time.Now().Add(-maxPreloadAge).UnixMicro()
	addIfRelated := func(key, related Key, newCell func() cell) {
		if _, isCached := g.store.locate(key); isCached || len(preloads) == maxPreloads/2 {
			return
		}
		if _, isRelated := g.store.locate(related); isRelated {
			preloads = append(preloads, miss{key: key, cell: newCell()})
		}
	}
	for changeIndex := range changes {
		for index := range changes[changeIndex].Entries {
			switch entry := &changes[changeIndex].Entries[index]; {
			case entry.Removed || entry.SortTime < minSortTime:
			case entry.Index == bsky.IndexPosts:
				addIfRelated(hashRecordURI(entry.Source, entry.Path).derive(rolePost, 0), HashDID(entry.Source).derive(roleActor, 0),
					func() cell { return &Post{URI: bsky.FormatURI(entry.Source, entry.Path)} })
			case entry.Index == bsky.IndexReplies:
				addIfRelated(getListKey(entry.Index, entry.Key, false), HashString(entry.Key).derive(rolePost, 0),
					func() cell { return newList(entry.Index, entry.Key, false) })
			}
		}
	}
	if len(preloads) > 0 {
		g.filler.addPreloads(preloads)
	}
}

func (f *filler) addPreloads(preloads []miss) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.preloads)+len(preloads) > maxPreloads {
		f.preloads = slices.Delete(f.preloads, 0, len(f.preloads)-maxPreloads/2)
	}
	f.preloads = append(f.preloads, preloads...)
}

// needsEveryPartition recognizes the usual cells that do.
func (f *filler) needsEveryPartition(queued *flight) bool {
	if list, isList := queued.cell.(*List); isList && !list.bySource && !f.generation.cache.config.Indexes[list.index].Local {
		return true
	}
	return queued.cell.kind() == kindPost || len(f.generation.feeds) == 1
}

// appendPreloads adds the waiting preloads to a batch that has room for them and needs every
// partition. Any other batch must not wait for a partition that has failed. The caller holds mu.
func (f *filler) appendPreloads(flights []*flight) []*flight {
	if len(flights)+len(f.preloads) > f.batchCells || !slices.ContainsFunc(flights, f.needsEveryPartition) {
		return flights
	}
	for _, preload := range f.preloads {
		if key := (flightKey{key: preload.key}); f.flights[key] == nil {
			f.flights[key] = &flight{miss: preload, isPreload: true}
			flights = append(flights, f.flights[key])
		}
	}
	f.preloads = slices.Delete(f.preloads, 0, len(f.preloads))
	return flights
}
