package reposync

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/repotable"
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
			_ = e.repos.Update([]ids.DID{hanging.DID}, func(_ int, entry *repotable.Entry, now time.Time) {
				entry.IsDocumentMissing = false // Each attempt is like the first.
				entry.RequestCheck(now, true)
				h := e.peers.ByURL[account.host.url]
				hasMoved := e.repairs.CountRequests(h, repair.KindWebHeads) == 0 && e.repairs.CountRequests(h, repair.KindUnresolvedHeads) > 0
				if hasMoved && e.repairs.GetTaskStatus(entry).Kind == repair.KindWebHeads && entry.GetStepInFlight() == repostate.StepHead {
					err = nil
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
	_ = e.repos.Update([]ids.DID{account.DID}, func(_ int, entry *repotable.Entry, now time.Time) { entry.RequestCheck(now, true) })
	n.waitForRejections(verify.ReasonUnconfirmedIdentity, 1)
	e.env.WithLock(func() {
		if actual := e.repairs.GetTaskStatus(e.repos.Entries[account.DID]).Kind; actual != repair.KindUnresolvedHeads {
			t.Errorf("lane = %d, expected %d", actual, repair.KindUnresolvedHeads)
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
			_ = e.repos.Update([]ids.DID{broken.DID}, func(_ int, entry *repotable.Entry, now time.Time) { entry.RequestCheck(now, true) })
			n.waitForRejections(verify.ReasonHostFailure, 3)
			e.env.WithLock(func() {
				if failureCount := e.peers.ByURL[h.url].Repairs.FailureCount; failureCount > 0 != isPauseExpected {
					t.Errorf("the host has failureCount=%d, expected a pause: %t", failureCount, isPauseExpected)
				}
			})
		})
	}
}
