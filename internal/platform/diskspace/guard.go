// Package diskspace keeps a node running on a full disk. Each kind of write has a floor of available space, and stops
// there, so the kinds that the node cannot survive without are the last to stop. From the highest floor to the lowest:
// requests that add data, copies of other nodes' data, compactions, flushes, other requests, a leader's entries, and the
// logs. A log's write never fails for lack of space: it waits.
//
// Available space is the file system's free space plus a reserve, which is allocated in advance so that no other
// process can take it. See journal/decisions/full-disks.md.
package diskspace

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// ReserveBytes is the least space that a Guard allocates.
	ReserveBytes = 32 << 20
	// maxRecoveredBytes is how much of the space that the node frees on a full disk it adds to its reserve.
	maxRecoveredBytes = 96 << 20

	copyFloorBytes       = 2 * ReserveBytes
	compactionFloorBytes = ReserveBytes
	flushFloorBytes      = ReserveBytes / 2
	// RequestFloorBytes is the available space that CheckWrite requires.
	RequestFloorBytes = ReserveBytes / 4
	// EntryFloorBytes is what a follower keeps when it stores entries without which its group cannot commit.
	EntryFloorBytes = ReserveBytes / 8
	startFloorBytes = ReserveBytes / 32

	// measurementInterval is how long a measurement of free space is used.
	measurementInterval = 10 * time.Millisecond
	// allocationInterval paces the attempts to complete the reserve, which all fail on some file systems.
	allocationInterval = time.Second
	// pollInterval paces a writer that waits for the operator.
	pollInterval = 100 * time.Millisecond
)

// ErrorName is the name of the XRPC errors of this package, which have status 507.
const ErrorName = "InsufficientStorage"

var (
	// ErrFull refuses a request that adds data.
	ErrFull = xrpc.NewError(http.StatusInsufficientStorage, ErrorName,
		"the server's disk is full, so it accepts only reads and deletions until its operator adds space; the request had no effect")
	// ErrExhausted refuses any request that writes.
	ErrExhausted = xrpc.NewError(http.StatusInsufficientStorage, ErrorName,
		"the server's disk and its reserve are full, so it accepts only reads until its operator adds space; the request had no effect")
)

// getGrowthFloor leaves room for the flushes and compactions of what has been accepted, and for deletions.
func getGrowthFloor(totalBytes int64) int64 {
	return min(1<<30, max(totalBytes/10, min(totalBytes/2, 256<<20)))
}

// Guard watches the file system of one data directory. It is safe for concurrent use. A nil Guard allows everything.
type Guard struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger

	availableBytes, totalBytes atomic.Int64
	promisedBytes              atomic.Int64 // The sum of the reservations.
	measuredAt, tableRefusedAt atomic.Pointer[time.Time]
	isStarting                 atomic.Bool

	mutex       sync.Mutex
	reserve     reserve
	flushBytes  int64 // See CoverFlush.
	allocatedAt time.Time
	wasFull     bool
}

// NewGuard allocates the reserve in directory, as far as there is room. It returns nil if fs does not report its usage.
func NewGuard(fs vfs.FS, directory string, logger *slog.Logger) *Guard {
	if _, err := fs.GetDiskUsage(directory); err != nil {
		return nil
	}
	g := &Guard{fs: fs, directory: directory, logger: logger, reserve: reserve{fs: fs, directory: fs.PathJoin(directory, reserveDirectoryName)}}
	g.tableRefusedAt.Store(new(time.Time))
	g.reserve.measure()
	g.measure()
	return g
}

