package commit

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
)

const testDID = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")

// startBackloggedCommitter returns a Committer that has an excess, and the account testDID.
func startBackloggedCommitter(t *testing.T) (c *Committer) {
	t.Helper()
	daemontest.Start(t, "host", func(node *daemon.Node) (*replication.Group, error) {
		store, err := state.Open(node, replication.Config{})
		c = New(node, store, 1<<20)
		return store.Group, err
	})
	daemontest.WaitUntil(t, "a term starts", func() error { return c.store.StartTerm(t.Context(), new(state.Command)) })
	_, err := c.Update(testDID, func(change *Change) error {
		change.Account, change.SignHead = &state.Account{DID: testDID, Handle: "alice.test"}, true
		return change.Account.Apply(handover.Created{Key: signing.GenerateK256()})
	})
	if err != nil {
		t.Fatal(err)
	}
	for index := range maxStandingAccounts + 1 {
		c.shedder.tryBeginWait(ids.DID(fmt.Sprint(index)), false)
	}
	return c
}

func newCreate(key, text, requestID string) Request {
	record := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 2), "text"), text)
	record = dagcbor.AppendText(dagcbor.AppendText(record, "$type"), "com.example.item")
	request := Request{Writes: []repo.Write{{Action: repo.ActionCreate, Path: "com.example.item/" + key, Record: record}}, IsShareable: true}
	request.Origin.ID = requestID
	return request
}

type createOutcome struct {
	Result
	err error
}

// commitInOneTurn returns the outcomes of requests, which wait behind a create whose client has left.
func commitInOneTurn(t *testing.T, c *Committer, requests ...Request) []createOutcome {
	t.Helper()
	p := c.cache.acquire(testDID)
	defer c.cache.release(p)
	abandonedCtx, cancel := context.WithCancel(t.Context())
	cancel()
	batch, _ := p.creates.add(&queuedCreate{ctx: abandonedCtx, request: newCreate("abandoned", "text", "")})
	outcomes := make([]createOutcome, len(requests))
	var clients sync.WaitGroup
	for index, request := range requests {
		clients.Go(func() { outcomes[index].Result, outcomes[index].err = c.Commit(t.Context(), testDID, request) })
	}
	daemontest.WaitUntil(t, "the creates are queued", func() error {
		p.creates.mutex.Lock()
		defer p.creates.mutex.Unlock()
		if len(batch.creates) <= len(requests) {
			return fmt.Errorf("the batch has %d creates", len(batch.creates))
		}
		return nil
	})
	batch.result, batch.err = c.commitCreateBatch(t.Context(), p, batch)
	close(batch.done)
	clients.Wait()
	return outcomes
}

func TestQueuedCreatesShareACommitAndKeepTheirRequestIDs(t *testing.T) {
	c := startBackloggedCommitter(t)
	requests := []Request{newCreate("a", "text", "1"), newCreate("b", "text", "2"), newCreate("c", "text", "")}
	outcomes := commitInOneTurn(t, c, requests...)
	head := c.store.GetRepo(testDID).Head
	for index, outcome := range outcomes {
		if outcome.err != nil || outcome.IsUnchanged || outcome.Head.Commit != head.Commit || head.RecordCount != 3 {
			t.Errorf("create %d: outcome = %+v, expected the head %s with 3 records, which has %d", index, outcome, head.Commit, head.RecordCount)
		}
	}
	deletion := Request{Writes: []repo.Write{{Action: repo.ActionDelete, Path: requests[1].Writes[0].Path}}}
	if _, err := c.Commit(t.Context(), testDID, deletion); err != nil {
		t.Fatal(err)
	}
	// The repetition must neither undo the deletion nor decide for the other create.
	outcomes = commitInOneTurn(t, c, requests[1], newCreate("d", "text", "4"))
	if count := c.store.GetRepo(testDID).RecordCount; outcomes[0].err != nil || !outcomes[0].IsUnchanged || outcomes[1].err != nil || outcomes[1].IsUnchanged || count != 3 {
		t.Errorf("outcomes = %+v and %d records, expected only the second to change the repository, to 3 records", outcomes, count)
	}
}

func TestRejectedCreateDoesNotFailTheOthersOfItsTurn(t *testing.T) {
	c := startBackloggedCommitter(t)
	commitInOneTurn(t, c, newCreate("a", "first", ""), newCreate("b", "first", ""))
	outcomes := commitInOneTurn(t, c, newCreate("a", "second", ""), newCreate("b", "first", ""), newCreate("c", "first", ""))
	if !xrpc.HasErrorName(outcomes[0].err, "InvalidRequest") || outcomes[1].err != nil || !outcomes[1].IsUnchanged || outcomes[2].err != nil || outcomes[2].IsUnchanged {
		t.Errorf("outcomes = %+v, expected InvalidRequest, no change and a commit", outcomes)
	}
}

func TestCreateStartsAnotherBatchIfItMayRepeatOneOrTheBatchIsFull(t *testing.T) {
	var queue createQueue
	for index, step := range []struct {
		key, requestID string
		digest         byte
		isFirst        bool
	}{
		{"a", "", 0, true}, {"b", "", 0, false}, {"a", "", 0, true}, {"c", "1", 1, false}, {"d", "1", 1, true},
		{"e", "2", 2, false}, {"f", "", 0, false}, {"g", "", 0, false}, {"h", "", 0, true},
	} {
		create := &queuedCreate{request: newCreate(step.key, "text", step.requestID)}
		create.request.digest[0] = step.digest
		if _, isFirst := queue.add(create); isFirst != step.isFirst {
			t.Errorf("step %d: isFirst = %t, expected %t", index, isFirst, step.isFirst)
		}
	}
}

func TestOnlyABusyAccountsCreatesLingerAndOnlyInALastingExcess(t *testing.T) {
	const busyLoad = 4 * minLingeringLoad
	for _, test := range []struct {
		load, createCount                  int
		excessTime, idleTime, expectedWait time.Duration
	}{
		{busyLoad, 1, 2 * lastingExcessTime, 0, createLingerDuration},
		{busyLoad, maxSharedCreates, 2 * lastingExcessTime, 0, 0},
		{maxQuietLoad, 1, 2 * lastingExcessTime, 0, 0},
		{busyLoad, 1, lastingExcessTime / 2, 0, 0},
		{busyLoad, 1, 2 * lastingExcessTime, excessHoldTime, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, p := new(Committer), new(pipeline)
			p.load.add(test.load, time.Now())
			for index := range maxStandingAccounts + 1 {
				c.shedder.tryBeginWait(ids.DID(fmt.Sprint(index)), false)
			}
			for range test.excessTime / commitDuration {
				time.Sleep(commitDuration)
				c.shedder.tryBeginWait(testDID, false)
			}
			time.Sleep(test.idleTime)
			var batch *createBatch
			for index := range test.createCount {
				batch, _ = p.creates.add(&queuedCreate{request: newCreate(fmt.Sprint(index), "text", "")})
			}
			startedAt := time.Now()
			if c.waitForCreates(p, batch); time.Since(startedAt) != test.expectedWait {
				t.Errorf("the batch waited for %v, expected %+v", time.Since(startedAt), test)
			}
		})
	}
}
