package reposync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestCommitAfterReactivationIsNeverStoredAsInactive(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind, withoutAudit)
		late := account.commit(newPost())
		n.publish(account.setStatus(hostapi.StatusDeactivated))
		n.waitForHead(account.DID, "the account is deactivated", func(head repostate.Head) bool { return head.Status == repostate.StatusDeactivated })
		n.publish(late)
		n.waitForHead(account.DID, "a commit from before the deactivation is applied", func(head repostate.Head) bool { return head.Rev == late.Rev && !head.Active() })

		activation, commit := account.setStatus(""), account.commit(newPost())
		n.publish(activation, commit)
		n.waitUntilSynchronized(account)
		for _, change := range n.sink.getRepo(account.DID).Changes {
			if change.Head.Rev == commit.Rev && !change.Head.Active() {
				t.Errorf("rev=%s was stored with status=%q, expected active", commit.Rev, change.Head.Status)
			}
		}
		n.expectFetches(account, 0, 0)
	})
}

func TestIdentityEventOfAKnownAccountIsPassedOn(t *testing.T) {
	t.Run("relay", func(t *testing.T) {
		n, account := startWithAccount(t, asRelay, withoutAudit)
		n.publish(&firehose.Identity{Seq: 1, DID: account.DID, Time: time.Now()})
		n.expectRepublished(account, "#identity #account #commit #identity")
	})
	t.Run("view", func(t *testing.T) {
		n, account := startWithAccount(t, withoutAudit)
		n.publish(&firehose.Identity{Seq: 1, DID: account.DID, Time: time.Now()})
		n.waitUntil("the sink is asked to check the handle", func() error {
			changes := n.sink.getRepo(account.DID).Changes
			if !slices.ContainsFunc(changes, func(change repostate.Change) bool { return change.NeedsHandleCheck && change.Identity != nil }) {
				return fmt.Errorf("changes = %+v", changes)
			}
			return nil
		})
	})
}

func TestCommitThatArrivesAfterTheDeletionOfAnUnknownAccountIsNotShown(t *testing.T) {
	n := newNetwork(t, withoutAudit)
	account := n.createAccount(n.hosts[0])
	account.setStatus(hostapi.StatusDeleted)
	n.start()
	n.publish(account.log[0])
	n.waitUntilConsumed()
	n.waitUntilIdle()
	n.expectNeverApplied(account.log[0])
}

func TestAccountThatACompleteListingOmitsIsHidden(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, accounts := startWithAccounts(t, 3, hostKind)
		remove := func(account *testAccount) {
			account.host.update(func() {
				delete(account.host.repos, account.DID)
				account.host.logID++
			})
		}
		remove(accounts[0])
		n.waitForHead(accounts[0].DID, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusDeleted })
		n.stop()
		remove(accounts[1])
		n.start()
		n.waitUntilConfirmed(accounts[2])
		if head, _ := n.sink.LoadHead(accounts[1].DID); head.Active() {
			t.Errorf("head = %+v once its host is confirmed, expected it to be hidden", head)
		}
	})
}
