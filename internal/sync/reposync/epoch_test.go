package reposync

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/ingest"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// activate makes h serve a copy of the account, re-signed with its identity's current key. The
// former host keeps its own copy.
func (account *testAccount) activate(h *mockHost, copied *repotest.Repo) (resigned *firehose.Commit) {
	copied.Key = account.identity.SigningKey
	account.hostedRepo = h.addRepo(copied)
	return account.commit()
}

func TestMigrationWithAStaleHost(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind)
		stale, exported := account.hostedRepo, account.clone()
		stale.update(func() { stale.Now = func() time.Time { return time.Now().Add(time.Minute) } })
		n.publish(stale.commit(newPost())) // An orphan, with a revision above all of the new host's.
		n.waitUntilSynchronized(account)

		n.directory.Migrate(account.identity, n.hosts[1].url)
		superseded := []*firehose.Commit{stale.commit(newPost())}
		n.publish(superseded[0])
		if err := n.engine().Barrier(t.Context()); err != nil {
			t.Fatal(err)
		}
		if head, _ := n.sink.LoadHead(account.DID); head.State != repostate.AwaitingHost {
			t.Errorf("after Barrier, head = %+v, expected the account to be withheld", head)
		}
		n.publish(account.activate(n.hosts[1], exported))
		for range 10 {
			superseded = append(superseded, stale.commit(newPost()))
			n.publish(superseded[len(superseded)-1], account.commit(newPost()))
		}
		n.publish(stale.setStatus(hostapi.StatusDeactivated))
		n.waitUntilConsumed()
		n.waitUntilIdle()
		n.waitUntilSynchronized(account)
		n.expectNeverApplied(superseded...)
		for _, change := range n.sink.getRepo(account.DID).Changes {
			if !change.Head.Active() {
				t.Errorf("the account became %q, expected it to stay active", change.Head.Status)
			}
		}
		if count := readCounter(n.engine().env.Metrics.Rejections.WithLabelValues(verify.ReasonBadSignature)); count != 0 {
			t.Errorf("%d commits of the former host were taken for forgeries", count)
		}
	})
}

// The engine is down during the move. Polling for the activation takes nine requests, in 23 s.
func TestDeactivationAfterAnOldMoveIsBelievedWithoutPolling(t *testing.T) {
	const pollCount = 9
	var clockLead atomic.Int64
	n, account := startWithAccount(t, withStandardHosts, withoutAudit, func(n *testNetwork) {
		n.directory = identitytest.Start(t, func(config *daemon.Config) {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(clockLead.Load())) }
		})
	})
	n.stop()
	n.directory.Migrate(account.identity, n.hosts[1].url)
	account.activate(n.hosts[1], account.clone())
	account.setStatus(hostapi.StatusDeactivated)
	clockLead.Store(int64(45 * time.Second))
	n.directory.CreateAccount("later.test", n.hosts[0].url)
	n.start()
	n.waitForHead(account.DID, "the account is deactivated", func(head repostate.Head) bool { return head.Status == repostate.StatusDeactivated })
	if count := readCounter(n.engine().env.Metrics.FetchedRepos.WithLabelValues(repostate.StepHead.String())); count >= pollCount {
		t.Errorf("the engine has requested %d heads, expected fewer than %d", count, pollCount)
	}
}

func TestKeyRotationDownloadsNothing(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind, withoutAudit)
		n.directory.RotateKey(account.identity)
		n.waitForHead(account.DID, "the account is withheld", func(head repostate.Head) bool { return head.State == repostate.AwaitingHost })
		n.waitForRejections(verify.ReasonBadSignature, 1) // The host still serves the head of the former key.
		n.stop()
		account.activate(account.host, account.clone())
		n.start()
		n.waitUntilSynchronized(account)
		n.expectFetches(account, 0, 0)
		n.waitUntilIdle()
	})
}

func TestNullifiedMigrationIsRolledBack(t *testing.T) {
	n, account := startWithAccount(t)
	original := testAccount{account.hostedRepo, new(*account.identity)}
	n.directory.Migrate(account.identity, n.hosts[1].url)
	account.activate(n.hosts[1], account.clone())
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)

	n.directory.Recover(account.identity, *original.identity)
	nullified := account.commit(newPost())
	n.publish(nullified)
	n.waitUntilSynchronized(&original)
	n.waitUntilConsumed()
	n.expectNeverApplied(nullified)
}

