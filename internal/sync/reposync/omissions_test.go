package reposync

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

func TestWebAccountThatACompleteListingOmitsIsHidden(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, _ := startWithAccount(t, hostKind)
		for index, host := range n.hosts { // The second has no other account.
			web := startWebIdentity(t)
			hosted := host.addRepo(repotest.New(web.did, n.directory.NewKey()))
			web.current.Store(hosted)
			n.publish(hosted.commit(newPost()))
			n.waitUntilSynchronized(&testAccount{hostedRepo: hosted})
			web.isRemoved.Store(index == 1)
			host.update(func() {
				delete(host.repos, web.did)
				host.logID++
			})
			n.waitForHead(web.did, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusDeleted })
		}
	})
}

func TestAccountStoredAfterACompleteListingIsNotChecked(t *testing.T) {
	n := newNetwork(t, asRelay, withoutAudit)
	h := n.hosts[0]
	unhosted, later := n.directory.CreateAccount("unhosted.test", h.url), n.directory.CreateAccount("later.test", h.url)
	scanStarted, resumeScan := make(chan struct{}), make(chan struct{})
	delayScan := sync.OnceFunc(func() {
		close(scanStarted)
		select {
		case <-resumeScan:
		case <-t.Context().Done():
		}
	})
	n.sink.beforeLoad = func(did ids.DID) {
		if did == unhosted.DID {
			delayScan()
		}
	}
	n.node.Start()
	<-scanStarted
	n.waitUntil("the engine is subscribed", h.stream.checkSubscribed)
	account := &testAccount{h.addRepo(repotest.New(later.DID, later.SigningKey)), later}
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	close(resumeScan)
	n.waitUntil("the engine is ready", n.engine().Ready)
	n.waitUntilIdle()
	if count := readCounter(n.engine().env.Metrics.FetchedRepos.WithLabelValues("head")); count > 0 {
		t.Errorf("%d heads were fetched, expected none", count)
	}
}

func refuseListings(r *http.Request) bool { return strings.Contains(r.URL.Path, ".list") }

func (n *testNetwork) waitUntilHidden(did ids.DID) {
	n.t.Helper()
	n.waitForHead(did, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusDeleted })
}

func TestAccountLostBeforeTheFirstListingIsHidden(t *testing.T) {
	n, _ := startWithAccount(t)
	h := n.hosts[1]
	h.update(func() { h.refuseRequest = refuseListings })
	lost := n.createAccount(h)
	n.publish(lost.log[0])
	n.waitUntilSynchronized(lost)
	h.update(func() {
		delete(h.repos, lost.DID)
		h.refuseRequest = nil
	})
	n.waitUntilHidden(lost.DID)
}

func TestAccountLostBehindAProxyThatAnswersNotFoundIsHidden(t *testing.T) {
	n, lost := startWithAccount(t)
	h, sweepCount := lost.host, 0
	h.update(func() {
		h.refusalStatus = http.StatusNotFound
		h.refuseRequest = func(r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "listRepos") {
				sweepCount++
				return true
			}
			return sweepCount == 0
		}
		delete(h.repos, lost.DID)
		h.logID++
	})
	n.waitUntilHidden(lost.DID)
}

func TestRestartDuringAListingAfterAResetStillFindsOmissions(t *testing.T) {
	n, accounts := startWithAccounts(t, 2, func(n *testNetwork) { n.config.IsSinkCurrent = true })
	h := n.hosts[0]
	n.publish(accounts[1].commit(newPost()))
	n.waitUntilConsumed()
	h.update(func() {
		delete(h.repos, accounts[0].DID)
		h.logID, h.isListingEndless = h.logID+1, true
	})
	accounts[1].commit(newPost())
	n.waitUntilSynchronized(accounts[1])
	n.publish(accounts[1].commit(newPost()))
	n.waitUntilConsumed() // Every cursor has been stored since the first page.
	n.stop()
	h.update(func() { h.isListingEndless = false })
	n.start()
	n.waitUntilHidden(accounts[0].DID)
}

func TestAccountThatAStandardHostHasDeletedIsErased(t *testing.T) {
	n, deleted := startWithAccount(t, withStandardHosts)
	deleted.host.update(func() { delete(deleted.host.repos, deleted.DID) })
	n.waitForHead(deleted.DID, "the records are erased", func(head repostate.Head) bool {
		return head.Status == repostate.StatusDeleted && !head.Commit.Defined()
	})
}

