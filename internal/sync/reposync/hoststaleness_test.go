package reposync

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

func TestHostThatIsListedButFailsRepairsIsStale(t *testing.T) {
	n, account := startWithAccount(t)
	n.waitUntilIdle()
	e, h := n.engine(), account.host
	waitForStaleness := func(isExpected bool) {
		n.waitUntil(fmt.Sprintf("the host is stale: %t", isExpected), func() error {
			if age := e.measureFailingHosts()[h.url]; age > 0 != isExpected {
				return fmt.Errorf("its staleness is %v", age)
			}
			return nil
		})
	}
	h.update(func() {
		h.refusalStatus, h.refuseRequest = http.StatusBadGateway, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "getHeads") }
	})
	_ = e.updateRepos([]ids.DID{account.DID}, func(_ int, entry *repoEntry, now time.Time) { entry.RequestCheck(now, true) })
	waitForStaleness(true)
	h.update(func() { h.refuseRequest = func(*http.Request) bool { return false } })
	waitForStaleness(false)
}

func TestStalenessOfAFailingHostIncludesTheLagOfItsStream(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	n.waitUntilIdle()
	e := n.engine()
	e.withLock(func() {
		h, now := e.hosts.byURL[account.host.url], time.Now()
		e.startedAt, h.audit.completedAt, h.audit.lastError = now.Add(-time.Hour), now.Add(-time.Hour), errors.New("injected failure")
		for src := range e.audit.listStreams(h) {
			delete(src.watermarks, h.id)
			e.ingestion.notePosition(src, h.id, ids.NewTID(now.Add(-time.Minute), 0), now, now)
		}
	})
	if age := e.measureFailingHosts()[account.host.url]; age < time.Minute || age >= time.Hour {
		t.Errorf("staleness = %v, expected the age of the last commit, one minute", age)
	}
}

func TestStalenessIncludesRepairsThatWaitForAWorkingHost(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	n.waitUntilIdle()
	e := n.engine()
	for state, isStale := range map[repostate.SyncState]bool{repostate.Synchronized: true, repostate.AwaitingHost: false} {
		entry := &repoEntry{schedule: scheduleEntry{startedAt: time.Now().Add(-time.Minute), behindSince: time.Now().Add(-time.Minute), dueAt: time.Now().Add(time.Hour), isUntried: true}}
		entry.Machine = repostate.NewMachine(account.DID, repostate.RoleView)
		entry.Head.State = state
		entry.RequestCheck(time.Now(), true)
		entry.ObserveHostHead(entry.StartStep(time.Now()), repostate.HostHead{Commit: &repostate.SignedCommit{Rev: 1, CID: account.Head.CID, Data: account.Head.CID}}, time.Now())
		var h *host
		e.withLock(func() {
			h = e.hosts.byURL[account.host.url]
			h.untriedCount++
			h.queues[priorityRepair][laneDownload].Push(entry)
		})
		if age := e.measureFailingHosts()[h.url]; age >= time.Minute != isStale {
			t.Errorf("staleness = %v in state %v, expected the repair's age: %t", age, state, isStale)
		}
		e.withLock(func() {
			h.untriedCount--
			h.queues[priorityRepair][laneDownload].Pop()
		})
	}
}

// The stream omits a commit, and its fetch fails: with status 500 for one account, or with 502 for the whole host.
func TestStalenessOfAFailingFetchCountsFromTheMissingCommit(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusBadGateway} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			n, account := startWithAccount(t, withoutAudit)
			n.waitUntilIdle()
			e, h := n.engine(), account.host
			h.update(func() {
				h.isStandard, h.refusalStatus = true, status
				h.refuseRequest = func(r *http.Request) bool { return r.FormValue("did") == string(account.DID) }
			})
			account.commit(newPost())
			committedAt := time.Now()
			time.Sleep(time.Second) // Until a listing reveals the commit.
			_ = e.updateRepos([]ids.DID{account.DID}, func(_ int, entry *repoEntry, now time.Time) { entry.RequestCheck(now, true) })
			n.waitForRejections(verify.ReasonHostFailure, 3)
			if age, lag := e.measureFailingHosts()[h.url], time.Since(committedAt); age < lag-time.Second/2 {
				t.Errorf("staleness = %v, expected about %v", age, lag)
			}
		})
	}
}

func TestRevisionsThatAreNotTimesCauseNoStaleness(t *testing.T) {
	for name, origin := range map[string]time.Time{"counter": time.Unix(1, 0), "clock a day early": time.Now().Add(-24 * time.Hour)} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			id := n.directory.CreateAccount("counter.test", n.hosts[0].url)
			account := &testAccount{n.hosts[0].addRepo(repotest.New(id.DID, id.SigningKey)), id}
			account.Now = func() time.Time { return origin }
			account.commit(newPost())
			n.start()
			for range 3 {
				n.publish(account.commit(newPost()))
				n.waitUntilSynchronized(account)
				if staleness := n.engine().GetStaleness(); staleness.Age > time.Minute {
					t.Fatalf("staleness = %+v, expected none", staleness)
				}
				for _, status := range n.engine().ListSources() {
					if status.LagMs > time.Minute.Milliseconds() {
						t.Fatalf("source=%s has lagMs=%d, expected none", status.URL, status.LagMs)
					}
				}
			}
		})
	}
}