func TestReusedKeyNeedsTheCurrentHostsConfirmation(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind, withoutAudit)
		stale := account.hostedRepo
		account.hostedRepo = n.hosts[1].addRepo(account.clone())
		n.directory.Update(account.identity, account.identity.Data.WithHost(n.hosts[1].url))
		n.waitUntilSynchronized(account)

		superseded := stale.commit(newPost()) // Validly signed, and it extends the head.
		n.publish(superseded)
		n.waitUntilConsumed()
		n.publish(account.commit(newPost()))
		n.waitUntilSynchronized(account)
		n.waitUntilIdle()
		n.expectNeverApplied(superseded)
	})
}

func TestTombstoneRemovesTheRecords(t *testing.T) {
	n, account := startWithAccount(t)
	n.directory.Tombstone(account.identity)
	late := account.commit(newPost())
	n.publish(late)
	n.waitForHead(account.DID, "the account is purged", func(head repostate.Head) bool {
		return head.Status == repostate.StatusDeleted && !head.Commit.Defined()
	})
	n.waitUntilConsumed()
	n.waitUntilIdle()
	n.expectNeverApplied(late)
}

func TestHandleChangeKeepsTheEpoch(t *testing.T) {
	n, account := startWithAccount(t)
	n.directory.Update(account.identity, account.identity.Data.WithHandle("renamed.test"))
	if err := n.engine().Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	stored := n.sink.getRepo(account.DID)
	if stored.Handle != "renamed.test" || stored.Head.State != repostate.Synchronized || stored.Head.Epoch != stored.Changes[0].Head.Epoch {
		t.Errorf("after Barrier, handle = %q and head = %+v, expected renamed.test in the same epoch", stored.Handle, stored.Head)
	}
}

// webIdentity serves the document of a did:web for whichever repository is current.
type webIdentity struct {
	isDeleted atomic.Bool // The server answers 404.
	isRemoved atomic.Bool
	did       ids.DID
	current   atomic.Pointer[hostedRepo] // Nil makes requests hang.
}

func startWebIdentity(t *testing.T) *webIdentity {
	web := &webIdentity{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if web.isDeleted.Load() {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		if web.isRemoved.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		hosted := web.current.Load()
		if hosted == nil {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{
			"id": web.did,
			"verificationMethod": []map[string]any{{
				"id": web.did + "#atproto", "type": "Multikey", "controller": web.did, "publicKeyMultibase": hosted.Key.Public().Multibase(),
			}},
			"service": []map[string]any{{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": hosted.host.url}},
		})
	}))
	web.did = ids.DID(netclient.WebDID("http://" + strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "localhost", 1)))
	server.Start()
	t.Cleanup(server.Close)
	return web
}

func TestWebAccountMigrates(t *testing.T) {
	n, _ := startWithAccount(t)
	web := startWebIdentity(t)
	stale := n.hosts[1].addRepo(repotest.New(web.did, n.directory.NewKey()))
	web.current.Store(stale)
	n.publish(stale.commit(newPost()), stale.commit(newPost()))
	n.waitUntilSynchronized(&testAccount{hostedRepo: stale})
	stale.commit(newPost()) // Withheld, on a host that the directory does not name.
	n.waitUntilSynchronized(&testAccount{hostedRepo: stale})

	moved := n.hosts[0].addRepo(stale.clone())
	web.current.Store(moved)
	superseded := stale.commit(newPost())
	n.publish(superseded, moved.commit(newPost()))
	n.waitUntilSynchronized(&testAccount{hostedRepo: moved})
	n.expectNeverApplied(superseded)
}

func TestHangingWebLookupDelaysNoOtherAccount(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	event := repotest.New(startWebIdentity(t).did, n.directory.NewKey()).Apply(newPost())
	const eventCount = 10_000
	for range eventCount {
		n.relays[0].publish(event)
	}
	n.relays[0].publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	if status, _ := n.engine().GetRepoStatus(event.DID); status.PendingInputs > ingest.MaxWebInputs {
		t.Errorf("%d inputs wait for the document, expected at most %d", status.PendingInputs, ingest.MaxWebInputs)
	}
}
