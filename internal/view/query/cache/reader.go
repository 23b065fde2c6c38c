package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxMissesPerRound bounds the cells that one request has in flight.
	maxMissesPerRound = 8192
	// A read fails once it has missed more cells than the cache could hold, because it is then
	// evicting its own. minCellBytes is below the mean size of a cell.
	minCellBytes  = 512
	minMissBudget = 4096
	// ReadTimeout bounds the total time for which one read waits for fills.
	ReadTimeout = 10 * time.Second
)

// miss is a cell that an assembly needed and did not find.
type miss struct {
	key   Key
	after viewstate.Position // Set for a deep window of the list at key.
	cell  cell
}

// Reader gives one assembly access to one consistent state. Its methods do no I/O: they record a
// miss and return a zero result. Cells must not be modified or used after the assembly returns;
// strings obtained from them stay valid.
//
// The zero value is ready for Cache.Read, and can be reused. It is not safe for concurrent use.
type Reader struct {
	generation  *generation
	store       *store
	misses      []miss
	missCount   int64 // Of all rounds of the current read.
	isLong      bool
	needsLong   bool
	prefetching prefetchState
	late        lateItems
	unknown     readerUnknowns
	// err fails the read, whatever the assembly returns.
	err error
}

// HasMissed reports whether the assembly will be repeated or has failed, which makes its output irrelevant.
func (r *Reader) HasMissed() bool { return len(r.misses) > 0 || r.needsLong || r.err != nil }

// CountMisses returns the number of cells that the current read has missed, including those that it is about to wait for.
func (r *Reader) CountMisses() int64 { return r.missCount }

// FailForPartialCell fails a read that needs what one of its cells lacks, because a partition did not answer.
func (r *Reader) FailForPartialCell() { r.err = *r.generation.omissionCause.Load() }

// RequireLongRead declares that the assembly can take a millisecond or more. If it returns false,
// the assembly should return at once; it is repeated under a lock that delays no other read.
func (r *Reader) RequireLongRead() bool {
	r.needsLong = !r.isLong
	return r.isLong
}

// IsLong reports whether the assembly is being repeated after RequireLongRead.
func (r *Reader) IsLong() bool { return r.isLong }

// IdentityAge returns the time since the start of the last identity barrier that the state of
// every connected partition reflects.
func (r *Reader) IdentityAge() time.Duration { return r.generation.getIdentityAge() }

func (r *Reader) addMiss(key Key, value cell) {
	if len(r.misses) < maxMissesPerRound {
		r.misses = append(r.misses, miss{key: key, cell: value})
	}
}

// find returns the cell at key, or nil.
func find[T any](r *Reader, cells *slab[T], key Key) *T {
	value, _ := locate(r, cells, key)
	return value
}

func locate[T any](r *Reader, cells *slab[T], key Key) (value *T, index uint32) {
	r.store.directory.find(key, func(candidate location) bool {
		index = candidate.index()
		value = cells.match(index, key)
		return value != nil
	})
	return value, index
}

// resolve is find without the directory lookup, as long as the cell stays in the slot at hint.
func resolve[T any](r *Reader, cells *slab[T], key Key, hint *uint32) *T {
	if value := cells.match(atomic.LoadUint32(hint), key); value != nil {
		return value
	}
	value, index := locate(r, cells, key)
	if value != nil {
		atomic.StoreUint32(hint, index)
	}
	return value
}

// Assembler builds a response from a Reader, without I/O or side effects.
type Assembler interface {
	Assemble(reader *Reader) error
	// PrepareToWait is called before each wait for fills. An error ends the read.
	PrepareToWait(ctx context.Context) error
	// FinishWait is called after each such wait. An error ends the read.
	FinishWait(ctx context.Context) error
}

// Read calls assembler until it finds everything that it needs, filling the misses between calls,
// and returns the result of that last call. Any other error wraps viewstate.ErrUnavailable or comes
// from assembler or ctx.
func (c *Cache) Read(ctx context.Context, reader *Reader, assembler Assembler) error {
	reader.isLong, reader.missCount, reader.unknown = false, 0, readerUnknowns{}
	defer func() {
		reader.release()
		reader.late.reset()
	}()
	hasTimeout := false
	for {
		err := reader.assemble(c.current.Load(), assembler)
		if reader.err != nil {
			return reader.err
		}
		if reader.needsLong {
			reader.isLong = true
			continue
		}
		if hasConflict := reader.late.requireUsedSources(); len(reader.misses) == 0 {
			if hasConflict {
				continue
			}
			return err
		}
		if reader.missCount += int64(len(reader.misses)); reader.missCount > max(c.config.CapacityBytes/minCellBytes, minMissBudget) {
			return errCacheTooSmall
		}
		if err := assembler.PrepareToWait(ctx); err != nil {
			return err
		}
		if !hasTimeout {
			var cancel context.CancelFunc
			ctx, cancel = activetime.WithTimeoutCause(ctx, ReadTimeout, errReadTimeout)
			defer cancel()
			hasTimeout = true
			if _, isWarming := assembler.(hotKeyBatch); !isWarming {
				c.fillingReadCount.Add(1)
				defer c.fillingReadCount.Add(-1)
			}
		}
		c.metrics.waits.Inc()
		reader.late.fillCount++
		if err := reader.generation.filler.fillMisses(ctx, reader.misses); err != nil && !errors.Is(err, errSuperseded) {
			return err
		}
		if err := assembler.FinishWait(ctx); err != nil {
			return err
		}
	}
}

func (r *Reader) assemble(generation *generation, assembler Assembler) error {
	r.release()
	r.generation, r.store = generation, generation.store
	lock := &r.store.shortMu
	if r.isLong {
		lock = &r.store.longLock.readers
	}
	lock.RLock()
	defer lock.RUnlock()
	if r.unknown.first == nil {
		r.unknown.first = generation.unknown.Load()
	}
	r.late.beginAssembly(generation)
	r.collectLaterCounts()
	return assembler.Assemble(r)
}

func (r *Reader) release() {
	clear(r.misses)
	r.generation, r.store, r.misses, r.needsLong, r.err = nil, nil, r.misses[:0], false, nil
}
