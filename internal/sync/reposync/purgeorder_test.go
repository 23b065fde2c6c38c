package reposync

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/stream"
)

// Each account has 16 commits of about 16 KiB, and together they exceed the prefetch window six times.
func TestOldestBulkCommitDoesNotWaitForTheWholeBacklogOfOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundCount, commitBytes, opCount = 16, 15 << 10, stream.MaxLiveOps + 1
		const accountCount = 6 * backlog.MaxPrefetchedBytes / (roundCount * commitBytes)
		s := newOverloadSimulation(t, 1)
		var accounts []*hostedRepo
		for range accountCount {
			accounts = append(accounts, s.addAccount(s.hosts[0]))
			s.publish(accounts[len(accounts)-1].log[0])
		}
		s.write(delivery.DefaultDeliveryTimeout)
		var events []firehose.Event
		for round := range roundCount {
			for _, account := range accounts {
				var writes []repo.Write
				for index := range opCount {
					padding := slices.Repeat([]byte{byte(round*opCount + index)}, commitBytes/opCount)
					writes = append(writes, repotest.Put(fmt.Sprint("app.bsky.feed.post/", index), map[string]any{"padding": padding}))
				}
				events = append(events, account.commit(writes...))
			}
		}
		// The first rounds may be fetched before all of the backlog is announced.
		const earlyCount = 3
		commitCounts, passedCount, storedCount := make(map[ids.DID]int), 0, 0
		s.sink.update(func() {
			s.sink.beforeStore = func(ctx context.Context, batch *repostate.Batch) error {
				s.sink.update(func() {
					for _, change := range batch.Changes {
						if len(change.Ops) == opCount && passedCount < accountCount {
							if commitCounts[change.DID]++; commitCounts[change.DID] == earlyCount {
								passedCount++
							}
							storedCount++
						}
					}
				})
				return s.delayBatch(ctx, batch)
			}
		})
		s.publish(events...)
		s.write(60 * time.Second)
		s.expectStored(accounts...)
		s.sink.update(func() {
			if storedCount > len(events)/2 {
				t.Errorf("%d of %d commits were stored before every account's third, expected at most half", storedCount, len(events))
			}
		})
	})
}
