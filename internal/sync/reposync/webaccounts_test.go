package reposync

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/ingest"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// createWebAccount creates a did:web account with one post on h, and publishes nothing.
func (n *testNetwork) createWebAccount(t *testing.T, h *mockHost) (*testAccount, *webIdentity) {
	web := startWebIdentity(t)
	account := &testAccount{hostedRepo: h.addRepo(repotest.New(web.did, n.directory.NewKey()))}
	web.current.Store(account.hostedRepo)
	account.commit(newPost())
	return account, web
}

// startWithWebAccount starts the engine with a did:web account, which is the only one on the second host.
func startWithWebAccount(t *testing.T, options ...networkOption) (*testNetwork, *testAccount, *webIdentity) {
	n := newNetwork(t, options...)
	n.start()
	account, web := n.createWebAccount(t, n.hosts[1])
	n.publish(account.log[0])
	n.waitUntilSynchronized(account)
	return n, account, web
}

func TestEmptyViewFetchesAHostThatOnlyARelayNames(t *testing.T) {
	n := newNetwork(t)
	account, _ := n.createWebAccount(t, n.hosts[1])
	n.relays[1].hosts = []map[string]any{{"hostname": netclient.Hostname(n.hosts[1].url)}}
	n.start()
	n.waitUntilSynchronized(account)
}

func TestEngineWithAnotherReplicaAuditsStoredWebAccounts(t *testing.T) {
	n, account, web := startWithWebAccount(t)
	n.stop()
	n.node.Config.DataDir = t.TempDir()
	web.isRemoved.Store(true)
	n.start()
	account.setStatus(hostapi.StatusTakendown)
	n.waitForHead(account.DID, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
}

func TestMoveOfAWebAccountIsNoticedWithoutAnEvent(t *testing.T) {
	n, account, web := startWithWebAccount(t)
	n.waitUntilAudited(account.host)
	n.waitUntilIdle()
	account.host.setDown(true)
	moved := &testAccount{hostedRepo: n.hosts[0].addRepo(repotest.New(web.did, n.directory.NewKey()))}
	moved.commit(newPost())
	web.current.Store(moved.hostedRepo)
	n.waitUntilSynchronized(moved)
}

func TestListedAccountIsFetchedOnceItsIdentityIsAvailable(t *testing.T) {
	n, stored := startWithAccount(t, func(n *testNetwork) { n.config.IsSinkCurrent = true })
	h := stored.host
	h.setDown(true)
	account, web := n.createWebAccount(t, h)
	web.isRemoved.Store(true)
	h.setDown(false)
	n.waitUntilAudited(h)
	n.stop()
	n.start()
	n.waitForNextUnconfirmedSet()
	if !n.isUnknownUnconfirmed(account.DID) {
		t.Error("the account counts as absent")
	}
	web.isRemoved.Store(false)
	n.waitUntilSynchronized(account)
	n.waitUntilConfirmed(account)
}

func TestRelayRepublishesTheWholeBacklogOfAWebAccount(t *testing.T) {
	n := newNetwork(t, asRelay, withStandardHosts, withoutAudit)
	account, _ := n.createWebAccount(t, n.hosts[0])
	n.start()
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.waitUntilConsumed()
	n.stop()
	var backlog []*firehose.Commit
	for range 8 * ingest.MaxWebInputs {
		backlog = append(backlog, account.commit(newPost()))
		n.publish(backlog[len(backlog)-1])
	}
	account.host.update(func() { account.host.refuseRequest = refuseListings })
	n.start()
	n.waitUntilSynchronized(account)
	n.expectAppliedInOrder(backlog...)
}

func TestQuickCommitsOfAWebAccountNeedNoDownload(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account, _ := startWithWebAccount(t, hostKind, withoutAudit, withDeliveryTimeout(time.Minute))
		n.waitUntilIdle()
		commitCount, exportCount := account.getFetchCounts()
		kept, removed := newPost(), newPost()
		n.publish(account.commit(kept, removed), account.commit(repotest.Put(kept.Path, map[string]any{})), account.commit(repo.Write{Action: repo.ActionDelete, Path: removed.Path}))
		n.waitUntilSynchronized(account)
		if !account.host.isStandard {
			commitCount, _ = account.getFetchCounts() // Commits that are still in transit may be fetched.
		}
		n.expectFetches(account, commitCount, exportCount)
	})
}

