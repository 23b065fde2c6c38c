package cache

import (
	"reflect"
	"sync/atomic"
	"unsafe"

	"mumble.social/mumble/internal/view/query/cache/flatcopy"
)

// kind is the type of a cell.
type kind uint8

const (
	kindActor kind = iota
	kindHandle
	kindPost
	kindRecord
	kindList
	kindCount
	kindEdges
	kindLookup
	kindSubjectPage
)

type cellType struct {
	layout  *flatcopy.Layout
	convert func(unsafe.Pointer) cell
}

var cellTypes = [...]cellType{
	kindActor: newCellType[Actor](), kindHandle: newCellType[handleCell](), kindPost: newCellType[Post](), kindRecord: newCellType[Record](),
	kindList: newCellType[List](), kindCount: newCellType[countCell](), kindEdges: newCellType[edgeSet](), kindLookup: newCellType[lookupCell](),
	kindSubjectPage: newCellType[subjectPage](),
}

func newCellType[T any]() cellType {
	return cellType{flatcopy.NewLayout(reflect.TypeFor[T]()), func(value unsafe.Pointer) cell { return any((*T)(value)).(cell) }}
}

func getAddress(value cell) unsafe.Pointer { return reflect.ValueOf(value).UnsafePointer() }

const (
	// clockReference is the second chance of the CLOCK eviction policy.
	clockReference = 1 << iota
	// A cell is hot while it has one of these two, which Cache.AgeHotKeys clears alternately.
	evenHotReference
	oddHotReference

	allReferences = clockReference | evenHotReference | oddHotReference
)

// allPartitions is the validity.partition of a cell to which several can contribute.
const allPartitions = -1

// validity says which snapshots may use a cell.
type validity struct {
	// firstVersion is the earliest version for which the cell has the right value.
	firstVersion uint64
	// loadedVersion is the version at which the cell was first published.
	loadedVersion uint64
	// expiry is set if the cell records the lack of an answer, because no change announces that answer.
	expiry    clockTime
	partition int16
	// isPartial means that a partition did not answer, or that the cell has an absenceLifetime.
	isPartial bool
	// unconfirmedDigest, unless zero, suspends the expiry of an absence while the snapshot has the same digest.
	unconfirmedDigest uint32
}

// header starts a block of the arena. The cell's base value follows it.
type header struct {
	key Key
	// latest is nil unless the cell has changed recently. The garbage collector does not see this
	// pointer, so store.changed keeps its target alive.
	latest atomic.Pointer[revision]
	validity
	// references has the bits of allReferences. A read sets them, and each has one user that clears it.
	references atomic.Uint32
	blockBytes uint32
	kind       kind
}

const headerBytes = unsafe.Sizeof(header{})

// revision is the value of a cell from version on. Invariant: a cell has a revision or its base value for
// every pinned version from its firstVersion on.
type revision struct {
	version  uint64
	previous atomic.Pointer[revision] // Nil stands for the base value.
	value    unsafe.Pointer           // Nil once no snapshot can select it.
	owner    *header
}

// removed is the latest revision of a block that is no longer in the directory.
var removed = new(revision)

func (h *header) getBase() unsafe.Pointer { return unsafe.Add(unsafe.Pointer(h), headerBytes) }

func (h *header) getPayload() []byte {
	return unsafe.Slice((*byte)(h.getBase()), uintptr(h.blockBytes)-headerBytes)
}

// selectValue returns the value at version, given a result of h.latest.Load.
func (h *header) selectValue(latest *revision, version uint64) unsafe.Pointer {
	for ; latest != nil; latest = latest.previous.Load() {
		if latest.version <= version {
			return latest.value
		}
	}
	return h.getBase()
}

// getCell is for the writer. It returns nil if version is no longer pinned, and its value was discarded.
func (h *header) getCell(version uint64) cell {
	if value := h.selectValue(h.latest.Load(), version); value != nil {
		return cellTypes[h.kind].convert(value)
	}
	return nil
}

// store holds the cells, with a value for each pinned version. Readers call findHeader without a lock. All
// else requires instance.writeMu.
//
// A change never modifies a value that a reader can see: it adds a revision on the Go heap. Once no snapshot
// needs an older one, that becomes the base value. So the garbage collector scans only the recent changes.
type store struct {
	directory directory
	arena     arena
	pins      pinnedSnapshots
	log       eventLog
	// changed and unmerged have every revision that a header can reach, about in the order of their versions.
	// Those in unmerged do not fit in their blocks.
	changed, unmerged []*revision

	capacityBytes int64
	cellCount     int64
	usedBytes     atomic.Int64
}

// findHeader returns nil if key is not cached. A reader must check the result for the revision removed.
func (s *store) findHeader(key Key) *header {
	for at := range s.directory.listCandidates(key) {
		if found := (*header)(s.arena.getBlock(at)); found != nil && found.key == key {
			return found
		}
	}
	return nil
}

// findLocation requires that the cell is in the directory.
func (s *store) findLocation(stored *header) (at location) {
	for at = range s.directory.listCandidates(stored.key) {
		if s.arena.getBlock(at) == unsafe.Pointer(stored) {
			break
		}
	}
	return at
}

// applyEvent changes a cell at a version that no reader has pinned yet, or a cell that is not published.
func (s *store) applyEvent(stored *header, event event, version uint64) {
	latest := stored.latest.Load()
	if latest != nil && !s.pins.containsAny(latest.version, version) {
		if latest.version != version {
			latest.version = version // Only in an unpublished cell, because the current version counts as pinned.
		}
		cellTypes[stored.kind].convert(latest.value).applyEvent(event)
		return
	}
	value := stored.getCell(version).clone()
	value.applyEvent(event)
	added := &revision{version: version, value: getAddress(value), owner: stored}
	if added.previous.Store(latest); latest != nil {
		// This bounds the revisions of a cell by the number of pins, whatever the write rate.
		if earlier := latest.previous.Load(); earlier != nil && !s.pins.containsAny(earlier.version, latest.version) {
			latest.previous.Store(earlier.previous.Load())
			earlier.value = nil
		}
	}
	s.changed = append(s.changed, added)
	stored.latest.Store(added)
}

