package reposync

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

func TestHangingDocumentsDelayNoCheckOfTheirHostsOtherAccounts(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind, withoutAudit)
		e := n.engine()
		healthy, _ := n.createWebAccount(t, account.host)
		hanging, web := n.createWebAccount(t, account.host)
		n.publish(healthy.log[0], hanging.log[0])
		n.waitUntilSynchronized(healthy, hanging)
		web.current.Store(nil)
		n.waitUntil("the check that waits for its document has freed its slot", func() error {
			err := errors.New("no such request is in progress")
			_ = e.updateRepos([]ids.DID{hanging.DID}, func(_ int, entry *repoEntry, now time.Time) {
				entry.lacksDocument = false // Each attempt is like the first.
				entry.RequestCheck(now, true)
				h := e.hosts.byURL[account.host.url]
				for request := range h.requests {
					if queue := &h.queues[priorityRepair][laneUnresolvedHeads]; request.lane == laneWebHeads && request.queue == queue {
						queue.requestCount, err = queue.requestCount+laneLimits[laneUnresolvedHeads].requestCount, nil // Others hold every slot.
					}
				}
			})
			return err
		})
		for _, takenDown := range []*testAccount{account, healthy} {
			n.publish(takenDown.setStatus(hostapi.StatusTakendown))
			n.waitForHead(takenDown.DID, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
		}
	})
}

func TestUnavailableDocumentMovesItsAccountToItsOwnLane(t *testing.T) {
	n, account, web := startWithWebAccount(t, withoutAudit)
	n.waitUntilIdle()
	web.isRemoved.Store(true)
	e := n.engine()
	_ = e.updateRepos([]ids.DID{account.DID}, func(_ int, entry *repoEntry, now time.Time) { entry.RequestCheck(now, true) })
	n.waitForRejections(verify.ReasonUnconfirmedIdentity, 1)
	e.withLock(func() {
		if actual := e.hosts.byURL[account.host.url].selectLane(e.entries[account.DID], repostate.StepHead); actual != laneUnresolvedHeads {
			t.Errorf("lane = %d, expected %d", actual, laneUnresolvedHeads)
		}
	})
}

func TestAccountThatAStandardHostCannotServeDoesNotPauseItsRequests(t *testing.T) {
	for status, isPauseExpected := range map[int]bool{http.StatusInternalServerError: false, http.StatusBadGateway: true} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			n, broken := startWithAccount(t, withStandardHosts, withoutAudit)
			n.waitUntilIdle()
			e, h := n.engine(), broken.host
			h.update(func() {
				h.refusalStatus, h.refuseRequest = status, func(r *http.Request) bool { return r.FormValue("did") == string(broken.DID) }
			})
			_ = e.updateRepos([]ids.DID{broken.DID}, func(_ int, entry *repoEntry, now time.Time) { entry.RequestCheck(now, true) })
			n.waitForRejections(verify.ReasonHostFailure, 3)
			e.withLock(func() {
				if failureCount := e.hosts.byURL[h.url].failureCount; failureCount > 0 != isPauseExpected {
					t.Errorf("the host has failureCount=%d, expected a pause: %t", failureCount, isPauseExpected)
				}
			})
		})
	}
}