func TestLateCommitOfAWebAccountIsNotFetched(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account, _ := startWithWebAccount(t, hostKind, withoutAudit, withDeliveryTimeout(time.Minute))
		n.waitUntilIdle()
		commitCount, exportCount := account.getFetchCounts()
		first, late := account.commit(newPost()), account.commit(newPost())
		n.publish(first)
		n.waitUntil("the host has named its head", func() (err error) {
			n.engine().env.WithLock(func() {
				if entry := n.engine().repos.Entries[account.DID]; entry == nil || entry.GetTarget() == nil {
					err = errors.New("the account has no target")
				}
			})
			return err
		})
		n.publish(late)
		n.waitUntilSynchronized(account)
		n.expectFetches(account, commitCount, exportCount)
	})
}

func TestHangingDocumentsOfOneHostDelayNoOther(t *testing.T) {
	n := newNetwork(t, asRelay, withoutAudit)
	account, _ := n.createWebAccount(t, n.hosts[1])
	n.start()
	n.waitUntilSynchronized(account)
	e := n.engine()
	for e.ingest.WebBarriers.TryAcquire(n.hosts[0].url, 1) { // As many documents as that host can make hang.
	}
	n.hosts[1].stream.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
}

func TestWebIdentityWithoutAnAccountIsForgotten(t *testing.T) {
	n, _ := startWithAccount(t)
	web := startWebIdentity(t)
	web.current.Store(&hostedRepo{Repo: repotest.New(web.did, n.directory.NewKey()), host: &mockHost{url: "http://localhost:1"}})
	if err := n.engine().Barrier(t.Context(), web.did); err != nil {
		t.Fatal(err)
	}
	n.waitUntil("the mirror has only the stored account's host", func() error {
		if hostURLs := n.engine().config.Replica.Hosts(); len(hostURLs) != 1 {
			return fmt.Errorf("hosts = %q", hostURLs)
		}
		return nil
	})
}

func TestListedWebIdentityIsKeptWhileAnotherDocumentOfItsPageHangs(t *testing.T) {
	n := newNetwork(t, asRelay)
	listed, _ := n.createWebAccount(t, n.hosts[1])
	_, hanging := n.createWebAccount(t, n.hosts[1])
	hanging.current.Store(nil)
	unused := startWebIdentity(t)
	unused.current.Store(&hostedRepo{Repo: repotest.New(unused.did, n.directory.NewKey()), host: &mockHost{url: "http://localhost:1"}})
	n.node.Start()
	checkIdentity := func(did ids.DID, isExpected bool) error {
		if isKnown := n.engine().env.HasIdentity(did); isKnown != isExpected {
			return fmt.Errorf("HasIdentity(%s) = %t, expected %t", did, isKnown, isExpected)
		}
		return nil
	}
	n.waitUntil("the listed identity is resolved", func() error { return checkIdentity(listed.DID, true) })
	for range 3 { // The second periodic check starts after that, and ends before the third.
		if err := n.engine().config.Replica.StartBarrier().Wait(t.Context(), unused.did); err != nil {
			t.Fatal(err)
		}
		n.waitUntil("the unused identity is forgotten", func() error { return checkIdentity(unused.did, false) })
	}
	if err := checkIdentity(listed.DID, true); err != nil {
		t.Error(err)
	}
}

