package commit

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/scheduler"
)

func newTestPipeline(index int) *pipeline {
	return &pipeline{did: ids.DID(fmt.Sprint("did:web:", index)), pendingCommits: make(chan struct{}, 1)}
}

func TestWriteDoesNotWaitBehindTheBatchesOfPurgingAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgingAccountCount = 4 * maxStandingAccounts
		committer := &Committer{scheduler: scheduler.New(1)}
		var batches sync.WaitGroup
		var admittedCount atomic.Int64
		for index := range purgingAccountCount {
			account := newTestPipeline(index)
			var batch *deleteBatch
			for range maxLiveDeletes + 1 {
				batch, _ = account.deletes.add(Request{Writes: []repo.Write{{Action: repo.ActionDelete}}}, time.Now())
			}
			batches.Go(func() {
				ticket, err := committer.admitDeletes(t.Context(), account, batch)
				if err != nil {
					t.Error(err)
				}
				admittedCount.Add(1)
				time.Sleep(commitDuration)
				ticket.Release()
			})
		}
		synctest.Wait()
		if committer.shedder.hasExcess() {
			t.Error("the batches count as an excess, for which other accounts' writes would be refused")
		}
		ticket, err := committer.admit(t.Context(), newTestPipeline(purgingAccountCount), 1)
		if count := admittedCount.Load(); err != nil || count > 2 {
			t.Errorf("the write was admitted after %d batches, with error %v; expected at most 2", count, err)
		}
		ticket.Release()
		batches.Wait()
	})
}
