package reposync

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/readiness"
)

// isUnconfirmed reads the set from the sink, as a replica does.
func (n *testNetwork) isUnconfirmed(account *testAccount) bool {
	value, _ := n.engine().env.LoadValue(repostate.UnconfirmedKey)
	head, _ := n.sink.LoadHead(account.DID)
	return repostate.Unconfirmed(value).Contains(account.DID, repostate.NewHostID(account.host.url), head.Exists())
}

func (n *testNetwork) expectUnconfirmed(account *testAccount, expected bool) {
	n.t.Helper()
	if actual := n.isUnconfirmed(account); actual != expected {
		n.t.Fatalf("Unconfirmed.Contains(%s) = %t, expected %t", account.DID, actual, expected)
	}
}

// waitUntilConfirmed also checks that the account is up to date as soon as it is confirmed.
func (n *testNetwork) waitUntilConfirmed(account *testAccount) {
	n.t.Helper()
	n.waitUntil("the account is confirmed", func() error {
		if n.isUnconfirmed(account) {
			return fmt.Errorf("%s is unconfirmed", account.DID)
		}
		return nil
	})
	if head, _ := n.sink.LoadHead(account.DID); head.Commit != account.Head.CID {
		n.t.Errorf("the confirmed head is %+v, expected rev=%s", head, account.Head.Commit.Rev)
	}
}

func (n *testNetwork) startWithoutStreams() {
	n.t.Helper()
	n.node.Start()
	n.waitUntil("the engine is ready", n.engine().Ready)
}

func TestAccountsOfAnUnreachableHostAreUnconfirmedInAnEmptySink(t *testing.T) {
	n := newNetwork(t)
	n.hosts[1].server.Close()
	reachable, unreachable := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[1])
	n.start()
	n.expectUnconfirmed(reachable, false)
	n.expectUnconfirmed(unreachable, true)
	n.publish(unreachable.log[0]) // The host may have later commits.
	n.waitUntilConsumed()
	n.expectUnconfirmed(unreachable, true)
	created := n.createAccount(n.hosts[1])
	n.publish(created.log[0]) // The host may never have had it.
	n.waitUntilConsumed()
	n.expectUnconfirmed(created, true)
}

func TestOnlyTheAccountWhoseBackfillFailsIsUnconfirmed(t *testing.T) {
	n, stored := startWithAccount(t)
	h := stored.host
	h.update(func() { h.alterExport = func(export []byte) []byte { return export[:len(export)-1] } })
	failing := n.createAccount(h)
	n.waitUntil("the account is unconfirmed", func() error {
		if !n.isUnconfirmed(failing) {
			return fmt.Errorf("%s counts as absent", failing.DID)
		}
		return nil
	})
	n.expectUnconfirmed(stored, false)
	h.update(func() { h.alterExport = nil })
	n.waitUntilConfirmed(failing)
}

func TestSinkThatMayBeOldIsConfirmedOnlyByItsHost(t *testing.T) {
	listHost := func(n *testNetwork, status string) {
		relay := n.relays[0]
		relay.update(func() {
			relay.hosts = []map[string]any{{"hostname": netclient.Hostname(n.hosts[0].url), "status": status, "seq": 1}}
		})
		relay.setDown(false)
	}
	for name, test := range map[string]struct {
		prepare     func(*testNetwork)
		isConfirmed bool
	}{
		"no source":                {func(*testNetwork) {}, false},
		"current disk":             {func(n *testNetwork) { n.config.IsSinkCurrent = true }, true},
		"relay":                    {func(n *testNetwork) { listHost(n, "offline") }, false},
		"relay without the host":   {func(n *testNetwork) { n.relays[0].setDown(false) }, false},
		"relay that bans the host": {func(n *testNetwork) { listHost(n, "banned") }, false},
		"relay with an expired cursor": {func(n *testNetwork) {
			n.relays[0].update(func() { n.relays[0].trimmedSeq = 2 })
			listHost(n, "offline")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, func(n *testNetwork) { n.relays[0].hasExtensions = true })
			other := n.createAccount(n.hosts[1])
			n.publish(account.commit(newPost()))
			n.waitUntilSynchronized(other)
			n.waitUntilConsumed()
			n.stop()
			n.publish(account.commit(newPost()))
			account.host.setDown(true)
			n.relays[0].setDown(true)
			n.relays[1].setDown(true)
			test.prepare(n)
			n.startWithoutStreams()
			n.waitUntilConfirmed(other)
			if name == "relay" {
				n.waitUntilSynchronized(account)
				n.waitForNextUnconfirmedSet()
			}
			n.expectUnconfirmed(account, !test.isConfirmed)

			n.stop()
			n.config.IsSinkCurrent = true // As on the next leader.
			n.startWithoutStreams()
			n.expectUnconfirmed(account, !test.isConfirmed)
			if account.host.setDown(false); !test.isConfirmed {
				n.waitUntilConfirmed(account)
			}
		})
	}
}

