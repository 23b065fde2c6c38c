package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
)

func (n *testNetwork) updateHost(update hostpolicy.Update) {
	n.t.Helper()
	update.Hostname = n.hosts[0].url
	if _, err := n.engine().UpdateHost(n.t.Context(), update); err != nil {
		n.t.Fatalf("UpdateHost(%+v) error = %v", update, err)
	}
}

func (n *testNetwork) expectRestriction(account *testAccount, expected string) {
	n.t.Helper()
	if status, err := n.engine().GetRepoStatus(account.DID); err != nil || status.Restriction != expected {
		n.t.Errorf("GetRepoStatus() = %+v, %v, expected restriction %q", status, err, expected)
	}
}

func TestViewsBanSurvivesARestartAndLosesNothing(t *testing.T) {
	n, account := startWithAccount(t, withDeliveryTimeout(time.Hour))
	n.updateHost(hostpolicy.Update{Banned: new(true)})
	n.stop()
	n.start()
	created, other, refused := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[1]), account.commit(newPost())
	n.publish(created.log[0], refused, other.log[0])
	n.waitUntilConsumed()
	n.waitUntilSynchronized(other)
	n.expectNeverApplied(created.log[0], refused)
	n.expectRestriction(account, hostpolicy.RestrictionBanned)
	n.updateHost(hostpolicy.Update{Banned: new(false)})
	n.waitUntilSynchronized(account, created)
}

func TestQuotaDelaysContentButNotATakedown(t *testing.T) {
	small := &hostpolicy.ByteQuota{BurstBytes: 10_000, BytesPerSecond: 1}
	for restriction, update := range map[string]hostpolicy.Update{hostpolicy.RestrictionAccountQuota: {AccountQuota: small}, hostpolicy.RestrictionHostQuota: {HostQuota: small}} {
		t.Run(restriction, func(t *testing.T) {
			n, accounts := startWithAccounts(t, 2)
			heavy, neighbor, other := accounts[0], accounts[1], n.createAccount(n.hosts[1])
			n.updateHost(update)
			n.publish(heavy.commit(newPosts(200)...))
			n.waitUntilSynchronized(heavy)
			refused := heavy.commit(newPost())
			n.publish(refused, neighbor.commit(newPost()), other.commit(newPost()))
			n.waitForHead(heavy.DID, "the account is reported as behind", func(head repostate.Head) bool { return head.State == repostate.Repairing })
			n.expectRestriction(heavy, restriction)
			if n.waitUntilSynchronized(other); restriction == hostpolicy.RestrictionAccountQuota {
				n.waitUntilSynchronized(neighbor)
			} else {
				n.expectRestriction(neighbor, restriction)
			}
			n.publish(heavy.setStatus(hostapi.StatusTakendown))
			n.waitForHead(heavy.DID, "the account is taken down", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
			n.expectNeverApplied(refused)
			n.publish(heavy.setStatus(""))
			n.updateHost(hostpolicy.Update{AccountQuota: &hostpolicy.ByteQuota{}, HostQuota: &hostpolicy.ByteQuota{}})
			n.waitUntilSynchronized(heavy, neighbor)
		})
	}
}

func TestInvalidHostUpdateIsRefused(t *testing.T) {
	n, account := startWithAccount(t)
	for _, update := range []hostpolicy.Update{{Hostname: "no host"}, {Hostname: "*.club.test", Banned: new(true)}, {Hostname: account.host.url, Banned: new(true), HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1}}} {
		if _, err := n.engine().UpdateHost(t.Context(), update); !xrpc.HasErrorName(err, "InvalidRequest") {
			t.Errorf("UpdateHost(%+v) error = %v, expected InvalidRequest", update, err)
		}
	}
	n.expectRestriction(account, "")
}

func TestFullHostTableReplacesDeadHosts(t *testing.T) {
	const maxHosts = 4
	n, established := startWithAccount(t, func(n *testNetwork) { n.config.MaxHosts = maxHosts })
	for range 2 * maxHosts {
		dead := startMockHost(t, false)
		dead.setDown(true)
		n.createAccount(dead)
	}
	n.waitUntil("the table is full", func() error {
		if !n.engine().GetUnconfirmed().HasElement(repostate.ElementUnfollowedHosts) {
			return fmt.Errorf("every host is followed, with MaxHosts=%d", maxHosts)
		}
		return nil
	})
	established.commit(newPost())
	n.waitUntilSynchronized(established, n.createAccount(n.hosts[1]))
	n.engine().env.WithLock(func() {
		if hostCount := len(n.engine().peers.ByURL); hostCount > maxHosts {
			t.Errorf("%d hosts are followed, expected at most %d", hostCount, maxHosts)
		}
	})
}

func TestAccountsOfAHostThatIsDeclaredGoneAreNotUnconfirmed(t *testing.T) {
	n, account := startWithAccount(t)
	n.stop()
	account.host.setDown(true)
	n.start()
	n.expectUnconfirmed(account, true)
	n.updateHost(hostpolicy.Update{Gone: new(true)})
	n.waitUntilConfirmed(account)
}

func TestRelayDoesNotCrawlAStoredPattern(t *testing.T) {
	n, _ := startWithAccount(t, asRelay)
	n.engine().SetHost("https://*.club.test", hostpolicy.Policy{})
	if sources := n.engine().ListSources(); len(sources) != len(n.hosts) {
		t.Errorf("sources = %+v, expected only the %d hosts", sources, len(n.hosts))
	}
}