// putCell publishes value, which is that at valid.firstVersion, with the logged events after it. It replaces
// previous, which may be nil.
func (s *store) putCell(key Key, value cell, valid validity, references uint32, previous *header) {
	layout := cellTypes[value.kind()].layout
	blockBytes := (int(headerBytes) + layout.Measure(getAddress(value)) + blockAlignment - 1) &^ (blockAlignment - 1)
	at := s.arena.allocate(blockBytes)
	added := (*header)(s.arena.getBlock(at))
	added.key, added.validity, added.blockBytes, added.kind = key, valid, uint32(blockBytes), value.kind()
	added.references.Store(references)
	layout.Copy(added.getPayload(), getAddress(value))
	for _, logged := range s.log.listEvents(key, valid.firstVersion) {
		s.applyEvent(added, logged.event, logged.version)
	}
	if previous == nil {
		s.cellCount++
		s.directory.add(key, at)
		return
	}
	previousAt := s.findLocation(previous)
	s.directory.replace(key, previousAt, at)
	s.freeBlock(previous, previousAt)
}

func (s *store) freeBlock(stored *header, at location) {
	stored.latest.Store(removed)
	s.arena.free(at, int(stored.blockBytes))
}

// moveCell copies a cell to a new block.
func (s *store) moveCell(stored *header, references uint32) {
	valid := stored.validity
	valid.firstVersion = s.pins.findFirstFrom(valid.firstVersion)
	s.putCell(stored.key, stored.getCell(valid.firstVersion), valid, references, stored)
}

// mergeRevisions makes the revisions that no pin precedes the base values of their cells, which spares each read two cache
// misses. One that needs a new block waits until moveVersion has reached it, so that a cell that keeps changing is rarely copied.
func (s *store) mergeRevisions(moveVersion uint64) {
	drainRevisions(&s.changed, s.pins.getOldest(), func(merged *revision) {
		if stored := merged.owner; cellTypes[stored.kind].layout.Overwrite(stored.getPayload(), merged.value) {
			stored.latest.Store(nil)
		} else {
			s.unmerged = append(s.unmerged, merged)
		}
	})
	// A move can add revisions to s.changed, but not to s.unmerged.
	drainRevisions(&s.unmerged, moveVersion, func(merged *revision) { s.moveCell(merged.owner, merged.owner.references.Load()) })
}

// drainRevisions removes the revisions up to version, which no pin precedes, and passes those that are still the latest to
// merge. It leaves a part of a backlog, as the end of a slow read causes, to later calls.
func drainRevisions(queue *[]*revision, version uint64, merge func(*revision)) {
	const minMergeCount, backlogDivisor = 1024, 16
	rest := *queue
	for remainingCount := max(minMergeCount, len(rest)/backlogDivisor); remainingCount > 0 && len(rest) > 0 && rest[0].version <= version; remainingCount-- {
		if rest[0].previous.Store(nil); rest[0].owner.latest.Load() == rest[0] {
			merge(rest[0])
		}
		rest[0], rest = nil, rest[1:]
	}
	*queue = rest
}

const (
	// The arena is compacted when it has more than one free byte for each liveBytesPerFreeByte in use.
	liveBytesPerFreeByte = 4
	minFreeSegments      = 4
	// maxSparingEvictions bounds the consecutive segments whose referenced cells survive, and so the time of an eviction.
	maxSparingEvictions = 6
)

// reclaimMemory brings the store below its capacity, and returns the number of cells evicted.
func (s *store) reclaimMemory() (evictedCount int) {
	a := &s.arena
	if a.totalBytes-a.liveBytes > a.liveBytes/liveBytesPerFreeByte+minFreeSegments*int64(a.segmentBytes) {
		s.emptySegment(a.findSparsest(), func(references uint32) (uint32, bool) { return references, true })
	}
	for step := 0; a.totalBytes+s.cellCount*directoryEntryBytes > s.capacityBytes && len(a.queue) > 0; step++ {
		evictedCount += s.emptySegment(a.queue[0], func(references uint32) (uint32, bool) {
			return references &^ clockReference, references&clockReference != 0 && step < maxSparingEvictions
		})
	}
	s.usedBytes.Store(a.liveBytes + s.cellCount*directoryEntryBytes)
	return evictedCount
}

// emptySegment moves the cells that selectSurvivor accepts, with the references that it returns, and evicts the others.
func (s *store) emptySegment(emptied *segment, selectSurvivor func(references uint32) (uint32, bool)) (evictedCount int) {
	s.arena.removeSegment(emptied, func() {
		emptied.visitCells(func(stored *header, at location) {
			if references, survives := selectSurvivor(stored.references.Load()); survives {
				s.moveCell(stored, references)
				return
			}
			s.directory.remove(stored.key, at)
			s.freeBlock(stored, at)
			s.cellCount--
			evictedCount++
		})
	})
	return evictedCount
}

func (s *segment) visitCells(visit func(*header, location)) {
	for offset := 0; offset < len(s.memory) && s.liveBytes > 0; {
		stored := (*header)(unsafe.Pointer(&s.memory[offset]))
		if stored.latest.Load() != removed {
			visit(stored, s.getLocation(offset))
		}
		offset += int(stored.blockBytes)
	}
}
