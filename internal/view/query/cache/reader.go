package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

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
	pin   *snapshot
}

// Reader gives the assemblies of one read access to one snapshot. Its methods do no I/O: they record a
// miss and return a zero result. Cells must not be modified or used after the assembly returns, and their
// addresses do not identify them. Their strings stay valid, but retain a segment of the cache.
//
// The zero value is ready for Cache.Read, and can be reused. It is not safe for concurrent use.
type Reader struct {
	instance *instance
	store    *store
	// firstPin is held too after pin has advanced, so that fills keep using the states that they have found.
	pin, firstPin *snapshot
	needsLaterPin bool
	isStalled     bool // The current read counts in Cache.stalledReadCount.
	misses        []miss
	missCount     int64 // Of all rounds of the current read.
	prefetching   prefetchState
	items         itemBuffer
	unknown       readerUnknowns
	// provisionalCells has the cells with an expiry that the assembly has used, and is usually nil. Another read's fill can
	// replace one with a different value for the same snapshot, and a response must not mix the two.
	provisionalCells map[Key]unsafe.Pointer
	// err fails the read, whatever the assembly returns.
	err error
}

// HasMissed reports whether the assembly will be repeated or has failed, which makes its output irrelevant.
func (r *Reader) HasMissed() bool {
	return len(r.misses) > 0 || r.needsLaterPin || r.err != nil
}

// CountMisses returns the number of cells that the current read has missed, including those that it is about to wait for.
func (r *Reader) CountMisses() int64 { return r.missCount }

// FailForPartialCell fails a read that needs what one of its cells lacks, because a partition did not answer.
func (r *Reader) FailForPartialCell() { r.err = *r.instance.omissionCause.Load() }

// Version returns the number of the read's snapshot.
func (r *Reader) Version() uint64 { return r.pin.version }

// IdentityAge returns the time since the start of the last identity barrier that the state of
// every connected partition reflects.
func (r *Reader) IdentityAge() time.Duration { return r.pin.getIdentityAge() }

// requireVersion returns false, and has the read start again at the current snapshot, if its own precedes version.
func (r *Reader) requireVersion(version uint64) bool {
	r.needsLaterPin = r.needsLaterPin || version > r.pin.version
	return version <= r.pin.version
}

func (r *Reader) addMiss(key Key, value cell) {
	if len(r.misses) < maxMissesPerRound {
		r.misses = append(r.misses, miss{key: key, cell: value, pin: r.pin})
	}
}

// find returns the cell at key, or nil.
func find[T any](r *Reader, key Key) *T { return (*T)(r.findValue(key)) }

func (r *Reader) findValue(key Key) unsafe.Pointer {
	if r.provisionalCells != nil {
		if value := r.provisionalCells[key]; value != nil {
			return value
		}
	}
	for {
		stored := r.store.findHeader(key)
		if stored == nil || (stored.loadedVersion < r.pin.latestStart || stored.expiry != 0) && r.pin.hasDiscarded(&stored.validity) || !r.requireVersion(stored.firstVersion) {
			return nil
		}
		if stored.references.Load() != allReferences {
			stored.references.Store(allReferences)
		}
		if latest := stored.latest.Load(); latest != removed {
			value := stored.selectValue(latest, r.pin.version)
			if stored.expiry != 0 {
				r.retainProvisionalCell(key, value)
			}
			return value
		}
	}
}

func (r *Reader) retainProvisionalCell(key Key, value unsafe.Pointer) {
	if r.provisionalCells == nil {
		r.provisionalCells = make(map[Key]unsafe.Pointer)
	}
	r.provisionalCells[key] = value
}

// Assembler builds a response from a Reader, without I/O or side effects.
type Assembler interface {
	Assemble(reader *Reader) error
	// PrepareToWait is called before each wait for fills. An error ends the read.
	PrepareToWait(ctx context.Context) error
	// FinishWait is called after each such wait. An error ends the read.
	FinishWait(ctx context.Context) error
}

// Read pins the current snapshot, and calls assembler until it finds everything that it needs, filling the
// misses between calls. It returns the result of that last call. Any other error wraps
// viewstate.ErrUnavailable or comes from assembler or ctx.
func (c *Cache) Read(ctx context.Context, reader *Reader, assembler Assembler) error {
	reader.missCount = 0
	reader.pinCurrent(c)
	defer reader.release()
	for hasTimeout := false; ; {
		err := reader.assemble(assembler)
		switch {
		case reader.needsLaterPin || len(reader.misses) > 0 && reader.isSuperseded(c):
			c.metrics.restarts.Inc()
			reader.pinCurrent(c)
			continue
		case reader.err != nil:
			return reader.err
		case len(reader.misses) == 0:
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
		if err := reader.instance.filler.fillMisses(ctx, reader.misses, reader.missCount, c.newStallHandler(assembler, &reader.isStalled)); err != nil && !errors.Is(err, errSuperseded) {
			return err
		}
		if err := assembler.FinishWait(ctx); err != nil {
			return err
		}
	}
}

// assemble repeats an assembly that may have used both an evicted cell and a provisional one that replaced it.
// The repetition keeps the provisional cells, so it is the last unless it finds further ones.
func (r *Reader) assemble(assembler Assembler) error {
	for r.provisionalCells = nil; ; {
		clear(r.misses)
		r.items.reset()
		r.misses, r.needsLaterPin, r.unknown, r.err = r.misses[:0], false, readerUnknowns{}, nil
		provisionalCount, evictionCount := len(r.provisionalCells), r.instance.evictionCount.Load()
		if err := assembler.Assemble(r); len(r.provisionalCells) == provisionalCount || r.HasMissed() || r.instance.evictionCount.Load() == evictionCount {
			return err
		}
	}
}

// isSuperseded reports whether the routing table was replaced, or a feed was reset, after the pin.
func (r *Reader) isSuperseded(c *Cache) bool {
	return r.instance != c.current.Load() || r.instance.latest.Load().latestStart > r.pin.version
}

func (r *Reader) pinCurrent(c *Cache) {
	if r.firstPin == nil {
		r.firstPin = r.pin
	} else {
		r.pin.readCount.Add(-1)
	}
	r.instance = c.current.Load()
	r.store, r.pin = r.instance.store, holdSnapshot(&r.instance.latest, func(s *snapshot) *atomic.Int32 { return &s.readCount })
}

func (r *Reader) release() {
	if r.isStalled {
		r.isStalled = false
		r.instance.cache.stalledReadCount.Add(-1)
	}
	if r.pin.readCount.Add(-1); r.firstPin != nil {
		r.firstPin.readCount.Add(-1)
	}
	clear(r.misses)
	r.instance, r.store, r.pin, r.firstPin, r.provisionalCells, r.misses = nil, nil, nil, nil, nil, r.misses[:0]
}