func TestErasedAccountThatReturnsAtALowerRevisionIsUnconfirmed(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts)
	h, backup := account.host, account.clone()
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	h.update(func() { delete(h.repos, account.DID) })
	n.waitForHead(account.DID, "the records are erased", func(head repostate.Head) bool { return !head.Commit.Defined() })
	restored := &testAccount{hostedRepo: h.addRepo(backup)}
	n.waitUntilUnconfirmed(restored)
	restored.commit(newPost())
	restored.commit(newPost())
	n.waitUntilSynchronized(restored)
	n.waitUntilConfirmed(restored)
}

func TestRepeatedCompleteListingWaitsForTheStreams(t *testing.T) {
	n, account := startWithAccount(t, withDeliveryTimeout(time.Hour))
	n.stop()
	n.sink.update(func() { delete(n.sink.resumeState, resumestate.AuditPrefix+account.host.url) })
	event := account.commit(newPost())
	n.node.Start()
	n.waitUntilListed(0, 2*repostate.ReorderTimeout)
	n.waitUntil("the engine is subscribed", n.relays[0].checkSubscribed)
	n.publish(event)
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 0)
}

func TestAccountThatItsHostNeverHadIsNotStored(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, stored := startWithAccount(t, hostKind)
		h := stored.host
		h.update(func() { h.refuseRequest = refuseListings })
		id := n.directory.CreateAccount("foreign.test", h.url)
		foreign := repotest.New(id.DID, id.SigningKey)
		n.publish(foreign.Apply(newPost()), foreign.Apply(newPost()))
		n.waitUntilConsumed()
		n.waitUntilIdle()
		if changes := n.sink.getRepo(id.DID).Changes; len(changes) > 0 {
			t.Errorf("changes = %+v, expected none for an account that its host does not have", changes)
		}
	})
}

// The host's answer names a commit that the streams deliver only later.
func TestNewAccountIsAppliedFromTheStreamsOnceItsHostReportsIt(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, stored := startWithAccount(t, hostKind, withoutAudit, withDeliveryTimeout(time.Hour))
		account := n.createAccount(stored.host)
		events := []*firehose.Commit{account.log[0], account.commit(newPost()), account.commit(newPost())}
		n.publish(events[0], events[1])
		n.waitForHead(account.DID, "the delivered commits are stored", func(head repostate.Head) bool { return head.Rev == events[1].Rev })
		time.Sleep(2 * repostate.ReorderTimeout)
		n.publish(events[2])
		n.waitUntilSynchronized(account)
		n.expectAppliedInOrder(events...)
		n.expectFetches(account, 0, 0)
	})
}

func TestNewAccountThatNoListingHasReportedIsNotFetchedAfterARestart(t *testing.T) {
	n, stored := startWithAccount(t, withDeliveryTimeout(time.Hour))
	h := stored.host
	n.waitUntilAudited(h)
	h.update(func() { h.refuseRequest = refuseListings })
	hosted := n.createAccount(h)
	n.publish(hosted.log[0])
	n.waitUntilConsumed()
	n.waitUntilSynchronized(hosted) // Once a listing has failed, the cursor passes the commit before its host has confirmed it.
	n.waitUntilIdle()
	n.stop()
	h.update(func() { h.refuseRequest = nil })
	n.start()
	n.waitUntilAudited(h)
	n.waitUntilSynchronized(hosted)
	n.expectFetches(hosted, 0, 0)
}

func TestNewAccountOfAFailingHostIsUnconfirmedAndHoldsNoCursor(t *testing.T) {
	n, stored := startWithAccount(t, withoutAudit)
	stored.host.setDown(true)
	account := n.createAccount(stored.host)
	n.publish(account.log[0])
	n.waitUntilConsumed()
	n.waitUntilUnconfirmed(account)
	n.expectNeverApplied(account.log[0])
	n.stop()
	stored.host.setDown(false)
	n.start()
	n.waitUntilSynchronized(account)
}

func TestAccountThatAnEarlierReleaseStoredWithoutItsHostIsHidden(t *testing.T) {
	n, foreign := startWithAccount(t, func(n *testNetwork) { n.config.IsSinkCurrent = true })
	h, key := foreign.host, resumestate.LegacyUnlistedPrefix+string(foreign.DID)
	n.stop()
	h.update(func() {
		delete(h.repos, foreign.DID)
		h.refuseRequest = refuseListings
	})
	n.sink.update(func() { n.sink.resumeState[key] = []byte(h.url) })
	n.node.Start()
	n.waitUntilHidden(foreign.DID)
	n.waitUntil("the key is deleted", func() error {
		if value, _ := n.engine().env.LoadValue(key); value != "" {
			return fmt.Errorf("key %q = %q", key, value)
		}
		return nil
	})
}
