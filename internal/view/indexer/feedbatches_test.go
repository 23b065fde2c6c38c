package indexer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// Each command is applied before the next is submitted, so an unpaced feed has nearly one batch for each. A slow machine only lowers the rate.
func TestSmallPartitionMergesTheBatchesOfAQueryNode(t *testing.T) {
	const changeCount = 200
	view, did := newTestView(t), formatDID(0)
	slots := ids.SlotRange{First: did.Slot(), Last: did.Slot()}
	member := view.startGroup(slots, 1, false).Members[0]
	sink, partition := newSink(waitForSession(t, member)), member.Service.newConnector().NewPartition(slots, []string{member.URL})
	start, err := member.Service.loadServedPosition()
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	var follower sync.WaitGroup
	defer follower.Wait()
	startTime := time.Now() // It precedes every change. A reader that starts late gets a full batch, which no pause follows.
	follower.Go(func() {
		batchCount, receivedCount := 0, 0
		err := partition.FollowBriefly(ctx, start, func(batch viewstate.ChangeBatch) error {
			batchCount += min(len(batch.Changes), 1)
			if receivedCount += len(batch.Changes); receivedCount >= changeCount {
				return errConditionHolds
			}
			return nil
		})
		if maxCount := 1 + int(time.Since(startTime)/maxBriefBatchInterval); !errors.Is(err, errConditionHolds) || batchCount > maxCount {
			t.Errorf("%d changes arrived in %d batches, expected at most %d; error = %v", receivedCount, batchCount, maxCount, err)
		}
	})
	for number := range changeCount {
		change := repostate.Change{DID: did, Head: newHead(0, number+1)}
		if number > 0 {
			change.Previous = newHead(0, number)
		}
		wait, err := submitBatch(ctx, sink, &repostate.Batch{Changes: []repostate.Change{change}})
		requireNoError(t, err)
		requireNoError(t, wait(ctx))
	}
}
