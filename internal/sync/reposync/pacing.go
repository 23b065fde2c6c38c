package reposync

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
)

// In a view with readers, small deferred commits are live work at the rate at which new ones arrive, so that their
// backlog does not grow. Beyond that rate they are background work, like bulk commits. See journal/catch-up-delays-reads.md.

// hasLiveCredit reports whether the next commit of the live lane is live work.
func (d *deferral) hasLiveCredit() bool {
	if !d.hasReaders() {
		return true
	}
	for _, src := range d.ingestion.sources {
		if src.liveCredit > 0 {
			return true
		}
	}
	return false
}

// spendLiveCredit charges every relay for one commit, because each has earned the credit for its copy.
func (d *deferral) spendLiveCredit() {
	for src := range d.audit.listStreams(nil) {
		src.liveCredit = max(0, src.liveCredit-1)
	}
}

// hasBackgroundCapacity reports whether a background worker may take another commit. The sink stores it as live work, so
// only a small amount in progress lets the scheduler's limit take effect. That amount is guaranteed, even if the live lane
// keeps the queue full. Otherwise half of the queue is left to that lane.
func (d *deferral) hasBackgroundCapacity() bool {
	if d.isPaused {
		return false
	}
	limit := d.output.bulkLimit
	guaranteedWeight := min(max(limit, d.processorCount*bulkWeightPerProcessor)/maxBatchesInFlight, limit/2)
	return d.backgroundWeight < guaranteedWeight || !d.isThrottled && d.verifyingWeight+d.output.queuedStreamWeight < limit/2
}

// finishBackgroundBatch is called when the sink has stored what a background worker took at takenAt. The scheduler has
// charged only an estimate for that, so late reads get time in proportion to the actual duration.
// See journal/slow-purge-exceeds-its-share.md.
func (d *deferral) finishBackgroundBatch(weight int, takenAt time.Time) {
	if d.backgroundWeight -= weight; d.isPaused || !d.hasReaders() || !d.scheduler.HasLateReads() {
		return
	}
	d.isPaused = true
	d.spawn(func(ctx context.Context) error {
		d.scheduler.PauseForLateReads(ctx, time.Since(takenAt))
		d.withLock(func() {
			d.isPaused = false
			d.wakeWorkers()
		})
		return nil
	})
}

// estimateWeight returns the weight that the frame's output will have, if its envelope is true.
func (f *deferredFrame) estimateWeight() int {
	return max(1+min(f.opCount, firehose.MaxOps), f.sizeBytes/bytesPerWeight)
}
