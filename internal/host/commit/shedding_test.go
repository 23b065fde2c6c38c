package commit

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
)

const commitDuration = 2 * time.Millisecond

// poolOverload is a proxy with a bounded pool that offers twice the capacity. The excess waits for a connection, where admit does not see it.
type poolOverload struct {
	duration time.Duration
	retries  bool
	// isBusy, if set, selects the writes whose accounts are above maxQuietLoad.
	isBusy func(index int) bool

	lateCount, refusalCount, quietRefusalCount atomic.Int64
}

func (o *poolOverload) countWrites() int { return int(2 * o.duration / commitDuration) }

func (o *poolOverload) sendWrites(t *testing.T) {
	const connectionCount = 256
	committer, connections := &Committer{scheduler: scheduler.New(1)}, make(chan struct{}, connectionCount)
	tryWrite := func(account *pipeline) bool {
		connections <- struct{}{}
		defer func() { <-connections }()
		committer.shedder.recordArrival(account.did, &Request{})
		ticket, err := committer.admit(t.Context(), account, 1)
		if err != nil {
			committer.shedder.recordRefusal(account.did, &Request{})
			return false
		}
		time.Sleep(commitDuration)
		ticket.Release()
		return true
	}
	var writes sync.WaitGroup
	for index := range o.countWrites() {
		writes.Go(func() {
			arrival, isBusy := time.Now(), o.isBusy != nil && o.isBusy(index)
			account := &pipeline{did: ids.DID(fmt.Sprint("did:web:", index)), pendingCommits: make(chan struct{}, 1)}
			if isBusy {
				account.load.add(100*maxQuietLoad, arrival)
			}
			for !tryWrite(account) {
				if o.refusalCount.Add(1); !isBusy {
					o.quietRefusalCount.Add(1)
				}
				if !o.retries {
					break
				}
			}
			if time.Since(arrival) > AdmissionTimeout+time.Second {
				o.lateCount.Add(1)
			}
		})
		time.Sleep(commitDuration / 2)
	}
	writes.Wait()
}

func TestWritesBehindAConnectionPoolAreRefused(t *testing.T) {
	for _, duration := range []time.Duration{2 * AdmissionTimeout, 4 * AdmissionTimeout} {
		overload := poolOverload{duration: duration}
		if synctest.Test(t, overload.sendWrites); overload.lateCount.Load() > 0 {
			t.Errorf("in %v, %d writes were neither admitted nor refused within %v", duration, overload.lateCount.Load(), AdmissionTimeout+time.Second)
		}
	}
}

func TestBacklogOfAShortOverloadIsCommitted(t *testing.T) {
	overload := poolOverload{duration: sheddingDelay/2 - time.Second}
	if synctest.Test(t, overload.sendWrites); overload.refusalCount.Load() > 0 {
		t.Errorf("%d writes were refused, expected none", overload.refusalCount.Load())
	}
}

func TestRefusalsEndIfTheirWritesReturn(t *testing.T) {
	overload := poolOverload{duration: 2 * sheddingDelay, retries: true}
	if synctest.Test(t, overload.sendWrites); int(overload.refusalCount.Load()) > overload.countWrites()/4 {
		t.Errorf("%d refusals, expected at most a quarter of the %d writes", overload.refusalCount.Load(), overload.countWrites())
	}
}

func TestQuietAccountsAreNotRefusedBesideManyBusyOnes(t *testing.T) {
	overload := poolOverload{duration: sheddingDelay, isBusy: func(index int) bool { return index%8 != 0 }}
	if synctest.Test(t, overload.sendWrites); overload.quietRefusalCount.Load() > 0 || overload.refusalCount.Load() == 0 {
		t.Errorf("%d of %d refusals were of quiet accounts, expected only others", overload.quietRefusalCount.Load(), overload.refusalCount.Load())
	}
}

func TestRefusalsEndWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shedder
		// countRefusals keeps a burst of accountCount writes waiting, and replaces it every 10 ms.
		countRefusals := func(accountCount int, duration time.Duration) (refusalCount int) {
			for range duration / (10 * time.Millisecond) {
				var admitted []ids.DID
				for index := range accountCount {
					if did := ids.DID(fmt.Sprint("did:web:", index)); s.tryBeginWait(did, false) {
						admitted = append(admitted, did)
					}
				}
				refusalCount += accountCount - len(admitted)
				time.Sleep(10 * time.Millisecond)
				for _, did := range admitted {
					s.endWait(did)
				}
			}
			return refusalCount
		}
		if countRefusals(2*maxStandingAccounts, sheddingDelay+time.Second) == 0 {
			t.Fatal("no write of the overload was refused")
		}
		countRefusals(minStandingAccounts+2, 2*sheddingPeriod)
		if count := countRefusals(maxStandingAccounts, sheddingDelay); count != 0 {
			t.Errorf("%d writes were refused after the overload, expected none", count)
		}
	})
}

// The clients offer twice the capacity and repeat each refused write, so in any order a fifth of the writes are late.
func TestBacklogOfRetriedWritesIsCommittedAtFullCapacity(t *testing.T) {
	overload := poolOverload{duration: 2 * AdmissionTimeout, retries: true}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		overload.sendWrites(t)
		if elapsed, workTime := time.Since(startedAt), time.Duration(overload.countWrites())*commitDuration; elapsed > workTime*21/20 {
			t.Errorf("the backlog took %v, expected about the %v of its commits", elapsed, workTime)
		}
	})
	if overload.lateCount.Load() == 0 {
		t.Error("no write was late, so docs/unpreventable.md is out of date")
	}
}

func TestExcessThatArrivesInBurstsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shedder
		const burstInterval = excessHoldTime / 2
		for range 2 * sheddingDelay / burstInterval {
			for index := range 2 * maxStandingAccounts {
				if !s.tryBeginWait(ids.DID(fmt.Sprint("did:web:", index)), false) {
					return
				}
			}
			for index := range 2 * maxStandingAccounts {
				time.Sleep(burstInterval / (2 * maxStandingAccounts))
				s.endWait(ids.DID(fmt.Sprint("did:web:", index)))
			}
		}
		t.Errorf("no write was refused within %v", 2*sheddingDelay)
	})
}
