package labels

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/view/viewstate"
)

// Query nodes can have different default labelers, as during a rolling restart. Each claims its own at every partition,
// which refuses to withdraw the takedowns of a claimed one. So they end only once no node has that labeler.

// claimInterval also bounds how long a partition that has lost takedowns goes unnoticed.
const claimInterval = viewstate.LabelerClaimDuration / 6

// claimLabelers returns when ctx is canceled. It ignores failures, because a partition of an earlier release knows no claims.
func (f *forwarder) claimLabelers(ctx context.Context) {
	var labelers []ids.DID
	for _, source := range f.set.defaults {
		labelers = append(labelers, source.did)
	}
	for lastStoreID := ""; len(labelers) > 0; {
		callCtx, cancel := activetime.WithTimeout(ctx, viewstate.LabelerClaimDuration)
		if storeID, err := f.partition.ClaimLabelers(callCtx, labelers); err == nil && storeID != lastStoreID {
			lastStoreID = storeID
			f.requestFlush()
		}
		if cancel(); syncutil.Sleep(ctx, claimInterval, nil) != nil {
			return
		}
	}
}

// withdrawTakedowns returns once the partition has no takedown of labeler, or ctx is canceled.
func (f *forwarder) withdrawTakedowns(ctx context.Context, labeler ids.DID) {
	_ = f.visitStoredTakedowns(ctx, func(takedowns []viewstate.LabelTakedown) error { // It fails only after a cancellation.
		takedowns = slices.DeleteFunc(takedowns, func(takedown viewstate.LabelTakedown) bool { return takedown.Labeler != labeler })
		for index := range takedowns {
			takedowns[index].State = viewstate.LabelWithdrawn
		}
		for batch := range slices.Chunk(takedowns, viewstate.MaxLabelTakedowns) {
			for _, err := f.partition.UpdateLabelTakedowns(ctx, batch); err != nil; _, err = f.partition.UpdateLabelTakedowns(ctx, batch) {
				if err := syncutil.Sleep(ctx, claimInterval, nil); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
