package directory

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"mumble.social/mumble/internal/storage/replication"
)

// The cursor of the export by time is the timestamp of an entry, so no later entry may share it. A distinct timestamp for
// each entry would run ahead of the clock in a burst. Instead the leader closes a millisecond before it exports it.

// maxEntriesPerMillisecond bounds how far a page of that export exceeds its count.
const maxEntriesPerMillisecond = 64

// timestampOrder assigns the timestamps of this leader's submissions, in the order of the log.
type timestampOrder struct {
	mutex       sync.Mutex
	leadCtx     context.Context         // Nil before the first leadership.
	minMs       int64                   // No later submission gets a lower timestamp.
	sharedCount int                     // Submissions that got minMs.
	pending     []*replication.Proposal // Every submission of this leadership that may still be applied.
}

// raiseMinimum requires mutex.
func (o *timestampOrder) raiseMinimum(minMs int64) {
	if minMs > o.minMs {
		o.minMs, o.sharedCount = minMs, 0
	}
}

// startTimestamps runs at the start of a leadership. A former leader may have exported the last millisecond.
func (d *Directory) startTimestamps(leadCtx context.Context) error {
	head, err := state{d.Reader()}.getHead()
	if err != nil {
		return err
	}
	order := &d.timestamps
	order.mutex.Lock()
	defer order.mutex.Unlock()
	order.leadCtx, order.minMs, order.sharedCount, order.pending = leadCtx, head.CreatedAtMs+1, 0, nil
	return nil
}

// updateTimestamps calls update under the mutex, or returns replication.ErrNotLeader.
func (d *Directory) updateTimestamps(update func(*timestampOrder) error) error {
	order := &d.timestamps
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if order.leadCtx == nil || order.leadCtx.Err() != nil {
		return replication.ErrNotLeader
	}
	return update(order)
}

// proposeSubmission raises the timestamp of proposed to an open millisecond.
func (d *Directory) proposeSubmission(ctx context.Context, proposed submission) error {
	var proposal *replication.Proposal
	err := d.updateTimestamps(func(order *timestampOrder) (err error) {
		order.raiseMinimum(proposed.ReceivedAtMs)
		if order.sharedCount == maxEntriesPerMillisecond {
			order.raiseMinimum(order.minMs + 1)
		}
		order.sharedCount++
		proposed.ReceivedAtMs = order.minMs
		for len(order.pending) > 0 && isResolved(order.pending[0]) {
			order.pending = order.pending[1:]
		}
		if proposal, err = d.startCommand(&command{submission: proposed}); err == nil {
			order.pending = append(order.pending, proposal)
		}
		return err
	})
	if err != nil {
		return err
	}
	return waitForCommand(ctx, proposal)
}

func isResolved(proposal *replication.Proposal) bool {
	select {
	case <-proposal.Done():
		return true
	default:
		return false
	}
}

// closeMillisecond returns the timestamp of the last entry, once every entry that can share it has been applied.
func (d *Directory) closeMillisecond(ctx context.Context) (closedMs int64, err error) {
	var head logHead
	var pending []*replication.Proposal
	if err := d.readLatest(ctx, func(current state) (err error) {
		head, err = current.getHead()
		return err
	}); err != nil {
		return 0, err
	}
	err = d.updateTimestamps(func(order *timestampOrder) error {
		order.raiseMinimum(head.CreatedAtMs + 1)
		pending = slices.Clone(order.pending)
		return nil
	})
	for _, proposal := range pending {
		// A submission that the archive did not take is never applied.
		if _, err := proposal.Wait(ctx); err != nil && !replication.IsArchiveRefusal(err) {
			return 0, cmp.Or[error](ctx.Err(), replication.ErrNotLeader)
		}
	}
	return head.CreatedAtMs, err
}
