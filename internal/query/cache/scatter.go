package cache

import (
	"context"
	"os"
	"sync"

	"mumble.social/mumble/internal/viewstate"
)

// isScatterGather selects plain scatter-gather, for comparison with the cache: each read fetches
// everything that it needs into a private store, and keeps nothing. Its rounds read different
// snapshots and are not validated, so its cost is a lower bound for a correct implementation.
var isScatterGather = os.Getenv("MUMBLE_SCATTER_GATHER") != ""

type privateState struct {
	store  *store
	loader *loader
	keys   []Key
}

var privateStates sync.Pool

func (c *Cache) readScattered(ctx context.Context, reader *Reader, assembler Assembler) error {
	current := c.current.Load()
	state, _ := privateStates.Get().(*privateState)
	if state == nil || state.loader.generation != current {
		state = &privateState{store: newStore(0), loader: newLoader(current)}
	}
	defer privateStates.Put(state)
	defer state.clearStore()
	defer reader.release()
	for {
		reader.release()
		reader.generation, reader.store, reader.isLong = current, state.store, true
		if err := assembler.Assemble(reader); len(reader.misses) == 0 {
			return err
		}
		if err := assembler.PrepareToWait(); err != nil {
			return err
		}
		if err := state.fetchMisses(ctx, reader.misses); err != nil {
			return err
		}
	}
}

func (s *privateState) fetchMisses(ctx context.Context, misses []miss) error {
	var flights []*flight
	isSeen := make(map[flightKey]bool, len(misses))
	for _, missed := range misses {
		if key := (flightKey{missed.key, missed.after}); !isSeen[key] && len(flights) < maxBatchCells {
			isSeen[key] = true
			flights = append(flights, &flight{miss: missed})
		}
	}
	for len(flights) > 0 {
		l := s.loader
		l.resetFills()
		l.planFills(flights)
		for index := range l.fills {
			if fill := &l.fills[index]; len(fill.queries) > 0 {
				fill.response, fill.err = l.generation.feeds[index].partition.Fill(ctx, l.generation.feeds[index].state.Load().position, fill.queries)
			}
		}
		l.loadResults()
		var unfinished []*flight
		for _, loaded := range flights {
			if loaded.err != nil {
				return &PartitionError{Cause: viewstate.ErrUnavailable}
			}
			if set, isSet := loaded.cell.(*edgeSet); isSet && set.nextPath != "" {
				unfinished = append(unfinished, loaded)
				continue
			}
			s.store.insert(loaded.key, loaded.cell)
			s.keys = append(s.keys, loaded.key)
		}
		flights = unfinished
	}
	return nil
}

func (s *privateState) clearStore() {
	for _, key := range s.keys {
		if at, isFound := s.store.locate(key); isFound {
			header, _ := s.store.getCell(at)
			header.tag.Store(0)
			s.store.directory.remove(key, at)
			s.store.slabs[at.kind()].release(at.index())
		}
	}
	s.keys = s.keys[:0]
	s.loader.resetFills()
}
