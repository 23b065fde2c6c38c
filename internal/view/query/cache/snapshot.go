package cache

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// logMargin is how far the log reaches back before the oldest pin, so that a partition has retained a state in between.
const logMargin = clockTime(3 * viewstate.RetainedStateInterval)

// clockTime is a reading of the monotonic clock.
type clockTime time.Duration

var clockOrigin = time.Now()

func readClock() clockTime { return clockTime(time.Since(clockOrigin)) }

// snapshot is one version of the cache: a position of every feed. Each batch of any feed makes the next.
// Only its atomic fields change.
type snapshot struct {
	version uint64
	time    clockTime
	feeds   []feedSnapshot // Parallel to instance.feeds.
	// latestStart is the highest startVersion of the feeds.
	latestStart uint64
	// unconfirmedDigest is the sum of those of the feeds.
	unconfirmedDigest uint32
	// barrierStart is the earliest of the connected feeds, or zero.
	barrierStart    clockTime
	areFeedsHealthy bool
	unknown         unknownAccounts
	// changes lead from the previous snapshot to this one.
	changes []viewstate.Change
	// revealed and terms are what searches need of changes.
	revealed []ids.DID
	terms    atomic.Pointer[changeTerms]
	next     atomic.Pointer[snapshot]
	token    atomic.Pointer[string]
	// readCount is the number of reads that have pinned the snapshot, and fillCount that of the fills that started at it.
	readCount, fillCount atomic.Int32
}

type feedSnapshot struct {
	position viewstate.FeedPosition // Zero while the feed is not connected.
	// startVersion is that of the feed's last connection or reset. Cells from before it lack changes.
	startVersion      uint64
	unconfirmedDigest uint32
}

func (s *snapshot) getIdentityAge() time.Duration {
	if s.barrierStart == 0 {
		return 0
	}
	return time.Duration(readClock() - s.barrierStart)
}

// hasDiscarded reports whether the snapshot treats a cell as absent.
func (s *snapshot) hasDiscarded(cell *validity) bool {
	start, unconfirmedDigest := s.latestStart, s.unconfirmedDigest
	if cell.partition != allPartitions {
		start, unconfirmedDigest = s.feeds[cell.partition].startVersion, s.feeds[cell.partition].unconfirmedDigest
	}
	if cell.unconfirmedDigest != 0 && cell.unconfirmedDigest == unconfirmedDigest {
		return cell.loadedVersion < start
	}
	// While a feed is down, a partial cell would only be loaded in part again.
	return cell.loadedVersion < start || cell.expiry != 0 && cell.expiry < s.time && (s.areFeedsHealthy || !cell.isPartial)
}

// holdSnapshot increments a counter of the snapshot in source. The writer replaces source before it reads that counter,
// so it never overlooks a holder.
func holdSnapshot(source *atomic.Pointer[snapshot], getCounter func(*snapshot) *atomic.Int32) *snapshot {
	for {
		held := source.Load()
		if getCounter(held).Add(1); source.Load() == held {
			return held
		}
		getCounter(held).Add(-1)
	}
}

// pinnedSnapshots has, in order, every snapshot that a read may be using. The last is the current one.
type pinnedSnapshots []*snapshot

// advance must be called after current has been published.
func (p *pinnedSnapshots) advance(current *snapshot) {
	*p = append(slices.DeleteFunc(*p, func(pinned *snapshot) bool { return pinned.readCount.Load() == 0 }), current)
}

func (p pinnedSnapshots) getOldest() uint64 { return p[0].version }

// findFirstFrom returns the first pinned version at or after version, or math.MaxUint64.
func (p pinnedSnapshots) findFirstFrom(version uint64) uint64 {
	if index := sort.Search(len(p), func(index int) bool { return p[index].version >= version }); index < len(p) {
		return p[index].version
	}
	return math.MaxUint64
}

// containsAny reports whether a version in [first, end) is pinned.
func (p pinnedSnapshots) containsAny(first, end uint64) bool { return p.findFirstFrom(first) < end }

// publishSnapshot makes the next version current, with the state of the feeds and the events that were applied for it,
// and discards what no read or fill needs any more. It requires writeMu.
func (x *instance) publishSnapshot(changes []viewstate.Change) {
	previous := x.latest.Load()
	next := &snapshot{
		version: previous.version + 1, time: readClock(), feeds: make([]feedSnapshot, len(x.feeds)), changes: changes, revealed: listRevealed(changes),
		areFeedsHealthy: x.tableErr == nil, unknown: x.unknown,
	}
	for index, feed := range x.feeds {
		next.feeds[index], next.latestStart = feed.applied, max(next.latestStart, feed.applied.startVersion)
		next.unconfirmedDigest += feed.applied.unconfirmedDigest
		isConnected := !feed.applied.position.IsZero()
		if isConnected && (next.barrierStart == 0 || feed.barrierStart < next.barrierStart) {
			next.barrierStart = feed.barrierStart
		}
		next.areFeedsHealthy = next.areFeedsHealthy && isConnected && !feed.isOverdue.Load()
	}
	previous.next.Store(next)
	x.latest.Store(next)

	store, fillStart := x.store, x.fillStart.Load()
	store.pins.advance(next)
	for fillStart != next && fillStart.next.Load().time <= store.pins[0].time-logMargin {
		fillStart = fillStart.next.Load()
	}
	x.fillStart.Store(fillStart)
	for x.logStart != fillStart && x.logStart.fillCount.Load() == 0 {
		x.logStart = x.logStart.next.Load()
	}
	store.log.trim(x.logStart.version)
	store.mergeRevisions(fillStart.version)
	x.reclaimMemory()
}
