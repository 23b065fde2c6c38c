package reposync

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

func withDeliveryTimeout(lag time.Duration) networkOption {
	return func(n *testNetwork) { n.deliveryTimeout = lag }
}

// startWithAccounts starts the engine with count accounts on the first host. Each has been exported once.
func startWithAccounts(t *testing.T, count int, options ...networkOption) (*testNetwork, []*testAccount) {
	n := newNetwork(t, options...)
	accounts := make([]*testAccount, count)
	for i := range accounts {
		accounts[i] = n.createAccount(n.hosts[0])
	}
	n.start()
	n.waitUntilSynchronized(accounts...)
	return n, accounts
}

// waitUntilListed waits until the audit has listed a change, and then for duration, in which nothing may be fetched.
func (n *testNetwork) waitUntilListed(countBefore int, duration time.Duration) {
	n.t.Helper()
	n.waitUntil("the audit has listed the change", func() error {
		if readCounter(n.engine().env.Metrics.AuditedHeads) == countBefore {
			return errors.New("no head was listed")
		}
		return nil
	})
	time.Sleep(duration)
}

func (n *testNetwork) expectNoDemotion() {
	n.t.Helper()
	if count := readCounter(n.engine().env.Metrics.Demotions.WithLabelValues(peer.ReasonOmittedCommits)); count > 0 {
		n.t.Errorf("%d demotions for %s, expected none", count, peer.ReasonOmittedCommits)
	}
}

func TestCommitQueuedInARelayIsNotFetched(t *testing.T) {
	n, accounts := startWithAccounts(t, 1, withDeliveryTimeout(time.Hour))
	lagging, other := accounts[0], n.createAccount(n.hosts[1])
	n.publish(other.log[0])
	listedCount := readCounter(n.engine().env.Metrics.AuditedHeads)
	queued := lagging.commit(newPost())
	n.engine().Prioritize(lagging.DID) // A waiting reader changes nothing.
	n.waitUntilListed(listedCount, 0)
	for range 30 { // The relays are current for the other host.
		n.publish(other.commit(newPost()))
		time.Sleep(n.reorderBound / 4)
	}
	n.publish(queued)
	n.waitUntilSynchronized(lagging)
	n.expectFetches(lagging, 0, 1)
}

func TestCommitFromBeforeTheFirstSubscriptionIsNotAwaited(t *testing.T) {
	n := newNetwork(t, withoutAudit, withDeliveryTimeout(time.Hour))
	account := n.createAccount(n.hosts[0])
	for _, relay := range n.relays {
		relay.setDown(true)
	}
	n.node.Start()
	n.waitUntilSynchronized(account)
	n.waitUntil("each relay has refused a subscription", func() (err error) {
		for _, relay := range n.relays {
			relay.update(func() {
				if len(relay.cursors) == 0 {
					err = fmt.Errorf("%s has had no request", relay.url)
				}
			})
		}
		return err
	})
	n.publish(account.commit(newPost()))
	for _, relay := range n.relays {
		relay.setDown(false)
		n.waitUntil("the engine is subscribed", relay.checkSubscribed)
	}
	n.engine().Prioritize(account.DID)
	n.waitUntilSynchronized(account)
}

func TestCommitQueuedBehindTheViewsBacklogIsNotFetched(t *testing.T) {
	n, accounts := startWithAccounts(t, 1+2*backlog.AccountBacklogDivisor, withDeliveryTimeout(2*time.Second), func(n *testNetwork) { n.bufferBytes = 2 * backlog.MaxResidentBytes })
	user, writers := accounts[0], accounts[1:]
	resume := n.pauseSink()
	for _, writer := range writers {
		n.publish(writer.commitLargeRecords(3 * backlog.MaxResidentBytes / 2 / len(writers))...)
	}
	n.publish(user.commit(newPost()))
	time.Sleep(2 * n.deliveryTimeout)
	resume()
	n.waitUntilSynchronized(user)
	n.expectFetches(user, 0, 1)
	n.expectNoDemotion()
}

func TestSkippedCommitIsFetchedWithoutWaitingForTheLagLimit(t *testing.T) {
	n, accounts := startWithAccounts(t, 2, withDeliveryTimeout(time.Hour))
	withheld := accounts[0].commit(newPost())
	n.waitUntil("the commit is repaired", func() error {
		n.publish(accounts[1].commit(newPost()))
		if head, _ := n.sink.LoadHead(withheld.DID); head.Rev != withheld.Rev {
			return fmt.Errorf("head = %+v", head)
		}
		return nil
	})
}