func TestEndlessListingDelaysOnlyItsOwnAccounts(t *testing.T) {
	n, account := startWithAccount(t)
	endless := n.createAccount(n.hosts[1])
	n.waitUntilSynchronized(endless)
	n.stop()
	endless.host.update(func() {
		endless.host.isListingEndless = true
		endless.host.beforeRequest = func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) {
				time.Sleep(100 * time.Millisecond)
				endless.commit(newPost())
			}
		}
	})
	n.start()
	n.waitUntilConfirmed(account)
	n.expectUnconfirmed(endless, true)
}

func TestRelayConfirmsNoAccountOfAnUnreachableHost(t *testing.T) {
	n, accounts := startWithAccounts(t, 2, func(n *testNetwork) {
		n.relays[0].hasExtensions = true
		n.relays[0].hosts = []map[string]any{{"hostname": netclient.Hostname(n.hosts[0].url), "seq": 1}}
	})
	n.publish(accounts[0].commit(newPost()))
	n.waitUntilConsumed()
	n.stop()
	n.publish(accounts[1].setStatus(hostapi.StatusDeleted))
	n.hosts[0].setDown(true)
	n.start()
	n.waitUntilConsumed()
	n.waitForNextUnconfirmedSet()
	n.expectUnconfirmed(accounts[0], true)
	n.expectUnconfirmed(accounts[1], true)
}

// waitForNextUnconfirmedSet returns once the sink has a set that was collected after the call.
func (n *testNetwork) waitForNextUnconfirmedSet() {
	n.t.Helper()
	e, isStored := n.engine(), false
	e.env.WithLock(func() {
		e.readiness.Update(time.Now())
		e.output.QueueAfterAll(repostate.ResumeStateEntry{}, func() { isStored = true })
	})
	if err := e.env.LockAndWaitUntil(n.t.Context(), func() bool { return isStored }); err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNetwork) waitUntilUnconfirmed(account *testAccount) {
	n.t.Helper()
	n.waitUntil("the account is unconfirmed", func() error {
		if !n.isUnconfirmed(account) {
			return fmt.Errorf("%s counts as confirmed", account.DID)
		}
		return nil
	})
}

func truncateExport(export []byte) []byte { return export[:len(export)-1] }

func TestManyUnverifiableAccountsDoNotHideTheirHost(t *testing.T) {
	n, accounts := startWithAccounts(t, readiness.MaxUnfetchedAccounts+2, func(n *testNetwork) { n.config.MaxHostRepairs = 2 * readiness.MaxUnfetchedAccounts })
	n.stop()
	for _, account := range accounts[1:] {
		account.commit(newPost())
		account.update(func() { account.log = nil })
	}
	n.hosts[0].update(func() { n.hosts[0].alterExport = truncateExport })
	n.start()
	n.waitUntilConfirmed(accounts[0])
	for _, account := range accounts[1:] {
		n.expectUnconfirmed(account, true)
	}
}

func TestUnconfirmedAccountStaysSoAfterARestart(t *testing.T) {
	n, accounts := startWithAccounts(t, 2)
	n.stop()
	h, damaged := n.hosts[0], accounts[1]
	damaged.commit(newPost())
	damaged.update(func() { damaged.log, h.alterExport = nil, truncateExport })
	n.start()
	n.waitUntilConfirmed(accounts[0])
	n.stop()
	release := make(chan struct{})
	h.update(func() {
		h.alterExport = nil
		h.beforeRequest = func(r *http.Request) {
			select {
			case <-release:
			case <-r.Context().Done():
			}
		}
	})
	n.config.IsSinkCurrent = true
	n.node.Start()
	n.waitUntil("the engine is subscribed", n.relays[0].checkSubscribed)
	n.waitForNextUnconfirmedSet()
	n.expectUnconfirmed(damaged, true)
	close(release)
	n.waitUntilConfirmed(damaged)
}

func TestNewAccountOfAnUnreachableHostIsUnconfirmed(t *testing.T) {
	n, stored := startWithAccount(t)
	stored.host.setDown(true)
	created := n.createAccount(stored.host)
	n.waitUntilUnconfirmed(created)
	n.expectUnconfirmed(stored, false)
	if n.engine().GetUnconfirmed().HasLostAccounts() {
		t.Error("HasLostAccounts() = true, although the sink has only missed a sign-up")
	}
	stored.host.setDown(false)
	n.waitUntilConfirmed(created)
}