func (n *testNetwork) isUnknownUnconfirmed(did ids.DID) bool {
	var accounts identitysync.UnknownAccounts
	resolver := n.engine().config.Replica.Resolver()
	accounts.IsUnconfirmed(n.engine().GetUnconfirmed(), resolver, did)
	accounts.Wait()
	return accounts.IsUnconfirmed(n.engine().GetUnconfirmed(), resolver, did)
}

func TestOutageOfAHostMakesOnlyItsOwnUnknownWebAccountsUnconfirmed(t *testing.T) {
	n, stored := startWithAccount(t)
	stored.host.setDown(true)
	onDownHost, _ := n.createWebAccount(t, stored.host)
	elsewhere, _ := n.createWebAccount(t, n.hosts[1])
	withoutDocument, web := n.createWebAccount(t, stored.host)
	web.isDeleted.Store(true)
	unreachable, web := n.createWebAccount(t, stored.host)
	web.isRemoved.Store(true)
	n.waitUntilUnconfirmed(onDownHost)
	n.waitForNextUnconfirmedSet()
	for account, expected := range map[*testAccount]bool{onDownHost: true, elsewhere: false, withoutDocument: false, unreachable: true} {
		if actual := n.isUnknownUnconfirmed(account.DID); actual != expected {
			t.Errorf("%s has isUnconfirmed=%t, expected %t", account.DID, actual, expected)
		}
	}
}

func TestUnresolvedAccountThatItsHostDeletesIsAbsent(t *testing.T) {
	n, stored := startWithAccount(t)
	stored.host.setDown(true)
	account, web := n.createWebAccount(t, stored.host)
	web.isRemoved.Store(true)
	stored.host.setDown(false)
	n.waitUntilAudited(stored.host)
	account.setStatus(hostapi.StatusDeleted)
	n.waitUntilAudited(stored.host)
	if n.waitForNextUnconfirmedSet(); n.isUnknownUnconfirmed(account.DID) {
		t.Error("the deleted account is unconfirmed")
	}
}

func TestListedAccountWithoutADocumentIsAbsent(t *testing.T) {
	n, stored := startWithAccount(t)
	stored.host.setDown(true)
	account, web := n.createWebAccount(t, stored.host)
	web.isDeleted.Store(true)
	stored.host.setDown(false)
	n.waitUntilAudited(stored.host)
	if n.waitForNextUnconfirmedSet(); n.isUnknownUnconfirmed(account.DID) {
		t.Error("the account is unconfirmed")
	}
	web.isDeleted.Store(false)
	n.waitUntilSynchronized(account)
}

func TestSlowWebDocumentDoesNotPauseItsHostsStream(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	hanging := &hostedRepo{Repo: repotest.New(startWebIdentity(t).did, n.directory.NewKey()), host: account.host}
	n.publish(hanging.commitLargeRecords(2 * ingest.MaxPacedWebBytes)...)
	n.publish(account.commit(newPost()))
	n.waitUntil("the stream has been read to its end", func() error {
		if status, _ := n.engine().GetSource(account.host.url); status.Seq < account.host.stream.getLastSeq() {
			return fmt.Errorf("status = %+v", status)
		}
		return nil
	})
	if count := readCounter(n.engine().env.Metrics.Rejections.WithLabelValues(verify.ReasonUnconfirmedIdentity)); count > 0 {
		t.Error("the stream waited for the timeout of the document")
	}
}

func TestUnresolvableWebAccountDoesNotBlockRepeatedStatuses(t *testing.T) {
	n := newNetwork(t, asRelay, withoutAudit)
	webAccount, web := n.createWebAccount(t, n.hosts[0])
	other := n.createAccount(n.hosts[0])
	n.start()
	n.waitUntilSynchronized(webAccount, other)
	web.isRemoved.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	if err := n.engine().RepeatStatuses(ctx, n.hosts[0].url, []ids.DID{other.DID, webAccount.DID}); err != nil {
		t.Errorf("RepeatStatuses() error = %v", err)
	}
}
