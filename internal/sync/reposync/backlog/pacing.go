package backlog

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/output"
)

// In a view with readers, small deferred commits are live work at the rate at which new ones arrive, so that their
// backlog does not grow. Beyond that rate they are background work, like bulk commits. See journal/bugs/catch-up-delays-reads.md.

// hasLiveCredit reports whether the next commit of the live work queue is live work.
func (d *Backlog) hasLiveCredit() bool {
	if !d.env.HasReaders() {
		return true
	}
	for _, src := range d.sources {
		if src.liveCredit > 0 {
			return true
		}
	}
	return false
}

// spendLiveCredit charges every relay for one commit, because each has earned the credit for its copy.
func (d *Backlog) spendLiveCredit() {
	if !d.env.Role.ReadsAhead() {
		return
	}
	backlogCount := 0
	for _, src := range d.sources {
		src.liveCredit = max(0, src.liveCredit-1)
		backlogCount = max(backlogCount, src.liveCredit)
	}
	d.env.Scheduler.ObserveLiveBacklog(backlogCount)
}

// hasBackgroundCapacity reports whether a background worker may take another commit. The sink stores it as live work, so
// only a small amount in progress lets the scheduler's limit take effect. That amount is guaranteed, even if the live work queue
// keeps the queue full. Otherwise half of the queue is left to that work queue.
func (d *Backlog) hasBackgroundCapacity() bool {
	if d.isPaused {
		return false
	}
	limit, queuedWeight := d.output.GetBulkCapacity()
	guaranteedWeight := min(max(limit, d.env.ProcessorCount*output.BulkWeightPerProcessor)/output.MaxBatchesInFlight, limit/2)
	return d.backgroundWeight < guaranteedWeight || !d.isThrottled && d.verifyingWeight+queuedWeight < limit/2
}

// finishBackgroundBatch is called when the sink has stored what a background worker took at takenAt. The scheduler has
// charged only an estimate for that, so late reads get time in proportion to the actual duration.
// See journal/bugs/slow-purge-exceeds-its-share.md.
func (d *Backlog) finishBackgroundBatch(weight int, takenAt time.Time) {
	if d.backgroundWeight -= weight; d.isPaused || !d.env.HasReaders() || !d.env.Scheduler.HasLateReads() {
		return
	}
	d.isPaused = true
	d.env.Spawn(func(ctx context.Context) error {
		d.env.Scheduler.PauseForLateReads(ctx, time.Since(takenAt))
		d.env.WithLock(func() {
			d.isPaused = false
			d.WakeWorkers()
		})
		return nil
	})
}

// estimateWeight returns the weight that the frame's output will have, if its envelope is true.
func (f *deferredFrame) estimateWeight() int {
	return max(1+min(f.opCount, firehose.MaxOps), f.sizeBytes/output.BytesPerWeight)
}

// processorsPerPromotion processors allow one promoted worker, which together with the sink uses about two.
const processorsPerPromotion = 4

// beginTurn selects the class of the worker's next turn. The scheduler limits background work as soon as any input waits
// a millisecond, which leaves processors idle, so a few workers take live turns until reads are delayed. They keep the
// limit of work in progress, and the pause for late reads. See journal/decisions/catch-up-speed.md.
func (w *worker) beginTurn() {
	if w.class.IsBackground() && w.env.HasReaders() && w.promotedCount < max(1, w.env.ProcessorCount/processorsPerPromotion) && w.env.Scheduler.HasPromptReads() {
		w.turnClass, w.promotedCount = scheduler.Live, w.promotedCount+1
	}
}

func (w *worker) endTurn() {
	if w.turnClass != w.class {
		w.turnClass, w.promotedCount = w.class, w.promotedCount-1
	}
}
