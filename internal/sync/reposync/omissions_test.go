package reposync

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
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
			n.waitForHead(web.did, "the account is hidden", func(head Head) bool { return head.Status == StatusDeleted })
		}
	})
}

func refuseListings(r *http.Request) bool { return strings.Contains(r.URL.Path, ".list") }

func (n *testNetwork) waitUntilHidden(did ids.DID) {
	n.t.Helper()
	n.waitForHead(did, "the account is hidden", func(head Head) bool { return head.Status == StatusDeleted })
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
	n.waitForHead(deleted.DID, "the records are erased", func(head Head) bool { return head.Status == StatusDeleted && !head.Commit.Defined() })
}

func TestErasedAccountThatReturnsAtALowerRevisionIsUnconfirmed(t *testing.T) {
	n, account := startWithAccount(t, withStandardHosts)
	h, backup := account.host, account.clone()
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	h.update(func() { delete(h.repos, account.DID) })
	n.waitForHead(account.DID, "the records are erased", func(head Head) bool { return !head.Commit.Defined() })
	restored := &testAccount{hostedRepo: h.addRepo(backup)}
	n.waitUntilUnconfirmed(restored)
	restored.commit(newPost())
	restored.commit(newPost())
	n.waitUntilSynchronized(restored)
	n.waitUntilConfirmed(restored)
}

func TestRepeatedCompleteListingWaitsForTheStreams(t *testing.T) {
	n, account := startWithAccount(t, func(n *testNetwork) { n.config.MaxStreamLag = time.Hour })
	n.stop()
	n.sink.update(func() { delete(n.sink.checkpoint, auditPrefix+account.host.url) })
	event := account.commit(newPost())
	n.node.Start()
	n.waitUntilListed(0, 2*reorderTimeout)
	n.waitUntil("the engine is subscribed", n.relays[0].checkSubscribed)
	n.publish(event)
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 0)
}

// publishForeignAccount stores an account whose identity names h, which never had it.
func (n *testNetwork) publishForeignAccount(h *mockHost) ids.DID {
	id := n.directory.CreateAccount("foreign.test", h.url)
	n.publish(repotest.New(id.DID, id.SigningKey).Apply(newPost()))
	n.waitForHead(id.DID, "the commit is stored", Head.Exists)
	n.waitUntilConsumed()
	return id.DID
}

func TestAccountThatItsHostNeverHadIsHiddenAfterARestart(t *testing.T) {
	n, stored := startWithAccount(t, withMaxStreamLag(time.Hour))
	h := stored.host
	n.waitUntilAudited(h)
	h.update(func() { h.refuseRequest = refuseListings })
	hosted := n.createAccount(h)
	n.publish(hosted.log[0])
	foreign := n.publishForeignAccount(h)
	n.stop()
	h.update(func() { h.refuseRequest = nil })
	n.start()
	n.waitUntilHidden(foreign)
	n.waitUntil("the checkpoint has no unlisted account", func() error {
		if entries, _ := n.sink.ScanCheckpoint(unlistedPrefix, computePrefixEnd(unlistedPrefix), 1); len(entries) > 0 {
			return fmt.Errorf("it has key %q", entries[0].Key)
		}
		return nil
	})
	n.waitUntilSynchronized(hosted)
	n.expectFetches(hosted, 0, 0)
}
