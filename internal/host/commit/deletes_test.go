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
	"mumble.social/mumble/internal/host/linger"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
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

func TestBatchThatBulkWorkStarvesIsCommittedInsteadOfRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committer, account := &Committer{scheduler: scheduler.New(1)}, newTestPipeline(0)
		export, _ := committer.scheduler.Acquire(t.Context(), scheduler.Key{Class: scheduler.Bulk})
		defer export.Release()
		startedAt := time.Now()
		ticket, err := committer.admitDeletes(t.Context(), account, &deleteBatch{lingers: true})
		if waitTime := time.Since(startedAt); err != nil || waitTime < maxBulkWait || waitTime >= AdmissionTimeout {
			t.Errorf("error %v after %v, expected a turn after %v", err, waitTime, maxBulkWait)
		}
		ticket.Release()
	})
}

func TestRepeatedDeleteDoesNotSplitItsBatchIntoSingleCommits(t *testing.T) {
	const deleteCount = 12 // Too few for a batch to linger.
	c := startBackloggedCommitter(t)
	var deletes []Request
	for index := range deleteCount {
		create := newCreate(fmt.Sprint(index), "text", "")
		if _, err := c.Commit(t.Context(), testDID, create); err != nil {
			t.Fatal(err)
		}
		deletes = append(deletes, Request{
			Writes: []repo.Write{{Action: repo.ActionDelete, Path: create.Writes[0].Path}}, IsShareable: true, Origin: Origin{ID: fmt.Sprint(index)},
		})
	}
	if _, err := c.Commit(t.Context(), testDID, deletes[0]); err != nil {
		t.Fatal(err)
	}
	p := c.cache.acquire(testDID)
	defer c.cache.release(p)
	p.deletes.linger = linger.Policy{}
	gates := [2]chan struct{}{make(chan struct{}), make(chan struct{})} // Each stands for a previous batch.
	p.deletes.latest = gates[0]
	results := make([]Result, deleteCount)
	var clients sync.WaitGroup
	for index, request := range deletes {
		clients.Go(func() {
			var err error
			if results[index], err = c.Commit(t.Context(), testDID, request); err != nil {
				t.Error(err)
			}
		})
	}
	for round, gate := range gates {
		daemontest.WaitUntil(t, "the deletes are queued", func() error {
			p.deletes.mutex.Lock()
			defer p.deletes.mutex.Unlock()
			if open := p.deletes.open; open == nil || len(open.writes) != deleteCount-round {
				return fmt.Errorf("no batch has %d deletes", deleteCount-round)
			}
			p.deletes.latest, p.deletes.linger = gates[1], linger.Policy{}
			return nil
		})
		close(gate)
	}
	clients.Wait()
	for index, result := range results {
		if !t.Failed() && (result.IsUnchanged != (index == 0) || index > 0 && result.Head.Commit != results[1].Head.Commit) {
			t.Errorf("delete %d: result = %+v, expected no change for the first and one commit for the others", index, result)
		}
	}
}

func TestThirdDeleteInQuickSuccessionIsPartOfAPurge(t *testing.T) {
	var queue deleteQueue
	now := time.Now()
	for index, step := range []struct {
		interval time.Duration
		isPurge  bool
	}{{0, false}, {maxRunInterval, false}, {maxRunInterval, true}, {maxRunInterval, true}, {2 * maxRunInterval, false}, {2 * maxRunInterval, false}} {
		now = now.Add(step.interval)
		batch, _ := queue.add(Request{Writes: []repo.Write{{Action: repo.ActionDelete}}}, now)
		if queue.isPurge(batch) != step.isPurge {
			t.Errorf("delete %d: isPurge = %t, expected %t", index, !step.isPurge, step.isPurge)
		}
		queue.closeBatch(batch)
	}
}
