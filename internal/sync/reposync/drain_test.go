package reposync

import (
	"context"
	"errors"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

func TestPendingBytesIncludeTheBatchThatIsBeingStored(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	isStoring, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	n.sink.update(func() {
		n.sink.beforeStore = func(_ context.Context, batch *repostate.Batch) error {
			if len(batch.Changes) > 0 {
				close(isStoring)
				<-release
			}
			return nil
		}
	})
	n.publish(account.commit(newPost()))
	<-isStoring
	if status, _ := n.engine().GetSource(account.host.url); status.PendingBytes == 0 {
		t.Errorf("status = %+v, expected pending bytes", status)
	}
}

func TestDrainHostWaitsForTheEndOfTheOpenSubscription(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	status, _ := n.engine().GetSource(account.host.url)
	if err := n.engine().DrainHost(ctx, account.host.url, status.ExchangeCount); err == nil {
		t.Error("DrainHost() returned while the subscription was open")
	}
	account.host.setDown(true)
	if err := n.engine().DrainHost(t.Context(), account.host.url, status.ExchangeCount); err != nil {
		t.Errorf("DrainHost() error = %v after the end of the subscription", err)
	}
}

func TestDrainHostIgnoresALaterExchange(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	status, _ := n.engine().GetSource(account.host.url)
	account.host.setDown(true)
	n.waitUntil("the subscription has ended", func() error {
		if current, _ := n.engine().GetSource(account.host.url); current.Connected {
			return errors.New("it is connected")
		}
		return nil
	})
	account.host.setDown(false)
	n.waitUntil("the engine is subscribed again", account.host.stream.checkSubscribed)
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	if err := n.engine().DrainHost(ctx, account.host.url, status.ExchangeCount); err != nil {
		t.Errorf("DrainHost() error = %v", err)
	}
}

func TestBanByNameAppliesToAHostWithoutTLSThatIsFollowedLater(t *testing.T) {
	n, _ := startWithAccount(t)
	e := n.engine()
	if _, err := e.UpdateHost(t.Context(), hostpolicy.Update{Hostname: "host.test:8080", Banned: new(true)}); err != nil {
		t.Fatal(err)
	}
	e.env.WithLock(func() {
		if h := e.peers.FindHost("http://host.test:8080"); !h.Policy.Banned {
			t.Error("the host is not banned")
		}
	})
}

func TestFirstCursorIsStoredNoLaterThanTheFirstEvent(t *testing.T) {
	n := newNetwork(t, asRelay, withoutAudit)
	h := n.hosts[0]
	h.stream.hasExtensions = true
	account := n.createAccount(h)
	h.stream.setDown(true)
	n.startWithoutStreams()
	n.waitUntilSynchronized(account)
	e := n.engine()
	e.env.WithLock(func() { e.output.CursorsWrittenAt = time.Now().Add(time.Hour) }) // No periodic write is due.
	h.stream.setDown(false)
	n.waitUntil("the engine is subscribed", h.stream.checkSubscribed)
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	if cursor, _ := e.env.LoadValue(resumestate.SourcePrefix + h.url); cursor == "" {
		t.Error("the commit is stored, but no cursor")
	}
}

func TestAccountThatMovesBeyondTheLimitWaitsUntilItIsRaised(t *testing.T) {
	n, _ := startWithAccount(t, asRelay, func(n *testNetwork) { n.policy.AccountLimit = 1 })
	h, arriving := n.hosts[0], n.createAccount(n.hosts[1])
	n.waitUntilSynchronized(arriving)
	moved := &testAccount{h.addRepo(arriving.clone()), arriving.identity}
	n.directory.Migrate(arriving.identity, h.url)
	moved.update(func() { moved.Key = arriving.identity.SigningKey })
	n.publish(moved.commit(newPost()))
	for range 2 {
		n.waitForRejections(verify.ReasonAccountLimit, 1)
		head, _ := n.sink.LoadHead(moved.DID)
		if status, _ := n.engine().GetSource(h.url); head.Commit == moved.Head.CID || status.AccountCount != 1 || !status.Throttled {
			t.Fatalf("head = %+v, status = %+v; expected the account to be refused", head, status)
		}
		n.waitUntilConsumed()
		n.stop()
		n.start()
	}
	n.engine().SetHost(h.url, hostpolicy.Policy{})
	n.waitUntilSynchronized(moved)
}

func TestFetchedCommitsStayWithinTheMemoryBudget(t *testing.T) {
	n, account := startWithAccount(t, func(n *testNetwork) { n.bufferBytes = 12 << 20 })
	n.stop()
	account.commitLargeRecords(10 << 20)
	n.start()
	n.waitUntilSynchronized(account)
	if _, exportCount := account.getFetchCounts(); exportCount == 0 {
		t.Error("10 MiB of commits were held in a budget of 12 MiB, expected an export instead")
	}
}