func TestRelayThatFeignsLagCannotPostponeARepair(t *testing.T) {
	n, accounts := startWithAccounts(t, 2)
	var delayed []*firehose.Commit
	issuedAt := time.Now()
	accounts[1].update(func() { accounts[1].Now = func() time.Time { return issuedAt } }) // However slowly they are signed.
	for range 1000 {
		delayed = append(delayed, accounts[1].commit(newPost()))
	}
	withheld := accounts[0].commit(newPost())
	for _, event := range delayed { // Valid, new and older than the withheld commit.
		n.publish(event)
		time.Sleep(20 * time.Millisecond)
		if head, _ := n.sink.LoadHead(withheld.DID); head.Rev == withheld.Rev {
			return
		}
	}
	t.Errorf("the commit was not repaired while the relays delivered older ones, with DeliveryTimeout=%s", n.deliveryTimeout)
}

func TestRelayThatReturnsWithABacklogDoesNotDelayTheAudit(t *testing.T) {
	n, accounts := startWithAccounts(t, 1, withDeliveryTimeout(time.Hour))
	account := accounts[0]
	for _, relay := range n.relays {
		relay.setDown(true)
	}
	first := account.commit(newPost())
	account.commit(newPost())
	n.waitUntilSynchronized(account)
	for _, relay := range n.relays {
		relay.setDown(false)
		n.waitUntil("the engine is subscribed again", relay.checkSubscribed)
	}
	n.publish(first)
	account.commit(newPost())
	n.waitUntilSynchronized(account)
	n.expectNoDemotion()
}

func TestViewThatWasCutOffWaitsForItsRelaysToReconnect(t *testing.T) {
	n, accounts := startWithAccounts(t, 1, withDeliveryTimeout(time.Hour))
	account := accounts[0]
	n.publish(account.commit(newPost()))
	n.waitUntilConsumed()
	account.host.setDown(true)
	for _, relay := range n.relays {
		relay.setDown(true)
	}
	n.waitUntil("the audit has failed", func() error {
		if status, _ := n.engine().GetRepoStatus(account.DID); status.HostError == "" {
			return errors.New("no error")
		}
		return nil
	})
	listedCount := readCounter(n.engine().env.Metrics.AuditedHeads)
	n.publish(account.commit(newPost()))
	account.host.setDown(false)
	n.waitUntilListed(listedCount, 5*n.reorderBound)
	n.relays[0].setDown(false)
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 1)
}

func TestOnlyARelayThatNeverDeliversSkippedCommitsIsDemoted(t *testing.T) {
	n, accounts := startWithAccounts(t, 1+2*peer.MaxOmittedCommits, withDeliveryTimeout(3*time.Second))
	late, withholding := n.relays[0], n.relays[1]
	var skipped []firehose.Event
	for _, account := range accounts[1:] {
		skipped = append(skipped, account.commit(newPost()))
	}
	n.waitUntil("the second relay is demoted", func() error {
		n.publish(accounts[0].commit(newPost()))
		if head, _ := n.sink.LoadHead(accounts[len(accounts)-1].DID); len(skipped) > 0 && head.Rev == skipped[len(skipped)-1].(*firehose.Commit).Rev {
			late.publish(skipped...)
			skipped = nil
		}
		if status, _ := n.engine().GetSource(withholding.url); !status.Demoted || status.Reason != peer.ReasonOmittedCommits {
			return fmt.Errorf("source = %+v", status)
		}
		return nil
	})
	if status, _ := n.engine().GetSource(late.url); status.Demoted {
		t.Errorf("source = %+v, expected a relay that delivered the commits late not to be demoted", status)
	}
}

func TestSilentRelayCannotPostponeARepairWhileBatchesAreDelayed(t *testing.T) {
	n, accounts := startWithAccounts(t, 2, withDeliveryTimeout(2*env.TickInterval))
	n.sink.update(func() {
		n.sink.beforeStore = func(ctx context.Context, _ *repostate.Batch) error {
			return syncutil.Sleep(ctx, 2*env.TickInterval, nil)
		}
	})
	withheld := accounts[0].commit(newPost())
	n.waitUntil("the commit is repaired", func() error {
		n.relays[0].publish(accounts[1].commit(newPost())) // The other relay is connected, and delivers nothing.
		if head, _ := n.sink.LoadHead(withheld.DID); head.Rev != withheld.Rev {
			return fmt.Errorf("head = %+v, expected rev=%s", head, withheld.Rev)
		}
		return nil
	})
}

func TestAuditDoesNotWaitForAnAccountOfAnotherHost(t *testing.T) {
	n, account := startWithAccount(t, withDeliveryTimeout(time.Hour))
	n.publish(n.createAccount(n.hosts[1]).log[0])
	n.waitUntilAudited(n.hosts[1])
	n.publish(account.commit(newPost()))
	n.waitUntilConsumed()
	n.hosts[1].addRepo(account.clone()).setStatus(hostapi.StatusDeactivated) // As after a move from there.
	n.waitUntilAudited(n.hosts[1])
}