// measure keeps the previous result if the file system fails to report one. It requires mutex, as does adjustReserve.
func (g *Guard) measure() {
	g.measuredAt.Store(new(time.Now()))
	usage, err := g.fs.GetDiskUsage(g.directory)
	if err != nil {
		return
	}
	availableBytes, floorBytes := int64(usage.AvailBytes)+g.reserve.sizeBytes, getGrowthFloor(int64(usage.TotalBytes))
	g.availableBytes.Store(availableBytes)
	g.totalBytes.Store(int64(usage.TotalBytes))
	g.adjustReserve(int64(usage.AvailBytes), floorBytes)
	if isFull := availableBytes < floorBytes; isFull && !g.wasFull {
		g.logger.Error("the disk is full, so requests that add data are refused", "directory", g.directory, "availableBytes", availableBytes, "requiredBytes", floorBytes)
	} else if !isFull && g.wasFull {
		g.logger.Info("the disk has space again", "directory", g.directory, "availableBytes", availableBytes)
	}
	g.wasFull = availableBytes < floorBytes
}

// adjustReserve leaves ReserveBytes free for other processes, and gives up recovered space once the disk is far from full.
func (g *Guard) adjustReserve(freeBytes, floorBytes int64) {
	missingBytes := ReserveBytes + g.flushBytes - g.reserve.sizeBytes
	isDue := missingBytes > 0 && freeBytes > ReserveBytes || missingBytes < -ReserveBytes/2 && freeBytes > floorBytes
	if !isDue || time.Since(g.allocatedAt) < allocationInterval {
		return
	}
	if g.allocatedAt = time.Now(); missingBytes > 0 {
		g.reserve.grow(min(missingBytes, freeBytes-ReserveBytes))
	} else {
		g.reserve.shrink(-missingBytes, nil)
	}
}

// SetStarting lowers the floor of flushes while the node opens its stores, because a store that replays its log must flush.
func (g *Guard) SetStarting(isStarting bool) {
	if g != nil {
		g.isStarting.Store(isStarting)
	}
}

// CoverFlush enlarges the reserve for a store that must write byteCount bytes before it can free any: it trims its log after a
// flush, and removes tables after a compaction. It could otherwise free nothing on a disk that another process has filled.
func (g *Guard) CoverFlush(byteCount int64) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A flush can use the upper half of ReserveBytes. Whole steps of that half keep the allocations rare.
	const stepBytes = ReserveBytes - flushFloorBytes
	if byteCount = min(byteCount, g.GetGrowthFloor()/2) / stepBytes * stepBytes; byteCount > g.flushBytes {
		g.flushBytes, g.allocatedAt = byteCount, time.Time{}
		g.measure()
	}
}

// ReleaseAfterFailure frees a part of the reserve if err is for lack of space. It serves a write that does not use FS, that
// requests wait for, and that may be on the same file system, as that of a log to a file:// archive is.
func (g *Guard) ReleaseAfterFailure(err error) {
	if !isNoSpace(err) || g.CheckGrowth() == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.reserve.sizeBytes > (ReserveBytes+g.flushBytes)/4*3 { // Another process may take all of it before the next attempt.
		g.reserve.shrink(maxReleaseBytes/4, nil)
	}
}

// release is reserve.shrink, and reports whether there was a reserve. No other release precedes the end of use.
func (g *Guard) release(byteCount int64, use func()) (hadReserve bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hadReserve = g.reserve.sizeBytes > 0
	g.reserve.shrink(byteCount, use)
	return hadReserve
}

// recoverSpace moves byteCount bytes that the node has just freed to the reserve, before another process takes them.
func (g *Guard) recoverSpace(byteCount int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The reserve alone stays below the floor of growth, which therefore leaves free space for files that are not guarded.
	baseBytes := ReserveBytes + g.flushBytes
	limitBytes := max(baseBytes, min(baseBytes+maxRecoveredBytes, g.GetGrowthFloor()/4*3))
	g.reserve.grow(min(byteCount, limitBytes-g.reserve.sizeBytes))
	g.measure()
}

// GetAvailableBytes returns the free space plus the reserve. g must not be nil.
func (g *Guard) GetAvailableBytes() int64 {
	if time.Since(*g.measuredAt.Load()) >= measurementInterval && g.mutex.TryLock() {
		defer g.mutex.Unlock()
		g.measure()
	}
	return max(g.availableBytes.Load(), 0)
}

