package repair

import (
	"errors"
	"math"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

const (
	// exportTenant is the one tenant of all exports in the memory budget, so that together they leave room for the streams.
	exportTenant = "exports"
	// Records that are kept only in case they are repeated take at most 1/optionalBufferDivisor of the budget.
	optionalBufferDivisor = 4
	bufferPollInterval    = 10 * time.Millisecond
	bufferReleaseTimeout  = time.Second
)

var errNoExportBuffer = errors.New("the export needs more buffer than exports have free in the memory budget")

// exportBuffers accounts for the blocks that exports hold. It is safe for concurrent use.
type exportBuffers struct {
	memory *scheduler.Budget

	mu        sync.Mutex
	holders   map[*exportBuffer]struct{}
	byteCount int64
}

// exportBuffer is the memory of one export.
type exportBuffer struct {
	host       *hostQueues
	cancel     func()
	reservedAt time.Time
	byteCount  int64
}

func (b *exportBuffers) tryReserve(buffer *exportBuffer, byteCount, maxTotalBytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byteCount+byteCount > maxTotalBytes || !b.memory.TryAcquire(exportTenant, byteCount) {
		return false
	}
	if buffer.byteCount == 0 {
		buffer.reservedAt, b.holders[buffer] = time.Now(), struct{}{}
	}
	b.byteCount, buffer.byteCount = b.byteCount+byteCount, buffer.byteCount+byteCount
	return true
}

func (b *exportBuffers) release(buffer *exportBuffer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.holders, buffer)
	b.byteCount -= buffer.byteCount
	b.memory.Release(exportTenant, buffer.byteCount)
}

// cancelSlowExport cancels the largest export that another host has kept in memory for over StallTimeout, and reports
// whether there is one. Of two such exports, only the earlier can cancel the other.
func (b *exportBuffers) cancelSlowExport(claimant *exportBuffer) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	isSlow := func(buffer *exportBuffer) bool {
		return buffer.byteCount > 0 && time.Since(buffer.reservedAt) > hostclient.StallTimeout
	}
	var largest *exportBuffer
	for holder := range b.holders {
		mayCancel := holder.host != claimant.host && isSlow(holder) && (!isSlow(claimant) || claimant.reservedAt.Before(holder.reservedAt))
		if mayCancel && (largest == nil || holder.byteCount > largest.byteCount) {
			largest = holder
		}
	}
	if largest != nil {
		largest.cancel()
	}
	return largest != nil
}

// reserveExportBuffer returns options that charge the blocks that an export holds to the budget.
func (r *repairRequest) reserveExportBuffer() (options repo.SnapshotOptions, release func()) {
	buffers, buffer := r.owner.exportBuffers, &exportBuffer{host: r.host, cancel: r.cancel}
	options.ReserveOptional = func(byteCount int) error {
		if !buffers.tryReserve(buffer, int64(byteCount), buffers.memory.Capacity()/optionalBufferDivisor) {
			return errNoExportBuffer
		}
		return nil
	}
	options.Reserve = func(byteCount int) error {
		for startedAt := time.Now(); !buffers.tryReserve(buffer, int64(byteCount), math.MaxInt64); {
			if time.Since(startedAt) > bufferReleaseTimeout || !buffers.cancelSlowExport(buffer) {
				return errNoExportBuffer
			}
			r.transport.WithoutProcessor(func() { _ = syncutil.Sleep(r.runCtx, bufferPollInterval, nil) })
		}
		return nil
	}
	return options, func() { buffers.release(buffer) }
}
