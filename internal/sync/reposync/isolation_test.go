package reposync

import (
	"fmt"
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
		n.publish(healthy.log[0])
		const slotCount = 16 // Of KindWebHeads, and of KindUnresolvedHeads.
		var hangingDIDs []ids.DID
		for range slotCount {
			hanging, web := n.createWebAccount(t, account.host)
			n.publish(hanging.log[0])
			n.waitUntilSynchronized(healthy, hanging)
			web.current.Store(nil)
			hangingDIDs = append(hangingDIDs, hanging.DID)
		}
		n.waitUntil("the checks that wait for their documents have freed their slots, and hold all of KindUnresolvedHeads", func() (err error) {
			_ = e.repos.Update(hangingDIDs, func(_ int, entry *repotable.Entry, now time.Time) {
				entry.IsDocumentMissing = false // Each attempt is like the first.
				entry.RequestCheck(now, true)
			})
			e.env.WithLock(func() {
				h := e.peers.ByURL[account.host.url]
				webCount, unresolvedCount := e.repairs.CountRequests(h, repair.KindWebHeads), e.repairs.CountRequests(h, repair.KindUnresolvedHeads)
				if webCount > 0 || unresolvedCount < slotCount {
					err = fmt.Errorf("webCount=%d and unresolvedCount=%d, expected 0 and %d", webCount, unresolvedCount, slotCount)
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
