// Package diskspace keeps a node running on a full disk. Each kind of write has a floor of available space, and stops
// there, so the kinds that the node cannot survive without are the last to fail. From the highest floor to the lowest:
// requests that add data, compactions, flushes, other requests, and the logs.
//
// Available space is the file system's free space plus a reserve, which is allocated in advance so that no other
// process can take it. See journal/decisions/full-disks.md.
package diskspace

import (
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/durable"
)

const (
	// The reserve consists of files without content whose blocks are allocated.
	reserveDirectoryName = "reserved-space"
	reserveFileBytes     = 4 << 20
	reserveFileCount     = 8
	// ReserveBytes is the space that a Guard allocates.
	ReserveBytes = reserveFileCount * reserveFileBytes

	compactionFloorBytes = ReserveBytes
	flushFloorBytes      = ReserveBytes / 2
	requestFloorBytes    = ReserveBytes / 4

	// measurementInterval is how long a measurement of free space is used.
	measurementInterval = 10 * time.Millisecond
)

// ErrorName is the name of the XRPC errors of this package, which have status 507.
const ErrorName = "InsufficientStorage"

var (
	// ErrFull refuses a request that adds data.
	ErrFull = xrpc.NewError(http.StatusInsufficientStorage, ErrorName,
		"the server's disk is full, so it accepts only reads and deletions until its operator adds space; the request had no effect")
	errExhausted = xrpc.NewError(http.StatusInsufficientStorage, ErrorName,
		"the server's disk and its reserve are full, so it accepts only reads until its operator adds space; the request had no effect")
)

// getGrowthFloor leaves room for the flushes and compactions of what has been accepted, and for deletions.
func getGrowthFloor(totalBytes int64) int64 {
	return min(1<<30, max(totalBytes/10, min(totalBytes/2, 256<<20)))
}

// Guard watches the file system of one data directory. It is safe for concurrent use. A nil Guard allows everything.
type Guard struct {
	fs                          vfs.FS
	directory, reserveDirectory string
	logger                      *slog.Logger

	availableBytes, totalBytes atomic.Int64
	measuredAt, tableRefusedAt atomic.Pointer[time.Time]

	mutex         sync.Mutex
	reservedCount int // The files with lower numbers exist.
	wasFull       bool
}

// NewGuard allocates the reserve in directory, as far as there is room. It returns nil if fs does not report its usage.
func NewGuard(fs vfs.FS, directory string, logger *slog.Logger) *Guard {
	if _, err := fs.GetDiskUsage(directory); err != nil {
		return nil
	}
	g := &Guard{fs: fs, directory: directory, reserveDirectory: fs.PathJoin(directory, reserveDirectoryName), logger: logger}
	g.tableRefusedAt.Store(new(time.Time))
	// The files are allocated again, because a copy of the directory has them without their blocks.
	for names, _ := fs.List(g.reserveDirectory); g.reservedCount < min(len(names), reserveFileCount) && g.extendReserve(); {
	}
	g.measure()
	return g
}

func (g *Guard) getReservePath(index int) string {
	return g.fs.PathJoin(g.reserveDirectory, strconv.Itoa(index))
}

// extendReserve reports whether it has allocated another file. It requires mutex, as does measure.
func (g *Guard) extendReserve() bool {
	path := g.getReservePath(g.reservedCount)
	if g.fs.MkdirAll(g.reserveDirectory, 0o700) != nil {
		return false
	}
	file, err := durable.CreateFile(g.fs, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	if errors.Join(file.Preallocate(0, reserveFileBytes), file.Close()) != nil {
		_ = g.fs.Remove(path) // The next attempt reuses a file that remains.
		return false
	}
	g.reservedCount++
	return true
}

// releaseReserve frees a part of the reserve, and reports whether there was one.
func (g *Guard) releaseReserve() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.reservedCount == 0 {
		return false
	}
	g.reservedCount--
	// Some file systems reuse freed blocks only after their journal's next commit.
	_ = errors.Join(g.fs.Remove(g.getReservePath(g.reservedCount)), durable.SyncDirectory(g.fs, g.reserveDirectory)) // The repeated write reports a failure.
	return true
}

// measure keeps the previous result if the file system fails to report one.
func (g *Guard) measure() {
	g.measuredAt.Store(new(time.Now()))
	usage, err := g.fs.GetDiskUsage(g.directory)
	if err != nil {
		return
	}
	availableBytes, floorBytes := int64(usage.AvailBytes)+int64(g.reservedCount)*reserveFileBytes, getGrowthFloor(int64(usage.TotalBytes))
	g.availableBytes.Store(availableBytes)
	g.totalBytes.Store(int64(usage.TotalBytes))
	for g.reservedCount < reserveFileCount && availableBytes >= 2*ReserveBytes && g.extendReserve() {
	}
	if isFull := availableBytes < floorBytes; isFull && !g.wasFull {
		g.logger.Error("the disk is full, so requests that add data are refused", "directory", g.directory, "availableBytes", availableBytes, "requiredBytes", floorBytes)
	} else if !isFull && g.wasFull {
		g.logger.Info("the disk has space again", "directory", g.directory, "availableBytes", availableBytes)
	}
	g.wasFull = availableBytes < floorBytes
}

// GetAvailableBytes returns the free space plus the reserve. g must not be nil.
func (g *Guard) GetAvailableBytes() int64 {
	if time.Since(*g.measuredAt.Load()) >= measurementInterval && g.mutex.TryLock() {
		defer g.mutex.Unlock()
		g.measure()
	}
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

// CheckWrite returns an error unless a request may write at all, as a deletion or a sign-in does. The space that this
// leaves lets the node restart and serve reads.
func (g *Guard) CheckWrite() error {
	if g != nil && g.GetAvailableBytes() < requestFloorBytes {
		return errExhausted
	}
	return nil
}

// CheckBuffer is CheckWrite for a caller that would then have bufferedBytes in memory, and must write them later. Its floor is
// higher, because the measurement can precede the write of an earlier buffer.
func (g *Guard) CheckBuffer(bufferedBytes int64) error {
	if g != nil && g.GetAvailableBytes()-bufferedBytes < flushFloorBytes {
		return errExhausted
	}
	return nil
}
