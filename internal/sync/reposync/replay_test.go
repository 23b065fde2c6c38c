package reposync

import (
	"errors"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/testing/knownissue"
)

func withRelayExtensions(n *testNetwork) {
	for _, relay := range n.relays {
		relay.update(func() { relay.hasExtensions = true })
	}
}

// restartAtRecord boots the engine on a disk that may lack its last changes, while both hosts are down.
func (n *testNetwork) restartAtRecord(whileStopped func()) {
	n.waitUntilConsumed()
	n.stop()
	whileStopped()
	for _, h := range n.hosts {
		h.setDown(true)
	}
	n.config.IsSinkCurrent, n.config.IsSinkAtRecord = false, true
	n.node.Start()
	n.waitUntil("the engine is ready", n.engine().Ready)
}

func TestReplayConfirmsNoAccountWhoseEventsNeedTheHost(t *testing.T) {
	n := newNetwork(t, withRelayExtensions)
	idle, takenDown, gapped := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[0]), n.createAccount(n.hosts[0])
	n.start()
	web, _ := n.createWebAccount(t, n.hosts[0])
	unresolved, document := n.createWebAccount(t, n.hosts[0])
	n.publish(web.log[0], unresolved.log[0])
	n.waitUntilSynchronized(idle, takenDown, gapped, web, unresolved)
	n.restartAtRecord(func() {
		gapped.commit(newPost())
		n.publish(takenDown.setStatus(hostapi.StatusTakendown), gapped.commit(newPost()), web.commit(newPost()), unresolved.commit(newPost()), idle.commit(newPost()))
		document.isRemoved.Store(true)
	})
	n.waitUntilConfirmed(idle)
	for name, account := range map[string]*testAccount{"takenDown": takenDown, "gapped": gapped, "web": web, "unresolved": unresolved} {
		if !n.isUnconfirmed(account) {
			t.Errorf("the account %q is confirmed at its earlier state", name)
		}
	}

	document.isRemoved.Store(false)
	n.hosts[0].setDown(false)
	for _, account := range []*testAccount{takenDown, gapped, web, unresolved} {
		n.waitUntilConfirmed(account)
	}
	n.waitUntilSynchronized(idle, gapped, web, unresolved)
	n.waitForHead(takenDown.DID, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
}

func TestOnlyTheEndOfEveryReplayConfirmsAHost(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isDown=", isDown), func(t *testing.T) {
			n, account := startWithAccount(t, withRelayExtensions)
			n.publish(account.commit(newPost()))
			n.waitUntilSynchronized(account)
			late := n.relays[0]
			n.restartAtRecord(func() {
				late.publish(account.commit(newPost())) // The other relay lacks it, and has nothing to replay.
				late.update(func() { late.isDown, late.stalledCount = isDown, 1<<30 })
			})
			n.waitUntil("the other relay is subscribed", n.relays[1].checkSubscribed)
			n.waitForNextUnconfirmedSet()
			n.expectUnconfirmed(account, true)
			late.update(func() { late.isDown, late.stalledCount = false, 0 })
			n.waitUntilConfirmed(account)
			n.waitUntilSynchronized(account)
		})
	}
}

func TestSilentStandardRelayEndsItsReplay(t *testing.T) {
	n, account := startWithAccount(t)
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.restartAtRecord(func() { n.publish(account.commit(newPost())) })
	n.waitUntilConfirmed(account)
	n.waitUntilSynchronized(account)
}

func TestKnownIssueStalledStandardRelayEndsItsReplay(t *testing.T) {
	n, account := startWithAccount(t)
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.restartAtRecord(func() {
		n.publish(account.commit(newPost()))
		for _, relay := range n.relays {
			relay.update(func() { relay.stalledCount = 1 << 30 })
		}
	})
	n.waitUntil("the account is confirmed", func() error {
		if n.isUnconfirmed(account) {
			return errors.New("it is unconfirmed")
		}
		return nil
	})
	var violation error
	if head, _ := n.sink.LoadHead(account.DID); head.Rev != account.Head.Commit.Rev {
		violation = fmt.Errorf("the account is confirmed at rev=%s, although its relays have rev=%s", head.Rev, account.Head.Commit.Rev)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestBannedCommitFromARelayWithoutACursorPostponesNoConfirmation(t *testing.T) {
	n := newNetwork(t, withRelayExtensions)
	account, banned := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[1])
	late, added := n.relays[0], n.relays[1]
	added.update(func() { added.isDown = true })
	n.node.Start()
	n.waitUntil("the first relay is subscribed", late.checkSubscribed)
	late.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account, banned)
	n.waitUntil("the engine is ready", n.engine().Ready)
	n.restartAtRecord(func() {
		late.update(func() { late.isDown = true })
		added.update(func() { added.isDown = false })
	})
	if err := n.engine().ReplaceHostPolicy(t.Context(), banned.host.url, hostpolicy.Policy{Banned: true}); err != nil {
		t.Fatal(err)
	}
	n.waitUntil("the added relay is subscribed", added.checkSubscribed)
	for index := range 2 { // The first commit loads the head, so that the second is refused unread.
		added.publish(banned.commit(newPost()))
		n.waitForRejections(hostpolicy.RestrictionBanned, index+1)
	}
	late.update(func() { late.isDown = false })
	n.waitUntilConfirmed(account)
}
