package commit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
)

func newTestPipeline(name string) *pipeline {
	return &pipeline{did: ids.DID("did:web:" + name), pendingCommits: make(chan struct{}, 1)}
}

// queueBatches has more purging accounts wait for the only processor than the shedder tolerates. It returns the count of their turns.
func queueBatches(t *testing.T, committer *Committer) *atomic.Int64 {
	var batches sync.WaitGroup
	t.Cleanup(batches.Wait)
	admittedCount := new(atomic.Int64)
	for index := range 4 * maxStandingAccounts {
		account := newTestPipeline(fmt.Sprint("purging", index))
		var batch *deleteBatch
		for range maxLiveDeletes + 1 {
			batch, _ = account.deletes.add(Request{Writes: []repo.Write{{Action: repo.ActionDelete}}}, false)
		}
		batches.Go(func() {
			ticket, err := committer.admitDeletes(context.Background(), account, batch)
			if err != nil {
				t.Error(err)
			}
			admittedCount.Add(1)
			time.Sleep(commitDuration)
			ticket.Release()
		})
	}
	synctest.Wait()
	return admittedCount
}

// newTestCommitter returns one whose node has waitingCount of at most 30 bulk requests.
func newTestCommitter(waitingCount int) *Committer {
	committer := &Committer{scheduler: scheduler.New(1), bulkRequests: &daemon.BulkRequests{Limit: 30}}
	for range waitingCount {
		committer.bulkRequests.TryBegin(false)
	}
	return committer
}

func TestWriteDoesNotWaitBehindTheBatchesOfPurgingAccounts(t *testing.T) {
	for _, waitingCount := range []int{0, 30} {
		synctest.Test(t, func(t *testing.T) {
			committer := newTestCommitter(waitingCount)
			admittedCount := queueBatches(t, committer)
			if committer.shedder.hasExcess() {
				t.Error("the batches count as an excess, for which other accounts' writes would be refused")
			}
			ticket, err := committer.admit(t.Context(), newTestPipeline("quiet"), 1)
			if count := admittedCount.Load(); err != nil || count > 2 {
				t.Errorf("the write was admitted after %d batches, with error %v; expected at most 2", count, err)
			}
			ticket.Release()
		})
	}
}

func TestBatchesGetHalfOfTheTurnsOnlyNearTheLimitOfConnections(t *testing.T) {
	const writeCount = maxStandingAccounts
	for _, test := range []struct{ waitingCount, minTurns, maxTurns int }{{0, 0, writeCount / 8}, {30, writeCount * 3 / 4, writeCount * 5 / 4}} {
		synctest.Test(t, func(t *testing.T) {
			committer := newTestCommitter(test.waitingCount)
			admittedCount := queueBatches(t, committer)
			var writes sync.WaitGroup
			for index := range writeCount {
				writes.Go(func() {
					ticket, _ := committer.admit(t.Context(), newTestPipeline(fmt.Sprint("quiet", index)), 1)
					time.Sleep(commitDuration)
					ticket.Release()
				})
			}
			if writes.Wait(); int(admittedCount.Load()) < test.minTurns || int(admittedCount.Load()) > test.maxTurns {
				t.Errorf("batches had %d turns beside %d writes, expected %+v", admittedCount.Load(), writeCount, test)
			}
		})
	}
}

func TestDeleteOfAPurgingAccountIsRefusedAtTheLimitOfConnections(t *testing.T) {
	committer, account := newTestCommitter(30), newTestPipeline("purging")
	account.deletes.requestCount.Store(minPurgeDeletes)
	result, err := committer.commitDelete(t.Context(), account, Request{Writes: []repo.Write{{Action: repo.ActionDelete}}})
	if err != ErrTooManyDeletes || !result.IsPurge || account.deletes.open != nil {
		t.Errorf("result %+v, error %v, batch %v; expected ErrTooManyDeletes and no batch", result, err, account.deletes.open)
	}
}
