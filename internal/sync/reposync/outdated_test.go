package reposync

import (
	"errors"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

func TestReplayDoesNotShowAnAccountThatAnEarlierListingOmitted(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n := newNetwork(t, hostKind, withoutAudit, func(n *testNetwork) { n.config.IsSinkCurrent = true })
		h := n.hosts[0]
		kept, lost := n.createAccount(h), n.createAccount(h)
		h.update(func() { delete(h.repos, lost.DID) })
		n.start()
		n.waitUntilSynchronized(kept)
		for range 2 {
			n.waitUntil("the host is listed", func() error {
				if value, _ := n.engine().env.LoadValue(resumestate.ListedPrefix + h.url); value == "" {
					return errors.New("it is not")
				}
				return nil
			})
			n.publish(lost.log[0])
			n.waitUntilConsumed()
			n.expectNeverApplied(lost.log[0])
			n.waitUntilIdle()
			n.stop()
			h.update(func() { h.refuseRequest = refuseListings })
			n.start()
		}
	})
}

func TestDeletionOfAnInactiveAccountIsFoundByASweep(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts)
	account.setStatus(hostapi.StatusDeactivated)
	n.waitForHead(account.DID, "the account is deactivated", func(head repostate.Head) bool { return head.Status == repostate.StatusDeactivated })
	n.waitUntilIdle()
	account.host.update(func() { delete(account.host.repos, account.DID) })
	n.waitForHead(account.DID, "the records are erased", func(head repostate.Head) bool {
		return head.Status == repostate.StatusDeleted && !head.Commit.Defined()
	})
}

func TestAnnouncedDeletionIsCheckedUntilItsHostAnswers(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts, withoutAudit)
	h := account.host
	h.update(func() { h.refuseRequest = func(*http.Request) bool { return true } })
	n.publish(account.setStatus(hostapi.StatusDeleted))
	n.waitForRejections(verify.ReasonHostFailure, repostate.MaxHintAttempts)
	h.update(func() { h.refuseRequest = nil })
	n.waitUntilHidden(account.DID)
}

func TestErasedAccountThatReturnsAtItsRevisionIsShown(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts)
	h, backup := account.host, account.clone()
	h.update(func() { delete(h.repos, account.DID) })
	n.waitForHead(account.DID, "the records are erased", func(head repostate.Head) bool { return !head.Commit.Defined() })
	restored := &testAccount{hostedRepo: h.addRepo(backup)}
	n.waitUntilSynchronized(restored)
	n.waitUntilConfirmed(restored)
}

func TestErasedAccountAtALowerRevisionStaysUnconfirmedAfterARestart(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts, func(n *testNetwork) { n.config.IsSinkCurrent = true })
	h, backup := account.host, account.clone()
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	h.update(func() { delete(h.repos, account.DID) })
	n.waitForHead(account.DID, "the records are erased", func(head repostate.Head) bool { return !head.Commit.Defined() })
	restored := &testAccount{hostedRepo: h.addRepo(backup)}
	n.waitUntilUnconfirmed(restored)
	n.stop()
	h.setDown(true)
	n.start()
	if n.waitForNextUnconfirmedSet(); !n.isUnconfirmed(restored) {
		t.Error("the account counts as deleted after the restart")
	}
}

func TestWebAccountWhoseDocumentIsRemovedIsErasedUntilThatReturns(t *testing.T) {
	n, account, web := startWithWebAccount(t)
	web.isDeleted.Store(true)
	n.waitForHead(account.DID, "the records are erased", func(head repostate.Head) bool {
		return head.Status == repostate.StatusDeleted && !head.Commit.Defined()
	})
	web.isDeleted.Store(false)
	n.waitUntilSynchronized(account)
}

func TestListedWebAccountIsFetchedOnceItsDocumentNamesThatHost(t *testing.T) {
	n, stored := startWithAccount(t)
	h := stored.host
	h.setDown(true)
	account, web := n.createWebAccount(t, h)
	web.current.Store(&hostedRepo{Repo: repotest.New(web.did, n.directory.NewKey()), host: n.hosts[1]}) // A cache has the former document.
	h.setDown(false)
	n.waitUntilAudited(h)
	n.waitUntilIdle()
	web.current.Store(account.hostedRepo)
	n.waitUntilSynchronized(account)
}