// MeasureAvailableBytes is GetAvailableBytes for a caller that has just removed files.
func (g *Guard) MeasureAvailableBytes() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.measure()
	return g.availableBytes.Load()
}

// GetTotalBytes returns the size of the file system at the last measurement. g must not be nil.
func (g *Guard) GetTotalBytes() int64 { return g.totalBytes.Load() }

// GetGrowthFloor returns the available bytes that CheckGrowth requires. g must not be nil.
func (g *Guard) GetGrowthFloor() int64 { return getGrowthFloor(g.GetTotalBytes()) }

// CheckGrowth returns ErrFull unless a request may add data.
func (g *Guard) CheckGrowth() error {
	if g != nil && g.GetAvailableBytes() < g.GetGrowthFloor() {
		return ErrFull
	}
	return nil
}

// GetCacheShortfall returns how many bytes a cache or a log for other nodes must give up, so that it is not what makes the
// disk full. It is negative while such data may grow. g must not be nil.
func (g *Guard) GetCacheShortfall() int64 {
	return g.GetGrowthFloor()/4*5 - g.GetAvailableBytes()
}

// GetCopyFloor returns the available bytes that CheckCopy requires. g must not be nil.
func (g *Guard) GetCopyFloor() int64 { return min(copyFloorBytes, g.GetGrowthFloor()) }

// CheckCopy returns ErrFull unless the node may store more data that another node keeps for it. Its floor is
// below that of CheckGrowth, because a node that falls behind serves less.
func (g *Guard) CheckCopy() error {
	if g != nil && g.GetAvailableBytes() < g.GetCopyFloor() {
		return ErrFull
	}
	return nil
}

// CheckWrite returns an error unless a request may write at all, as a deletion or a sign-in does. The space that this
// leaves lets the node restart and serve reads.
func (g *Guard) CheckWrite() error { return g.checkFloor(RequestFloorBytes) }

// CheckBuffer is CheckWrite for a caller that would then have bufferedBytes in memory, and must write them later. Its floor is
// higher, because the measurement can precede the write of an earlier buffer.
func (g *Guard) CheckBuffer(bufferedBytes int64) error {
	return g.checkFloor(flushFloorBytes + bufferedBytes)
}

func (g *Guard) checkFloor(floorBytes int64) error {
	if g != nil && g.GetAvailableBytes() < floorBytes {
		return ErrExhausted
	}
	return nil
}

// WaitForSpace returns once check, such as Guard.CheckGrowth, returns nil, or ctx ends.
func WaitForSpace(ctx context.Context, check func() error) error {
	for check() != nil {
		if err := syncutil.Sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

// Reservation is space that a request may still use. The zero value is empty.
type Reservation struct {
	guard     *Guard
	byteCount int64
}

// Reserve admits a request that writes up to byteCount bytes. measureHeadroom returns the bytes above the request's floor, or the
// error that refuses it. While other reservations cover that headroom, Reserve waits for them, because they are upper bounds.
// However many requests are concurrent, they thus exceed their floor by the size of one at most.
func (g *Guard) Reserve(ctx context.Context, byteCount int64, measureHeadroom func() (int64, error)) (Reservation, error) {
	for g != nil {
		promisedBytes := g.promisedBytes.Load() // Before the measurement, which then includes the writes of the released ones.
		headroomBytes, err := measureHeadroom()
		if err != nil {
			return Reservation{}, err
		}
		if promisedBytes <= headroomBytes {
			if g.promisedBytes.Add(byteCount)-byteCount <= headroomBytes {
				return Reservation{g, byteCount}, nil
			}
			g.promisedBytes.Add(-byteCount)
		}
		if err := syncutil.Sleep(ctx, measurementInterval, nil); err != nil {
			return Reservation{}, err
		}
	}
	return Reservation{}, nil
}

// Release must be called once, after the request's writes.
func (r Reservation) Release() {
	if r.guard != nil {
		r.guard.promisedBytes.Add(-r.byteCount)
	}
}
